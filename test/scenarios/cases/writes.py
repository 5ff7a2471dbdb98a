"""The mount: acknowledged writes that are missing, mixed versions, and saves that overwrite a colleague's unlisted."""
import itertools
import os
import subprocess
import time
from pathlib import Path

from harness import expect, expect_equal

MAP_FILE = "import mmap; descriptor = os.open(path, os.O_RDWR); mapping = mmap.mmap(descriptor, 0)"
SYNC_AND_CLOSE_MAPPING = "mapping.flush(); os.fsync(descriptor); mapping.close(); os.close(descriptor)"


def write_bytes(path, data, *options):
    """Writes data from a new process, which has never read the file. options are operands of dd."""
    subprocess.run(["dd", f"of={path}", "bs=4M", "iflag=fullblock", "status=none", *options], input=data, check=True, timeout=60)


def append_bytes(path, data):
    write_bytes(path, data, "oflag=append", "conv=notrunc")


def read_bytes(path):
    return subprocess.run(["cat", path], capture_output=True, check=True, timeout=60).stdout


def count_runs(data):
    """Returns data as a list of (character, run length)."""
    return [(chr(byte), len(list(run))) for byte, run in itertools.groupby(data)]


def has_conflicts(cluster):
    return "No conflicts" not in cluster.run_command("conflicts").stdout


# Mapped writes are attributed to the handle through which the kernel writes them back.

def check_msync_of_one_of_two_mappers(cluster, other_user_id):
    write_bytes(cluster.a / "f", b"........")
    os.chmod(cluster.a / "f", 0o666)
    writer, other = cluster.start_process(cluster.a / "f", 2001), cluster.start_process(cluster.a / "f", other_user_id)
    writer.require(MAP_FILE)
    other.require(MAP_FILE)
    if writer.call(f"mapping[:4] = b'AAAA'; {SYNC_AND_CLOSE_MAPPING}") == "ok":
        expect_equal(read_bytes(cluster.b / "f"), b"AAAA....")


def test_msync_saves_while_another_user_maps_the_file(cluster):
    check_msync_of_one_of_two_mappers(cluster, other_user_id=2002)


def control_msync_saves_while_the_same_user_maps_the_file(cluster):
    check_msync_of_one_of_two_mappers(cluster, other_user_id=2001)


def check_msync_after_exit_of_idle_mapper(cluster, end_process):
    write_bytes(cluster.a / "f", b"........")
    writer, idle = cluster.start_process(cluster.a / "f"), cluster.start_process(cluster.a / "f")
    writer.require(MAP_FILE)
    idle.require(MAP_FILE)
    writer.require("mapping[:4] = b'AAAA'")
    end_process(idle.popen)
    time.sleep(1)
    if writer.call(SYNC_AND_CLOSE_MAPPING) == "ok":
        time.sleep(1)
        expect_equal(read_bytes(cluster.b / "f"), b"AAAA....")


def test_msync_saves_after_another_mapper_was_killed(cluster):
    check_msync_after_exit_of_idle_mapper(cluster, lambda popen: popen.kill())


def control_msync_saves_after_another_mapper_has_exited(cluster):
    check_msync_after_exit_of_idle_mapper(cluster, lambda popen: popen.stdin.close())


def check_mapped_write_of_forked_child(cluster, acknowledgement):
    write_bytes(cluster.a / "f", b"........")
    parent = cluster.start_process(cluster.a / "f")
    parent.require(MAP_FILE)
    parent.require(f"if os.fork() == 0: mapping[:4] = b'AAAA'; {acknowledgement}; os._exit(0)\nassert os.wait()[1] == 0")
    expect_equal(read_bytes(cluster.b / "f"), b"AAAA....")


def test_close_saves_the_mapped_writes_of_a_forked_child(cluster):
    check_mapped_write_of_forked_child(cluster, "mapping.close(); os.close(descriptor)")


def control_msync_saves_the_mapped_writes_of_a_forked_child(cluster):
    check_mapped_write_of_forked_child(cluster, "mapping.flush()")


