"""Wrong answers that recorded client histories showed: cached entries, moved directories and times."""
import collections
import ctypes
import datetime
import errno
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from harness import expect, expect_equal


def list_peers(first_index, last_index):
    return [f"peer{index}" for index in range(first_index, last_index + 1)]


def run_in_threads(function, arguments):
    results = {}
    threads = [threading.Thread(target=lambda argument=argument: results.update({argument: function(argument)})) for argument in arguments]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return [results[argument] for argument in arguments]


def count_errors_after_moves(cluster, renames_locally):
    """B moves a directory to another parent. Eight threads on A then read a file in it by its new path."""
    cluster.run_script("mkdir -p parent0/shot parent1 busy/a busy/b; echo x > parent0/shot/f; touch busy/a/f")
    renamer, results = cluster.start_process(cluster.a / "busy"), collections.Counter()
    if renames_locally:
        print(repr("while True: os.rename(path + '/a/f', path + '/b/f'); os.rename(path + '/b/f', path + '/a/f')"), file=renamer.popen.stdin, flush=True)

    def read_path(path):
        try:
            return path.read_text()
        except OSError as error:
            return errno.errorcode[error.errno]
    for index in range(30):
        target = f"parent{(index + 1) % 2}/shot"
        os.rename(cluster.b / f"parent{index % 2}/shot", cluster.b / target)
        results.update(run_in_threads(lambda _: read_path(cluster.a / target / "f"), range(8)))
    return dict(results)


def test_open_by_path_after_remote_moves_beside_local_renames(cluster):
    results = count_errors_after_moves(cluster, True)
    expect(set(results) == {"x\n"}, f"results of reading an existing file by path: {results}")


def control_open_by_path_after_remote_moves(cluster):
    results = count_errors_after_moves(cluster, False)
    expect(set(results) == {"x\n"}, f"results of reading an existing file by path: {results}")


def read_after_delayed_lookup(cluster, is_starved):
    """A process on A gets the reply to its LOOKUP of a directory, and runs again only after B has replaced that directory."""
    cluster.run_script("mkdir -p shots/current; printf old > shots/current/f")
    cpu = os.getpid() % os.cpu_count()
    walker = cluster.start_process(cluster.a / "shots")
    walker.require(f"parent = os.open(path, os.O_PATH); os.sched_setaffinity(0, [{cpu}])")
    walker_id = walker.popen.pid
    competitors = [subprocess.Popen(["taskset", "-c", str(cpu), "nice", "-n", "-19", "timeout", "20", "sh", "-c", "while :; do :; done"]) for _ in range(4)]
    try:
        os.setpriority(os.PRIO_PROCESS, walker_id, -20)
        time.sleep(2)  # The kernel's entry expires.
        for _ in range(5):  # The kernel caches the parent's attributes, so that the walk's only request is the LOOKUP.
            os.stat(cluster.a / "shots")
            time.sleep(0.01)
        with cluster.pause_nodes("peer1"):  # Milliseconds, in which the walker's priority is lowered.
            print(repr("os.close(os.open('current', os.O_PATH, dir_fd=parent))"), file=walker.popen.stdin, flush=True)
            deadline = time.monotonic() + 1
            while "request_wait_answer" not in Path(f"/proc/{walker_id}/stack").read_text() and time.monotonic() < deadline:
                pass
            is_lookup = re.search("fuse_dentry_revalidate|fuse_lookup", Path(f"/proc/{walker_id}/stack").read_text())
            if is_starved:
                os.sched_setscheduler(walker_id, os.SCHED_IDLE, os.sched_param(0))
        time.sleep(0.3)
        subprocess.run("mv current previous; mkdir current; printf new > current/f", shell=True, check=True, cwd=cluster.b / "shots")
        time.sleep(2.5)
    finally:
        for competitor in competitors:
            competitor.terminate()
    os.sched_setscheduler(walker_id, os.SCHED_OTHER, os.sched_param(0))
    walker.popen.stdout.readline()
    content = (cluster.a / "shots/current/f").read_text()
    subprocess.run(["rm", "-r", cluster.b / "shots"], check=True)
    return content if is_lookup else None


def check_reads_after_delayed_lookups(cluster, is_starved):
    contents = [read_after_delayed_lookup(cluster, is_starved) for _ in range(8)]
    if not any(contents):
        raise RuntimeError("the walker was never blocked in a LOOKUP")
    expect("old" not in contents, f"shots/current/f, read 2.5 s after its directory was replaced: {contents}, expected 'new'")


