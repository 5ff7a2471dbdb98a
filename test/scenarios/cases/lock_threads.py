"""Unlocks by processes with several threads, and second opens under a lock."""
import subprocess
import time

from harness import expect, expect_equal, read_file, save_file, wait_until

LOCK = "lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT); fcntl.{}(lock, fcntl.LOCK_EX)"
START_POOL = "import concurrent.futures, threading, time; pool = concurrent.futures.ThreadPoolExecutor(1); pool.submit(int).result()"


def check_stale_second_open(cluster, holds_lock):
    path = cluster.a / "shot"
    save_file(path, "version 1")
    editor = cluster.start_process(path)
    if holds_lock:
        editor.require("lock = os.open(path + '.pid', os.O_RDWR | os.O_CREAT); fcntl.lockf(lock, fcntl.LOCK_EX)")
    editor.require("with open(path, 'rb') as source: content = source.read()")
    save_file(cluster.b / "shot", "colleague")
    editor.require("unread = os.open(path, os.O_RDWR)")
    result = editor.call("output = os.open(path, os.O_WRONLY); os.write(output, content.upper()); os.close(output)")
    expect_equal((result, read_file(cluster.c / "shot")), ("ESTALE", "colleague"))


def test_stale_save_is_refused_beside_an_unread_descriptor_and_an_unrelated_lock(cluster):
    check_stale_second_open(cluster, True)


def control_stale_save_is_refused_beside_an_unread_descriptor(cluster):
    check_stale_second_open(cluster, False)


