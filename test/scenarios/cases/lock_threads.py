"""Unlocks by processes with several threads, and second opens under a lock."""
from harness import expect_equal, read_file, save_file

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
