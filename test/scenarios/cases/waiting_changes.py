"""Changes that wait through an outage: repeated system calls, and the spool."""
import json
import os
import signal
import subprocess
import threading
import time

from harness import expect, expect_equal, read_file, save_file, set_cluster_size, wait_until

SILENT_PEERS = ("peer3", "peer4", "peer5")


def start_call(process, code):
    """Returns a function that waits for the result of process.call(code)."""
    results = []
    thread = threading.Thread(target=lambda: results.append(process.call(code)))
    thread.start()
    return lambda: thread.join() or results[0]


def check_rename_through_retargeted_symlink(cluster, has_outage):
    cluster.run_script("mkdir work v1 v2; echo new >work/f; echo 1 >v1/f; echo 2 >v2/f")
    link = cluster.directory / "current"
    link.symlink_to(cluster.a / "v1")
    process = cluster.start_process(cluster.a / "work/f")
    with cluster.pause_nodes(*SILENT_PEERS[:3 * has_outage]):
        wait_for_result = start_call(process, f"os.rename(path, '{link}/f')")
        time.sleep(2)
        link.unlink()
        link.symlink_to(cluster.a / "v2")
    result = wait_for_result()
    is_moved = not (cluster.b / "work/f").exists()
    expect(is_moved == (result == "ok"), f"rename returned {result}, and is_moved is {is_moved}")


def test_slow_rename_reports_its_commit(cluster):
    check_rename_through_retargeted_symlink(cluster, has_outage=True)


def control_fast_rename_reports_its_commit(cluster):
    check_rename_through_retargeted_symlink(cluster, has_outage=False)


def test_slow_link_succeeds_beside_a_lookup_of_another_name(cluster):
    cluster.run_script("mkdir first second third; echo content >first/f; ln first/f second/f")
    linker, reader = cluster.start_process(cluster.a), cluster.start_process(cluster.a / "second/f")
    with cluster.pause_nodes(*SILENT_PEERS):
        wait_for_link = start_call(linker, "os.link(f'{path}/first/f', f'{path}/third/f')")
        time.sleep(2)
        wait_for_lookup = start_call(reader, "os.stat(path)")
        time.sleep(1)
    expect_equal((wait_for_link(), wait_for_lookup(), read_file(cluster.b / "third/f")), ("ok", "ok", "content\n"))


UNLINK_LOOP_SOURCE = """
import time
deadline = time.monotonic() + 120
while time.monotonic() < deadline:
    try:
        os.unlink(path)
        break
    except FileNotFoundError:
        pass
"""


def test_slow_link_reports_its_commit_after_an_unlink_of_the_new_name(cluster):
    """The linker shares a core with a busy process, so that the unlink usually precedes its repeated call."""
    cluster.run_script("mkdir source target; echo content >source/f")
    linker, remover = cluster.start_process(cluster.a), cluster.start_process(cluster.a / "target/f")
    cores, busy = os.sched_getaffinity(0), subprocess.Popen(["/usr/bin/python3", "-c", "while True: pass"])
    try:
        with cluster.pause_nodes(*SILENT_PEERS):
            wait_for_link = start_call(linker, "os.link(f'{path}/source/f', f'{path}/target/f')")
            time.sleep(2)
            for process_id in (linker.popen.pid, busy.pid):
                os.sched_setaffinity(process_id, [max(cores)])
            os.sched_setscheduler(linker.popen.pid, os.SCHED_IDLE, os.sched_param(0))
            wait_for_unlink = start_call(remover, UNLINK_LOOP_SOURCE)
            time.sleep(0.3)
        unlink_result = wait_for_unlink()
    finally:
        busy.kill()
        busy.wait()
    os.sched_setaffinity(linker.popen.pid, cores)
    expect_equal((wait_for_link(), unlink_result, os.listdir(cluster.b / "target"), (cluster.a / "source/f").stat().st_nlink), ("ok", "ok", [], 1))