def check_locked_increment_through_mapping(cluster, has_idle_mapper):
    write_bytes(cluster.a / "f", b"0")
    local, remote = cluster.start_process(cluster.a / "f"), cluster.start_process(cluster.b / "f")
    for process in [local, remote] + [cluster.start_process(cluster.a / "f")] * has_idle_mapper:
        process.require(MAP_FILE)
    increment = "fcntl.flock(descriptor, fcntl.LOCK_EX); mapping[0] += 1; mapping.flush(); fcntl.flock(descriptor, fcntl.LOCK_UN)"
    remote.require(increment)
    expect_equal((local.call(increment), read_bytes(cluster.c / "f")), ("ok", b"2"))


def test_locked_mapped_write_is_saved_beside_an_idle_mapper(cluster):
    check_locked_increment_through_mapping(cluster, has_idle_mapper=True)


def control_locked_mapped_write_is_saved_without_an_idle_mapper(cluster):
    check_locked_increment_through_mapping(cluster, has_idle_mapper=False)


def check_mapping_after_exit_of_in_place_writer(cluster, end_process):
    write_bytes(cluster.a / "f", b"...")
    mapper, first, second = (cluster.start_process(cluster.a / "f") for _ in range(3))
    mapper.require(MAP_FILE)
    first.require("descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, b'K', 2)")
    end_process(first.popen)
    first.popen.wait()
    time.sleep(0.5)
    second.require("descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, b'Q', 1); os.close(descriptor)")
    saved = read_bytes(cluster.b / "f")
    if mapper.call("mapping[:1] = b'P'; mapping.flush()") == "ok":
        expect_equal(read_bytes(cluster.b / "f"), b"P" + saved[1:])


def test_mapping_reverts_no_save_after_another_writer_was_killed(cluster):
    check_mapping_after_exit_of_in_place_writer(cluster, lambda popen: popen.kill())


def control_mapping_reverts_no_save_after_another_writer_has_exited(cluster):
    check_mapping_after_exit_of_in_place_writer(cluster, lambda popen: popen.stdin.close())


def count_published_writes_of_killed_mappers(cluster, reap_delay):
    published_count = 0
    for index in range(30):
        write_bytes(cluster.a / f"f{index}", b"." * 8192)
        writer = cluster.start_process(cluster.a / f"f{index}")
        writer.require("import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; descriptor = os.open(path, os.O_RDWR)")
        writer.require("address = libc.mmap(0, 8192, 3, 1, descriptor, 0); os.close(descriptor); ctypes.memset(address, 65, 100)")
        writer.popen.kill()
        time.sleep(reap_delay)
        writer.popen.wait()
        time.sleep(0.2)
        published_count += read_bytes(cluster.b / f"f{index}") != b"." * 8192
    return published_count


def test_killed_mapper_publishes_nothing_when_reaped_at_once(cluster):
    expect_equal(count_published_writes_of_killed_mappers(cluster, reap_delay=0), 0)


def control_killed_mapper_publishes_nothing_when_reaped_later(cluster):
    expect_equal(count_published_writes_of_killed_mappers(cluster, reap_delay=0.5), 0)


# A save that began with O_TRUNC discards what other descriptors have saved meanwhile.

def check_header_written_through_second_descriptor(cluster, first_flags):
    writer = cluster.start_process(cluster.a / "f")
    writer.require(f"first = os.open(path, {first_flags}); os.write(first, b'....body')")
    writer.require("second = os.open(path, os.O_RDWR); os.write(second, b'HEAD'); os.close(second)")
    if writer.call("os.close(first)") == "ok":
        expect_equal(read_bytes(cluster.b / "f"), b"HEADbody")


def test_header_from_second_descriptor_survives_close_of_truncating_descriptor(cluster):
    check_header_written_through_second_descriptor(cluster, "os.O_WRONLY | os.O_CREAT | os.O_TRUNC")


def control_header_from_second_descriptor_survives_close_of_plain_descriptor(cluster):
    check_header_written_through_second_descriptor(cluster, "os.O_WRONLY | os.O_CREAT")


