"""Calls of several processes and workstations that interleave: appends, renames, locks and listings."""
import collections
import contextlib
import os
import signal
import subprocess
import time

from harness import expect, expect_equal, read_file, save_file

APPENDER_SOURCE = """
import os, sys, time
path, flags, record_size, tag = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
descriptor, deadline, record_count = os.open(path, flags | os.O_APPEND), time.monotonic() + 8, 0
while time.monotonic() < deadline and record_count * record_size < 60_000_000:
    assert os.write(descriptor, tag.encode() * (record_size - 1) + b"\\n") == record_size
    record_count += 1
os.close(descriptor)
print(record_count)
"""


def check_appended_records(mounts, flags, record_size):
    """Appends fixed-size lines from one process for each of mounts, each line by one write call."""
    save_file(mounts[0] / "records.txt", "")
    writers = [subprocess.Popen(["/usr/bin/python3", "-c", APPENDER_SOURCE, mount / "records.txt", str(flags), str(record_size), tag], stdout=subprocess.PIPE)
               for mount, tag in zip(mounts, "abc")]
    record_count = sum(int(writer.communicate()[0]) for writer in writers)
    content = (mounts[0] / "records.txt").read_bytes()
    expect_equal(len(content), record_count * record_size)
    torn_count = sum(line != line[:1] * (record_size - 1) for line in content.splitlines())
    expect(torn_count == 0, f"{torn_count} of {record_count} lines of {record_size} bytes have another writer's bytes inside them")


def test_appended_lines_stay_whole_on_a_read_write_descriptor(cluster):
    check_appended_records([cluster.a, cluster.b, cluster.c], os.O_RDWR, 1000)


def test_large_appended_records_stay_whole(cluster):
    check_appended_records([cluster.a, cluster.b, cluster.c], os.O_WRONLY, 1_500_000)


def control_appended_lines_on_a_write_only_descriptor(cluster):
    check_appended_records([cluster.a, cluster.b, cluster.c], os.O_WRONLY, 1000)


def control_appended_lines_from_one_workstation(cluster):
    check_appended_records([cluster.a] * 3, os.O_RDWR, 1000)


def read_beside_appender(cluster, restrict_directory):
    """Returns the result of a read on mount A, while a process there has the file open for appending."""
    cluster.run_script("mkdir -m 777 shot; head -c 5000 /dev/zero > shot/render.log")
    appender, reader = (cluster.start_process(cluster.a / "shot/render.log") for _ in range(2))
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND); os.write(descriptor, b'frame 1')")
    restrict_directory()
    appender.call("os.write(descriptor, b'frame 2')")
    time.sleep(3)
    return reader.call("open(path, 'rb').read()")


def test_file_with_pending_appends_is_readable_during_a_checkout(cluster):
    expect_equal(read_beside_appender(cluster, lambda: cluster.run_script("$PUMALO checkout /shot", user_id=2001)), "ok")


def test_file_with_pending_appends_is_readable_at_a_quota(cluster):
    cluster.run_json("du", "/")  # The first count of the tree is slow, and would outlast the append delay.
    expect_equal(read_beside_appender(cluster, lambda: cluster.run_json("quota", "set", "/shot", "1KiB", peer="peer1")), "ok")


def control_file_with_pending_appends_is_readable(cluster):
    expect_equal(read_beside_appender(cluster, lambda: None), "ok")


def list_logged_contents(cluster, retention):
    """Returns the contents that `log` lists for notes.txt, whose first file was renamed and then saved under its new name."""
    result = cluster.run_command("ring", "retention", retention, "--config", cluster.directory / "ring1/node.toml")
    expect(result.returncode == 0, result.stderr)
    cluster.run_script("""mkdir shot; printf notes > shot/notes.txt; $PUMALO snapshot create first
        mv shot/notes.txt shot/budget.txt; printf budget > shot/budget.txt; touch shot/other; $PUMALO snapshot create second; touch shot/another""")
    for _ in range(5):
        time.sleep(2)
        cluster.run_script("touch unrelated; $PUMALO gc")
    versions = cluster.run_json("log", "/shot/notes.txt")
    return {cluster.run_command("get", "--version", version["version_id"]).stdout for version in versions} - {""}


def test_log_past_retention_lists_no_version_of_another_name(cluster):
    expect_equal(list_logged_contents(cluster, "4s"), {"notes"})


def control_log_within_retention_lists_no_version_of_another_name(cluster):
    expect_equal(list_logged_contents(cluster, "48h"), {"notes"})


