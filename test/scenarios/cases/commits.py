"""Faults of the ring and the commit path."""
import collections
import contextlib
import datetime
import errno
import itertools
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from harness import expect, expect_equal, read_file, save_file, set_cluster_size, wait_until

FRAME_WRITER_SOURCE = """
import itertools, sys
for index in itertools.count():
    with open(f"{sys.argv[1]}-{index}", "w") as file:
        file.write("frame")
"""


def get_ring_status(cluster, member="ring1"):
    return cluster.run_json("ring", "status", "--config", cluster.directory / member / "node.toml")["ring"]


def get_member_state(cluster, member):
    return next(entry["state"] for entry in get_ring_status(cluster, member)["members"] if entry["name"] == member)


def write_source_files(cluster, file_count):
    source_directory = cluster.directory / "source"
    source_directory.mkdir()
    for index in range(file_count):
        (source_directory / f"f{index}").write_text(str(index))
    return source_directory


def check_second_publish(cluster, file_count):
    source_directory = write_source_files(cluster, file_count)
    cluster.run_json("publish", source_directory, "/shot")
    (source_directory / "f1").write_text("revised")
    time.sleep(1)
    result = cluster.run_command("publish", source_directory, "/shot")
    expect(result.returncode == 0, f"publish exited {result.returncode}: {result.stderr}")
    expect_equal(read_file(cluster.a / "shot/f1"), "revised")


def test_publish_of_one_changed_file_among_6000(cluster):
    check_second_publish(cluster, 6000)


def control_publish_of_one_changed_file_among_5000(cluster):
    check_second_publish(cluster, 5000)


@contextlib.contextmanager
def run_frame_writers(cluster, directory_name, writers_per_mount=6):
    """Creates small files in directory_name from all three mounts without pause."""
    writers = [subprocess.Popen(["/usr/bin/python3", "-c", FRAME_WRITER_SOURCE, mount / directory_name / f"{mount.name}-{index}"])
               for mount in (cluster.a, cluster.b, cluster.c) for index in range(writers_per_mount)]
    try:
        time.sleep(2)
        yield
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()


def check_moves_between_directories(cluster, busy_directory_name, move_count=30):
    cluster.run_script(f"mkdir incoming other done; for index in $(seq 0 {move_count}); do echo frame > incoming/finished$index; done")
    with run_frame_writers(cluster, busy_directory_name):
        start_time = time.monotonic()
        for index in range(move_count):
            result = cluster.run_command("mv", f"/incoming/finished{index}", f"/done/finished{index}", peer="peer4")
            duration = time.monotonic() - start_time
            expect(result.returncode == 0 and duration < 20, f"move {index + 1} of {move_count} exited {result.returncode} after {duration:.1f} s in all: {result.stderr}")


def test_move_out_of_a_busy_directory(cluster):
    check_moves_between_directories(cluster, "incoming")


def control_move_beside_a_busy_directory(cluster):
    check_moves_between_directories(cluster, "other")


def prepare_leader_table(cluster, is_corrupted):
    """Takes a day's hourly backups, and optionally flips one bit of the leader's largest table file. Returns the leader's name."""
    cluster.run_json("import", write_source_files(cluster, 2000), "/shot")
    for hour in range(24):  # Each backup flushes the state, so the table is compacted as on a ring that has run for a day.
        cluster.run_command("mkdir", f"/hour{hour}", check=True)
        cluster.run_command("ring", "backup", "--config", cluster.directory / "ring1/node.toml", cluster.directory / "ring.backup", check=True)
    time.sleep(1)
    leader = get_ring_status(cluster)["leader"]
    table_path = max((cluster.directory / leader / "data/ring/state").glob("*.sst"), key=lambda path: path.stat().st_size)
    with table_path.open("r+b") as table:
        first_bytes = os.pread(table.fileno(), 1, 1000)
        os.pwrite(table.fileno(), bytes([first_bytes[0] ^ is_corrupted]), 1000)
    return leader


