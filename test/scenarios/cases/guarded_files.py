"""Appends of several requests, renames after another lookup, and the files that a lock guards."""
import os
import subprocess
import sys
import time

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until

MEBIBYTE = 1 << 20
OPEN_TO_APPEND = "descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND{})"


def kill_process(process):
    process.popen.kill()
    process.popen.wait()


def check_synchronous_append(cluster, byte_count, size_limit=None):
    writer, expected_size = cluster.start_process(cluster.a / "cache"), size_limit or byte_count
    if size_limit:
        writer.require(f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, ({size_limit}, {size_limit}))")
    writer.require(OPEN_TO_APPEND.format(" | os.O_SYNC"))
    writer.require(f"assert os.write(descriptor, b'x' * {byte_count}) == {expected_size}")
    expect_equal((cluster.b / "cache").stat().st_size, expected_size)


def test_synchronous_append_above_the_join_limit_is_saved(cluster):
    check_synchronous_append(cluster, 130 * MEBIBYTE)


def control_synchronous_append_below_the_join_limit_is_saved(cluster):
    check_synchronous_append(cluster, 120 * MEBIBYTE)


def test_synchronous_append_shortened_by_a_size_limit_is_saved(cluster):
    check_synchronous_append(cluster, 4 * MEBIBYTE, 3 * MEBIBYTE)


def check_append_is_one_version(cluster, byte_count):
    """Another workstation's append can commit between any two versions."""
    writer = cluster.start_process(cluster.a / "cache")
    writer.require(OPEN_TO_APPEND.format("") + f"; os.write(descriptor, b'x' * {byte_count}); os.close(descriptor)")
    expect_equal(sorted({version["size"] for version in cluster.run_json("log", "/cache")} - {0}), [byte_count])


def test_append_above_the_join_limit_is_one_version(cluster):
    check_append_is_one_version(cluster, 130 * MEBIBYTE)


def control_append_below_the_join_limit_is_one_version(cluster):
    check_append_is_one_version(cluster, 120 * MEBIBYTE)


def check_append_to_another_file(cluster, byte_count):
    first, second = cluster.start_process(cluster.a / "first"), cluster.start_process(cluster.a / "second")
    first.require(OPEN_TO_APPEND.format("") + f"; os.write(descriptor, b'x' * {byte_count})")
    expect_equal(second.call(OPEN_TO_APPEND.format("") + "; os.write(descriptor, b'y' * (2 << 20))"), "ok")


def test_append_above_the_join_limit_does_not_block_other_files(cluster):
    check_append_to_another_file(cluster, 130 * MEBIBYTE)


def control_append_below_the_join_limit_does_not_block_other_files(cluster):
    check_append_to_another_file(cluster, 120 * MEBIBYTE)


def check_directory_rename(cluster, has_seen_old_name):
    (cluster.a / "queued/frames").mkdir(parents=True)
    worker, manager = cluster.start_process(cluster.a / "queued/frames"), cluster.start_process(cluster.a)
    worker.require("os.chdir(path)")
    manager.require("os.chdir(path)")
    time.sleep(1)  # The kernel's cached entry expires.
    if has_seen_old_name:
        manager.require("os.stat('queued')")
    run_shell(f"mv {cluster.a}/queued {cluster.a}/running")
    time.sleep(1)
    manager.require("os.rename('running', 'done')")
    expect_equal(worker.call("assert os.getcwd().endswith('/done/frames'), os.getcwd()[-20:]"), "ok")


def test_working_directory_follows_a_second_rename(cluster):
    check_directory_rename(cluster, True)


def control_working_directory_follows_a_second_rename(cluster):
    check_directory_rename(cluster, False)


def check_file_rename(cluster, has_seen_old_name):
    save_file(cluster.a / "queued", "job")
    manager = cluster.start_process(cluster.a)
    manager.require("os.chdir(path)" + "; os.stat('queued')" * has_seen_old_name)
    worker = cluster.start_process(cluster.a)
    worker.require("os.chdir(path); descriptor = os.open('queued', os.O_RDWR); os.rename('queued', 'running')")
    manager.require("os.rename('running', 'done')")
    expect_equal(worker.call("name = os.readlink(f'/proc/self/fd/{descriptor}'); assert name.endswith('/done'), name[-20:]"), "ok")


