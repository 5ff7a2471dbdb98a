"""Versions that were collected between a backup of the ring and its restore."""
import os
import time

from administration import collect_until_expired
from blocks import list_fsck_problems, put_file, wait_for_placement
from harness import expect, save_file
from operations import list_names, restore_ring, run_ring_command


def restore_backup_with_a_collected_version(cluster):
    """Returns the commit index of a version of /scene with data blocks, whose root block every peer has in its cache."""
    backup_path = cluster.directory / "backup"
    put_file(cluster, "/scene", os.urandom(3 << 20))
    for name in list_names(cluster, "peer"):
        commit_index = cluster.run_json("stat", "/scene", peer=name)["commit_index"]
    save_file(cluster.b / "scene", "take 2")
    run_ring_command(cluster, "retention", "30s")
    time.sleep(10)
    run_ring_command(cluster, "backup", backup_path)
    collect_until_expired(cluster, commit_index)
    restore_ring(cluster, backup_path).check_returncode()
    run_ring_command(cluster, "retention", "48h")
    wait_for_placement(cluster)
    return commit_index


def test_restore_of_a_collected_version_leaves_the_file_readable(cluster):
    commit_index = restore_backup_with_a_collected_version(cluster)
    restore = cluster.run_command("restore", "/scene", "--at", f"@{commit_index}", peer="peer1")  # A refusal is correct.
    read = cluster.run_command("get", "/scene", cluster.directory / "copy", peer="peer3")
    expect(read.returncode == 0, f"restore exited {restore.returncode}, and get of the current version exits {read.returncode}: {read.stderr}")


def test_fsck_passes_over_a_collected_version_that_every_peer_has_cached(cluster):
    restore_backup_with_a_collected_version(cluster)
    problems = list_fsck_problems(cluster)
    expect(not problems, f"fsck reports {problems}")
