"""Repair, collection, status and fsck with failed disks, corrupt copies, and retired or empty peers. Needs root, loop devices and strace."""
import contextlib
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time

from harness import expect, run_shell, save_file, set_cluster_size, wait_until

BLOCK_SIZE = 256 << 10
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def get_status(cluster):
    return cluster.run_json("status", peer="peer1")


def list_status_problems(cluster):
    return [problem["description"] for problem in get_status(cluster)["problems"]]


def list_fsck_problems(cluster, *options):
    return json.loads(cluster.run_command("fsck", "--json", *options, peer="peer1").stdout)["problems"]


def wait_for_placement(cluster):
    """Waits until every bucket has three complete members, and none has moved for 3 s."""
    def is_settled():
        statuses = [(time.sleep(1), get_status(cluster))[1] for _ in range(3)]
        return all(status["bucket_count"] and not status["under_replicated_buckets"] and not status["moving_buckets"] for status in statuses)
    if not wait_until(is_settled, 60):
        raise RuntimeError("the buckets did not settle in 60 s")


def put_file(cluster, path, content, peer="peer1"):
    (cluster.directory / "source").write_bytes(content)
    cluster.run_json("put", cluster.directory / "source", path, peer=peer)


def put_random_files(cluster, file_count, peer="peer1"):
    paths = [f"/f{index}" for index in range(file_count)]
    for path in paths:
        put_file(cluster, path, os.urandom(BLOCK_SIZE), peer)
    return paths


def count_unreadable_files(cluster, paths, peer):
    socket = cluster.directory / peer / "peer.sock"
    reads = [subprocess.Popen([os.environ["PUMALO"], "get", path, "--socket", socket], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for path in paths]
    return sum(read.wait() != 0 for read in reads)


def list_data_block_holders(cluster, path):
    return cluster.run_json("locate", path, peer="peer1")["blocks"][1]["holders"]


def list_segments(cluster, peer):
    return sorted((cluster.directory / peer / "data/blocks").glob("*.segment"))


def corrupt_content(path, content):
    """Inverts one byte of content in the file at path, and reports whether the file contains it."""
    offset = path.read_bytes().find(content[:64])
    if offset >= 0:
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes([content[0] ^ 0xFF]))
    return offset >= 0


def evict_segments(cluster, peer):
    for path in list_segments(cluster, peer):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def mount_loop_disk(cluster, peer):
    """Stops the cluster, and moves the data directory of peer to ext4 on a loop device. Yields the image's path."""
    cluster.manage("down")
    image, data_directory = cluster.directory / f"{peer}.img", cluster.directory / peer / "data"
    run_shell(f"""truncate -s 1G {image}; mkfs.ext4 -q {image}; mv {data_directory} {data_directory}.old; mkdir {data_directory}
        mount -o loop {image} {data_directory}; cp -a {data_directory}.old/. {data_directory}""").check_returncode()
    try:
        yield image
    finally:
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        run_shell(f"umount {data_directory}")


