"""Readers beside appends whose O_APPEND was set by fcntl, and the file size that a lock holder gets."""
import concurrent.futures
import fcntl
import json
import os
import subprocess
import sys
import time

from harness import Process, expect, expect_equal, read_file, save_file, wait_until

SET_APPEND = "descriptor = os.open(path, {}); fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)"


def check_reader_after_a_ring_pause(cluster, open_flags, is_reader_first=True):
    """The reader makes no call while the ring is paused."""
    path = cluster.a / "build.txt"
    save_file(path, "first,")
    reader, appender = cluster.start_process(path), cluster.start_process(path)
    opens = [(reader, "descriptor = os.open(path, os.O_RDONLY); content = os.read(descriptor, 99)"), (appender, SET_APPEND.format(open_flags))]
    for process, code in opens if is_reader_first else reversed(opens):
        process.require(code)
    cluster.run_script("printf remote, >>$B/build.txt")
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    with cluster.pause_nodes(*(node["name"] for node in nodes if not node["name"].startswith("peer"))):
        appender.require("os.write(descriptor, b'local,')")
    appender.require("os.close(descriptor)")
    expect_equal(read_file(cluster.c / path.name), "first,remote,local,")
    expect_equal(reader.call("content += os.read(descriptor, 99); assert b'first,remote,local,'.startswith(content), content"), "ok")


def test_idle_reader_gets_the_saved_order_after_a_cached_append_during_a_ring_pause(cluster):
    check_reader_after_a_ring_pause(cluster, os.O_WRONLY)


def test_later_idle_reader_gets_the_saved_order_after_a_cached_append_during_a_ring_pause(cluster):
    check_reader_after_a_ring_pause(cluster, os.O_WRONLY, is_reader_first=False)


def test_idle_reader_gets_the_saved_order_after_a_read_write_cached_append_during_a_ring_pause(cluster):
    check_reader_after_a_ring_pause(cluster, os.O_RDWR)


def control_idle_reader_gets_the_saved_order_after_an_uncached_append_during_a_ring_pause(cluster):
    check_reader_after_a_ring_pause(cluster, os.O_WRONLY | os.O_APPEND)


APPENDER_SOURCE = """
import fcntl, os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[2]))
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
print("open", flush=True)
for index in range(1000):
    os.write(descriptor, b"%s%098d\\n" % (sys.argv[3].encode(), index))
    if sys.argv[3] == "b":
        os.fsync(descriptor)
    time.sleep(0.00002 * (index % 20))
"""


def check_follower_of_two_workstations(cluster, open_flags, is_follower_first=True):
    save_file(cluster.a / "build.txt", "")
    follower = open(cluster.a / "build.txt", "rb", buffering=0) if is_follower_first else None
    appenders = [subprocess.Popen([sys.executable, "-c", APPENDER_SOURCE, mount / "build.txt", str(flags), tag], stdout=subprocess.PIPE)
                 for mount, flags, tag in ((cluster.a, open_flags, "a"), (cluster.b, os.O_APPEND, "b"))]
    appenders[0].stdout.readline()
    with follower or open(cluster.a / "build.txt", "rb", buffering=0) as follower:
        followed = bytearray()
        while any(appender.poll() is None for appender in appenders):
            followed += follower.read(1 << 20)
    saved = (cluster.c / "build.txt").read_bytes()
    expect(followed, "the follower read nothing")
    wrong_line_count = sum(line != saved_line for line, saved_line in zip(followed.splitlines(), saved.splitlines()))
    expect_equal(wrong_line_count, 0)


def test_follower_reads_the_saved_lines_of_a_cached_and_a_remote_appender(cluster):
    check_follower_of_two_workstations(cluster, 0)


def test_later_follower_reads_the_saved_lines_of_a_cached_and_a_remote_appender(cluster):
    check_follower_of_two_workstations(cluster, 0, is_follower_first=False)


def control_follower_reads_the_saved_lines_of_an_uncached_and_a_remote_appender(cluster):
    check_follower_of_two_workstations(cluster, os.O_APPEND)