def check_strided_writers(cluster, record_count):
    """Two processes of one user on one mount write disjoint 16-byte records: record_count even ones, and 1,000 odd ones."""
    cluster.run_script(f"truncate -s {32 * record_count} points.cache")
    even_writer, odd_writer = (cluster.start_process(cluster.a / "points.cache") for _ in range(2))
    even_writer.require("descriptor = os.open(path, os.O_WRONLY); os.pwrite(descriptor, b'e' * 16, 0)")
    odd_writer.require("descriptor = os.open(path, os.O_WRONLY)\nfor index in range(1000): os.pwrite(descriptor, b'o' * 16, 32 * index + 16)\nos.close(descriptor)")
    expect_equal((cluster.b / "points.cache").read_bytes().count(b"o" * 16), 1000)
    even_writer.require(f"for index in range({record_count}): os.pwrite(descriptor, b'e' * 16, 32 * index)")
    close_result = even_writer.call("os.close(descriptor)")
    kept_count = (cluster.b / "points.cache").read_bytes().count(b"o" * 16)
    expect(kept_count == 1000, f"{kept_count} of 1000 acknowledged records remain after the other writer's close returned {close_result}; conflicts: {cluster.run_json('conflicts')}")


def test_strided_writers_keep_all_records(cluster):
    check_strided_writers(cluster, 270_000)


def control_strided_writers_with_fewer_records(cluster):
    check_strided_writers(cluster, 250_000)


def check_write_after_preallocation(cluster, name):
    writer = cluster.start_process(cluster.a / name)
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT); os.posix_fallocate(descriptor, 0, 4096); os.fsync(descriptor)")
    writer.require("os.pwrite(descriptor, b'header', 0); os.close(descriptor)")
    content = (cluster.b / name).read_bytes()
    expect(content == b"header".ljust(4096, b"\0"), f"expected the header at offset 0 of 4096 bytes, got offset {content.find(b'header')} of {len(content)}")


def test_write_to_a_preallocated_log_lands_at_its_offset(cluster):
    check_write_after_preallocation(cluster, "000001.log")


def control_write_to_another_preallocated_file_lands_at_its_offset(cluster):
    check_write_after_preallocation(cluster, "000001.dat")


def create_link_over_moved_file(cluster, remote_script):
    """Returns the result of symlink(2) on mount A, at a name to which mount B has moved a file that A had looked up."""
    cluster.run_script(f"touch old; stat old; cd $B; {remote_script}; mv old current")
    return cluster.start_process(cluster.a / "current").call("os.symlink('target', path)")


def test_create_over_a_file_with_a_new_group_gives_eexist(cluster):
    expect_equal(create_link_over_moved_file(cluster, "chgrp 2001 old"), "EEXIST")


def control_create_over_a_file_with_a_new_mode_gives_eexist(cluster):
    expect_equal(create_link_over_moved_file(cluster, "chmod 600 old"), "EEXIST")


LINE_WRITER_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], int(sys.argv[2]) | os.O_APPEND)
for sequence in range(1500):
    os.write(descriptor, f"{sys.argv[3]}{sequence:06}\\n".encode())
    if sequence % 3 == 0:
        os.fsync(descriptor)
    time.sleep(0.003)
os.close(descriptor)
"""


def check_followed_log(cluster, flags):
    """Follows a log on mount A, as tail -f does, while mounts A and B append 8-byte lines, which cross no page boundary."""
    save_file(cluster.a / "farm.log", "")
    writers = [subprocess.Popen(["/usr/bin/python3", "-c", LINE_WRITER_SOURCE, mount / "farm.log", str(flags), tag]) for mount, tag in [(cluster.a, "a"), (cluster.b, "b")]]
    followed = b""
    with open(cluster.a / "farm.log", "rb", buffering=0) as file:
        while any(writer.poll() is None for writer in writers):
            followed += file.read()
            time.sleep(0.001)
    expect_equal([writer.returncode for writer in writers], [0, 0])
    saved = (cluster.c / "farm.log").read_bytes()
    wrong_pairs = [pair for pair in zip(saved.split(), followed.split()) if pair[0] != pair[1]]
    expect(saved.startswith(followed), f"{len(wrong_pairs)} of 3000 lines were read wrongly; (saved, read): {wrong_pairs[:3]}")


def test_reader_beside_a_read_write_appender_gets_the_saved_lines(cluster):
    check_followed_log(cluster, os.O_RDWR)


def control_reader_beside_a_write_only_appender_gets_the_saved_lines(cluster):
    check_followed_log(cluster, os.O_WRONLY)


def append_after_quota_refusal(cluster, has_remote_append):
    """Returns the results of an append at a full quota, and of another append and the close after the quota's removal."""
    cluster.run_script("mkdir shot; head -c 5000 /dev/zero > shot/notes.txt")
    appender = cluster.start_process(cluster.a / "shot/notes.txt")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    if has_remote_append:
        cluster.run_script("echo remote >> $B/shot/notes.txt")
    appender.require("os.write(descriptor, b'first'); os.fsync(descriptor)")
    cluster.run_json("quota", "set", "/shot", "1KiB", peer="peer1")
    time.sleep(2)
    results = [appender.call("os.write(descriptor, b'second')")]
    cluster.run_command("quota", "remove", "/shot", peer="peer1")
    time.sleep(2)
    return results + [appender.call("os.write(descriptor, b'third')"), appender.call("os.close(descriptor)")]