def fail_disk(cluster, peer):
    """Makes every later read and write of the data directory of peer fail with EIO. The process keeps running."""
    descriptor = os.open(cluster.directory / peer / "data", os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def kill_peer(cluster, peer):
    cluster.signal_nodes(signal.SIGKILL, peer)


def check_repair_after(cluster, inject_fault):
    with mount_loop_disk(cluster, "peer5"):
        cluster.configure_peers(lambda _: "repair_grace_period = '2s'\ncapacity = '800MiB'")
        wait_for_placement(cluster)
        put_random_files(cluster, 30)
        inject_fault(cluster, "peer5")
        list_fsck_problems(cluster, "--read-data")
        wait_until(lambda: time.sleep(2) or not list_fsck_problems(cluster), 40)
        problem_count = len(list_fsck_problems(cluster))
        expect(problem_count == 0, f"{problem_count} blocks lack a copy after 20 grace periods, and status lists {list_status_problems(cluster)}")


def test_copies_on_a_failed_disk_are_replaced(cluster):
    check_repair_after(cluster, fail_disk)


def control_copies_on_a_killed_peer_are_replaced(cluster):
    check_repair_after(cluster, kill_peer)


def check_status_after_a_peer_is_lost(cluster, is_disk_full):
    with mount_loop_disk(cluster, "peer5"):
        cluster.configure_peers(lambda _: "repair_grace_period = '2s'\ncapacity = '800MiB'")
        wait_for_placement(cluster)
        put_file(cluster, "/large", os.urandom(8 << 20))
        time.sleep(35)  # The rebalancing interval doubles while the cluster is idle, up to 10 minutes.
        data_directory = cluster.directory / "peer5/data"
        if is_disk_full:
            run_shell(f"fallocate -l {shutil.disk_usage(data_directory).free - 10**6} {data_directory}/other_program").check_returncode()
        put_random_files(cluster, 40)
        kill_peer(cluster, "peer4")
        wait_until(lambda: time.sleep(1) or not list_status_problems(cluster), 40)
        problem_count = len(list_fsck_problems(cluster))
        expect(problem_count == 0 or list_status_problems(cluster), f"{problem_count} blocks lack a copy, and status lists no problem")


def test_status_reports_blocks_that_a_full_member_lacks(cluster):
    check_status_after_a_peer_is_lost(cluster, is_disk_full=True)


def control_repair_is_complete_when_status_says_so(cluster):
    check_status_after_a_peer_is_lost(cluster, is_disk_full=False)


def check_night_after(cluster, inject_fault):
    with mount_loop_disk(cluster, "peer3"):
        cluster.configure_peers(lambda name: f"repair_grace_period = '2s'\narchive_delay = '2s'\ncapacity = '800MiB'\nalways_on = {str(int(name[4:]) <= 3).lower()}")
        wait_until(lambda: time.sleep(1) or not list_status_problems(cluster), 30)
        wait_for_placement(cluster)
        paths = put_random_files(cluster, 30, "peer8")
        inject_fault(cluster, "peer3")
        time.sleep(30)
        problems = list_status_problems(cluster)
        cluster.signal_nodes(signal.SIGTERM, *[f"peer{index}" for index in range(4, 9)])
        failure_count = count_unreadable_files(cluster, paths, "peer2")
        expect(failure_count == 0, f"{failure_count} of 30 files are unreadable at night; 15 grace periods after the fault, status listed {problems}")


@set_cluster_size(8, 3)
def test_night_reads_after_an_always_on_disk_failed(cluster):
    check_night_after(cluster, fail_disk)


@set_cluster_size(8, 3)
def control_night_reads_after_an_always_on_peer_was_killed(cluster):
    check_night_after(cluster, kill_peer)


def check_save_after_corruption(cluster, is_same_content):
    wait_for_placement(cluster)
    content = os.urandom(BLOCK_SIZE)
    put_file(cluster, "/old", content)
    *corrupt_holders, intact_holder = list_data_block_holders(cluster, "/old")
    for peer in corrupt_holders:
        if not any([corrupt_content(path, content) for path in list_segments(cluster, peer)]):
            raise RuntimeError(f"no segment of {peer} contains the block")
    put_file(cluster, "/new", content if is_same_content else os.urandom(BLOCK_SIZE))
    cluster.configure_peers(lambda _: "")  # The restart empties the memory caches.
    cluster.signal_nodes(signal.SIGTERM, intact_holder)
    result = cluster.run_command("get", "/new", peer=corrupt_holders[0])
    expect(result.returncode == 0, f"one peer stopped after the acknowledgement, and get exited {result.returncode}: {result.stderr}")


def test_save_of_stored_content_has_three_intact_copies(cluster):
    check_save_after_corruption(cluster, is_same_content=True)


def control_save_of_new_content_has_three_intact_copies(cluster):
    check_save_after_corruption(cluster, is_same_content=False)


def inject_read_errors(cluster, peer):
    """Fails the reads of the segments of peer with EIO until the returned process ends. No data changes. Needs strace."""
    path_options = [f"--trace-path={path}" for path in list_segments(cluster, peer)]
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", *path_options,
                               "-p", str(cluster.get_node(peer)["pid"])], stderr=subprocess.PIPE, text=True)
    if "attached" not in (line := tracer.stderr.readline()):
        raise RuntimeError(f"strace did not attach: {line}")
    return tracer