def run_loops(processes, loops, stop_path, seconds):
    """Repeats one statement in each process, for that long or until one fails."""
    with concurrent.futures.ThreadPoolExecutor(len(loops)) as pool:
        results = [pool.submit(process.call, f"while not os.path.exists('{stop_path}'): {code}") for process, code in zip(processes, loops)]
        concurrent.futures.wait(results, seconds, concurrent.futures.FIRST_COMPLETED)
        stop_path.touch()
    expect_equal({result.result() for result in results}, {"ok"})


def check_followers_read_no_zeros(cluster, name, writer_mount):
    """Each lookup raises the size that the followers use. They open the file after it has grown beside an earlier reader."""
    path, stop_path = cluster.b / name, cluster.directory / "stop"
    save_file(path, "start")
    writer, *readers = [cluster.start_process(mount / name) for mount in [writer_mount] + [cluster.b] * 4]
    append_code = "os.write(descriptor, b'x' * 700)" + "; os.fsync(descriptor)" * (writer_mount == cluster.a)
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    with open(path, "rb", buffering=0) as first_reader:
        writer.require(append_code)
        expect(wait_until(lambda: os.fstat(first_reader.fileno()).st_size > 5, 60), "the first reader did not follow")
        for reader in readers:
            reader.require("descriptor = os.open(path, os.O_RDONLY)")
        loops = [append_code] + ["data = os.read(descriptor, 65536); assert 0 not in data, data.count(0)", "os.close(os.open(path, os.O_RDONLY))"] * 2
        run_loops([writer, *readers], loops, stop_path, 8)


def test_followers_of_a_remote_log_read_no_zeros(cluster):
    check_followers_read_no_zeros(cluster, "job.log", cluster.a)


def test_followers_of_a_remote_appender_read_no_zeros(cluster):
    check_followers_read_no_zeros(cluster, "job.txt", cluster.a)


def test_followers_of_a_local_appender_read_no_zeros(cluster):
    check_followers_read_no_zeros(cluster, "job.txt", cluster.b)


def test_followers_that_precede_a_local_appender_read_no_zeros(cluster):
    """They use the page cache. One has to be preempted within its read, so all share one core."""
    path, stop_path = cluster.a / "job.txt", cluster.directory / "stop"
    save_file(path, "start")
    writer, *readers = [cluster.start_process(path) for _ in range(7)]
    for reader in readers:
        reader.require("descriptor = os.open(path, os.O_RDONLY); os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])")
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    loops = ["os.write(descriptor, b'x' * 700)"] + ["data = os.read(descriptor, 65536); assert 0 not in data, data.count(0)"] * len(readers)
    run_loops([writer, *readers], loops, stop_path, 20)


def test_follower_removes_a_file_whose_extension_another_process_has_read_first(cluster):
    path = cluster.a / "results.csv"
    save_file(path, "first,")
    follower = cluster.start_process(path)
    follower.require("descriptor = os.open(path, os.O_RDONLY); os.read(descriptor, 99)")
    cluster.run_script("printf second >>$B/results.csv")
    expect(wait_until(lambda: follower.call("assert os.fstat(descriptor).st_size > 6") == "ok", 60), "the descriptor did not follow")
    expect_equal(read_file(path), "first,second")
    expect_equal(follower.call("assert os.read(descriptor, 99) == b'second'; os.close(descriptor); os.unlink(path)"), "ok")


def check_size_for_a_successor(cluster, write_code):
    contents = []
    for index in range(40):
        path = cluster.a / f"data{index}"
        save_file(path, "oldold")
        killed, successor = cluster.start_process(path), cluster.start_process(path)
        for process in killed, successor:
            process.require("descriptor = os.open(path, os.O_RDWR); lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT)")
        killed.require(f"fcntl.lockf(lock, fcntl.LOCK_EX); {write_code}")
        killed.popen.kill()
        successor.require("fcntl.lockf(lock, fcntl.LOCK_EX); os.lseek(descriptor, 0, os.SEEK_END); os.write(descriptor, b'Z'); os.close(descriptor)")
        successor.popen.kill()
        contents.append(read_file(cluster.b / path.name))
    wrong_contents = [content for content in contents if content != "oldoldZ"]
    expect(not wrong_contents, f"expected 'oldoldZ', got {wrong_contents[:1]} in {len(wrong_contents)} of {len(contents)} files")