def test_starved_lookup_does_not_cache_a_replaced_directory(cluster):
    check_reads_after_delayed_lookups(cluster, True)


def control_prompt_lookup_does_not_cache_a_replaced_directory(cluster):
    check_reads_after_delayed_lookups(cluster, False)


def check_times_of_saves(cluster, paused_names):
    """Three workstations save at the end of a 7 s interval. Their files are then read as of one second before those saves began."""
    cluster.run_script("for i in 0 1 2; do printf 0 > f$i; done")
    later_counts = []
    for index in range(1, 5):
        writers = [cluster.start_process(mount / f"f{number}") for number, mount in enumerate((cluster.a, cluster.b, cluster.c))]
        for writer in writers:
            writer.require("descriptor = os.open(path, os.O_WRONLY)")
        with cluster.pause_nodes(*paused_names):
            time.sleep(5.8)
            when = datetime.datetime.now(datetime.timezone.utc).isoformat()
            time.sleep(1)
            for writer in writers:
                print(repr(f"os.write(descriptor, b'{index}'); os.close(descriptor)"), file=writer.popen.stdin, flush=True)
            time.sleep(0.2)
        for writer in writers:
            if (result := writer.popen.stdout.readline().strip()) != "ok":
                raise RuntimeError(f"the save failed with {result}")
        time.sleep(1)
        contents = [cluster.run_command("get", f"/f{number}", "--at", when).stdout for number in range(3)]
        later_counts.append(sum(content != str(index - 1) for content in contents))
    expect(not any(later_counts), f"files of 3 with a save that began 1 s after WHEN, in each try: {later_counts}, expected 0")


def test_past_time_in_a_ring_pause_shows_no_later_save(cluster):
    check_times_of_saves(cluster, ["ring1", "ring2", "ring3"])


def control_past_time_shows_no_later_save(cluster):
    check_times_of_saves(cluster, [])


def check_times_in_ring_pause(cluster, paused_names):
    """A file is saved, and 3.4 s later read as of "2s ago" and as of an absolute time that is 0.4 s ago."""
    results = collections.Counter()
    for index in range(8):
        cluster.run_script(f"printf {index} > f{index}")
        time.sleep(0.5)
        with cluster.pause_nodes(*paused_names):
            time.sleep(2.5)
            absolute_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
            time.sleep(0.4)
            readers = [(kind, subprocess.Popen([os.environ["PUMALO"], "--socket", cluster.directory / peer / "peer.sock", "get", f"/f{index}", "--at", when],
                                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
                       for peer in list_peers(1, 3) for kind, when in [("relative", "2s ago"), ("absolute", absolute_time)]]
            time.sleep(0.15)
        results.update(f"{kind} exit {reader.wait()}" for kind, reader in readers)
        time.sleep(2)
    expect(set(results) == {"relative exit 0", "absolute exit 0"}, f"`get --at` of a file that existed at WHEN: {dict(results)}")


def test_when_resolves_at_the_end_of_a_ring_pause(cluster):
    check_times_in_ring_pause(cluster, ["ring1", "ring2", "ring3"])


def control_when_resolves_without_a_ring_pause(cluster):
    check_times_in_ring_pause(cluster, [])


def check_snapshot_listing(cluster, script):
    """Runs script between two reads of one listing of .pumalo/at, which must have each unchanged snapshot once."""
    names = [f"review{index}" for index in range(6)]
    cluster.run_script(f"for name in first {' '.join(names)}; do $PUMALO snapshot create $name; done")
    descriptor, buffer, library = os.open(cluster.b / ".pumalo/at", os.O_RDONLY), ctypes.create_string_buffer(128), ctypes.CDLL(None)
    listed = []
    while (byte_count := library.getdents64(descriptor, buffer, len(buffer))) > 0:
        if not listed:
            cluster.run_script(script)
        listed += re.findall(r"review\d", buffer.raw[:byte_count].decode("latin-1"))
        ctypes.memset(buffer, 0, len(buffer))
    os.close(descriptor)
    expect_equal(listed, names)


def test_listing_of_snapshots_repeats_no_name_beside_a_creation(cluster):
    check_snapshot_listing(cluster, "$PUMALO snapshot create earlier")


def test_listing_of_snapshots_skips_no_name_beside_a_deletion(cluster):
    check_snapshot_listing(cluster, "$PUMALO snapshot delete first")


def control_listing_of_unchanged_snapshots(cluster):
    check_snapshot_listing(cluster, "true")