def check_versions_of_two_descriptors(cluster, syncs_first):
    write_bytes(cluster.a / "f", b"old old old old")
    writer = cluster.start_process(cluster.a / "f")
    writer.require("first = os.open(path, os.O_RDWR | os.O_TRUNC); os.write(first, b'....body')" + "; os.fsync(first)" * syncs_first)
    writer.require("second = os.open(path, os.O_RDWR); os.write(second, b'HEAD'); os.close(second)")
    content = read_bytes(cluster.b / "f")
    expect(content == b"HEADbody", f"after the close, another mount reads {content!r}, expected b'HEADbody'")


def test_close_of_second_descriptor_publishes_no_mix_of_old_and_new(cluster):
    check_versions_of_two_descriptors(cluster, syncs_first=False)


def control_close_of_second_descriptor_after_fsync_of_first_publishes_no_mix_of_old_and_new(cluster):
    check_versions_of_two_descriptors(cluster, syncs_first=True)


def check_interleaved_writers(cluster, record_count):
    write_bytes(cluster.a / "f", b"")
    writers = [cluster.start_process(cluster.a / "f") for _ in range(2)]
    for writer in writers:
        writer.require("descriptor = os.open(path, os.O_WRONLY)")
    for first in range(0, record_count, 10_000):
        for index, writer in enumerate(writers):
            writer.require(f"for number in range({first}, {first + 10_000}): os.pwrite(descriptor, b'{index}' * 8, number * 16 + {index * 8})")
    if all(writer.call("os.close(descriptor)") == "ok" for writer in writers):
        content = read_bytes(cluster.b / "f")
        expect(content == (b"0" * 8 + b"1" * 8) * record_count, f"{content.count(0) // 8} of {2 * record_count} records are zeros after both closes succeeded")


def test_two_writers_of_540_000_interleaved_records_keep_all(cluster):
    check_interleaved_writers(cluster, 540_000)


def control_two_writers_of_260_000_interleaved_records_keep_all(cluster):
    check_interleaved_writers(cluster, 260_000)


# Appends.

def check_log_after_truncation(cluster, truncate_script):
    logger = cluster.start_process(cluster.a / "app.log")
    logger.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    print(repr("while True: os.write(descriptor, b'123456789\\n')"), file=logger.popen.stdin, flush=True)
    for _ in range(5):
        time.sleep(0.3)
        cluster.run_script(truncate_script)
    time.sleep(4)
    logger.popen.kill()
    time.sleep(1)
    content = read_bytes(cluster.b / "app.log")
    expect(content and b"\0" not in content, f"after 4 s of appends the log has {len(content)} bytes, {content.count(0)} of them NUL")


def test_busy_log_is_committed_after_truncation_by_redirection(cluster):
    check_log_after_truncation(cluster, ": > app.log")


def control_busy_log_is_committed_after_truncation_by_ftruncate(cluster):
    check_log_after_truncation(cluster, "truncate -s 0 app.log")


def check_log_after_own_truncation(cluster, truncation):
    logger = cluster.start_process(cluster.a / "app.log")
    logger.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.write(descriptor, b'old')")
    logger.require(f"{truncation}; os.write(descriptor, b'new')")
    time.sleep(4)
    logger.popen.kill()
    time.sleep(1)
    expect_equal(read_bytes(cluster.b / "app.log"), b"new")


def test_appends_are_committed_after_the_logger_truncates_its_descriptor(cluster):
    check_log_after_own_truncation(cluster, "os.ftruncate(descriptor, 0)")


def control_appends_are_committed_after_the_logger_truncates_by_path(cluster):
    check_log_after_own_truncation(cluster, "os.truncate(path, 0)")