def test_successor_of_a_killed_extension_writes_at_the_saved_size(cluster):
    check_size_for_a_successor(cluster, "os.pwrite(descriptor, b'new', 6)")


def control_successor_of_a_killed_overwrite_writes_at_the_saved_size(cluster):
    check_size_for_a_successor(cluster, "os.pwrite(descriptor, b'new', 0)")


def test_lock_gives_the_kernel_the_size_of_a_followed_append(cluster):
    """SEEK_END uses the kernel's cached size whenever a notification overlaps its request for the attributes."""
    save_file(cluster.a / "data", "first")
    with open(cluster.a / "data", "rb") as locked:
        time.sleep(1)  # A younger descriptor is not followed.
        for index in range(1, 4):
            os.fstat(locked.fileno())
            with open(cluster.b / "data", "ab") as appended:
                appended.write(b"later")
            time.sleep(1.2)  # The peer follows the append in the background. If it is late, the lock does.
            fcntl.flock(locked, fcntl.LOCK_EX)
            cached_size = subprocess.check_output(["stat", "--cached=always", "--format=%s", "-"], stdin=locked)
            fcntl.flock(locked, fcntl.LOCK_UN)
            expect_equal(int(cached_size), 5 * (index + 1))


def test_lock_keeps_a_mapped_write_after_a_followed_append(cluster):
    save_file(cluster.a / "data", "first")
    reader, mapper = cluster.start_process(cluster.a / "data"), cluster.start_process(cluster.a / "data")
    reader.require("import time; descriptor = os.open(path, os.O_RDONLY); time.sleep(1); os.fstat(descriptor)")
    cluster.run_script("printf later >>$B/data")
    expect(wait_until(lambda: reader.call("assert os.fstat(descriptor).st_size == 10") == "ok", 60), "the reader did not follow the append")
    mapper.require("import mmap; descriptor = os.open(path, os.O_RDWR); mapping = mmap.mmap(descriptor, 0); mapping[:] = b'X' * 10")
    mapper.require("fcntl.lockf(descriptor, fcntl.LOCK_EX); mapping.flush(); mapping.close(); os.close(descriptor)")
    expect_equal(read_file(cluster.b / "data"), "X" * 10)


def test_simultaneous_shared_locks_give_the_size_of_a_shorter_version(cluster):
    save_file(cluster.a / "data", "first")
    readers = [cluster.start_process(cluster.a / "data") for _ in range(6)]
    for reader in readers:
        reader.require("descriptor = os.open(path, os.O_RDONLY); fcntl.flock(descriptor, fcntl.LOCK_SH); fcntl.flock(descriptor, fcntl.LOCK_UN)")
    for index in range(150):
        size = 10 if index % 2 else 300_000
        (cluster.b / "data").write_bytes(b"x" * size)
        code = f"fcntl.flock(descriptor, fcntl.LOCK_SH); size = os.lseek(descriptor, 0, os.SEEK_END); fcntl.flock(descriptor, fcntl.LOCK_UN); assert size == {size}, size"
        with concurrent.futures.ThreadPoolExecutor(len(readers)) as pool:
            expect_equal(set(pool.map(Process.call, readers, [code] * len(readers))), {"ok"})


RECORD_SOURCE = """
import mmap, os, sys, time
path, offset = sys.argv[1], int(sys.argv[2])
writer, reader, page = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY), mmap.mmap(-1, 4096)
deadline, increment_count = time.monotonic() + 12, 0
while time.monotonic() < deadline:
    os.preadv(reader, [page], 0)
    value = int.from_bytes(page[offset:offset + 8], "little")
    os.pwrite(writer, (value + 1).to_bytes(8, "little"), offset)
    increment_count += 1
os.close(writer)
print(increment_count)
"""


SLOT_MAPPER_SOURCE = """
import mmap, os, sys, time
mapping, offset = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), int(sys.argv[2])
deadline, increment_count = time.monotonic() + 12, 0
while time.monotonic() < deadline:
    mapping[offset:offset + 8] = (int.from_bytes(mapping[offset:offset + 8], "little") + 1).to_bytes(8, "little")
    increment_count += 1
    time.sleep(0.0005)
mapping.flush()
print(increment_count)
"""