def test_open_file_follows_a_second_rename(cluster):
    check_file_rename(cluster, True)


def control_open_file_follows_a_second_rename(cluster):
    check_file_rename(cluster, False)


def check_killed_writer(cluster, *steps):
    save_file(cluster.a / "frame", "whole")
    writer = cluster.start_process(cluster.a / "frame")
    for step in steps:
        writer.require(step)
    kill_process(writer)
    time.sleep(1)
    expect_equal(read_file(cluster.b / "frame"), "whole")


BEGIN_TRANSACTION = "database = sqlite3.connect(path + '.db'); database.execute('create table t(x)'); database.execute('insert into t values (1)')"
TAKE_LOCK = "lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX)"
WRITE_HALF = "descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'half')"


def test_database_commit_does_not_publish_an_unfinished_file(cluster):
    check_killed_writer(cluster, BEGIN_TRANSACTION, WRITE_HALF, "database.commit()")


def control_database_commit_before_the_write_publishes_nothing(cluster):
    check_killed_writer(cluster, BEGIN_TRANSACTION, "database.commit()", WRITE_HALF)


def test_close_of_a_duplicate_of_a_lock_publishes_nothing(cluster):
    check_killed_writer(cluster, TAKE_LOCK, WRITE_HALF, "os.close(os.dup(lock))")


def control_killed_lock_holder_publishes_nothing(cluster):
    check_killed_writer(cluster, TAKE_LOCK, WRITE_HALF)


def check_killed_compaction(cluster, has_appended):
    save_file(cluster.a / "history", "one")
    writer = cluster.start_process(cluster.a / "history")
    writer.require(TAKE_LOCK + "; file = open(path, 'a+')" + "; file.write('two'); file.flush(); os.fsync(file)" * has_appended)
    writer.require("file.seek(0); file.read(); file.truncate(0)")
    kill_process(writer)
    time.sleep(1)
    expect_equal(read_file(cluster.b / "history"), "one" + "two" * has_appended)


def test_killed_rewrite_after_an_append_leaves_the_old_version(cluster):
    check_killed_compaction(cluster, True)


def control_killed_rewrite_leaves_the_old_version(cluster):
    check_killed_compaction(cluster, False)


def check_next_holder(cluster, mount, lock_function="lockf", read_flags="os.O_RDWR"):
    for index in range(5):
        save_file(cluster.a / f"data{index}", "oldold")
        killed, successor = cluster.start_process(cluster.a / f"data{index}"), cluster.start_process(mount / f"data{index}")
        for process, flags in (killed, "os.O_RDWR"), (successor, read_flags):
            process.require(f"descriptor = os.open(path, {flags}); lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT)")
        killed.require(f"fcntl.{lock_function}(lock, fcntl.LOCK_EX); os.write(descriptor, b'new')")
        killed.popen.kill()
        successor.require(f"fcntl.{lock_function}(lock, fcntl.LOCK_EX); seen = os.pread(descriptor, 6, 0)")
        successor.require("descriptor = os.open(path, os.O_WRONLY); " * (read_flags == "os.O_RDONLY") + "os.pwrite(descriptor, b'Z', 5); os.close(descriptor)")
        saved = read_file(cluster.c / f"data{index}").encode()
        expect_equal(successor.call(f"assert seen[:5] == {saved[:5]}, (seen, {saved})"), "ok")


def test_next_local_holder_reads_what_it_saves_onto(cluster):
    check_next_holder(cluster, cluster.a)


def test_next_local_holder_of_an_flock_reads_what_it_saves_onto(cluster):
    check_next_holder(cluster, cluster.a, "flock")


def test_next_local_holder_with_a_read_only_descriptor_reads_what_it_saves_onto(cluster):
    check_next_holder(cluster, cluster.a, read_flags="os.O_RDONLY")


def control_next_remote_holder_reads_what_it_saves_onto(cluster):
    check_next_holder(cluster, cluster.b)