def check_unlinks_beside_directory_replacement(cluster, paused_names):
    """Each process unlinks files in order, while another workstation replaces their parent with an equal tree."""
    process_count, file_count = 8, 40
    for attempt in range(5):
        cluster.run_script(f"""mkdir {attempt}; cd {attempt}
            for directory in {{shot,next}}/{{1..{process_count}}}; do (mkdir -p $directory; touch $directory/{{1..{file_count}}}) & done; wait""")
        processes = [cluster.start_process(cluster.a / f"{attempt}/shot/{index + 1}") for index in range(process_count)]
        mover = cluster.start_process(cluster.b / str(attempt))
        mover.require("import ctypes; os.chdir(path); os.stat('shot'); os.stat('next')")
        waiters = [start_call(process, f"for name in range({file_count}): os.unlink(f'{{path}}/{{name + 1}}')") for process in processes]
        time.sleep(0.05)
        waiters.append(start_call(mover, "assert ctypes.CDLL(None).renameat2(-100, b'shot', -100, b'next', 2) == 0"))
        time.sleep(0.001 * attempt)
        with cluster.pause_nodes(*paused_names):
            time.sleep(1.5)
        expect_equal({wait_for_result() for wait_for_result in waiters}, {"ok"})
        remaining_count = len(list((cluster.b / str(attempt)).glob("*/*/*")))
        call_count = process_count * file_count
        expect(remaining_count == call_count, f"{call_count} unlink calls removed {2 * call_count - remaining_count} files")


def test_unlink_on_paused_peer_removes_one_file(cluster):
    check_unlinks_beside_directory_replacement(cluster, ["peer1"])


def test_unlink_in_ring_outage_removes_one_file(cluster):
    check_unlinks_beside_directory_replacement(cluster, ["ring1", "ring2", "ring3"])


def control_unlink_without_pause_removes_one_file(cluster):
    check_unlinks_beside_directory_replacement(cluster, [])


def check_chmod_of_working_directory(cluster, has_outage):
    cluster.run_script("mkdir -m 755 d", user_id=1000)
    process = cluster.start_process(cluster.a / "d", user_id=1000)
    process.require("os.chdir(path)")
    with cluster.pause_nodes(*SILENT_PEERS[:3 * has_outage]):
        wait_for_result = start_call(process, "os.chmod('.', 0o600)")
        time.sleep(2)
    expect_equal((wait_for_result(), oct((cluster.b / "d").stat().st_mode & 0o777)), ("ok", "0o600"))


def test_slow_chmod_reports_its_commit(cluster):
    check_chmod_of_working_directory(cluster, has_outage=True)


def control_fast_chmod_reports_its_commit(cluster):
    check_chmod_of_working_directory(cluster, has_outage=False)


def check_failed_close_is_listed_after_crash(cluster, open_flag):
    cluster.configure_peers(lambda _: 'timeout = "6s"')
    save_file(cluster.a / "f", "old")
    process = cluster.start_process(cluster.a / "f")
    process.require(f"descriptor = os.open(path, os.O_WRONLY | os.{open_flag})")
    cluster.signal_nodes(signal.SIGKILL, *SILENT_PEERS)
    process.require("os.write(descriptor, b'new')")
    expect_equal(process.call("os.close(descriptor)"), "EIO")
    time.sleep(2)
    cluster.signal_nodes(signal.SIGKILL, "peer1")
    cluster.manage("start", *SILENT_PEERS, "peer1")
    is_kept = wait_until(lambda: "Recover:" in cluster.run_command("conflicts").stdout or "new" in read_file(cluster.b / "f"), 30)
    expect(is_kept, "the bytes of the failed close are neither in the file nor in a conflict")


def test_failed_append_is_listed_after_crash(cluster):
    check_failed_close_is_listed_after_crash(cluster, "O_APPEND")


def control_failed_save_is_listed_after_crash(cluster):
    check_failed_close_is_listed_after_crash(cluster, "O_TRUNC")