def check_increments_of_one_page(cluster, sources):
    """Each process increments a counter of its own."""
    path = cluster.a / "counters"
    path.write_bytes(bytes(4096))
    workers = [subprocess.Popen([sys.executable, "-c", source, path, str(8 * index)], stdout=subprocess.PIPE) for index, source in enumerate(sources)]
    increment_counts = [int(worker.communicate(timeout=120)[0]) for worker in workers]
    content = (cluster.b / "counters").read_bytes()
    expect_equal([int.from_bytes(content[8 * index:8 * index + 8], "little") for index in range(len(sources))], increment_counts)


def test_process_reads_its_own_write_beside_other_writers_of_the_page(cluster):
    check_increments_of_one_page(cluster, (RECORD_SOURCE,) * 7)


def test_writes_survive_beside_a_mapper_of_their_page(cluster):
    check_increments_of_one_page(cluster, (RECORD_SOURCE, RECORD_SOURCE, SLOT_MAPPER_SOURCE))


MAP_CODE = "mapping = mmap.mmap(descriptor, {}, mmap.MAP_SHARED, mmap.PROT_READ); mapping[-1]; mapping.close()"


def check_mappers_beside_a_writer(cluster, open_code, write_code, writer_mount=None, maps_size_of_path=True):
    """The file never shrinks, so each mapping lies within it. A mapper that has died of SIGBUS returns no result."""
    save_file(cluster.a / "results", "x")
    writer, *mappers = [cluster.start_process(mount / "results") for mount in (writer_mount or cluster.a, cluster.a, cluster.a)]
    for mapper in mappers:
        mapper.require("import mmap; descriptor = os.open(path, os.O_RDONLY)")
    writer.require(f"import time; {open_code}; {write_code}")
    loops = [f"{write_code}; time.sleep(0.003)"] + [MAP_CODE.format(size) for size in ("0", "os.path.getsize(path)" if maps_size_of_path and writer_mount is None else "0")]
    run_loops([writer, *mappers], loops, cluster.directory / "stop", 6)


OPEN_WRITER = "descriptor = os.open(path, os.O_WRONLY)"
OPEN_APPENDER = "descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)"
WRITE_CODE = "os.write(descriptor, b'x' * 700)"


def test_mapper_gets_no_sigbus_beside_an_extending_writer(cluster):
    check_mappers_beside_a_writer(cluster, OPEN_WRITER, WRITE_CODE)


def test_mapper_gets_no_sigbus_beside_an_appender(cluster):
    check_mappers_beside_a_writer(cluster, OPEN_APPENDER, WRITE_CODE)


def test_mapper_gets_no_sigbus_beside_a_cached_appender(cluster):
    check_mappers_beside_a_writer(cluster, SET_APPEND.format(os.O_WRONLY), WRITE_CODE, maps_size_of_path=False)


def test_fstat_reaches_the_size_of_the_path_beside_a_cached_appender(cluster):
    save_file(cluster.a / "results", "x")
    writer, *readers = [cluster.start_process(cluster.a / "results") for _ in range(4)]
    for reader in readers:
        reader.require("descriptor = os.open(path, os.O_RDONLY)")
    writer.require(f"import time; {SET_APPEND.format(os.O_WRONLY)}")
    loops = ["os.write(descriptor, b'x' * 5000); time.sleep(0.003)"] + ["assert os.path.getsize(path) <= os.fstat(descriptor).st_size"] * len(readers)
    run_loops([writer, *readers], loops, cluster.directory / "stop", 20)


def test_mapper_gets_no_sigbus_beside_a_remote_appender(cluster):
    check_mappers_beside_a_writer(cluster, OPEN_APPENDER, f"{WRITE_CODE}; os.fsync(descriptor)", writer_mount=cluster.b)


def test_mapper_gets_no_sigbus_beside_an_extending_copy(cluster):
    (cluster.a / "source").write_bytes(b"x" * (1 << 20))
    open_code = f"{OPEN_WRITER}; source = os.open('{cluster.a}/source', os.O_RDONLY); offset = 0"
    check_mappers_beside_a_writer(cluster, open_code, "os.copy_file_range(source, descriptor, 100_000, 0, offset); offset += 1 << 20")