def check_last_copy(cluster, has_read_errors):
    """The disks of peer2 and peer3 are lost. That of peer1 keeps all of its data."""
    paths = put_random_files(cluster, 20, "peer3")
    cluster.signal_nodes(signal.SIGKILL, "peer2", "peer3")
    if has_read_errors:
        tracer = inject_read_errors(cluster, "peer1")
        threading.Timer(2, tracer.terminate).start()
        count_unreadable_files(cluster, paths, "peer1")  # These reads may fail.
        tracer.communicate()
    cluster.signal_nodes(signal.SIGTERM, "peer1")
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "peer1")
    failure_count = count_unreadable_files(cluster, paths, "peer1")
    expect(failure_count == 0, f"{failure_count} of 20 files are unreadable after the errors have ended and peer1 has restarted")


@set_cluster_size(3, 3)
def test_last_copy_survives_transient_read_errors(cluster):
    check_last_copy(cluster, has_read_errors=True)


@set_cluster_size(3, 3)
def control_last_copy_survives_without_read_errors(cluster):
    check_last_copy(cluster, has_read_errors=False)


def set_retention(cluster, retention):
    cluster.run_command("ring", "retention", retention, "--config", cluster.directory / "ring1/node.toml", check=True)


def get_used_bytes(cluster):
    return get_status(cluster)["used_bytes"]


def retire_peer(cluster, peer):
    """Follows "Retire one" in docs/administration.md."""
    cluster.run_command("peer", "drain", peer=peer, check=True)
    cluster.signal_nodes(signal.SIGTERM, peer)
    cluster.run_command("ring", "revoke", peer, "--config", cluster.directory / "ring1/node.toml", check=True)


def check_repair_after_retirement(cluster, retired_peers):
    cluster.configure_peers(lambda name: f"repair_grace_period = '1s'\narchive_delay = '2s'\nalways_on = {str(int(name[4:]) <= 3).lower()}")
    wait_until(lambda: time.sleep(1) or not list_status_problems(cluster), 30)
    put_random_files(cluster, 30)
    for peer in retired_peers:
        retire_peer(cluster, peer)
    wait_for_placement(cluster)
    kill_peer(cluster, "peer4")
    time.sleep(3)
    # 45 s exceeds the 30 grace periods for which a changing number of peers defers repair.
    is_repaired = wait_until(lambda: time.sleep(1) or not get_status(cluster)["under_replicated_buckets"], 45)
    expect(is_repaired, f"one peer is absent, and after 45 grace periods status lists {list_status_problems(cluster)}")


@set_cluster_size(10, 3)
def test_repair_after_three_of_ten_peers_were_retired(cluster):
    check_repair_after_retirement(cluster, ["peer8", "peer9", "peer10"])


@set_cluster_size(7, 3)
def control_repair_on_seven_peers_without_retirement(cluster):
    check_repair_after_retirement(cluster, [])


def wait_for_archive(cluster):
    def is_archived():
        status = get_status(cluster)
        return status["archive"]["state"] == "active" and status["unarchived_bytes"] == 0
    return wait_until(lambda: time.sleep(1) or is_archived(), 30)


def check_archive_survives_three_holders(cluster, paths):
    """Passes if status does not claim that the files are archived."""
    if not wait_for_archive(cluster):
        return
    time.sleep(6)
    status = get_status(cluster)
    holders = next(holders for holders in (list_data_block_holders(cluster, path) for path in paths) if "peer6" not in holders)
    reader = min({"peer1", "peer3", "peer4", "peer5"} - set(holders))  # peer2 has written the files.
    cluster.signal_nodes(signal.SIGKILL, *holders)
    failure_count = count_unreadable_files(cluster, paths, reader)
    expect(failure_count == 0 or status["problems"], f"{failure_count} of {len(paths)} files are unreadable without {holders}; before, status listed no problem, "
           f"0 unarchived bytes and {status['archive']}")


def check_archive_after_retirement(cluster, retired_peers):
    cluster.configure_peers(lambda _: "repair_grace_period = '1s'\narchive_delay = '2s'\nmemory_cache = '1MiB'")
    wait_for_archive(cluster)
    for peer in retired_peers:
        retire_peer(cluster, peer)
    wait_for_placement(cluster)
    check_archive_survives_three_holders(cluster, put_random_files(cluster, 40, "peer2"))


@set_cluster_size(11, 3)
def test_archive_after_five_of_eleven_peers_were_retired(cluster):
    check_archive_after_retirement(cluster, [f"peer{index}" for index in range(7, 12)])


@set_cluster_size(6, 3)
def control_archive_on_six_peers_without_retirement(cluster):
    check_archive_after_retirement(cluster, [])


