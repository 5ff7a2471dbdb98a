"""Revocation, repeated restores, address changes and accept-loss."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from blocks import wait_for_placement
from harness import expect, expect_equal, is_running, read_file, run_shell, save_file, set_cluster_size, wait_until
from operations import allocate_address, count_intact_files, get_ring_status, import_files, is_ring_healthy, list_names, list_problems, restart_without_caches, restore_ring, run_ring_command, stop_nodes

REVOCATION_TIMEOUT_SECONDS = 60
# A running peer checks in with a ring member every 20 s.
CLONE_DETECTION_TIMEOUT_SECONDS = 120


def delete_read_caches(cluster):
    for path in cluster.directory.glob("peer*/data/cache"):
        shutil.rmtree(path)


def check_restore_of_newer_backup(cluster, is_older_backup_restored_first):
    older_path, newer_path = cluster.directory / "older.backup", cluster.directory / "newer.backup"
    run_ring_command(cluster, "retention", "80s")  # A cycle is then due every 20 s instead of every 12 h.
    import_files(cluster, 5, path="/old")
    cluster.run_json("gc")
    run_ring_command(cluster, "backup", older_path)
    time.sleep(21)
    contents = import_files(cluster, 50)
    run_ring_command(cluster, "backup", newer_path)
    restore_ring(cluster, older_path if is_older_backup_restored_first else newer_path).check_returncode()
    if not wait_until(lambda: cluster.run_json("gc", "--last")["epoch"] > 1 << 16, 40):
        raise RuntimeError("no automatic cycle ran within 40 s of the restore")
    stop_nodes(cluster, *list_names(cluster, "peer"))
    delete_read_caches(cluster)
    restore_ring(cluster, newer_path).check_returncode()
    intact_count = count_intact_files(cluster, contents)
    expect(intact_count == len(contents), f"{intact_count} of {len(contents)} files of the newer backup are readable; ls /: {cluster.run_command('ls', '/').stderr}")


def test_newer_backup_is_restorable_after_an_older_one_was_restored(cluster):
    check_restore_of_newer_backup(cluster, True)


def control_newer_backup_is_restored_twice(cluster):
    check_restore_of_newer_backup(cluster, False)


def readmit_peer(cluster, name):
    """Follows "Readmit a revoked one" in docs/administration.md."""
    stop_nodes(cluster, name)
    shutil.rmtree(cluster.directory / name / "credentials")
    cluster.run_command("join", "-", "--name", name, "--config", cluster.directory / name / "node.toml", input=run_ring_command(cluster, "token").stdout).check_returncode()
    cluster.manage("start", name)


def check_revocation_after_restore(cluster, is_key_in_backup):
    backup_path = cluster.directory / "backup"
    save_file(cluster.a / "scene", "take 1")
    if not wait_until(lambda: "peer3" in run_ring_command(cluster, "nodes").stdout, 30):
        raise RuntimeError("peer3 is not enrolled")
    run_ring_command(cluster, "backup", backup_path)
    run_ring_command(cluster, "revoke", "peer3")
    readmit_peer(cluster, "peer3")
    if is_key_in_backup:
        run_ring_command(cluster, "backup", backup_path)
    restore_ring(cluster, backup_path).check_returncode()
    run_ring_command(cluster, "revoke", "peer3")
    time.sleep(REVOCATION_TIMEOUT_SECONDS + 5)
    result = cluster.run_command("mkdir", "/after-revocation", "--timeout", "5s", peer="peer3")
    rows = [row["state"] for row in json.loads(run_ring_command(cluster, "nodes", "--json").stdout) if row["name"] == "peer3"]
    expect(result.returncode != 0, f"peer3 commits 65 s after `ring revoke peer3` exited 0; `ring nodes` lists it as {rows}")


def test_revocation_after_a_restore_ends_the_access_of_a_reinstalled_peer(cluster):
    check_revocation_after_restore(cluster, False)


def control_revocation_after_a_restore_that_has_the_new_key(cluster):
    check_revocation_after_restore(cluster, True)


def check_revocations_in_pairs(cluster, delay_seconds):
    cluster.configure_peers(lambda name: 'repair_grace_period = "2s"\narchive_delay = "1s"')
    contents = import_files(cluster, 200)
    if not wait_until(lambda: (status := cluster.run_json("status"))["archive"]["state"] == "active" and not status["unarchived_bytes"] and not status["problems"], 120):
        raise RuntimeError("the archive is incomplete")
    for names in (("peer1", "peer10"), ("peer8", "peer9"), ("peer6", "peer7")):
        for name in names:
            run_ring_command(cluster, "revoke", name)
        time.sleep(delay_seconds)
        if not wait_until(lambda: not list_problems(cluster, "peer2"), 120):
            raise RuntimeError(f"status still lists {list_problems(cluster, 'peer2')}")
    time.sleep(REVOCATION_TIMEOUT_SECONDS - delay_seconds)
    intact_count = count_intact_files(cluster, contents)
    expect(intact_count == len(contents), f"{intact_count} of {len(contents)} files are readable; status: {list_problems(cluster, 'peer2')}")


@set_cluster_size(10, 3)
def test_revoking_two_peers_after_each_no_problems_loses_no_file(cluster):
    check_revocations_in_pairs(cluster, 0)


@set_cluster_size(10, 3)
def control_revoking_two_peers_with_a_delay_before_each_status(cluster):
    check_revocations_in_pairs(cluster, 35)


def change_member_address(cluster, name, host_number):
    """Follows "Replace a disk, or change the address" in docs/administration.md."""
    stop_nodes(cluster, name)
    shutil.rmtree(cluster.directory / name / "data")
    path, old_address, new_address = cluster.directory / name / "node.toml", cluster.get_node(name)["address"], allocate_address(cluster, host_number)
    path.write_text(path.read_text().replace(f"\naddress = '{old_address}'", f"\naddress = '{new_address}'")
                    .replace(f"listen_address = '{old_address}'", f"listen_address = '{new_address}'"))
    cluster.manage("start", name)
    is_voter = lambda: any(member["address"] == new_address and member["is_in_sync"] for member in get_ring_status(cluster, name)["ring"]["members"])
    if not wait_until(is_voter, 30):
        raise RuntimeError(f"{name} is no voter at {new_address}")


def check_return_of_rebooted_member(cluster, moved_count):
    save_file(cluster.a / "scene", "take 1")
    stop_nodes(cluster, "ring5")
    config_path = cluster.directory / "ring5/node.toml"
    shutil.rmtree(tomllib.loads(config_path.read_text())["ring"]["runtime_directory"])  # A reboot empties this tmpfs.
    for number in range(1, moved_count + 1):
        change_member_address(cluster, f"ring{number}", 50 + number)
        time.sleep(3)  # Each member's own client polls the membership every 2 s.
    config_path.write_text(config_path.read_text().replace("ring_members = [", f"ring_members = [{{name = 'ring1', address = '{cluster.get_node('ring1')['address']}'}},"))
    cluster.manage("start", "ring5")
    expect(wait_until(lambda: is_ring_healthy(cluster, 5), 45), f"45 s after its start: {[problem['description'] for problem in get_ring_status(cluster)['problems']]}")


@set_cluster_size(5, 5)
def test_rebooted_member_returns_after_all_others_have_moved(cluster):
    check_return_of_rebooted_member(cluster, 4)


@set_cluster_size(5, 5)
def control_rebooted_member_returns_after_three_others_have_moved(cluster):
    check_return_of_rebooted_member(cluster, 3)


def check_fsck_after_loss(cluster, is_content_shared):
    """Needs enough peers that some data block has other holders than every directory. Five can have only four sets of holders."""
    wait_for_placement(cluster)
    source, directories = cluster.directory / "source", ("shot1", "shot2", "shot3")
    for index in range(60):
        shared_content = os.urandom(20_000)
        for directory in directories:
            (source / directory).mkdir(parents=True, exist_ok=True)
            (source / directory / f"texture{index}").write_bytes(shared_content if is_content_shared else os.urandom(20_000))
    cluster.run_json("import", source, "/shots", peer="peer1")
    list_holder_sets = lambda path: [frozenset(block["holders"]) for block in cluster.run_json("locate", path)["blocks"]]
    directory_holders = {holders for path in ("/", "/shots", *[f"/shots/{name}" for name in directories]) for holders in list_holder_sets(path)}
    data_holders = [list_holder_sets(f"/shots/shot1/texture{index}")[1] for index in range(60)]
    lost_names = max((holders for holders in data_holders if holders not in directory_holders and len(holders) == 3), key=data_holders.count)
    cluster.manage("down")
    delete_read_caches(cluster)
    for name in lost_names:
        shutil.rmtree(cluster.directory / name / "data")
    cluster.manage("start", *list_names(cluster, "ring"), *set(list_names(cluster, "peer")) - lost_names)
    cluster.manage("start", *lost_names)
    if not wait_until(lambda: cluster.run_command("peer", "accept-loss").returncode == 0 and not list_problems(cluster), 120):
        raise RuntimeError(f"status still lists {list_problems(cluster)}")
    listed_paths = {problem.get("path") for problem in json.loads(cluster.run_command("fsck", "--json").stdout)["problems"]}
    names = [path.relative_to(source) for path in source.glob("*/*")]
    unreadable_paths = {f"/shots/{name}" for name in names if cluster.run_command("get", f"/shots/{name}", cluster.directory / "copy").returncode != 0}
    if not 0 < len(unreadable_paths) < len(names):
        raise RuntimeError(f"{len(unreadable_paths)} of {len(names)} files are unreadable, expected some")
    expect(unreadable_paths <= listed_paths, f"fsck omits {len(unreadable_paths - listed_paths)} of {len(unreadable_paths)} unreadable files")


@set_cluster_size(9, 3)
def test_fsck_lists_every_file_that_contains_a_lost_block(cluster):
    check_fsck_after_loss(cluster, True)


@set_cluster_size(9, 3)
def control_fsck_lists_files_that_share_no_block(cluster):
    check_fsck_after_loss(cluster, False)


def check_backup_over_another_file(cluster, mode):
    directory, user_id = cluster.directory / "backups", 1001
    shutil.copytree(cluster.directory / "ring1/credentials", directory / "credentials")
    shutil.copy(cluster.directory / "ring1/node.toml", directory)
    run_shell(f"chown -R {user_id} '{directory}' && echo payroll > '{directory}/other' && chmod {mode} '{directory}/other'").check_returncode()
    cluster.run_command("ring", "backup", directory / "other", "--config", directory / "node.toml", user=user_id)
    expect_equal((directory / "other").read_bytes(), b"payroll\n")


def test_backup_replaces_no_file_that_it_cannot_read(cluster):
    check_backup_over_another_file(cluster, 600)


def control_backup_replaces_no_readable_file(cluster):
    check_backup_over_another_file(cluster, 644)


def check_recovery_choice(cluster, is_survivor_chosen):
    members = list_names(cluster, "ring")
    for take in range(1, 6):
        save_file(cluster.a / "scene", f"take {take}")
    stop_nodes(cluster, *members, *list_names(cluster, "peer"), number=signal.SIGKILL)
    for name in members:
        shutil.rmtree(tomllib.loads((cluster.directory / name / "node.toml").read_text())["ring"]["runtime_directory"])  # A power cut empties this tmpfs.
    for name in members[:3]:
        shutil.rmtree(cluster.directory / name / "data")
    cluster.manage("start", *members)
    wait_until(lambda: all(member["commit_index"] for member in get_ring_status(cluster)["ring"]["members"]), 25)
    status = get_ring_status(cluster)
    candidates = status["ring"]["members"][3 if is_survivor_chosen else 0:]
    chosen = max(candidates, key=lambda member: member["commit_index"])["name"]
    stop_nodes(cluster, *members)
    if run_ring_command(cluster, "recover", "--accept-data-loss", member=chosen, check=False).returncode != 0:  # A refusal is correct.
        run_ring_command(cluster, "recover", "--accept-data-loss", member=(chosen := "ring4"))
    for name in set(members) - {chosen}:
        shutil.rmtree(cluster.directory / name / "data")
    cluster.manage("up")
    expect_equal(read_file(cluster.b / "scene"), "take 5")


@set_cluster_size(5, 5)
def test_recovery_on_the_member_that_status_suggests_keeps_the_survivors_commits(cluster):
    check_recovery_choice(cluster, False)


@set_cluster_size(5, 5)
def control_recovery_on_a_survivor(cluster):
    check_recovery_choice(cluster, True)


def collect_until_expired(cluster, commit_index):
    """Returns after a cycle that began when commit_index had expired. The earlier cycles advance the epoch."""
    def has_expired():
        time.sleep(2)
        cluster.run_command("gc")
        return cluster.run_command("ls", "/", "--at", f"@{commit_index}").returncode == 5

    if not wait_until(has_expired, 90):
        raise RuntimeError(f"commit index {commit_index} did not expire within 90 s")
    cluster.run_json("gc")


def is_root_block_stored(cluster, version_id):
    result = cluster.run_command("locate", f"/.pumalo/versions/{version_id}", "--json")
    if result.returncode == 5:  # No peer has it, not even in its cache.
        return False
    result.check_returncode()
    return bool(json.loads(result.stdout)["blocks"][0]["holders"])


def restore_newest_backup(cluster, is_collected_after_backup):
    """Restores the only backup, whose history has replaced versions of /scene."""
    backup_path = cluster.directory / "backup"
    versions = []
    for index in range(3):
        save_file(cluster.a / "scene", f"take {index}")
        versions.append(cluster.run_json("stat", "/scene"))
    expect(is_root_block_stored(cluster, versions[0]["version_id"]), "no peer stores the first version of /scene")
    save_file(cluster.a / "leaked", "secret")
    run_ring_command(cluster, "retention", "30s")
    time.sleep(10)
    run_ring_command(cluster, "backup", backup_path)
    if is_collected_after_backup:
        collect_until_expired(cluster, versions[-1]["commit_index"])
        expect(not is_root_block_stored(cluster, versions[0]["version_id"]), "the first version of /scene was not collected")
    restore_ring(cluster, backup_path).check_returncode()


def check_restored_cluster(cluster, is_collected_after_backup, keeps_caches=True):
    restore_newest_backup(cluster, is_collected_after_backup)
    if not keeps_caches:
        restart_without_caches(cluster)
    wait_for_placement(cluster)  # as "Recovery" in docs/administration.md requires
    fsck = cluster.run_command("fsck")
    purge = cluster.run_command("purge", "/leaked", "--yes", "--accept-data-loss")
    expect((fsck.returncode, purge.returncode) == (0, 0),
           f"fsck exited {fsck.returncode} with {fsck.stdout.count('missing_block')} missing blocks, and purge exited {purge.returncode}: {purge.stderr}")


def test_fsck_and_purge_succeed_after_restoring_a_backup_that_precedes_a_collection(cluster):
    check_restored_cluster(cluster, True)


def test_fsck_and_purge_pass_over_a_collected_version_that_no_peer_has_cached(cluster):
    check_restored_cluster(cluster, True, keeps_caches=False)


def control_fsck_and_purge_succeed_after_restoring_a_backup_with_no_later_collection(cluster):
    check_restored_cluster(cluster, False)


def check_pinned_mount_after_restore(cluster, is_commit_lost):
    backup_path, mount_point = cluster.directory / "backup", cluster.directory / "job"
    save_file(cluster.a / "scene", "take 1")
    if is_commit_lost:
        run_ring_command(cluster, "backup", backup_path)
    save_file(cluster.a / "other", "take 1")
    cluster.run_json("mount", "--at", "now", mount_point)
    if not is_commit_lost:
        run_ring_command(cluster, "backup", backup_path)
    restore_ring(cluster, backup_path).check_returncode()
    read = run_shell(f"cat '{mount_point}/scene'")
    unmount = cluster.run_command("unmount", mount_point)
    is_mounted = f" {mount_point} " in Path("/proc/mounts").read_text()
    expect((read.stdout == "take 1" or "Input/output error" in read.stderr) and not is_mounted,
           f"the read gave {read.stdout + read.stderr!r}; unmount exited {unmount.returncode} with {unmount.stderr!r}; is_mounted is {is_mounted}")


def test_pinned_mount_of_a_lost_commit_denies_no_file_and_can_be_unmounted(cluster):
    check_pinned_mount_after_restore(cluster, True)


def control_pinned_mount_of_a_restored_commit_is_readable_and_can_be_unmounted(cluster):
    check_pinned_mount_after_restore(cluster, False)


def copy_peer(cluster, name):
    """Copies the credentials and data of a peer, and returns a configuration for them with another address."""
    source, target = cluster.directory / name, cluster.directory / "clone"
    for directory_name in ("credentials", "data"):
        shutil.copytree(source / directory_name, target / directory_name)
    address = allocate_address(cluster, 201)
    text = (source / "node.toml").read_text().replace(f"{source}/", f"{target}/")
    text = re.sub(r"(?m)^(address|listen_address) = .*", rf"\1 = '{address}'", text)
    (target / "node.toml").write_text(re.sub(r"(?m)^(metrics_address|mount) = .*\n", "", text))
    return target / "node.toml"


def check_clone_is_detected(cluster, is_original_paused):
    with cluster.pause_nodes("peer5"):
        config_path = copy_peer(cluster, "peer5")
    with cluster.pause_nodes("peer5") if is_original_paused else contextlib.nullcontext():
        clone = subprocess.Popen([os.environ["PUMALO"], "peer", "run", "--config", config_path], stderr=subprocess.DEVNULL)
        wait_until(lambda: clone.poll() is not None or (config_path.parent / "peer.sock").exists(), 30)
    try:
        expect(wait_until(lambda: clone.poll() is not None or not is_running(cluster.get_node("peer5")["pid"]), CLONE_DETECTION_TIMEOUT_SECONDS),
               "two peers still run with the key of peer5")
    finally:
        clone.send_signal(signal.SIGKILL)
        clone.wait()


def test_clone_that_starts_while_its_original_is_suspended_is_detected(cluster):
    check_clone_is_detected(cluster, True)


def control_clone_that_starts_beside_its_running_original_is_detected(cluster):
    check_clone_is_detected(cluster, False)