def check_append_after_quota(cluster, attempts_write):
    (cluster.a / "d").mkdir()
    appender = cluster.start_process(cluster.a / "d/f")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    append_bytes(cluster.b / "d/f", b"colleague ")
    appender.require("os.write(descriptor, b'1'); os.fsync(descriptor)")
    cluster.run_script("$PUMALO quota set $A/d 100KB")
    time.sleep(3)
    if attempts_write and appender.call("os.write(descriptor, b'x' * 500_000)") != "EDQUOT":
        raise RuntimeError("the write at the quota did not fail with EDQUOT")
    cluster.run_script("$PUMALO quota remove $A/d")
    time.sleep(3)
    result = appender.call("os.write(descriptor, b'2'); os.close(descriptor)")
    expect(result == "EDQUOT" or read_bytes(cluster.b / "d/f") == b"colleague 12", f"the append after the quota returned {result}")


def test_append_applies_after_a_write_was_refused(cluster):
    check_append_after_quota(cluster, attempts_write=True)


def control_append_applies_after_no_write_was_refused(cluster):
    check_append_after_quota(cluster, attempts_write=False)


def check_write_to_preallocated_file(cluster, name):
    writer = cluster.start_process(cluster.a / name)
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.posix_fallocate(descriptor, 0, 12); os.fsync(descriptor)")
    writer.require("os.write(descriptor, b'rec1'); os.write(descriptor, b'rec2'); os.close(descriptor)")
    expect_equal(read_bytes(cluster.b / name), b"rec1rec2\0\0\0\0")


def test_write_to_preallocated_log_lands_at_its_offset(cluster):
    check_write_to_preallocated_file(cluster, "000003.log")


def control_write_to_preallocated_file_lands_at_its_offset(cluster):
    check_write_to_preallocated_file(cluster, "000003.dat")


def check_append_beside_writers(cluster, writer_count):
    write_bytes(cluster.a / "f", b"..")
    writers = [cluster.start_process(cluster.a / "f") for _ in range(writer_count)]
    writers[0].require("descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, b'AAAA', 2)")
    for writer in writers[1:]:
        writer.require("descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, b'.', 0)")
    append_bytes(cluster.a / "f", b"TAIL")
    if all(writer.call("os.close(descriptor)") == "ok" for writer in writers):
        expect_equal(read_bytes(cluster.b / "f"), b"..AAAATAIL")


def test_acknowledged_append_survives_two_in_place_writers(cluster):
    check_append_beside_writers(cluster, writer_count=2)


def control_acknowledged_append_survives_one_in_place_writer(cluster):
    check_append_beside_writers(cluster, writer_count=1)


def check_append_during_truncating_save(cluster, has_reader):
    write_bytes(cluster.a / "f", b"old")
    reader, appender, saver = (cluster.start_process(cluster.a / "f") for _ in range(3))
    if has_reader:
        reader.require("descriptor = os.open(path, os.O_RDONLY)")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    saver.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'new')")
    if (appender.call("os.write(descriptor, b'+line'); os.fsync(descriptor)"), saver.call("os.close(descriptor)")) == ("ok", "ok"):
        expect_equal(read_bytes(cluster.b / "f"), b"new+line")


def test_acknowledged_append_survives_a_truncating_save_beside_a_reader(cluster):
    check_append_during_truncating_save(cluster, has_reader=True)


def control_acknowledged_append_survives_a_truncating_save_without_a_reader(cluster):
    check_append_during_truncating_save(cluster, has_reader=False)


def count_split_records(cluster, access_mode):
    write_bytes(cluster.a / "f", b"")
    loops = [(cluster.a, f"os.{access_mode} | os.O_APPEND", "os.write(descriptor, b'a' * 4999 + b'\\n'); time.sleep(0.001)"),
             (cluster.b, "os.O_WRONLY | os.O_APPEND | os.O_SYNC", "os.write(descriptor, b'b' * 4999 + b'\\n'); time.sleep(0.02)"),
             (cluster.a, "os.O_RDONLY", "os.read(descriptor, 1 << 16)")]
    source = "import os, time\ndescriptor, deadline = os.open({!r}, {}), time.time() + 15\nwhile time.time() < deadline: {}"
    for process in [subprocess.Popen(["/usr/bin/python3", "-c", source.format(str(mount / "f"), flags, body)]) for mount, flags, body in loops]:
        process.wait(100)
    return sum(line not in (b"a" * 4999, b"b" * 4999) for line in read_bytes(cluster.c / "f").splitlines())


