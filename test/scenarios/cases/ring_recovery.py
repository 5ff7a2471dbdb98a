"""Backup, restore and recovery of the ring, with former members."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

from harness import expect, expect_equal, read_file, save_file, set_cluster_size, wait_until
from operations import allocate_address, list_names, run_ring_command, stop_nodes


@contextlib.contextmanager
def run_ring_from_backup(cluster, backup_path, absent_peers=()):
    """Follows steps 1 to 4 of "Every ring machine is lost" in docs/administration.md. Yields the new member's process."""
    peers, address, config_path = list_names(cluster, "peer"), allocate_address(cluster, 77), cluster.directory / "new/node.toml"
    stop_nodes(cluster, *peers)
    stop_nodes(cluster, *list_names(cluster, "ring"))
    cluster.run_command("init", "--backup", backup_path, "--name", "new", "--address", address, "--listen", address, "--dir", config_path.parent,
                        "--metrics", allocate_address(cluster, 77), "--config", config_path).check_returncode()
    config_path.write_text(config_path.read_text() + f"runtime_directory = '{config_path.parent}/run'\n")
    process = subprocess.Popen([os.environ["PUMALO"], "ring", "run", "--config", config_path], stderr=subprocess.DEVNULL)
    try:
        peers = [name for name in peers if name not in absent_peers]
        for name in peers:
            path = cluster.directory / name / "node.toml"
            path.write_text(path.read_text().replace("ring_members = [", f"ring_members = [{{name = 'new', address = '{address}'}},"))
        cluster.manage("start", *peers)
        yield process
    finally:
        process.kill()
        process.wait()


def check_peer_restart_after_restore(cluster, are_old_members_started):
    backup_path = cluster.directory / "backup"
    save_file(cluster.a / "scene", "take 1")
    run_ring_command(cluster, "backup", backup_path)
    save_file(cluster.a / "scene", "lost take")
    with run_ring_from_backup(cluster, backup_path) as new_member:
        save_file(cluster.c / "scene", "take 2")
        if are_old_members_started:
            cluster.manage("start", *list_names(cluster, "ring"))
        time.sleep(15)
        stop_nodes(cluster, "peer3")
        new_member.send_signal(signal.SIGSTOP)  # Any outage of the new ring, or of the route to it, while the peer starts.
        cluster.run_command("cluster", "start", "--dir", cluster.directory, "peer3", "--timeout", "5s")
        content = cluster.run_command("get", "/scene", "-", "--timeout", "3s", peer="peer3").stdout
        is_acknowledged = cluster.run_command("mkdir", "/acknowledged", "--timeout", "3s", peer="peer3").returncode == 0
        new_member.send_signal(signal.SIGCONT)
        time.sleep(15)
        is_lost = is_acknowledged and cluster.run_command("stat", "/acknowledged", peer="peer1").returncode != 0
        expect(content in ("take 2", "") and not is_lost, f"peer3 saved 'take 2' and then read {content!r}; its acknowledged mkdir is lost: {is_lost}")


def test_restarted_peer_does_not_return_to_the_replaced_ring(cluster):
    check_peer_restart_after_restore(cluster, True)


def control_restarted_peer_without_the_replaced_ring(cluster):
    check_peer_restart_after_restore(cluster, False)


def test_peer_that_missed_a_restore_reads_no_old_version(cluster):
    backup_path = cluster.directory / "backup"
    save_file(cluster.a / "scene", "take 1")
    run_ring_command(cluster, "backup", backup_path)
    wait_for_saved_neighbors(cluster, "peer3")
    with run_ring_from_backup(cluster, backup_path, absent_peers=["peer3"]):
        save_file(cluster.a / "scene", "take 2")
        contact_ring(cluster, "peer1", "peer2", "peer4", "peer5")
        cluster.manage("start", *list_names(cluster, "ring"))
        start = cluster.run_command("cluster", "start", "--dir", cluster.directory, "peer3")
        content = cluster.run_command("get", "/scene", "-", "--timeout", "3s", peer="peer3").stdout
        expect(content in ("take 2", ""), f"peer3 read {content!r} after the acknowledged save of 'take 2'")
        expect("use a restored ring" in start.stderr, f"the start of peer3 reported {start.stderr!r}")

        shutil.copy(cluster.directory / "peer1/credentials/addresses.json", cluster.directory / "peer3/credentials")
        cluster.manage("start", "peer3")
        expect_equal(read_file(cluster.c / "scene"), "take 2")


@set_cluster_size(6, 3)
def test_half_of_the_peers_that_missed_a_restore_see_later_commits(cluster):
    backup_path, absent_peers = cluster.directory / "backup", ["peer3", "peer5", "peer6"]
    run_ring_command(cluster, "backup", backup_path)
    wait_for_saved_neighbors(cluster, *list_names(cluster, "peer"))
    with run_ring_from_backup(cluster, backup_path, absent_peers):
        cluster.run_json("snapshot", "create", "later", peer="peer1")  # It needs no block, whose holders may be absent.
        cluster.manage("start", *list_names(cluster, "ring"))
        cluster.run_command("cluster", "start", "--dir", cluster.directory, *absent_peers)
        result = cluster.run_command("snapshot", "list", peer="peer3")
        expect(result.returncode != 0 or "later" in result.stdout, f"peer3 lacks an acknowledged snapshot: {result.stdout}")