def test_append_after_a_quota_refusal_is_not_stale(cluster):
    results = append_after_quota_refusal(cluster, True)
    expect("ESTALE" not in results, f"results: {results}")


def control_append_after_a_quota_refusal_without_another_appender(cluster):
    expect_equal(append_after_quota_refusal(cluster, False), ["EDQUOT", "ok", "ok"])


def append_beside_in_place_writer(cluster, patches_header):
    """Returns the saved lines after one process extends a file without O_APPEND, and others on its mount save meanwhile."""
    save_file(cluster.a / "shots.csv", "header\n")
    writer = cluster.start_process(cluster.a / "shots.csv")
    writer.require("descriptor = os.open(path, os.O_RDWR); os.lseek(descriptor, 0, os.SEEK_END); os.write(descriptor, b'shot 010\\n')")
    if patches_header:
        cluster.run_script("printf h | dd of=shots.csv conv=notrunc status=none")
    cluster.run_script("echo 'shot 020' | dd of=shots.csv oflag=append conv=notrunc,fsync status=none")
    if "shot 020" not in read_file(cluster.b / "shots.csv"):
        raise RuntimeError("the acknowledged append is not visible on mount B")
    writer.require("os.close(descriptor)")
    return sorted(read_file(cluster.b / "shots.csv").splitlines())


def test_acknowledged_append_survives_two_local_writers(cluster):
    expect_equal(append_beside_in_place_writer(cluster, True), ["header", "shot 010", "shot 020"])


def control_acknowledged_append_survives_one_local_writer(cluster):
    expect_equal(append_beside_in_place_writer(cluster, False), ["header", "shot 010", "shot 020"])


LOGGER_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for sequence in range(10**6):
    os.write(descriptor, b"%07d\\n" % sequence)
    time.sleep(0.001)
"""


def run_logger_through_truncation(cluster, truncation_script, signal_number):
    """Empties a log on mount A while a process there appends a line each millisecond, and ends that process 3 s later."""
    logger = subprocess.Popen(["/usr/bin/python3", "-c", LOGGER_SOURCE, cluster.a / "job.log"], stderr=subprocess.DEVNULL)
    time.sleep(1.5)
    cluster.run_script(truncation_script)
    time.sleep(3)
    live_line_count = (cluster.b / "job.log").read_bytes().count(b"\n")
    logger.send_signal(signal_number)
    logger.wait()
    time.sleep(1)
    content = (cluster.b / "job.log").read_bytes()
    sequences = [int(line) for line in content.replace(b"\0", b"").split()]
    expect(live_line_count > 0 and sequences, f"mount B showed {live_line_count} lines after 3 s of appends, and {len(sequences)} after the logger's end, with {content.count(0)} NUL bytes")
    expect(b"\0" not in content and sequences == list(range(sequences[0], sequences[-1] + 1)), f"the log has {content.count(0)} NUL bytes, or lines out of order")


def test_appends_stay_live_after_a_truncating_open(cluster):
    for _ in range(3):
        run_logger_through_truncation(cluster, ": > job.log", signal.SIGKILL)


def control_appends_stay_live_after_ftruncate(cluster):
    for _ in range(3):
        run_logger_through_truncation(cluster, "truncate -s 0 job.log", signal.SIGKILL)


CLAIMER_SOURCE = """
import os, sys
os.chdir(sys.argv[1])
sys.stdin.readline()
for job_index in range(int(sys.argv[2])):
    try:
        os.rename(f"waiting/{job_index}", f"running/{job_index}{sys.argv[3]}")
        print(job_index)
    except FileNotFoundError:
        pass