def test_append_through_read_write_descriptor_is_not_split(cluster):
    expect_equal(count_split_records(cluster, "O_RDWR"), 0)


def control_append_through_write_only_descriptor_is_not_split(cluster):
    expect_equal(count_split_records(cluster, "O_WRONLY"), 0)


def check_truncation_of_active_log(cluster, logger_user_id):
    logger = cluster.start_process(cluster.a / "app.log", logger_user_id)
    logger.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.write(descriptor, b'line')")
    result = cluster.run_script("truncate -s 0 app.log", check=False)
    expect_equal((result.stderr[-18:], read_bytes(cluster.b / "app.log")), ("", b""))


def test_root_truncates_a_log_that_another_user_has_just_written(cluster):
    check_truncation_of_active_log(cluster, logger_user_id=2001)


def control_root_truncates_a_log_that_root_has_just_written(cluster):
    check_truncation_of_active_log(cluster, logger_user_id=0)


def check_read_of_shared_append_file(cluster, later_steps):
    write_bytes(cluster.a / "f", b"0" * 4096)
    appender = cluster.start_process(cluster.a / "f")
    appender.require("descriptor = os.open(path, os.O_RDWR | os.O_APPEND)")
    append_bytes(cluster.b / "f", b"b" * 8192)
    appender.require("os.write(descriptor, b'a' * 8192); os.fsync(descriptor); os.write(descriptor, b'c' * 10)")
    for step in later_steps:
        step()
    appender.require(f"open({str(cluster.directory / 'read')!r}, 'wb').write(os.pread(descriptor, 1 << 20, 0)); os.close(descriptor)")
    content, saved = (cluster.directory / "read").read_bytes(), read_bytes(cluster.b / "f")
    expect(saved.startswith(content), f"read {count_runs(content)}, but the file is {count_runs(saved)}")


def test_appender_reads_what_the_file_has_after_two_remote_appends(cluster):
    check_read_of_shared_append_file(cluster, [lambda: append_bytes(cluster.b / "f", b"d" * 10)])


def control_appender_reads_what_the_file_has_after_one_remote_append(cluster):
    check_read_of_shared_append_file(cluster, [])


# A lock moves the pages under a reader that takes no lock.

def check_copy_during_lock(cluster, flags, copy_call):
    write_bytes(cluster.a / "f", b"1" * 2_000_000)
    locker, reader = cluster.start_process(cluster.a / "f"), cluster.start_process(cluster.a / "f")
    locker.require("descriptor = os.open(path, os.O_RDWR)")
    reader.require(f"source = os.open(path, {flags}); target = os.open(path + '.copy', os.O_WRONLY | os.O_CREAT); {copy_call}")
    write_bytes(cluster.b / "f", b"2" * 2_000_000)
    locker.call("fcntl.flock(descriptor, fcntl.LOCK_EX); os.pread(descriptor, 2_000_000, 0)")
    if reader.call(f"{copy_call}; os.close(target)") == "ok":
        expect_equal(count_runs(read_bytes(cluster.b / "f.copy")), [("1", 2_000_000)])


def test_copy_file_range_mixes_no_versions_after_a_lock(cluster):
    check_copy_during_lock(cluster, "os.O_RDONLY", "os.copy_file_range(source, target, 1_000_000)")


def test_sendfile_mixes_no_versions_after_a_lock(cluster):
    check_copy_during_lock(cluster, "os.O_RDONLY", "os.sendfile(target, source, None, 1_000_000)")


def test_read_write_descriptor_mixes_no_versions_after_a_lock(cluster):
    check_copy_during_lock(cluster, "os.O_RDWR", "os.write(target, os.read(source, 1_000_000))")


def control_read_only_descriptor_mixes_no_versions_after_a_lock(cluster):
    check_copy_during_lock(cluster, "os.O_RDONLY", "os.write(target, os.read(source, 1_000_000))")


# Locks.