def check_appends_after_start(cluster, first_step):
    save_file(cluster.a / "events.txt", "")
    logger = cluster.start_process(cluster.a / "events.txt")
    logger.require(first_step + "; os.write(descriptor, b'line')")
    expect(wait_until(lambda: read_file(cluster.b / "events.txt") == "line", 5), "the append was not committed within 5 s")


def test_appends_after_a_first_truncation_are_committed(cluster):
    check_appends_after_start(cluster, OPEN_TO_APPEND.format("") + "; os.ftruncate(descriptor, 0)")


def test_appends_after_a_truncating_open_are_committed(cluster):
    check_appends_after_start(cluster, OPEN_TO_APPEND.format(" | os.O_TRUNC"))


def control_appends_without_a_truncation_are_committed(cluster):
    check_appends_after_start(cluster, OPEN_TO_APPEND.format(""))


def start_script(source, *arguments):
    return subprocess.Popen([sys.executable, "-c", source, *map(str, arguments)], stdout=subprocess.PIPE, text=True)


APPENDER_SOURCE = """
import fcntl, os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[2]))
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)  # as GNU make does to its standard output
for index in range(1500):
    os.write(descriptor, b"%02999d\\n" % index)
    time.sleep(0.00002 * (index % 20))
"""


def check_local_follower(cluster, open_flags):
    save_file(cluster.a / "build.txt", "")
    with open(cluster.a / "build.txt", "rb", buffering=0) as follower:
        appender, followed = start_script(APPENDER_SOURCE, cluster.a / "build.txt", open_flags), bytearray()
        while appender.poll() is None:
            followed += follower.read(MEBIBYTE)
    expect(followed, "the follower read nothing")
    expect_equal(followed.count(0), 0)


def test_follower_reads_no_zeros_after_append_is_set_by_fcntl(cluster):
    check_local_follower(cluster, 0)


def control_follower_reads_no_zeros_after_append_is_set_by_open(cluster):
    check_local_follower(cluster, os.O_APPEND)


CLAIMER_SOURCE = """
import os, sys
for index in range(int(sys.argv[2])):
    try:
        os.rename(f"{sys.argv[1]}/{index}.waiting", f"{sys.argv[1]}/{index}.running")
        print(index)
    except FileNotFoundError:
        pass
"""
MONITOR_SOURCE = """
import os, sys
for index in range(int(sys.argv[2])):
    while not os.path.exists(f"{sys.argv[1]}/{index}.running"):
        pass
"""


def check_directory_claims(cluster, has_monitors, job_count=300):
    mounts = cluster.a, cluster.b, cluster.c
    for index in range(job_count):
        (cluster.a / f"{index}.waiting").mkdir()
    monitors = [start_script(MONITOR_SOURCE, mount, job_count) for mount in mounts * has_monitors]
    claimers = [start_script(CLAIMER_SOURCE, mount, job_count) for mount in mounts]
    winner_count = sum(len(claimer.communicate()[0].split()) for claimer in claimers)
    for monitor in monitors:
        monitor.kill()
        monitor.wait()
    expect_equal(winner_count, job_count)


def test_directory_rename_has_one_winner_beside_a_monitor(cluster):
    check_directory_claims(cluster, True)


def control_directory_rename_has_one_winner(cluster):
    check_directory_claims(cluster, False)


MOVER_SOURCE = """
import os, sys, time
os.chdir(sys.argv[1])
deadline, balance = time.monotonic() + 4, 0
while time.monotonic() < deadline:
    for source, target, step in ("x", "y", 1), ("y", "x", -1):
        try:
            os.rename(source, target)
            balance += step
        except FileNotFoundError:
            pass
print(balance)
"""


def check_alternating_renames(cluster, mounts):
    """Runs several rounds, because two surplus successes in opposite directions cancel out."""
    for index in range(12):
        (cluster.a / f"round{index}/x").mkdir(parents=True)
        movers = [start_script(MOVER_SOURCE, mount / f"round{index}") for mount in mounts]
        balance = sum(int(mover.communicate()[0]) for mover in movers)
        expect_equal(balance, int((cluster.c / f"round{index}/y").exists()))