def check_archive_with_capacity(cluster, capacity):
    """peer6 has capacity, and the others have 800 MiB."""
    cluster.configure_peers(lambda name: f"archive_delay = '2s'\nmemory_cache = '1MiB'\ncapacity = '{capacity if name == 'peer6' else '800MiB'}'")
    wait_for_archive(cluster)
    wait_for_placement(cluster)
    check_archive_survives_three_holders(cluster, put_random_files(cluster, 80, "peer2"))


@set_cluster_size(6, 3)
def test_archive_with_one_full_peer(cluster):
    check_archive_with_capacity(cluster, "4MiB")


@set_cluster_size(6, 3)
def control_archive_without_a_full_peer(cluster):
    check_archive_with_capacity(cluster, "800MiB")


def collect_until(cluster, predicate):
    def collect_and_check():
        cluster.run_command("gc", peer="peer1")
        time.sleep(1)
        return predicate()
    if not wait_until(collect_and_check, 40):
        raise RuntimeError("the expired versions were not collected in 40 s")


def check_drain_after_sweep(cluster, is_absent_during_sweep):
    cluster.configure_peers(lambda _: "repair_grace_period = '1s'")
    wait_for_placement(cluster)
    cluster.run_command("rm", *put_random_files(cluster, 60), check=True)
    if is_absent_during_sweep:
        cluster.signal_nodes(signal.SIGTERM, "peer5")
        wait_for_placement(cluster)
    set_retention(cluster, "2s")
    collect_until(cluster, lambda: get_used_bytes(cluster) < BLOCK_SIZE)
    set_retention(cluster, "48h")
    time.sleep(3)
    cluster.manage("up")
    cluster.run_command("peer", "drain", peer="peer5", check=True)
    wait_for_placement(cluster)
    mebibytes = get_used_bytes(cluster) / 2**20
    drain = subprocess.run(["timeout", "30", os.environ["PUMALO"], "peer", "drain", "--socket", cluster.directory / "peer4/peer.sock"], capture_output=True)
    expect(mebibytes < 1 and drain.returncode == 0, f"the empty tree takes {mebibytes:.0f} MiB again, and the drain of peer4 exited {drain.returncode} (124 is a timeout)")


def test_drain_after_a_peer_missed_a_sweep(cluster):
    check_drain_after_sweep(cluster, is_absent_during_sweep=True)


def control_drain_after_every_peer_swept(cluster):
    check_drain_after_sweep(cluster, is_absent_during_sweep=False)


def check_collection_with_open_file(cluster, is_suspended):
    cluster.run_script("head -c 1M /dev/urandom > f; head -c 1M /dev/urandom | dd of=f bs=1M seek=4096 conv=notrunc status=none")
    cluster.configure_peers(lambda _: "")  # The restart empties the memory caches.
    cluster.run_command("peer", "drain", peer="peer3", check=True)  # Otherwise peer3 may keep a copy of the swept blocks.
    set_retention(cluster, "4s")
    cluster.start_process(cluster.c / "f").require("descriptor = os.open(path, os.O_RDONLY)")
    with cluster.pause_nodes(*["peer3"] * is_suspended):
        save_file(cluster.a / "f", "replaced")
        time.sleep(20)
    time.sleep(5)
    collection = cluster.run_command("gc")
    expect(collection.returncode == 0, f"gc exited {collection.returncode}: {collection.stderr}")


def test_collection_after_a_suspend_with_an_open_file(cluster):
    check_collection_with_open_file(cluster, is_suspended=True)


def control_collection_with_an_open_file(cluster):
    check_collection_with_open_file(cluster, is_suspended=False)


def check_fsck_finds_corruption(cluster, is_page_cached):
    with mount_loop_disk(cluster, "peer3") as image:
        cluster.manage("up")
        content = os.urandom(BLOCK_SIZE)
        put_file(cluster, "/f", content)
        if not corrupt_content(image, content):
            raise RuntimeError("the disk of peer3 does not contain the block")
        if not is_page_cached:
            evict_segments(cluster, "peer3")
        kinds = {problem["kind"] for problem in list_fsck_problems(cluster, "--read-data")}
        expect("corrupt_copy" in kinds, f"a copy is corrupt on the disk of peer3, and fsck --read-data lists {kinds or 'no problem'}")


@set_cluster_size(3, 1)
def test_fsck_finds_corruption_below_the_page_cache(cluster):
    check_fsck_finds_corruption(cluster, is_page_cached=True)