def check_update_after_a_guarded_write(cluster, has_guarded_write):
    save_file(cluster.a / "data", "oldold")
    process = cluster.start_process(cluster.a / "data")
    process.require(f"{START_POOL}; descriptor = os.open(path, os.O_WRONLY); {LOCK.format('flock')}")
    if has_guarded_write:
        process.require("pool.submit(os.pwrite, descriptor, b'oldold', 0).result()")
    process.require("fcntl.flock(lock, fcntl.LOCK_UN); pool.submit(os.pwrite, descriptor, b'ne', 0).result(); fcntl.flock(lock, fcntl.LOCK_EX)")
    process.require("pool.submit(os.pwrite, descriptor, b'w', 2).result(); fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(read_file(cluster.b / "data"), "oldold")


def test_unlock_publishes_no_update_that_began_before_the_lock_after_a_guarded_write(cluster):
    check_update_after_a_guarded_write(cluster, True)


def control_unlock_publishes_no_update_that_began_before_the_lock(cluster):
    check_update_after_a_guarded_write(cluster, False)


def check_lock_after_close(cluster, has_writer):
    save_file(cluster.a / "data", "oldold")
    process = cluster.start_process(cluster.a / "data")
    process.require(f"{START_POOL}; {LOCK.format('flock')}; descriptor = os.open(path, os.O_WRONLY)")
    if has_writer:
        process.require("pool.submit(os.write, descriptor, b'new').result()")
    process.require("os.close(lock)")
    successor = cluster.start_process(cluster.a / "data.lock")
    expect_equal(successor.call("fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)"), "ok")


def test_closed_flock_is_free_beside_the_write_of_another_thread(cluster):
    check_lock_after_close(cluster, True)


def control_closed_flock_is_free(cluster):
    check_lock_after_close(cluster, False)


def check_own_write_beside_another_thread(cluster, has_other_writer):
    save_file(cluster.a / "records", "0000")
    process = cluster.start_process(cluster.a / "records")
    process.require(f"{START_POOL}; descriptor = os.open(path, os.O_RDWR); {LOCK.format('flock')}; os.pwrite(descriptor, b'1', 0)")
    if has_other_writer:
        process.require("pool.submit(lambda: [(os.pwrite(descriptor, b'x', 3), time.sleep(0.1)) for _ in range(30)]); time.sleep(0.2)")
    process.require("fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(cluster.run_script("flock $B/records.lock head -c 1 $B/records").stdout, "1")


def test_unlock_saves_the_releasers_write_beside_another_threads(cluster):
    check_own_write_beside_another_thread(cluster, True)


def control_unlock_saves_the_releasers_write(cluster):
    check_own_write_beside_another_thread(cluster, False)


def check_tasks_of_a_pool(cluster, unlocks):
    """Two unrelated asyncio tasks make their blocking calls through the default executor."""
    save_file(cluster.a / "scene", "old scene")
    process = cluster.start_process(cluster.a / "scene")
    process.require(f"""
import asyncio
async def run_tasks():
    lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT)
    await asyncio.to_thread(fcntl.flock, lock, fcntl.LOCK_EX)
    await asyncio.sleep(0.05)
    output = await asyncio.to_thread(os.open, path, os.O_WRONLY | os.O_TRUNC)
    await asyncio.sleep(0.05)
    await asyncio.to_thread(os.write, output, b'new')
    await asyncio.sleep(0.05)
    if {unlocks}:
        await asyncio.to_thread(fcntl.flock, lock, fcntl.LOCK_UN)
    os.kill(os.getpid(), 9)
""")
    process.call("asyncio.run(run_tasks())")
    process.popen.wait()
    expect_equal(read_file(cluster.b / "scene"), "old scene")


def test_unlock_through_a_pool_publishes_no_unfinished_rewrite(cluster):
    check_tasks_of_a_pool(cluster, True)


def control_killed_pool_publishes_no_unfinished_rewrite(cluster):
    check_tasks_of_a_pool(cluster, False)


def check_successor(cluster, write_code, opens_lock_first):
    """The exit closes the descriptors in the order of their numbers."""
    opens = ["descriptor = os.open(path, os.O_RDWR)", "lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT)"]
    for index in range(8):
        path = cluster.a / f"data{index}"
        save_file(path, "oldold")
        killed, successor = cluster.start_process(path), cluster.start_process(path)
        for process in killed, successor:
            process.require("; ".join(reversed(opens) if opens_lock_first else opens))
        killed.require(f"import mmap; fcntl.lockf(lock, fcntl.LOCK_EX); {write_code}")
        killed.popen.kill()
        successor.require("fcntl.lockf(lock, fcntl.LOCK_EX); seen = os.pread(descriptor, 6, 0); os.pwrite(descriptor, b'Z', 5); os.close(descriptor)")
        saved = read_file(cluster.b / path.name).encode()
        expect_equal(successor.call(f"assert seen[:5] == {saved[:5]}, (seen, {saved})"), "ok")
        successor.popen.kill()


def test_successor_of_a_killed_mapper_reads_what_it_saves_onto(cluster):
    check_successor(cluster, "mapping = mmap.mmap(descriptor, 6); mapping[:3] = b'new'", True)


def control_successor_of_a_killed_mapper_that_opened_the_lock_last(cluster):
    check_successor(cluster, "mapping = mmap.mmap(descriptor, 6); mapping[:3] = b'new'", False)


def test_successor_of_a_killed_truncation_reads_what_it_saves_onto(cluster):
    check_successor(cluster, "os.ftruncate(descriptor, 2)", True)


def control_successor_of_a_killed_write_reads_what_it_saves_onto(cluster):
    check_successor(cluster, "os.write(descriptor, b'new')", True)


def check_background_job_is_fenced(cluster, has_other_opener):
    """The job inherits the locked descriptor, and outlives both its shell and flock."""
    save_file(cluster.b / "data", "base")
    if has_other_opener:
        cluster.start_process(cluster.a / "lock").require("descriptor = os.open(path, os.O_RDONLY | os.O_CREAT)")
    script = f"exec 8<&0; (read _ <&8; printf late | dd of={cluster.a}/data status=none) &"
    holder = subprocess.Popen(["flock", cluster.a / "lock", "sh", "-c", script], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    holder.wait()
    rival = cluster.start_process(cluster.b / "lock")
    rival.require("descriptor = os.open(path, os.O_RDWR)")
    expect_equal(rival.call("fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)"), "EAGAIN")
    with cluster.pause_nodes("peer1"):
        rival.require("fcntl.flock(descriptor, fcntl.LOCK_EX)")
    holder.communicate("\n")
    expect_equal(read_file(cluster.c / "data"), "base")


def test_expired_lock_fences_a_background_job_beside_another_opener(cluster):
    check_background_job_is_fenced(cluster, True)


def control_expired_lock_fences_a_background_job(cluster):
    check_background_job_is_fenced(cluster, False)


def test_successor_of_a_killed_rewrite_reads_what_it_saves_onto(cluster):
    check_successor(cluster, "os.ftruncate(descriptor, 0); os.write(descriptor, b'new')", True)


def check_worker_that_logs(cluster, shares_mutex):
    """A log handler holds its mutex around its flock. The worker never pauses, but logs between its two writes."""
    save_file(cluster.a / "data", "oldold")
    process = cluster.start_process(cluster.a / "data")
    process.require(f"{START_POOL}; mutex = threading.Lock(); mutex.acquire(); {LOCK.format('flock')}")
    process.require(f"""
descriptor = os.open(path, os.O_WRONLY)
def finish_update():
    with mutex if {shares_mutex} else threading.Lock():
        time.sleep(0.1)
    os.write(descriptor, b'new')
pool.submit(os.write, descriptor, b'new').result()
update = pool.submit(finish_update)
fcntl.flock(lock, fcntl.LOCK_UN); mutex.release(); update.result()
""")
    content = read_file(cluster.b / "data")
    expect(content in ("oldold", "newnew"), f"expected the content of one save, got {content!r}")


def test_unlock_publishes_no_file_of_a_thread_that_waits_for_the_releaser(cluster):
    check_worker_that_logs(cluster, True)


def control_unlock_publishes_no_file_of_an_independent_thread(cluster):
    check_worker_that_logs(cluster, False)


def check_write_of_a_worker(cluster, last_step):
    save_file(cluster.a / "counter", "0")
    process = cluster.start_process(cluster.a / "counter")
    process.require(f"{START_POOL}; {LOCK.format('flock')}; descriptor = os.open(path, os.O_WRONLY)")
    process.require(f"pool.submit(os.write, descriptor, b'1').result(); {last_step}; fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(cluster.run_script("flock $B/counter.lock cat $B/counter", check=False).stdout, "1")


def test_unlock_saves_the_write_of_a_worker(cluster):
    check_write_of_a_worker(cluster, "pass")


def control_sync_saves_the_write_of_a_worker(cluster):
    check_write_of_a_worker(cluster, "os.fsync(descriptor)")


RETENTION_SECONDS = 2


def check_close_after_the_unlock(cluster, function, unlock_code):
    """The next holder may read the old value only if the close has come later than the manual allows."""
    save_file(cluster.a / "counter", "0")
    process, successor = cluster.start_process(cluster.a / "counter"), cluster.start_process(cluster.b / "counter")
    process.require(f"{START_POOL}; {LOCK.format(function)}; output = pool.submit(open, path, 'wb', 0).result(); pool.submit(output.write, b'1').result()")
    start_time = time.monotonic()
    process.require(f"{unlock_code}; threading.Timer(0.5, output.close).start()")
    successor.require(LOCK.format(function))
    elapsed_seconds, content = time.monotonic() - start_time, read_file(cluster.b / "counter")
    expect(content == "1" or elapsed_seconds >= RETENTION_SECONDS, f"the next holder read {content!r} after {elapsed_seconds:.2f} s")


def test_next_holder_reads_a_workers_file_that_is_closed_after_the_unlock(cluster):
    check_close_after_the_unlock(cluster, "flock", "fcntl.flock(lock, fcntl.LOCK_UN)")


def test_next_holder_reads_a_workers_file_that_is_closed_after_the_flock_file(cluster):
    check_close_after_the_unlock(cluster, "flock", "os.close(lock)")


def test_next_holder_reads_a_workers_file_that_is_closed_after_the_lockf_file(cluster):
    check_close_after_the_unlock(cluster, "lockf", "os.close(lock)")


def test_next_holder_gets_the_lock_and_no_unfinished_file_of_a_worker(cluster):
    save_file(cluster.a / "scene", "old scene")
    process = cluster.start_process(cluster.a / "scene")
    process.require(f"{START_POOL}; {LOCK.format('flock')}; output = open(path, 'wb', 0); pool.submit(output.write, b'new').result()")
    process.require("fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(cluster.run_script("flock $B/scene.lock cat $B/scene.lock").returncode, 0)
    result = cluster.run_script("flock $B/scene.lock cat $B/scene", check=False)
    expect_equal((result.returncode, result.stdout, read_file(cluster.b / "scene")), (1, "", "old scene"))


GUARDED_WRITE = "fcntl.{0}(lock, fcntl.LOCK_EX); pool.submit(os.write, descriptor, b'1').result(); fcntl.{0}(lock, fcntl.LOCK_UN)"
READ = "with open(path) as source: content = source.read()"


def start_unsaved_writer(cluster, function, round_count=1):
    """Returns a process whose worker has written under the lock, and the next holder of that on another workstation."""
    save_file(cluster.a / "counter", "0")
    writer, successor = cluster.start_process(cluster.a / "counter"), cluster.start_process(cluster.b / "counter")
    writer.require(f"{START_POOL}; {LOCK.format(function)}; descriptor = os.open(path, os.O_WRONLY)")
    for _ in range(round_count):
        writer.require(GUARDED_WRITE.format(function))
    successor.require(LOCK.format(function).replace("LOCK_EX", "LOCK_SH"))
    return writer, successor


def test_next_holder_cannot_open_a_file_until_a_workers_write_is_saved(cluster):
    writer, successor = start_unsaved_writer(cluster, "lockf", round_count=3)
    expect_equal(successor.call(READ), "EAGAIN")
    writer.require("os.fsync(descriptor)")
    expect_equal([successor.call(READ), successor.call("assert content == '111', content")], ["ok", "ok"])


def test_next_holder_waits_for_a_late_close(cluster):
    """The close comes after the lock has passed on. The open fails only if a loaded host delays that beyond its timeout."""
    writer, successor = start_unsaved_writer(cluster, "flock", round_count=3)
    writer.require("threading.Timer(1, os.close, [descriptor]).start()")
    start_time = time.monotonic()
    result = successor.call(f"{READ}; assert content == '111', content")
    expect(result == "ok" or (result == "EAGAIN" and time.monotonic() - start_time >= 10), f"the next holder's read gave {result}")


def test_next_holder_opens_a_saved_file_in_a_ring_pause(cluster):
    writer, successor = start_unsaved_writer(cluster, "flock", round_count=2)
    writer.require("os.close(descriptor)")
    cluster.run_script(f"flock -s {cluster.c}/counter.lock cat {cluster.c}/counter")  # This waits until the ring has no marker.
    with cluster.pause_nodes("ring1", "ring2"):
        successor.require("import concurrent.futures; read = concurrent.futures.ThreadPoolExecutor(1).submit(lambda: open(path).read())")
        time.sleep(8)
    expect_equal(successor.call("assert read.result() == '11'"), "ok")


def test_next_holder_opens_a_file_with_unsaved_mapped_pages(cluster):
    """LMDB never syncs its mapped table of readers, and the end of any lock writes those pages back."""
    save_file(cluster.a / "readers", "0")
    mapper, successor = cluster.start_process(cluster.a / "readers"), cluster.start_process(cluster.b / "readers")
    mapper.require(f"{START_POOL}; import mmap; mapping = mmap.mmap(os.open(path, os.O_RDWR), 1); mapping[0] = 49")
    mapper.require(f"{LOCK.format('lockf')}; fcntl.lockf(lock, fcntl.LOCK_UN)")
    expect_equal(successor.call(f"{LOCK.format('lockf')}; open(path).close()"), "ok")


def test_next_holder_reads_the_old_file_after_the_writer_is_killed(cluster):
    writer, successor = start_unsaved_writer(cluster, "flock")
    writer.popen.kill()
    expect(wait_until(lambda: successor.call(f"{READ}; assert content == '0'") == "ok", 40), "the file stays unreadable")


def test_next_holder_reads_the_old_file_beside_writes_that_go_on_after_the_lock(cluster):
    writer, successor = start_unsaved_writer(cluster, "flock")
    writer.require("os.write(descriptor, b'1')")
    expect(wait_until(lambda: successor.call(f"{READ}; assert content == '0'") == "ok", 40), "the file stays unreadable")


def test_unlock_publishes_no_file_of_another_goroutine_on_its_thread(cluster):
    """The handler for SIGURG is that of Go, whose main thread runs any goroutine."""
    save_file(cluster.a / "scene", "old scene")
    process = cluster.start_process(cluster.a / "scene")
    process.require(f"{START_POOL}; import signal; signal.signal(signal.SIGURG, print); {LOCK.format('flock')}")
    process.require("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'new'); fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(read_file(cluster.b / "scene"), "old scene")


def test_holder_of_an_expired_lock_gets_eio_after_the_next_holders_save(cluster):
    save_file(cluster.a / "data", "base")
    holder = cluster.start_process(cluster.a / "data")
    holder.require(f"{LOCK.format('flock')}; open(path).read()")
    with cluster.pause_nodes("peer1"):
        cluster.start_process(cluster.b / "data").require(LOCK.format("flock"))
        save_file(cluster.b / "data", "rival")
    expect_equal([holder.call("os.open(path, os.O_WRONLY | os.O_TRUNC)"), holder.call("os.truncate(path, 1)")], ["EIO", "EIO"])
    expect_equal(holder.call("os.close(lock); os.open(path, os.O_WRONLY | os.O_TRUNC)"), "ESTALE")


INCREMENT = """
fcntl.{function}(lock, fcntl.LOCK_EX)
with open(path) as source: value = int(source.read())
output = open(path, {mode!r}, 0)
pool.submit(output.write, b'%d' % (value + 1)).result()
if {syncs}: os.fsync(output)
fcntl.{function}(lock, fcntl.LOCK_UN)
closer = threading.Timer({close_delay}, output.close); closer.start()
"""


def start_incrementers(cluster, *directories):
    save_file(cluster.a / "counter", "0")
    processes = [cluster.start_process(directory / "counter") for directory in directories]
    for process in processes:
        process.require(f"{START_POOL}; lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT)")
    return processes


def check_local_rewrites(cluster, syncs):
    """Each holder closes its output shortly after its unlock, as a deferred Close in Go does."""
    first, second, third = start_incrementers(cluster, cluster.a, cluster.a, cluster.a)
    start_time = time.monotonic()
    first.require(INCREMENT.format(function="flock", mode="wb", syncs=syncs, close_delay=0.1))
    second.require(INCREMENT.format(function="flock", mode="wb", syncs=syncs, close_delay=0.4))
    first.require("closer.join()")
    third.require(INCREMENT.format(function="flock", mode="wb", syncs=syncs, close_delay=0.4))
    for process in second, third:
        process.require("closer.join()")
    elapsed_seconds, content = time.monotonic() - start_time, read_file(cluster.b / "counter")
    expect(content == "3" or (not syncs and elapsed_seconds >= RETENTION_SECONDS), f"3 increments gave {content!r} in {elapsed_seconds:.2f} s")


def test_local_holders_lose_no_rewrite_that_is_closed_after_the_unlock(cluster):
    check_local_rewrites(cluster, False)


def control_local_holders_lose_no_synced_rewrite(cluster):
    check_local_rewrites(cluster, True)


def check_remote_holder_after_two_local_ones(cluster, function):
    first, second, remote = start_incrementers(cluster, cluster.a, cluster.a, cluster.b)
    start_time = time.monotonic()
    for process in first, second:
        process.require(INCREMENT.format(function=function, mode="r+b", syncs=False, close_delay=0.8))
    remote.require(f"fcntl.{function}(lock, fcntl.LOCK_EX)")
    elapsed_seconds, content = time.monotonic() - start_time, read_file(cluster.b / "counter")
    expect(content == "2" or elapsed_seconds >= RETENTION_SECONDS, f"the next holder read {content!r} after {elapsed_seconds:.2f} s")


def test_remote_holder_reads_the_writes_of_two_local_lockf_holders(cluster):
    check_remote_holder_after_two_local_ones(cluster, "lockf")


def control_remote_holder_reads_the_writes_of_two_local_flock_holders(cluster):
    check_remote_holder_after_two_local_ones(cluster, "flock")


def test_blocking_reader_waits_behind_a_queued_writer(cluster):
    save_file(cluster.a / "lock", "")
    process = cluster.start_process(cluster.a / "lock")
    process.require("held = open(path); fcntl.flock(held, fcntl.LOCK_SH)")
    writer = subprocess.Popen(["flock", "-x", cluster.b / "lock", "true"])
    is_blocked = wait_until(lambda: cluster.run_script("flock -s -w 1 lock true", check=False).returncode == 1, 30)
    nested_result = process.call("import subprocess; subprocess.run(['flock', '-s', '-w', '9', path, 'true'], check=True)")
    process.require("held.close()")
    expect_equal((is_blocked, nested_result, writer.wait()), (True, "ok", 0))