def count_second_lock_holders(cluster, before_exclusive_lock):
    write_bytes(cluster.a / "f", b"0" * 100)
    holder, rival, saver = (cluster.start_process(mount / "f") for mount in (cluster.a, cluster.b, cluster.a))
    for process in (holder, rival, saver):
        process.require("descriptor = os.open(path, os.O_RDWR)")
    print(repr("while True: os.pwrite(descriptor, b'x', 50); os.fsync(descriptor)"), file=saver.popen.stdin, flush=True)
    holder_count = 0
    for _ in range(200):
        holder.require(f"reader = os.open(path, os.O_RDONLY); fcntl.lockf(reader, fcntl.LOCK_SH, 10); {before_exclusive_lock}; "
                       "fcntl.lockf(descriptor, fcntl.LOCK_EX, 10)")
        holder_count += rival.call("fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 10)") == "ok"
        for process in (rival, holder):
            process.require("fcntl.lockf(descriptor, fcntl.LOCK_UN, 10)")
    return holder_count


def test_exclusive_lock_after_close_of_a_read_locked_descriptor_has_one_holder(cluster):
    expect_equal(count_second_lock_holders(cluster, "os.close(reader)"), 0)


def control_exclusive_lock_after_unlock_of_a_read_locked_descriptor_has_one_holder(cluster):
    expect_equal(count_second_lock_holders(cluster, "fcntl.lockf(reader, fcntl.LOCK_UN, 10); os.close(reader)"), 0)