def check_backup_is_restorable(cluster, is_corrupted):
    prepare_leader_table(cluster, is_corrupted)
    configuration, backup = cluster.directory / "ring1/node.toml", cluster.directory / "ring.backup"
    backup_exit_code = cluster.run_command("ring", "backup", "--config", configuration, backup).returncode
    cluster.manage("down")
    for path in cluster.directory.glob("ring*/data"):
        shutil.rmtree(path)
    result = cluster.run_command("ring", "restore", "--config", configuration, "-", stdin=backup.open("rb"))
    expect(result.returncode == 0, f"backup exited {backup_exit_code}, and restore {result.returncode}: {result.stderr}")


def test_backup_from_a_leader_with_one_flipped_bit_is_restorable(cluster):
    check_backup_is_restorable(cluster, is_corrupted=True)


def control_backup_from_an_intact_leader_is_restorable(cluster):
    check_backup_is_restorable(cluster, is_corrupted=False)


def check_empty_member_catches_up(cluster, is_corrupted):
    leader = prepare_leader_table(cluster, is_corrupted)
    follower = "ring5" if leader != "ring5" else "ring4"
    cluster.signal_nodes(signal.SIGTERM, follower)
    shutil.rmtree(cluster.directory / follower / "data")
    cluster.run_command("cluster", "start", "--dir", cluster.directory, follower)
    has_caught_up = wait_until(lambda: get_member_state(cluster, follower) in ("follower", "leader"), 45)
    download_count = Path(cluster.get_node(follower)["log"]).read_text().count("downloads the state")
    expect(has_caught_up, f"{follower} is {get_member_state(cluster, follower)} after {download_count} downloads")


@set_cluster_size(3, 5)
def test_empty_member_catches_up_beside_a_leader_with_one_flipped_bit(cluster):
    check_empty_member_catches_up(cluster, is_corrupted=True)


@set_cluster_size(3, 5)
def control_empty_member_catches_up_beside_an_intact_leader(cluster):
    check_empty_member_catches_up(cluster, is_corrupted=False)


def check_lock_survives_ring_pause(cluster, pauses_leader):
    save_file(cluster.a / "f", "old")
    holder = cluster.start_process(cluster.a / "f")
    holder.require("descriptor = os.open(path, os.O_RDWR); fcntl.flock(descriptor, fcntl.LOCK_EX)")
    time.sleep(3)
    leader = get_ring_status(cluster)["leader"]
    followers = [f"ring{index}" for index in range(1, 6) if f"ring{index}" != leader]
    with cluster.pause_nodes(*followers[:2], leader if pauses_leader else followers[2]):
        time.sleep(22)
    time.sleep(2)
    expect_equal(holder.call("os.write(descriptor, b'new'); os.fsync(descriptor)"), "ok")


@set_cluster_size(5, 5)
def test_lock_survives_a_22_second_pause_of_a_majority_with_the_leader(cluster):
    check_lock_survives_ring_pause(cluster, pauses_leader=True)


@set_cluster_size(5, 5)
def control_lock_survives_a_22_second_pause_of_a_majority_of_followers(cluster):
    check_lock_survives_ring_pause(cluster, pauses_leader=False)


def set_node_port(cluster, name, port, key_pattern="(listen_)?address"):
    path = cluster.directory / name / "node.toml"
    path.write_text(re.sub(rf"(?m)^({key_pattern} = '[\d.]+):\d+'", rf"\1:{port}'", path.read_text()))


def check_ring_commits_after_power_cut(cluster, moved_peer_count):
    members, peers = [f"ring{index}" for index in range(1, 6)], [f"peer{index}" for index in range(1, 6)]
    save_file(cluster.a / "f", "saved")
    time.sleep(5)
    cluster.signal_nodes(signal.SIGKILL, *members, *peers)
    for name in peers[:moved_peer_count]:
        set_node_port(cluster, name, 19555)
    cluster.manage("start", *members[:4], *peers)
    time.sleep(5)
    exit_codes = [cluster.run_command("--timeout", "20s", *arguments).returncode for arguments in (("mkdir", "/d"), ("get", "/f"))]
    expect_equal(exit_codes, [0, 0])


@set_cluster_size(5, 5)
def test_four_members_commit_when_the_witnesses_return_at_new_addresses(cluster):
    check_ring_commits_after_power_cut(cluster, moved_peer_count=3)


@set_cluster_size(5, 5)
def control_four_members_commit_when_the_witnesses_return_at_their_addresses(cluster):
    check_ring_commits_after_power_cut(cluster, moved_peer_count=0)