"""


def check_claims_by_rename(cluster, mounts, has_own_target=False, job_count=400):
    """One process for each of mounts tries to claim every job, by renaming waiting/N to running/N."""
    source_directory = cluster.directory / "jobs"
    (source_directory / "running").mkdir(parents=True)
    (source_directory / "waiting").mkdir()
    for job_index in range(job_count):
        (source_directory / f"waiting/{job_index}").touch()
    cluster.run_json("publish", source_directory, "/queue")
    claimers = [subprocess.Popen(["/usr/bin/python3", "-c", CLAIMER_SOURCE, mount / "queue", str(job_count), mount.name * has_own_target],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for mount in mounts]
    for claimer in claimers:
        print(file=claimer.stdin, flush=True)
    claim_counts = collections.Counter(job for claimer in claimers for job in claimer.communicate()[0].split())
    expect_equal(len(claim_counts), job_count)
    repeated_count = sum(count > 1 for count in claim_counts.values())
    expect(repeated_count == 0, f"{repeated_count} of {job_count} renames of one source succeeded on two workstations")


def test_rename_of_one_source_has_one_winner(cluster):
    check_claims_by_rename(cluster, [cluster.a, cluster.b, cluster.c])


def control_rename_of_one_source_on_one_workstation(cluster):
    check_claims_by_rename(cluster, [cluster.a] * 3)


def control_rename_of_one_source_to_different_targets(cluster):
    check_claims_by_rename(cluster, [cluster.a, cluster.b, cluster.c], has_own_target=True)


EXCHANGER_SOURCE = """
import ctypes, os, random, sys
AT_FDCWD, RENAME_EXCHANGE = -100, 2
libc, generator = ctypes.CDLL(None, use_errno=True), random.Random(sys.argv[2])
paths = [f"{sys.argv[1]}/{name}".encode() for name in "xyz"]
for line in sys.stdin:
    for _ in range(10):
        source, target = generator.sample(paths, 2)
        assert libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0, os.strerror(ctypes.get_errno())
    print("done", flush=True)
"""


def test_every_exchange_of_three_workstations_takes_effect(cluster):
    """An even number of exchanges leaves an even permutation. The files x, y and z are told apart by their sizes."""
    for size, name in enumerate("xyz"):
        save_file(cluster.a / name, "." * size)
    exchangers = [subprocess.Popen(["/usr/bin/python3", "-c", EXCHANGER_SOURCE, mount, mount.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                  for mount in (cluster.a, cluster.b, cluster.c)]
    for round_index in range(30):
        for exchanger in exchangers:
            print(file=exchanger.stdin, flush=True)
        expect_equal([exchanger.stdout.readline() for exchanger in exchangers], ["done\n"] * 3)
        sizes = [(cluster.a / name).stat().st_size for name in "xyz"]
        expect(sizes in ([0, 1, 2], [1, 2, 0], [2, 0, 1]), f"the 30 exchanges of round {round_index} left the odd permutation {sizes}")
    for exchanger in exchangers:
        exchanger.communicate()


def lock_removed_file(cluster, holder_mount):
    """Returns what a waiter on mount A learns from fstat, once it has the lock of a file that the holder unlinked before its close."""
    holder, waiter = cluster.start_process(holder_mount / "job.lock"), cluster.start_process(cluster.a / "job.lock")
    holder.require("descriptor = os.open(path, os.O_RDWR | os.O_CREAT); fcntl.flock(descriptor, fcntl.LOCK_EX)")
    waiter.require("descriptor = os.open(path, os.O_RDWR | os.O_CREAT)")
    holder.require("os.unlink(path); os.close(descriptor)")
    time.sleep(2)
    return waiter.call("fcntl.flock(descriptor, fcntl.LOCK_EX); link_count = os.fstat(descriptor).st_nlink; assert link_count == 0, f'st_nlink is {link_count}'")


def test_lock_of_a_removed_file_shows_no_link(cluster):
    result = lock_removed_file(cluster, cluster.b)
    expect(result in ("ok", "ESTALE"), result)


def control_lock_of_a_locally_removed_file_shows_no_link(cluster):
    expect_equal(lock_removed_file(cluster, cluster.a), "ok")


def check_stat_beside_rmdir(cluster, changing_mount):
    """Mount A calls lstat on a path for 15 s, while changing_mount creates a directory there with mode 0700 and removes it."""
    source = "import os, sys, time\ndeadline = time.monotonic() + 15\nwhile time.monotonic() < deadline: os.mkdir(sys.argv[1], 0o700); time.sleep(0.002); os.rmdir(sys.argv[1])"
    changer, results = subprocess.Popen(["/usr/bin/python3", "-c", source, changing_mount / "scratch"]), collections.Counter()
    while changer.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            status = os.lstat(cluster.a / "scratch")
            results[f"mode {status.st_mode & 0o777:o}, year {time.gmtime(status.st_mtime).tm_year}"] += 1
    expect(all(result.startswith("mode 700") for result in results), f"lstat results: {dict(results)}")


def test_stat_beside_a_remote_rmdir_shows_real_attributes(cluster):
    check_stat_beside_rmdir(cluster, cluster.b)


def control_stat_beside_a_remote_rmdir_of_another_name(cluster):
    cluster.run_script("mkdir -m 700 scratch other")
    check_stat_beside_rmdir(cluster, cluster.b / "other")