@set_cluster_size(6, 3)
def test_trial_of_a_backup_by_half_of_the_peers_stops_no_other(cluster):
    backup_path, production_peers = cluster.directory / "backup", ["peer1", "peer2", "peer3"]
    run_ring_command(cluster, "backup", backup_path)
    save_file(cluster.a / "scene", "take 2")
    wait_for_saved_neighbors(cluster, *list_names(cluster, "peer"))
    with run_ring_from_backup(cluster, backup_path, absent_peers=production_peers):
        contact_ring(cluster, "peer4", "peer5", "peer6")
        cluster.manage("start", *list_names(cluster, "ring"))
        for name in production_peers:
            cluster.manage("start", name)
        expect_equal(read_file(cluster.c / "scene"), "take 2")


def contact_ring(cluster, *peers):
    for name in peers:
        cluster.run_json("snapshot", "list", peer=name)
        expect("ring_id" in (cluster.directory / name / "credentials/addresses.json").read_text(), f"{name} has not met the restored ring")


def wait_for_saved_neighbors(cluster, *peers):
    def has_saved_three(name):
        path = cluster.directory / name / "credentials/addresses.json"
        return path.exists() and len(json.loads(path.read_text())["peers"] or []) >= 3
    expect(wait_until(lambda: all(map(has_saved_three, peers)), 150), f"not all of {peers} have saved three neighbors")


def restore_ring(cluster, backup_path):
    """Follows "Every disk is lost" in docs/administration.md."""
    members = list_names(cluster, "ring")
    stop_nodes(cluster, *list_names(cluster, "peer"))
    stop_nodes(cluster, *members)
    for name in members:
        shutil.rmtree(cluster.directory / name / "data")
    run_ring_command(cluster, "restore", backup_path)
    cluster.manage("up")


def check_repeated_restore(cluster, is_backup_of_restored_ring):
    backup_path, local_path = cluster.directory / "backup", cluster.directory / "local"
    cluster.run_script("mkdir shot; printf original > shot/scene; printf original > scene.blend; chmod 666 scene.blend")
    run_ring_command(cluster, "backup", backup_path)
    restore_ring(cluster, backup_path)
    if is_backup_of_restored_ring:
        run_ring_command(cluster, "backup", backup_path)  # The hourly job.
    restore_ring(cluster, backup_path)
    save_file(cluster.a / "scene.blend", "lost")
    editor = cluster.start_process(cluster.a / "scene.blend", 1001)
    editor.require("with open(path) as file: text = file.read()")
    cluster.run_script("for number in $(seq 50); do mkdir lost$number; done")
    lost_index = cluster.run_json("stat", "/lost50")["commit_index"]
    cluster.run_json("export", "/shot", local_path)
    restore_ring(cluster, backup_path)
    save_file(cluster.b / "shot/scene", "colleague")
    save_file(cluster.b / "scene.blend", "colleague")
    cluster.run_script("for number in $(seq 100); do mkdir new$number; done")
    (local_path / "scene").write_text("edit")
    cluster.run_command("publish", local_path, "/shot")
    editor.call("with open(os.open(path, os.O_WRONLY | os.O_TRUNC), 'w') as file: file.write('edit')")
    results = (read_file(cluster.c / "shot/scene"), read_file(cluster.c / "scene.blend"),
               cluster.run_command("get", "/scene.blend", "-", "--at", f"@{lost_index}").stdout)
    expect(results == ("colleague", "colleague", ""), f"after a stale publish, after a stale save, and at the index of a lost commit: {results}")


def test_repeated_restore_of_a_restored_rings_backup_reuses_no_index(cluster):
    check_repeated_restore(cluster, True)


def control_repeated_restore_of_the_first_rings_backup(cluster):
    check_repeated_restore(cluster, False)


def check_restore_on_removed_member(cluster, is_started):
    """Tries a backup on a former member while that has no network, as the command refuses otherwise."""
    backup_path = cluster.directory / "backup"
    save_file(cluster.a / "scene", "take 1")
    run_ring_command(cluster, "backup", backup_path)
    run_ring_command(cluster, "remove", "ring5")
    stop_nodes(cluster, "ring5")
    shutil.rmtree(cluster.directory / "ring5/data")
    subprocess.run(["unshare", "--net", os.environ["PUMALO"], "ring", "restore", backup_path, "--config", cluster.directory / "ring5/node.toml"],
                   capture_output=True, check=True)
    save_file(cluster.a / "scene", "take 2")
    time.sleep(12)  # Each peer polls the membership every 10 s.
    if is_started:
        cluster.manage("start", "ring5")
    time.sleep(15)
    contents = [cluster.run_command("get", "/scene", "-", "--timeout", "5s", peer=peer).stdout for peer in ("peer1", "peer2", "peer3")]
    stopped_names = [path.parts[-4] for path in sorted(cluster.directory.glob("ring*/data/ring/superseded"))]
    expect(contents == ["take 2"] * 3, f"the peers read {contents}; members of the running ring that have stopped for good: {stopped_names}")


@set_cluster_size(5, 5)
def test_backup_tried_on_a_removed_member_does_not_stop_the_running_ring(cluster):
    check_restore_on_removed_member(cluster, True)


@set_cluster_size(5, 5)
def control_backup_tried_on_a_removed_member_that_stays_stopped(cluster):
    check_restore_on_removed_member(cluster, False)