def check_ring_survives_address_change(cluster, keeps_data):
    """The member may refuse to start or take its new address. Either way the other four must keep serving."""
    save_file(cluster.a / "f", "saved")
    moved = "ring1" if get_ring_status(cluster)["leader"] != "ring1" else "ring2"  # The lowest Raft ID campaigns first.
    cluster.signal_nodes(signal.SIGTERM, moved)
    set_node_port(cluster, moved, 19555)
    if not keeps_data:
        shutil.rmtree(cluster.directory / moved / "data")
    cluster.run_command("cluster", "start", "--dir", cluster.directory, moved)
    time.sleep(3)
    for _ in range(4):
        leader = get_ring_status(cluster, "ring3")["leader"]
        if leader:
            cluster.signal_nodes(signal.SIGTERM, leader)
            cluster.manage("start", leader)
            time.sleep(3)
    exit_codes = [cluster.run_command("--timeout", "20s", *arguments).returncode for arguments in (("mkdir", "/d"), ("get", "/f"))]
    expect_equal(exit_codes, [0, 0])


@set_cluster_size(5, 5)
def test_ring_survives_a_member_that_changed_its_address_and_kept_its_data(cluster):
    check_ring_survives_address_change(cluster, keeps_data=True)


@set_cluster_size(5, 5)
def control_ring_survives_a_member_that_changed_its_address_with_empty_data(cluster):
    check_ring_survives_address_change(cluster, keeps_data=False)


def forward_bytes(source, target, get_delay):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(get_delay(len(data)))
            target.sendall(data)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, inner_address, delayed_hosts, get_delay):
    while True:
        try:
            incoming, (source_host, _) = listener.accept()
        except OSError:
            return
        try:
            outgoing = socket.create_connection(inner_address, source_address=(source_host, 0))
        except OSError:
            incoming.close()
            continue
        for source, target in ((incoming, outgoing), (outgoing, incoming)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=(source, target, get_delay if source_host in delayed_hosts else lambda _: 0), daemon=True).start()


@contextlib.contextmanager
def delay_links_to_members(cluster, source_names, get_delay):
    """Restarts the cluster with a proxy before each member. On connections from source_names, each chunk waits get_delay(byte_count) seconds."""
    members = sorted(path.name for path in cluster.directory.glob("ring?"))
    delayed_hosts = {cluster.get_node(name)["address"].split(":")[0] for name in source_names}
    cluster.manage("down")
    with contextlib.ExitStack() as listeners:
        for name in members:
            host, port = cluster.get_node(name)["address"].split(":")
            set_node_port(cluster, name, 19001, key_pattern="listen_address")
            listener = listeners.enter_context(socket.create_server((host, int(port))))
            threading.Thread(target=serve_proxy, args=(listener, (host, 19001), delayed_hosts, get_delay), daemon=True).start()
        cluster.manage("up")
        yield


def read_term(cluster):
    metrics = urllib.request.urlopen(f"http://{cluster.get_node('ring1')['metrics_address']}/metrics").read().decode()
    return int(re.search(r"(?m)^pumalo_ring_term (\d+)", metrics)[1])


