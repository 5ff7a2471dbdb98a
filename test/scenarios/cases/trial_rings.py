"""Garbage collection on peers that use two rings, or have used another."""
import os

from blocks import list_segments, put_file, wait_for_placement
from harness import expect, expect_equal, wait_until
from operations import count_intact_files, import_files, list_names, run_ring_command, stop_nodes
from ring_recovery import contact_ring, run_ring_from_backup, wait_for_saved_neighbors

PURGE_COUNT = 6  # Each cycle assigns its four partitions to random peers.


def test_purge_keeps_current_files_beside_a_peer_on_a_trial_ring(cluster):
    """Only peer5 uses a ring that was restored from a backup. The purges run on peer2, which uses the original ring."""
    backup_path, production_peers = cluster.directory / "backup", ["peer1", "peer2", "peer3", "peer4"]
    import_files(cluster, PURGE_COUNT, path="/unrelated")
    run_ring_command(cluster, "backup", backup_path)
    contents = import_files(cluster, 40)
    wait_for_saved_neighbors(cluster, *list_names(cluster, "peer"))
    with run_ring_from_backup(cluster, backup_path, absent_peers=production_peers):
        contact_ring(cluster, "peer5")
        cluster.manage("start", *list_names(cluster, "ring"), *production_peers)
        if not wait_until(lambda: cluster.run_command("put", backup_path, "/probe").returncode in (0, 3), 90):
            raise RuntimeError("the original ring accepted no save for 90 s")
        for index in range(PURGE_COUNT):
            cluster.run_command("purge", f"/unrelated/file{index}", "--yes", "--accept-data-loss")  # A refusal is correct.
        wait_until(lambda: count_intact_files(cluster, contents) == len(contents), 30)
        expect_equal(count_intact_files(cluster, contents), len(contents))


def check_purge_after_a_trial(cluster, is_saved_during_trial):
    backup_path, peers, content = cluster.directory / "backup", list_names(cluster, "peer"), os.urandom(100_000)
    wait_for_placement(cluster)
    run_ring_command(cluster, "backup", backup_path)
    with run_ring_from_backup(cluster, backup_path):
        put_file(cluster, "/leaked", content if is_saved_during_trial else b"other")
        stop_nodes(cluster, *peers)
    for name in peers:
        (cluster.directory / name / "credentials/addresses.json").unlink(missing_ok=True)
    cluster.manage("up")
    put_file(cluster, "/leaked", content)
    result = cluster.run_command("purge", "/leaked", "--yes", "--accept-data-loss")
    holders = [name for name in peers if any(content[:64] in path.read_bytes() for path in list_segments(cluster, name))]
    expect(not holders, f"purge exited {result.returncode} with {result.stderr!r}, and {holders} still store the bytes")


def test_purge_erases_content_that_a_trial_ring_has_stored_too(cluster):
    check_purge_after_a_trial(cluster, True)


def control_purge_erases_content_that_is_new_after_a_trial(cluster):
    check_purge_after_a_trial(cluster, False)
