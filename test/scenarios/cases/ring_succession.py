"""A restored ring that has acknowledged saves, and members of the replaced ring that return."""
import shutil
import signal
import time

from harness import expect_equal, read_file, save_file, set_cluster_size

OLD_MEMBERS = ("ring2", "ring3", "ring4", "ring5")


def run_ring_command(cluster, *arguments):
    cluster.run_command("ring", *arguments, "--config", cluster.directory / "ring1/node.toml").check_returncode()


def check_return_of_old_members(cluster, is_restored_member_restarted):
    backup_path = cluster.directory / "backup"
    save_file(cluster.a / "scene", "old")
    run_ring_command(cluster, "backup", backup_path)
    cluster.signal_nodes(signal.SIGTERM, "peer1", "peer2", "peer3", "peer4", "peer5")
    cluster.signal_nodes(signal.SIGKILL, "ring1", *OLD_MEMBERS)
    shutil.rmtree(cluster.directory / "ring1/data")
    run_ring_command(cluster, "restore", backup_path)
    cluster.manage("start", "ring1", "peer1", "peer2", "peer4", "peer5")  # peer3 stays off.
    save_file(cluster.a / "scene", "new")
    if is_restored_member_restarted:
        cluster.signal_nodes(signal.SIGKILL, "ring1")
    cluster.run_command("cluster", "start", "--dir", cluster.directory, *OLD_MEMBERS)
    time.sleep(4)
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "ring1")
    time.sleep(4)
    cluster.manage("start", "peer3")
    expect_equal({"peer3": read_file(cluster.c / "scene"), "peer2": read_file(cluster.b / "scene")}, {"peer3": "new", "peer2": "new"})


@set_cluster_size(5, 5)
def test_restored_ring_with_saves_serves_after_a_restart_beside_old_members(cluster):
    check_return_of_old_members(cluster, True)


@set_cluster_size(5, 5)
def control_restored_ring_with_saves_runs_while_old_members_return(cluster):
    check_return_of_old_members(cluster, False)
