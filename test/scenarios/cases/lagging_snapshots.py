"""Snapshots that changed in commits which the surviving ring member lacks."""
import signal
import time

from harness import expect, expect_equal, read_file, save_file


def change_snapshots_before_outage(cluster, is_survivor_lagging):
    """Moves the snapshot `approved` to take 2 and creates `delivery`. Only ring3 runs afterwards."""
    save_file(cluster.a / "shot", "take 1")
    cluster.run_json("snapshot", "create", "approved", peer="peer1")
    expect_equal(read_file(cluster.b / ".pumalo/at/approved/shot"), "take 1")
    save_file(cluster.a / "notes", "a later commit")
    time.sleep(2)
    if is_survivor_lagging:
        cluster.signal_nodes(signal.SIGKILL, "ring3")
    save_file(cluster.a / "shot", "take 2")
    cluster.run_script("$PUMALO snapshot delete approved; $PUMALO snapshot create approved; $PUMALO snapshot create delivery; sleep 1")
    cluster.signal_nodes(signal.SIGKILL, "ring1", "ring2")
    cluster.manage("start", "ring3")


def check_recreated_snapshot(cluster, is_survivor_lagging):
    change_snapshots_before_outage(cluster, is_survivor_lagging)
    result = cluster.run_command("get", "/shot", "--at", "approved", peer="peer4")
    expect(result.returncode == 4 or result.stdout == "take 2", f"get --at approved exited {result.returncode} with {result.stdout!r} {result.stderr!r}")


def test_lagging_minority_does_not_resolve_a_recreated_snapshot_to_its_old_tree(cluster):
    check_recreated_snapshot(cluster, True)


def control_current_minority_resolves_a_recreated_snapshot(cluster):
    check_recreated_snapshot(cluster, False)