@set_cluster_size(4, 1)
def test_interrupted_mkdir_is_not_committed(cluster):
    """A process that handles SIGINT gets it while one of its mkdir calls waits for the ring."""
    for attempt in range(4):
        directory = cluster.a / f"shots/{attempt}/frames"
        directory.mkdir(parents=True)
        process = cluster.start_process(directory)
        process.require("import signal; index, signals = 0, []; signal.signal(signal.SIGINT, lambda *_: signals.append(1))")
        wait_for_result = start_call(process, "while not signals: index += 1; os.mkdir(f'{path}/{index}')")
        expect(wait_until((directory / "1").exists, 60), "the first mkdir has not returned")
        with cluster.pause_nodes("ring1"):
            time.sleep(2)
            process.popen.send_signal(signal.SIGINT)
            time.sleep(1)
        result = wait_for_result()
        cluster.run_script(f"mkdir $B/later{attempt}")
        expect(result in ("ok", "EIO") or process.call("os.stat(f'{path}/{index}')") == "ENOENT", f"mkdir failed with {result}, and its directory exists")


def test_call_in_progress_gets_enotconn_when_its_peer_is_killed(cluster):
    process = cluster.start_process(cluster.a / "missing")
    cluster.signal_nodes(signal.SIGSTOP, "peer1")
    get_result = start_call(process, "os.stat(path)")
    time.sleep(2)
    cluster.signal_nodes(signal.SIGKILL, "peer1")
    expect_equal(get_result(), "ENOTCONN")


def test_blocking_lock_waits_through_a_short_outage(cluster):
    """The majority dies while waiters arrive, so that some have been refused but are not queued yet."""
    holder, waiters = cluster.start_process(cluster.a / "lock"), cluster.start_process(cluster.b / "lock")
    holder.require("[fcntl.flock(os.open(path + str(index), os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX) for index in range(100)]")
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    member_ids = [node["pid"] for node in nodes if not node["name"].startswith("peer")]
    waiters.require(f"""
import concurrent.futures, time
descriptors, pool, waits = [os.open(path + str(index % 100), os.O_RDONLY) for index in range(200)], concurrent.futures.ThreadPoolExecutor(200), []
for descriptor in descriptors:
    waits.append(pool.submit(fcntl.flock, descriptor, fcntl.LOCK_SH))
for member_id in {member_ids[:2]}:
    os.kill(member_id, 9)
""")
    time.sleep(8)
    cluster.manage("up")
    holder.popen.kill()
    expect_equal(waiters.call("[wait.result() for wait in waits]"), "ok")


def test_slow_rename_succeeds_beside_removal_of_its_source_directory(cluster):
    pairs = [(cluster.start_process(cluster.a), cluster.start_process(cluster.a)) for _ in range(6)]
    for round_index in range(24):
        names = [f"{round_index}.{index}" for index in range(len(pairs))]
        cluster.run_script(f"for name in {' '.join(names)}; do mkdir -p $name/source; echo frame > $name/source/frame; done")
        with cluster.pause_nodes(*SILENT_PEERS):
            renames = [start_call(pair[0], f"os.rename(path + '/{name}/source/frame', path + '/{name}/frame')") for name, pair in zip(names, pairs)]
            time.sleep(0.15)
            removals = [start_call(pair[1], f"os.rmdir(path + '/{name}/source')") for name, pair in zip(names, pairs)]
            time.sleep(0.55 + round_index % 4 * 0.05)
        for name, wait_for_rename, wait_for_removal in zip(names, renames, removals):
            expect_equal((name, wait_for_rename(), read_file(cluster.b / name / "frame")), (name, "ok", "frame\n"))
            expect_equal((name, wait_for_removal() == "ok"), (name, not (cluster.b / name / "source").exists()))


def test_lock_waiter_gets_enotconn_when_its_peer_stops(cluster):
    holder, waiter = cluster.start_process(cluster.a / "lock"), cluster.start_process(cluster.b / "lock")
    holder.require("fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    waiter.require("descriptor = os.open(path, os.O_RDWR)")
    wait_for_result = start_call(waiter, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
    time.sleep(2)
    with cluster.pause_nodes("ring1", "ring2", "ring3"):  # The peer then waits for the ring before it exits.
        cluster.signal_nodes(signal.SIGTERM, "peer2")
    expect_equal(wait_for_result(), "ENOTCONN")
