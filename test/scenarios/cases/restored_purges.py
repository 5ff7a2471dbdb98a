"""Purges on a ring that was restored from a backup that precedes a purge."""
from blocks import wait_for_placement
from harness import expect
from operations import restore_ring, run_ring_command

PURGE_OPTIONS = ("--yes", "--accept-data-loss")


def check_repeated_purge(cluster, path):
    backup_path = cluster.directory / "backup"
    cluster.run_script("mkdir leaked; echo secret >leaked/scene")
    run_ring_command(cluster, "backup", backup_path)
    cluster.run_json("purge", path, *PURGE_OPTIONS)
    restore_ring(cluster, backup_path).check_returncode()
    wait_for_placement(cluster)
    if (result := cluster.run_command("purge", path, *PURGE_OPTIONS)).returncode:
        cluster.run_command("fsck")  # It frees the files of a lost directory.
        result = cluster.run_command("purge", path, *PURGE_OPTIONS)
    expect(result.returncode == 0, f"purge exited {result.returncode}: {result.stderr}")


def test_purge_of_a_directory_can_be_repeated_after_a_restore(cluster):
    check_repeated_purge(cluster, "/leaked")