def check_lock_beside_appender(cluster, append_interval):
    write_bytes(cluster.a / "f", b"old")
    locker, appender = cluster.start_process(cluster.a / "f"), cluster.start_process(cluster.a / "f")
    locker.require("descriptor = os.open(path, os.O_RDWR | os.O_APPEND)")
    appender.require("import time; descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    write_bytes(cluster.b / "f", b"new")
    print(repr(f"while True: os.write(descriptor, b'x'); time.sleep({append_interval})"), file=appender.popen.stdin, flush=True)
    time.sleep(2)
    start_time = time.monotonic()
    result = locker.call("fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)")
    duration = time.monotonic() - start_time
    expect(result != "EIO" and duration < 5, f"a non-blocking flock of an unlocked file returned {result} after {duration:.0f} s")


def test_lock_returns_beside_a_busy_appender(cluster):
    check_lock_beside_appender(cluster, append_interval=0)


def control_lock_returns_beside_a_slow_appender(cluster):
    check_lock_beside_appender(cluster, append_interval=0.5)


def check_next_lock_holder_reads_the_write(cluster, release):
    write_bytes(cluster.a / "f", b"0")
    writer = cluster.start_process(cluster.a / "f")
    writer.require("lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX); descriptor = os.open(path, os.O_RDWR)")
    writer.require(f"os.write(descriptor, b'1'); {release}")
    expect_equal(cluster.run_script("flock $B/f cat $B/f").stdout, "1")


def test_flock_released_by_close_saves_first(cluster):
    check_next_lock_holder_reads_the_write(cluster, "os.close(lock)")


def control_flock_released_by_unlock_saves_first(cluster):
    check_next_lock_holder_reads_the_write(cluster, "fcntl.flock(lock, fcntl.LOCK_UN)")


def check_link_count_of_removed_lock_file(cluster, removing_mount):
    write_bytes(cluster.a / "lock", b"")
    waiter = cluster.start_process(cluster.a / "lock")
    waiter.require("descriptor = os.open(path, os.O_RDWR)")
    os.unlink(removing_mount / "lock")
    time.sleep(2)
    if waiter.call("fcntl.flock(descriptor, fcntl.LOCK_EX)") == "ok":
        result = waiter.call("link_count = os.fstat(descriptor).st_nlink; assert link_count == 0, f'st_nlink is {link_count}'")
        expect(result in ("ok", "ESTALE"), f"fstat of a removed and then locked file: {result}")


def test_lock_file_removed_on_another_mount_has_no_links(cluster):
    check_link_count_of_removed_lock_file(cluster, cluster.b)


def control_lock_file_removed_on_the_same_mount_has_no_links(cluster):
    check_link_count_of_removed_lock_file(cluster, cluster.a)


# Stale saves.

def check_stale_save(cluster, first_content, read_mode, save):
    write_bytes(cluster.a / "f", first_content)
    editor = cluster.start_process(cluster.a / "f")
    editor.require(f"with open(path, {read_mode!r}) as file: file.read()")
    write_bytes(cluster.b / "f", b"colleague")
    result = editor.call(save)
    content = read_bytes(cluster.b / "f")
    expect(content == b"colleague" or has_conflicts(cluster), f"the stale save returned {result}, the file has {content!r}, and no conflict is listed")


def format_exchange_save(first_path, second_path):
    return f"""
import ctypes
with open(path + '.tmp', 'w') as file: file.write('mine')
if ctypes.CDLL(None, use_errno=True).renameat2(-100, os.fsencode({first_path}), -100, os.fsencode({second_path}), 2) != 0:
    raise OSError(ctypes.get_errno(), 'renameat2')
os.unlink(path + '.tmp')
"""


def test_stale_save_by_exchange_with_the_file_first_is_not_silent(cluster):
    check_stale_save(cluster, b"v1", "r", format_exchange_save("path", "path + '.tmp'"))


def control_stale_save_by_exchange_with_the_file_second_is_not_silent(cluster):
    check_stale_save(cluster, b"v1", "r", format_exchange_save("path + '.tmp'", "path"))


def test_stale_save_after_read_write_open_of_an_empty_file_is_not_silent(cluster):
    check_stale_save(cluster, b"", "a+", "with open(path, 'w') as file: file.write('mine')")


def control_stale_save_after_read_only_open_of_an_empty_file_is_not_silent(cluster):
    check_stale_save(cluster, b"", "r", "with open(path, 'w') as file: file.write('mine')")


def check_write_after_following_an_append(cluster, flags):
    writer = cluster.start_process(cluster.a / "f")
    writer.require(f"import time; descriptor = os.open(path, {flags}); os.write(descriptor, b'mine '); os.fsync(descriptor)")
    append_bytes(cluster.b / "f", b"colleague")
    writer.require("for _ in range(30): os.pread(descriptor, 100, 0); time.sleep(0.1)")
    writer.require("assert os.pread(descriptor, 100, 0) == open(path, 'rb').read() == b'mine colleague'")
    if writer.call("os.pwrite(descriptor, b'M', 0); os.close(descriptor)") == "ok":
        expect_equal(read_bytes(cluster.b / "f"), b"Mine colleague")


def test_write_through_truncating_descriptor_keeps_an_append_that_it_has_read(cluster):
    check_write_after_following_an_append(cluster, "os.O_RDWR | os.O_CREAT | os.O_TRUNC")


def control_write_through_plain_descriptor_keeps_an_append_that_it_has_read(cluster):
    check_write_after_following_an_append(cluster, "os.O_RDWR | os.O_CREAT")


def check_stale_save_of_directory(cluster, save):
    (cluster.a / "d").mkdir()
    write_bytes(cluster.a / "d/f", b"v1")
    editor = cluster.start_process(cluster.a / "d")
    editor.require("import pathlib, shutil; file = pathlib.Path(path, 'f'); file.read_text()")
    write_bytes(cluster.b / "d/f", b"colleague")
    result = editor.call(save)
    is_kept = any(read_bytes(file) == b"colleague" for file in cluster.b.glob("*/f"))
    expect(is_kept or has_conflicts(cluster), f"the stale save returned {result}, the colleague's content is gone, and no conflict is listed")


def test_stale_save_by_recreating_the_directory_is_not_silent(cluster):
    check_stale_save_of_directory(cluster, "shutil.rmtree(path); os.mkdir(path); file.write_text('mine')")


def test_stale_save_by_swapping_the_directory_is_not_silent(cluster):
    check_stale_save_of_directory(cluster, "os.mkdir(path + '.new'); pathlib.Path(path + '.new/f').write_text('mine'); "
                                           "os.rename(path, path + '.old'); os.rename(path + '.new', path); shutil.rmtree(path + '.old')")


def control_stale_save_by_recreating_the_file_is_not_silent(cluster):
    check_stale_save_of_directory(cluster, "file.unlink(); file.write_text('mine')")


# An inode that is reached without a lookup.

def check_read_through_bind_mount(cluster, open_descriptor):
    write_bytes(cluster.a / "f", b"v1")
    target = cluster.directory / "bound"
    target.touch()
    script = f"mount --bind $A/f {target}; {open_descriptor}; printf version2 | dd of=$B/f status=none; sleep 3; stat -c %s {target}; cat {target} || printf version2"
    expect_equal(cluster.run_script(f"unshare --mount bash -ec '{script}'").stdout, "8\nversion2")


def test_bind_mounted_file_is_current_while_its_reader_has_it_open(cluster):
    check_read_through_bind_mount(cluster, f"exec 3< {cluster.directory}/bound")


def test_bind_mounted_file_is_current_right_after_its_reader_has_read_it(cluster):
    write_bytes(cluster.a / "f", b"v1")
    target = cluster.directory / "bound"
    target.touch()
    script = f"mount --bind $A/f {target}; exec 3< {target}; sleep 0.1; cat <&3; printf version2 | dd of=$B/f status=none; stat -c %s {target}"
    expect_equal(cluster.run_script(f"unshare --mount bash -ec '{script}'").stdout, "v18\n")


def control_bind_mounted_file_is_current_while_nobody_has_it_open(cluster):
    check_read_through_bind_mount(cluster, "true")


def check_program_reads_its_executable(cluster, replace_script):
    cluster.run_script("cp /bin/bash program")
    result = cluster.run_script(f"./program -c '{replace_script}; exec 3< /proc/self/exe; cmp /bin/bash - <&3'", check=False)
    expect_equal(result.stderr, "")


def test_running_program_opens_its_executable_after_a_save_in_place(cluster):
    check_program_reads_its_executable(cluster, "cp /bin/true $B/program")


def control_running_program_opens_its_executable_after_a_rename(cluster):
    check_program_reads_its_executable(cluster, "cp /bin/true $B/new; mv $B/new $B/program")


def check_size_after_fallocate(cluster, extension):
    write_bytes(cluster.a / "f", b"")
    writer = cluster.start_process(cluster.a / "f")
    writer.require("first, second = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR); os.ftruncate(first, 10)")
    writer.require(f"{extension}; os.close(second); os.close(first)")
    expect_equal(os.stat(cluster.b / "f").st_size, 100)


def test_fallocate_survives_an_earlier_ftruncate_through_another_descriptor(cluster):
    check_size_after_fallocate(cluster, "os.posix_fallocate(second, 0, 100)")


def control_ftruncate_survives_an_earlier_ftruncate_through_another_descriptor(cluster):
    check_size_after_fallocate(cluster, "os.ftruncate(second, 100)")


# Memory.

def get_resident_mebibytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) >> 10


def check_memory_of_many_writers(cluster, offset_expression):
    write_bytes(cluster.a / "f", b"")
    writer, peer_process_id = cluster.start_process(cluster.a / "f"), cluster.get_node("peer1")["pid"]
    writer.require("descriptors = [os.open(path, os.O_WRONLY) for _ in range(200)]")
    initial_size = get_resident_mebibytes(peer_process_id)
    writer.require(f"for number in range(1000):\n for index in range(200): os.pwrite(descriptors[index], b'x', {offset_expression})")
    growth = get_resident_mebibytes(peer_process_id) - initial_size
    expect(growth < 512, f"200,000 unsaved bytes grew the peer by {growth} MiB; the limit for unsaved writes is 128 MiB")


def test_interleaved_writes_of_200_descriptors_take_bounded_memory(cluster):
    check_memory_of_many_writers(cluster, "number * 200 + index")


def control_contiguous_writes_of_200_descriptors_take_bounded_memory(cluster):
    check_memory_of_many_writers(cluster, "index * 1000 + number")
