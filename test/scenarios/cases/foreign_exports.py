"""Local copies that were exported from another ring."""
from harness import expect_equal, read_file, save_file, set_cluster_size, start_cluster
from operations import list_names, run_ring_command, stop_nodes
from ring_recovery import run_ring_from_backup


def check_publish_after_a_trial(cluster, is_exported_during_trial):
    """Every peer tries a backup, and then returns to the original ring as docs/administration.md describes."""
    backup_path, export, peers = cluster.directory / "backup", cluster.directory / "export", list_names(cluster, "peer")
    cluster.run_script("mkdir shot; echo first >shot/scene")
    run_ring_command(cluster, "backup", backup_path)
    if not is_exported_during_trial:
        cluster.run_json("export", "/shot", export, peer="peer1")
    with run_ring_from_backup(cluster, backup_path):
        if is_exported_during_trial:
            cluster.run_json("export", "/shot", export, peer="peer1")
        stop_nodes(cluster, *peers)
    for name in peers:
        (cluster.directory / name / "credentials/addresses.json").unlink(missing_ok=True)
    cluster.manage("up")
    save_file(cluster.b / "shot/scene", "colleague")
    (export / "scene").write_text("author")
    result = cluster.run_command("publish", export, "/shot", peer="peer1")
    expect_equal((result.returncode, read_file(cluster.b / "shot/scene")), (3, "colleague"))


def test_publish_of_an_export_from_a_trial_ring_keeps_a_later_save(cluster):
    check_publish_after_a_trial(cluster, True)


def control_publish_of_an_export_that_precedes_a_trial(cluster):
    check_publish_after_a_trial(cluster, False)


@set_cluster_size(3, 1)
def test_repeated_import_into_a_new_cluster_keeps_a_later_save(cluster):
    """The root directory has the same identity in every cluster."""
    export, add_commits = cluster.directory / "export", "for index in $(seq {}); do echo $index >counter; done; rm counter"
    cluster.run_script("echo first >scene; " + add_commits.format(100))
    cluster.run_json("export", "/", export)
    cluster.manage("down")
    with start_cluster(3, 1) as new_cluster:
        new_cluster.run_json("import", export, "/", peer="peer1")
        save_file(new_cluster.b / "scene", "colleague")
        new_cluster.run_script(add_commits.format(300))
        new_cluster.run_command("import", export, "/", "--overwrite", peer="peer1")
        expect_equal(read_file(new_cluster.b / "scene"), "colleague")