def test_alternating_directory_renames_have_one_winner(cluster):
    check_alternating_renames(cluster, (cluster.a, cluster.a, cluster.b, cluster.b, cluster.c))


def control_alternating_directory_renames_on_one_mount_have_one_winner(cluster):
    check_alternating_renames(cluster, (cluster.a,) * 5)


def check_lock_waiter(cluster, has_reader):
    save_file(cluster.a / "counter", "1")
    holder, waiter = cluster.start_process(cluster.b / "counter"), cluster.start_process(cluster.a / "counter")
    if has_reader:
        cluster.start_process(cluster.a / "counter").require("viewer = open(path); viewer.read()")
    holder.require("descriptor = os.open(path, os.O_RDWR); fcntl.flock(descriptor, fcntl.LOCK_EX)")
    waiter.require("descriptor = os.open(path, os.O_RDWR)")
    holder.require("os.write(descriptor, b'2'); os.close(descriptor)")
    expect_equal(waiter.call("fcntl.flock(descriptor, fcntl.LOCK_EX); assert os.read(descriptor, 1) == b'2'"), "ok")


def test_writer_gets_its_lock_beside_an_idle_reader(cluster):
    check_lock_waiter(cluster, True)


def control_writer_gets_its_lock(cluster):
    check_lock_waiter(cluster, False)


def check_guarded_counter(cluster, has_idle_thread):
    save_file(cluster.a / "counter", "1")
    holder = cluster.start_process(cluster.a / "counter")
    if has_idle_thread:
        holder.require("import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()")
    holder.require(TAKE_LOCK + "; descriptor = os.open(path, os.O_RDWR); os.write(descriptor, b'2'); fcntl.flock(lock, fcntl.LOCK_UN)")
    expect_equal(run_shell(f"flock {cluster.b}/counter.lock cat {cluster.b}/counter").stdout, "2")


def test_unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread(cluster):
    check_guarded_counter(cluster, True)


def control_unlock_saves_a_guarded_file_of_a_process_with_one_thread(cluster):
    check_guarded_counter(cluster, False)


def check_move_by_descriptors(cluster, has_seen_old_name):
    for name in "queued", "running", "done":
        (cluster.a / name).mkdir(parents=True)
    save_file(cluster.a / "queued/task", "job")
    manager, worker = cluster.start_process(cluster.a), cluster.start_process(cluster.a)
    manager.require("running = os.open(path + '/running', os.O_RDONLY); done = os.open(path + '/done', os.O_RDONLY)")
    if has_seen_old_name:
        manager.require("os.stat(path + '/queued/task')")
    worker.require("os.chdir(path); descriptor = os.open('queued/task', os.O_RDWR); os.rename('queued/task', 'running/task')")
    manager.require("os.rename('task', 'task', src_dir_fd=running, dst_dir_fd=done)")
    expect_equal(worker.call("name = os.readlink(f'/proc/self/fd/{descriptor}'); assert name.endswith('/done/task'), name[-24:]"), "ok")


def test_open_file_follows_a_second_move_under_one_name(cluster):
    check_move_by_descriptors(cluster, True)


def control_open_file_follows_a_second_move_under_one_name(cluster):
    check_move_by_descriptors(cluster, False)


def check_writes_after_a_lock(cluster, release_step, file_count=300):
    for index in range(file_count):
        (cluster.a / f"frame{index}").write_text("whole")
    writer = cluster.start_process(cluster.a / "frame")
    writer.require("import time; descriptors = []")
    for index in range(file_count):
        writer.require(f"descriptors.append(os.open(path + '{index}', os.O_RDWR)); {TAKE_LOCK}; {release_step}; os.write(descriptors[-1], b'HA'); time.sleep(0.02)")
    published_count = sum((cluster.b / f"frame{index}").read_text() != "whole" for index in range(file_count))
    kill_process(writer)
    expect_equal(published_count, 0)


def test_late_release_of_a_lock_publishes_no_later_write(cluster):
    check_writes_after_a_lock(cluster, "os.close(lock)")


def control_unlock_publishes_no_later_write(cluster):
    check_writes_after_a_lock(cluster, "fcntl.flock(lock, fcntl.LOCK_UN); os.close(lock)")