def control_mapper_gets_no_sigbus_beside_an_overwriting_writer(cluster):
    check_mappers_beside_a_writer(cluster, OPEN_WRITER, "os.pwrite(descriptor, b'x' * 700, 0)")


def check_follower_after_a_ring_pause(cluster, length_code):
    path = cluster.a / "job.log"
    save_file(path, "first,")
    follower, appender = cluster.start_process(path), cluster.start_process(path)
    follower.require("descriptor = os.open(path, os.O_RDONLY); content = b''")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")

    def expect_followed(expected):
        code = f"content += os.read(descriptor, {length_code}); assert content == {expected!r}, content"
        wait_until(lambda: follower.call(code) == "ok", 30)
        expect_equal(follower.call(code), "ok")

    cluster.run_script("printf remote1, >>$B/job.log")
    expect_followed(b"first,remote1,")
    cluster.run_script("printf remote2, >>$B/job.log")
    with cluster.pause_nodes("ring1", "ring2", "ring3"):
        appender.require("os.write(descriptor, b'local,')")
        follower.require(f"content += os.read(descriptor, {length_code})")
    appender.require("os.close(descriptor)")
    cluster.run_script("printf remote3 >>$B/job.log")
    expect_followed(b"first,remote1,remote2,local,remote3")


def test_follower_beside_two_appenders_goes_on_after_a_ring_pause(cluster):
    check_follower_after_a_ring_pause(cluster, "99")


def test_follower_that_reads_up_to_the_reported_size_goes_on_after_a_ring_pause(cluster):
    check_follower_after_a_ring_pause(cluster, "os.fstat(descriptor).st_size - len(content)")


def check_mapping_follower(cluster, paused_nodes):
    path, expected = cluster.a / "job.log", b"first,remote,local1,local2,"
    save_file(path, "first,")
    follower, appender = cluster.start_process(path), cluster.start_process(path)
    follower.require("import mmap; descriptor = os.open(path, os.O_RDONLY); read_log = lambda: mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)[:]")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    cluster.run_script("printf remote, >>$B/job.log")
    expect(wait_until(lambda: follower.call("assert read_log() == b'first,remote,'") == "ok", 60), "the follower does not see the remote append")
    with cluster.pause_nodes(*paused_nodes):
        appender.require("os.write(descriptor, b'local1,local2,')")
        paused_result = follower.call(f"content = read_log(); assert {expected!r}.startswith(content), content")
    appender.require("os.close(descriptor)")
    copier = cluster.start_process(cluster.a)
    copier.require("import shutil; shutil.copyfile(path + '/job.log', path + '/copy')")
    expect_equal((cluster.b / "copy").read_bytes(), expected)
    expect_equal(paused_result, "ok")


def test_mapping_follower_reads_no_zeros_in_a_ring_pause(cluster):
    check_mapping_follower(cluster, ["ring1", "ring2", "ring3"])


def control_mapping_follower_reads_no_zeros(cluster):
    check_mapping_follower(cluster, [])


def check_repeated_read_of_a_log(cluster, length, paused_nodes):
    path = cluster.a / "job.log"
    save_file(path, "first,")
    reader, appender = cluster.start_process(path), cluster.start_process(path)
    reader.require("descriptor = os.open(path, os.O_RDONLY)")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    cluster.run_script("printf remote, >>$B/job.log")
    expect(wait_until(lambda: reader.call("assert os.fstat(descriptor).st_size == 13") == "ok", 60), "the reader does not see the remote append")
    with cluster.pause_nodes(*paused_nodes):
        appender.require("os.write(descriptor, b'local,')")
        reader.require(f"first, second = (os.pread(descriptor, {length}, 0) for _ in range(2))")
    expect_equal(reader.call("assert second.startswith(first), (first, second)"), "ok")


def test_second_read_up_to_the_size_of_a_log_is_not_shorter_in_a_ring_pause(cluster):
    check_repeated_read_of_a_log(cluster, 19, ["ring1", "ring2", "ring3"])


def control_second_read_of_a_log_is_not_shorter(cluster):
    check_repeated_read_of_a_log(cluster, 19, [])
