"""The results of lock calls in a short outage, beside other files that are replaced, and beside readers."""
import concurrent.futures
import signal
import subprocess
import time

from harness import expect, expect_equal, save_file, wait_until


def check_lock_call_in_short_outage(cluster, code, killed_names=("ring1", "ring2")):
    """The ring has no majority for 6 s, and `timeout` is 30 s."""
    save_file(cluster.a / "queue", "jobs")
    holder = cluster.start_process(cluster.a / "queue")
    holder.require("descriptor = os.open(path, os.O_RDWR); fcntl.lockf(descriptor, fcntl.LOCK_EX)")
    cluster.signal_nodes(signal.SIGKILL, *killed_names)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        result = pool.submit(holder.call, code)
        concurrent.futures.wait([result], 6)
        cluster.manage("start", "ring1", "ring2")
    expect_equal(result.result(), "ok")


def check_release_in_short_outage(cluster, code):
    check_lock_call_in_short_outage(cluster, code)
    successor = cluster.start_process(cluster.b / "queue")
    is_released = wait_until(lambda: successor.call("fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)") == "ok", 60)
    expect(is_released, "the lock is still held after the outage")


def test_unlock_succeeds_in_a_short_outage(cluster):
    check_release_in_short_outage(cluster, "fcntl.lockf(descriptor, fcntl.LOCK_UN)")


def test_close_of_a_locked_file_succeeds_in_a_short_outage(cluster):
    check_release_in_short_outage(cluster, "os.close(descriptor)")


def test_lock_query_waits_through_a_short_outage(cluster):
    check_lock_call_in_short_outage(cluster, "fcntl.fcntl(descriptor, fcntl.F_GETLK, bytes(32))")


def control_unlock_without_an_outage(cluster):
    check_lock_call_in_short_outage(cluster, "fcntl.lockf(descriptor, fcntl.LOCK_UN)", ())


def check_unlock_beside_a_diagnostic_log(cluster, rotation_count):
    """The calls of LevelDB, whose open rotates LOG before it tries the lock, and which keeps a lock that it fails to release."""
    holder = cluster.start_process(cluster.a)
    holder.require("os.chdir(path); log = os.open('LOG', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)")
    holder.require("lock = os.open('LOCK', os.O_RDWR | os.O_CREAT); fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)")
    holder.require("os.write(log, b'recovered'); os.close(os.dup(log)); os.write(log, b'compacted')")
    cluster.run_script("cd $B" + "; mv LOG LOG.old; : >LOG" * rotation_count)
    expect_equal(holder.call("fcntl.lockf(lock, fcntl.LOCK_UN)"), "ok")


def test_unlock_succeeds_after_the_diagnostic_log_was_removed(cluster):
    check_unlock_beside_a_diagnostic_log(cluster, 2)


def control_unlock_succeeds_after_the_diagnostic_log_was_renamed(cluster):
    check_unlock_beside_a_diagnostic_log(cluster, 1)


READER_SOURCE = """
import fcntl, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[2] == "True":
    fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 100)
while True:
    fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 0)
    print(flush=True)
    time.sleep(0.9)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
"""


def check_writer_beside_range_readers(cluster, holds_other_range):
    save_file(cluster.a / "records", "x")
    readers = []
    try:
        for _ in range(3):
            readers.append(subprocess.Popen(["/usr/bin/python3", "-c", READER_SOURCE, cluster.a / "records", str(holds_other_range)], stdout=subprocess.PIPE))
            readers[-1].stdout.readline()
            time.sleep(0.3)
        writer = cluster.start_process(cluster.b / "records")
        writer.require("import signal; signal.signal(signal.SIGALRM, lambda *_: os._exit(1)); signal.alarm(30)")
        expect(writer.call("fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX, 1, 0)") == "ok", "the writer has waited for 30 s")
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()


def test_readers_that_hold_another_range_do_not_starve_a_writer(cluster):
    check_writer_beside_range_readers(cluster, True)


def control_readers_of_one_range_do_not_starve_a_writer(cluster):
    check_writer_beside_range_readers(cluster, False)