@set_cluster_size(3, 1)
def control_fsck_finds_corruption_of_an_evicted_segment(cluster):
    check_fsck_finds_corruption(cluster, is_page_cached=False)


def check_exit_code_without_holders(cluster, is_paused):
    """peer4 misses 20 saves, and then the three peers that have them are killed."""
    wait_for_placement(cluster)
    cluster.signal_nodes(signal.SIGSTOP if is_paused else signal.SIGKILL, "peer4")
    version_ids = []
    for index in range(20):
        put_file(cluster, f"/f{index}", os.urandom(100), "peer2")
        version_ids.append(cluster.run_json("stat", f"/f{index}")["version_id"])
    cluster.signal_nodes(signal.SIGKILL, "peer1", "peer2", "peer3")
    if is_paused:
        cluster.signal_nodes(signal.SIGCONT, "peer4")
    else:
        cluster.manage("start", "peer4")
    reads = [subprocess.Popen([os.environ["PUMALO"], "get", "--version", version_id, "--socket", cluster.directory / "peer4/peer.sock"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for version_id in version_ids]
    exit_codes = [read.wait() for read in reads]
    expect(5 not in exit_codes, f"{exit_codes.count(5)} of 20 acknowledged versions do not exist (exit 5), and {exit_codes.count(4)} are unavailable (exit 4)")


@set_cluster_size(4, 3)
def test_paused_holder_does_not_deny_the_saves_that_it_missed(cluster):
    check_exit_code_without_holders(cluster, is_paused=True)


@set_cluster_size(4, 3)
def control_restarted_holder_does_not_deny_the_saves_that_it_missed(cluster):
    check_exit_code_without_holders(cluster, is_paused=False)


def check_start_without_holders(cluster, drained_peers, has_empty_disks):
    """drained_peers leave in order. After a power cut, peer1 to peer3 start before peer4 to peer6."""
    wait_for_placement(cluster)
    put_file(cluster, "/f", b"saved")
    version_id = cluster.run_json("stat", "/f")["version_id"]
    for peer in drained_peers:
        cluster.run_command("peer", "drain", peer=peer, check=True)
        cluster.signal_nodes(signal.SIGTERM, peer)
        if has_empty_disks:
            shutil.rmtree(cluster.directory / peer / "data")
    cluster.signal_nodes(signal.SIGKILL, *[f"peer{index}" for index in range(1, 7) if f"peer{index}" not in drained_peers])
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "peer1", "peer2", "peer3")
    time.sleep(15)
    exit_code = cluster.run_command("get", "--version", version_id, peer="peer1").returncode
    status = get_status(cluster)
    expect(exit_code in (0, 4) and status["problems"], f"get exited {exit_code} (5 is not found), and status lists {status['problems']} for {status['bucket_count']} buckets")


@set_cluster_size(6, 3)
def test_three_empty_peers_do_not_form_a_new_cluster(cluster):
    check_start_without_holders(cluster, ["peer1", "peer2", "peer3"], has_empty_disks=True)


@set_cluster_size(6, 3)
def test_status_on_peers_without_buckets_reports_the_absent_data(cluster):
    check_start_without_holders(cluster, ["peer1", "peer2", "peer3"], has_empty_disks=False)


@set_cluster_size(6, 3)
def control_two_empty_peers_and_a_holder_report_the_absent_data(cluster):
    check_start_without_holders(cluster, ["peer1", "peer2"], has_empty_disks=True)


def check_status_reports_corrupt_block(cluster, restarts):
    content = os.urandom(BLOCK_SIZE)
    put_file(cluster, "/f", content)
    for peer in ("peer1", "peer2", "peer3"):
        for path in list_segments(cluster, peer):
            corrupt_content(path, content)
    list_fsck_problems(cluster, "--read-data")
    if restarts:
        cluster.configure_peers(lambda _: "")
    wait_for_placement(cluster)
    expect(list_status_problems(cluster), f"status lists no problem, and fsck lists {[problem['kind'] for problem in list_fsck_problems(cluster)]}")


@set_cluster_size(3, 3)
def test_status_reports_a_corrupt_block_after_a_restart(cluster):
    check_status_reports_corrupt_block(cluster, restarts=True)


@set_cluster_size(3, 3)
def control_status_reports_a_corrupt_block(cluster):
    check_status_reports_corrupt_block(cluster, restarts=False)