def check_large_publish_keeps_the_leader(cluster, megabits_per_second, file_count=40_000):
    with delay_links_to_members(cluster, ["ring1", "ring2", "ring3"], lambda byte_count: byte_count * 8 / (megabits_per_second * 1e6)):
        source_directory = write_source_files(cluster, file_count)
        first_term = read_term(cluster)
        publish = subprocess.Popen([os.environ["PUMALO"], "--socket", cluster.directory / "peer1/peer.sock", "publish", source_directory, "/shot"],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        longest_save = 0
        while publish.poll() is None:
            start_time = time.monotonic()
            cluster.run_command("mkdir", "-p", f"/other/{start_time}")
            longest_save = max(longest_save, time.monotonic() - start_time)
            time.sleep(0.5)
        term_count = read_term(cluster) - first_term
        expect(publish.returncode == 0 and longest_save < 10,
               f"publish exited {publish.returncode} after {term_count} elections, and an unrelated mkdir took {longest_save:.0f} s: {publish.stderr.read()}")


def test_large_publish_commits_over_10_megabit_member_links(cluster):
    check_large_publish_keeps_the_leader(cluster, 10)


def control_large_publish_commits_over_1000_megabit_member_links(cluster):
    check_large_publish_keeps_the_leader(cluster, 1000)


def check_past_time_resolves(cluster, restarts_members):
    members = ["ring1", "ring2", "ring3"]
    save_file(cluster.a / "f", "saved")
    end_time = time.time() + 10
    while time.time() < end_time:  # A restarted member replays these commits.
        os.utime(cluster.a / "f")
    time.sleep(1)
    result_counts, serial_numbers, is_finished = collections.Counter(), itertools.count(), threading.Event()

    def read_past_file(mount):
        while not is_finished.wait(0.002):
            moment = datetime.datetime.fromtimestamp(end_time + next(serial_numbers) / 1e6, datetime.timezone.utc)  # The kernel has cached no such name.
            try:
                result_counts[(mount / f".pumalo/at/{moment:%Y-%m-%dT%H:%M:%S.%fZ}/f").read_text()] += 1
            except OSError as error:
                result_counts[errno.errorcode[error.errno]] += 1

    readers = [threading.Thread(target=read_past_file, args=(mount,)) for mount in (cluster.a, cluster.b, cluster.c) * 2]
    for reader in readers:
        reader.start()
    try:
        for _ in range(40):
            if restarts_members and not result_counts["ENOENT"]:
                cluster.signal_nodes(signal.SIGKILL, *members)
                cluster.manage("start", *members)
            time.sleep(0.5 * (not result_counts["ENOENT"]))
    finally:
        is_finished.set()
        for reader in readers:
            reader.join()
    expect(set(result_counts) <= {"saved", "EIO"}, f"reads of a past time gave {dict(result_counts)}")


def test_past_time_resolves_while_members_replay_their_logs(cluster):
    check_past_time_resolves(cluster, restarts_members=True)


def control_past_time_resolves_without_restarts(cluster):
    check_past_time_resolves(cluster, restarts_members=False)


APPEND_STATEMENT = "descriptor = os.open(path, os.O_WRONLY | os.O_APPEND); os.write(descriptor, b'line'); os.close(descriptor)"
READ_LOCK_STATEMENT = "descriptor = os.open(path, os.O_RDONLY); fcntl.flock(descriptor, fcntl.LOCK_SH); fcntl.flock(descriptor, fcntl.LOCK_UN); os.close(descriptor)"


def check_distant_workstation_progresses(cluster, statement, one_way_delay):
    """Mounts A and B repeat statement on one file without pause. Mount C, which is one_way_delay seconds further from the ring, runs it five times."""
    with delay_links_to_members(cluster, ["peer3"], lambda _: one_way_delay):
        save_file(cluster.a / "shared", "start")
        loop_source = f"import fcntl, os, sys\npath = sys.argv[1]\nwhile True: {statement}"
        competitors = [subprocess.Popen(["/usr/bin/python3", "-c", loop_source, mount / "shared"]) for mount in (cluster.a, cluster.b) * 3]
        try:
            time.sleep(2)
            distant, start_time = cluster.start_process(cluster.c / "shared"), time.monotonic()
            for index in range(5):
                result, duration = distant.call(statement), time.monotonic() - start_time
                expect(result == "ok" and duration < 40, f"call {index + 1} of 5 gave {result} after {duration:.0f} s in all")
        finally:
            for competitor in competitors:
                competitor.kill()
                competitor.wait()


def test_append_from_a_workstation_10_ms_from_the_ring(cluster):
    check_distant_workstation_progresses(cluster, APPEND_STATEMENT, 0.010)


def control_append_from_an_equally_near_workstation(cluster):
    check_distant_workstation_progresses(cluster, APPEND_STATEMENT, 0)


def test_shared_lock_from_a_workstation_10_ms_from_the_ring(cluster):
    check_distant_workstation_progresses(cluster, READ_LOCK_STATEMENT, 0.010)


def control_shared_lock_from_an_equally_near_workstation(cluster):
    check_distant_workstation_progresses(cluster, READ_LOCK_STATEMENT, 0)


def check_last_known_lacks_own_removals(cluster, is_contended):
    """Mount C's peer removes files while two members are down. Then only those two members run."""
    directory_names = ["d0", "d1", "d2"]  # That peer is unlikely to be the owner of all three.
    cluster.run_script("mkdir d0 d1 d2; for name in d0 d1 d2; do printf removed > $name/f; done")
    leader = get_ring_status(cluster)["leader"]
    members = sorted((f"ring{index}" for index in range(1, 6)), key=lambda name: name == leader)
    with contextlib.ExitStack() as writers:
        for name in directory_names:
            writers.enter_context(run_frame_writers(cluster, name, writers_per_mount=1))
    time.sleep(0.8 if is_contended else 4)  # A directory counts as contended for 2 s more.
    cluster.signal_nodes(signal.SIGKILL, *members[:2])
    for name in directory_names:
        cluster.run_command("rm", f"/{name}/f", peer="peer3", check=True)
    cluster.signal_nodes(signal.SIGKILL, *members[2:])
    cluster.run_command("cluster", "start", "--dir", cluster.directory, *members[:2])
    contents = [read_file(cluster.c / f".pumalo/at/last-known/{name}/f") for name in directory_names]
    expect_equal(contents, ["", "", ""])


@set_cluster_size(5, 5)
def test_last_known_does_not_resurrect_a_file_removed_from_a_contended_directory(cluster):
    check_last_known_lacks_own_removals(cluster, is_contended=True)


@set_cluster_size(5, 5)
def control_last_known_does_not_resurrect_a_file_removed_from_a_quiet_directory(cluster):
    check_last_known_lacks_own_removals(cluster, is_contended=False)


@set_cluster_size(5, 5)
def test_last_known_does_not_go_back_after_a_restart_of_the_peer(cluster):
    """Mount C's peer sees two saves while two members are down. It is killed, and then only those two members run."""
    cluster.run_script("mkdir shot; for name in read saved; do printf old > shot/$name; done")
    members = [f"ring{index}" for index in range(1, 6)]
    for name in ("first", "second", "third"):  # A member stores that an entry is committed only with a later entry.
        cluster.run_script(f"mkdir {name}")
        expect(wait_until(lambda: len({member["commit_index"] for member in get_ring_status(cluster)["members"]}) == 1, 60), "a member lags")
    cluster.signal_nodes(signal.SIGKILL, *members[:2])
    save_file(cluster.a / "shot/read", "new")
    save_file(cluster.c / "shot/saved", "new")
    expect_equal(read_file(cluster.c / "shot/read"), "new")
    cluster.signal_nodes(signal.SIGKILL, "peer3", *members[2:])
    cluster.manage("start", *members[:2], "peer3")
    contents = [read_file(cluster.c / ".pumalo/at/last-known/shot" / name) for name in ("read", "saved")]
    export = cluster.run_command("export", "/shot", cluster.directory / "export", "--at", "last-known", peer="peer3")
    expect_equal(contents, ["", ""])
    expect("the older tree at @" in export.stderr, f"export exited {export.returncode}: {export.stderr}")
    cluster.manage("start", *members[2:])
    expect(wait_until(lambda: read_file(cluster.c / ".pumalo/at/last-known/shot/read") == "new", 60), "last-known is unreadable with a majority")


def check_saves_wait_for_the_configured_timeout(cluster, writer_count):
    cluster.configure_peers(lambda name: 'timeout = "120s"')
    cluster.run_script("mkdir shot")
    writers = [subprocess.Popen(["/usr/bin/python3", "-c", FRAME_WRITER_SOURCE, cluster.a / f"shot/{index}"], stderr=subprocess.PIPE, text=True)
               for index in range(writer_count)]
    try:
        time.sleep(2)
        with cluster.pause_nodes("ring1", "ring2", "ring3"):
            time.sleep(40)
        time.sleep(5)
        errors = [writer.stderr.read().splitlines()[-1] for writer in writers if writer.poll() is not None]
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()
    expect(not errors, f"{len(errors)} of {writer_count} writers failed in a 40 s outage: {errors}")


def test_batched_saves_wait_for_a_timeout_of_120_seconds(cluster):
    check_saves_wait_for_the_configured_timeout(cluster, writer_count=16)


def control_lone_save_waits_for_a_timeout_of_120_seconds(cluster):
    check_saves_wait_for_the_configured_timeout(cluster, writer_count=1)
