"""Permissions, checkouts, quotas and purge, exercised as ordinary users."""
import json
import os
import random
import signal
import subprocess
import time

from harness import expect, expect_equal, read_file, run_shell, wait_until

PURGE = "$PUMALO purge --yes --accept-data-loss"
STAFF_GID, LEADS_GID = 100, 3000


def run_as(cluster, script, user_id, group_id=None, groups=(), check=True):
    """Cluster.run_script with a primary group and supplementary groups. $LOCAL is a world-writable local directory."""
    local_directory = cluster.directory / "local"
    local_directory.mkdir(exist_ok=True)
    local_directory.chmod(0o1777)
    environment = dict(os.environ, LOCAL=str(local_directory), PUMALO_SOCKET=str(cluster.directory / "peer1/peer.sock"))
    result = subprocess.run(["bash", "-ec", "umask 022\n" + script], capture_output=True, text=True, timeout=100, cwd=cluster.a, env=environment,
                            user=user_id, group=user_id if group_id is None else group_id, extra_groups=list(groups))
    if check and result.returncode != 0:
        raise RuntimeError(f"set-up script exited {result.returncode}: {result.stderr}")
    return result


def list_conflict_paths(cluster):
    return [conflict["path"] for conflict in cluster.run_json("conflicts")]


# A purge of an unrelated file while the writer's peer is paused.

def limit_free_disk(cluster, peer, free_mebibytes):
    """Gives peer a disk of 1 GiB, so that the host's free space does not matter."""
    cluster.signal_nodes(signal.SIGTERM, peer)
    data = cluster.directory / peer / "data"
    run_shell(f"""cp -a {data} {data}.copy; mount -t tmpfs -o size=1G,mode=0700 tmpfs {data}; cp -a {data}.copy/. {data}
        fallocate -l $(( $(df -k --output=avail {data} | tail -1) - {free_mebibytes << 10} ))K {data}/filler""").check_returncode()
    cluster.manage("start", peer)
    return data


def check_open_file_survives(cluster, paused_names, run_while_open, free_mebibytes=900):
    data = limit_free_disk(cluster, "peer3", free_mebibytes)
    try:
        cluster.run_script("printf junk > junk; printf old > render.exr")
        writer = cluster.start_process(cluster.c / "render.exr")
        writer.require("import random; generator = random.Random(1); descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)")
        writer.require("for _ in range(100): os.write(descriptor, generator.randbytes(1 << 20))")
        time.sleep(2)
        with cluster.pause_nodes(*paused_names):
            result = run_while_open(cluster)
        time.sleep(1)
        outcome = writer.call("os.close(descriptor)")
        expect(outcome == "ok", f"close of an unrelated file gave {outcome}; conflicts lists {list_conflict_paths(cluster)}")
        generator = random.Random(1)
        expect((cluster.b / "render.exr").read_bytes() == b"".join(generator.randbytes(1 << 20) for _ in range(100)), "the content differs")
        return result
    finally:
        run_shell(f"umount -l {data}")


def purge_junk(cluster):
    cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")


def test_purge_keeps_the_open_file_of_a_paused_peer(cluster):
    check_open_file_survives(cluster, ["peer3"], purge_junk)


def test_purge_keeps_the_open_file_of_a_paused_peer_with_a_full_disk(cluster):
    def purge_and_collect(cluster):
        result = cluster.run_command("purge", "/junk", "--yes", "--accept-data-loss")
        cluster.run_json("gc")
        return result
    result = check_open_file_survives(cluster, ["peer3"], purge_and_collect, free_mebibytes=80)
    expect(result.returncode == 6 and "peer3 is absent" in result.stderr, f"the purge exited {result.returncode}: {result.stderr}")
    purge_junk(cluster)


def test_gc_keeps_the_open_file_of_a_returned_peer_after_many_postponed_erasures(cluster):
    def purge_repeatedly_and_collect(cluster):
        with cluster.pause_nodes("peer3"):
            for _ in range(10):
                expect_equal(cluster.run_command("purge", "/junk", "--yes", "--accept-data-loss").returncode, 6)
        expect(wait_until(lambda: len(cluster.run_json("status")["peers"]) == 5, 120), "peer3 has not returned")
        cluster.run_json("gc")
    check_open_file_survives(cluster, [], purge_repeatedly_and_collect, free_mebibytes=80)


def control_gc_keeps_the_open_file_of_a_paused_peer(cluster):
    check_open_file_survives(cluster, ["peer3"], lambda cluster: cluster.run_json("gc"))


def control_purge_keeps_the_open_file_of_a_running_peer(cluster):
    check_open_file_survives(cluster, [], purge_junk, free_mebibytes=80)


# A purge of a directory that was renamed away and later deleted.

def check_renamed_directory_survives(cluster, removal):
    cluster.run_script(f"""mkdir out.tmp; printf delivered > out.tmp/f; mv out.tmp v001; $PUMALO snapshot create delivery; {removal}
        mkdir out.tmp; printf junk > out.tmp/junk""", 2001)
    cluster.run_script(f"{PURGE} /out.tmp")
    expect_equal(read_file(cluster.b / ".pumalo/at/delivery/v001/f"), "delivered")


def test_purge_spares_a_directory_that_was_renamed_away_and_deleted(cluster):
    check_renamed_directory_survives(cluster, "rm -r v001")


def control_purge_spares_a_directory_that_was_renamed_away_and_deleted(cluster):
    check_renamed_directory_survives(cluster, "rm v001/f")


# Conflicts are matched by the path that they had when they were recorded.

def check_conflict_survives(cluster, original_directory):
    cluster.run_script(f"""mkdir -p scratch {original_directory}/shot final; printf v1 > {original_directory}/shot/f
        base=$($PUMALO stat /{original_directory}/shot/f --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["version_id"])')
        printf v2 > {original_directory}/shot/f
        printf 'only copy' | $PUMALO put - /{original_directory}/shot/f --replaces $base || true
        mv {original_directory}/shot final/""", 2001)
    version_id = cluster.run_json("conflicts")[0]["version_id"]
    cluster.run_script(f"{PURGE} /scratch")
    expect_equal(cluster.run_command("get", "--version", version_id).stdout, "only copy")


def test_purge_spares_the_conflict_of_a_file_that_moved_out(cluster):
    check_conflict_survives(cluster, "scratch")


def control_purge_spares_the_conflict_of_a_file_that_moved_out(cluster):
    check_conflict_survives(cluster, "other")


def check_conflict_is_purged(cluster, original_directory):
    cluster.run_script(f"mkdir {original_directory}", 2001)
    writer = cluster.start_process(cluster.a / original_directory / "leak", 2001)
    writer.require("os.write(os.open(path, os.O_CREAT | os.O_WRONLY | os.O_TRUNC), b'LEAKED')")
    writer.popen.kill()
    if not wait_until(lambda: list_conflict_paths(cluster), 10):
        raise RuntimeError("the killed writer has no conflict")
    version_id = cluster.run_json("conflicts")[0]["version_id"]
    cluster.run_script(f"[ -d quarantine ] || mv {original_directory} quarantine; {PURGE} /quarantine")
    content = cluster.run_command("get", "--version", version_id).stdout
    expect(content == "", f"after a successful purge of its directory, the conflict still reads {content!r}")


def test_purge_removes_the_conflicts_of_a_renamed_directory(cluster):
    check_conflict_is_purged(cluster, "incoming")


def control_purge_removes_the_conflicts_of_a_renamed_directory(cluster):
    check_conflict_is_purged(cluster, "quarantine")


# The history of a directory that moved out of a purged one.

def check_moved_history_survives(cluster, purged_path):
    cluster.run_script("""mkdir -p scratch/shot final other; printf v1 > scratch/shot/f; $PUMALO snapshot create review
        printf v2 > scratch/shot/f; mv scratch/shot final/""", 2001)
    cluster.run_script(f"{PURGE} {purged_path}")
    result = cluster.run_script("$PUMALO restore /final/shot/f --at review", 2001, check=False)
    expect(result.returncode == 0, result.stderr)
    expect_equal(read_file(cluster.b / "final/shot/f"), "v1")


def test_purge_keeps_the_history_of_a_directory_that_moved_out(cluster):
    check_moved_history_survives(cluster, "/scratch")


def control_purge_keeps_the_history_of_a_directory_that_moved_out(cluster):
    check_moved_history_survives(cluster, "/other")


# The purge plans again after its confirmation.

def check_confirmed_plan_is_binding(cluster, change):
    cluster.run_script("mkdir -m777 scratch; printf junk > scratch/junk")
    cluster.run_script("mkdir shot; printf approved > shot/scene; $PUMALO snapshot create delivery", 2001)
    environment = dict(os.environ, PUMALO_SOCKET=str(cluster.directory / "peer2/peer.sock"))
    purge = subprocess.Popen([os.environ["PUMALO"], "purge", "/scratch", "--accept-data-loss"], env=environment,
                             stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    prompt = b""
    while b"Type yes" not in prompt and (data := os.read(purge.stderr.fileno(), 4096)):
        prompt += data
    cluster.run_script(change, 2001)
    purge.communicate(b"yes\n", timeout=60)
    content = read_file(cluster.b / ".pumalo/at/delivery/shot/scene")
    expect(content == "approved", f"the purge removed /shot/scene from a snapshot, and its prompt named neither: {prompt!r}")


def test_purge_removes_only_what_was_confirmed(cluster):
    check_confirmed_plan_is_binding(cluster, "mv shot scratch/")


def control_purge_removes_only_what_was_confirmed(cluster):
    check_confirmed_plan_is_binding(cluster, "cp -r shot scratch/")


# restore creates missing parents with mode 0755.

def check_restore_keeps_privacy(cluster, restored_path, restoring_user_id):
    cluster.run_script("""umask 022; mkdir ana; mkdir -m700 ana/private; printf salary > ana/private/pay.txt
        $PUMALO snapshot create before; rm -r ana/private""", 2001)
    cluster.run_script(f"$PUMALO restore {restored_path} --at before", restoring_user_id)
    content = run_shell(f"cat {cluster.b}/ana/private/pay.txt", 2002).stdout
    status = (cluster.b / "ana/private").stat()
    expect(content == "", f"uid 2002 read {content!r}; the directory was 0700 of 2001, and is {status.st_mode & 0o7777:04o} of {status.st_uid}")


def test_restore_of_a_file_keeps_its_directory_private(cluster):
    check_restore_keeps_privacy(cluster, "/ana/private/pay.txt", 2001)


def test_restore_by_root_of_a_file_keeps_its_directory_private(cluster):
    check_restore_keeps_privacy(cluster, "/ana/private/pay.txt", 0)


def control_restore_of_a_file_keeps_its_directory_private(cluster):
    check_restore_keeps_privacy(cluster, "/ana/private", 2001)


# export, then publish, changes the group of a file that was not edited.

def check_round_trip_keeps_group(cluster, directory_mode):
    run_as(cluster, f"""mkdir shot; chgrp {LEADS_GID} shot; chmod {directory_mode} shot; printf notes > shot/notes
        printf budget > shot/budget; chgrp {LEADS_GID} shot/budget; chmod 660 shot/budget
        $PUMALO export /shot $LOCAL/edit; printf more >> $LOCAL/edit/notes; $PUMALO publish $LOCAL/edit /shot""", 2001, STAFF_GID, [LEADS_GID])
    content = run_as(cluster, "cat shot/budget", 2002, STAFF_GID, check=False).stdout
    expect(content == "", f"a non-member read the unedited 0660 file of group {LEADS_GID}, whose group is now {(cluster.b / 'shot/budget').stat().st_gid}")


def test_export_and_publish_keep_the_group_of_an_unedited_file(cluster):
    check_round_trip_keeps_group(cluster, "755")


def control_export_and_publish_keep_the_group_of_an_unedited_file(cluster):
    check_round_trip_keeps_group(cluster, "2755")


def check_round_trip_keeps_mode(cluster, fetch_command):
    run_as(cluster, f"""mkdir shot; chgrp {LEADS_GID} shot; chmod 2775 shot; printf v1 > shot/scene; chmod 664 shot/scene; mkdir $LOCAL/edit
        $PUMALO {fetch_command} $LOCAL/edit; printf v2 >> $LOCAL/edit/scene; $PUMALO publish $LOCAL/edit /shot""", 2001, STAFF_GID, [LEADS_GID])
    result = run_as(cluster, "printf v3 >> shot/scene", 2002, STAFF_GID, [LEADS_GID], check=False)
    expect(result.returncode == 0, f"the mode went from 0664 to {(cluster.b / 'shot/scene').stat().st_mode & 0o777:04o}: {result.stderr}")


def test_get_and_publish_keep_group_write_permission(cluster):
    check_round_trip_keeps_mode(cluster, "get /shot/scene")


def control_get_and_publish_keep_group_write_permission(cluster):
    check_round_trip_keeps_mode(cluster, "export /shot")


# import links a file that link(2) refuses under fs.protected_hardlinks=1.

def check_owner_can_save(cluster, link_command):
    run_as(cluster, "mkdir -m1777 show; mkdir show/ana; printf secret > show/ana/scene; chmod 600 show/ana/scene", 2001)
    run_as(cluster, f"""mkdir -p show/ben $LOCAL/copy/ana $LOCAL/copy/ben
        truncate -r show/ana/scene $LOCAL/copy/ana/scene; touch -r show/ana/scene $LOCAL/copy/ana/scene
        ln $LOCAL/copy/ana/scene $LOCAL/copy/ben/scene
        {link_command} || true
        $PUMALO checkout /show/ben""", 2002)
    result = run_as(cluster, "printf new > show/ana/scene", 2001, check=False)
    expect(result.returncode == 0, f"the owner cannot save a 0600 file, which has {(cluster.b / 'show/ana/scene').stat().st_nlink} links: {result.stderr}")


def test_import_does_not_link_another_users_private_file(cluster):
    check_owner_can_save(cluster, "$PUMALO import $LOCAL/copy /show")


def control_import_does_not_link_another_users_private_file(cluster):
    """Needs fs.protected_hardlinks=1."""
    check_owner_can_save(cluster, "ln show/ana/scene show/ben/scene")


# Today's permissions on past versions.

def check_deleted_file_stays_private(cluster, reuse_command):
    cluster.run_script("""umask 022; mkdir -m1777 shared; printf secret > shared/f; $PUMALO snapshot create before
        chmod 600 shared/f; rm shared/f""", 2001)
    content = cluster.run_script(f"{reuse_command}; cat .pumalo/at/before/shared/f", 2002, check=False).stdout
    expect(content == "", f"uid 2002 read {content!r} from a deleted file whose last mode was 0600")


def test_reused_name_does_not_open_a_deleted_private_file(cluster):
    check_deleted_file_stays_private(cluster, "touch shared/f")


def control_reused_name_does_not_open_a_deleted_private_file(cluster):
    check_deleted_file_stays_private(cluster, "touch shared/g")


def check_chmod_covers_logged_versions(cluster, save_command):
    cluster.run_script(f"umask 022; printf 'secret v1' > plot; {save_command}; chmod 600 plot", 2001)
    for entry in json.loads(cluster.run_script("$PUMALO log /plot --json", 2002).stdout):
        content = cluster.run_script(f"$PUMALO get --version {entry['version_id']}", 2002, check=False).stdout
        expect(content == "", f"after chmod 600, uid 2002 read {content!r} by a version ID from `pumalo log`")


def test_chmod_covers_the_versions_of_a_file_saved_by_rename(cluster):
    check_chmod_covers_logged_versions(cluster, "sed -i s/v1/v2/ plot")


def control_chmod_covers_the_versions_of_a_file_saved_by_rename(cluster):
    check_chmod_covers_logged_versions(cluster, "printf 'secret v2' > plot")


# Checkouts that block what their holder cannot change, or no longer has.

def check_private_directory_stays_writable(cluster, checked_out_path):
    cluster.run_script("mkdir -m777 show")
    cluster.run_script("mkdir -m700 show/ana; printf v1 > show/ana/scene", 2001)
    cluster.run_script(f"mkdir show/ben; $PUMALO checkout {checked_out_path} || true", 2002)
    result = cluster.run_script("printf v2 > show/ana/scene", 2001, check=False)
    expect(result.returncode == 0, f"a checkout by a user who cannot enter the 0700 directory blocks its owner: {result.stderr}")


def test_checkout_does_not_block_a_private_subdirectory(cluster):
    check_private_directory_stays_writable(cluster, "/show")


def control_checkout_does_not_block_a_private_subdirectory(cluster):
    check_private_directory_stays_writable(cluster, "/show/ben")


def check_library_stays_writable(cluster, copy_command):
    cluster.run_script("umask 0; mkdir library; printf v1 > library/texture", 2001)
    cluster.run_script(f"mkdir work; {copy_command} library work/; $PUMALO checkout /work; rm -r work/library", 2002)
    result = cluster.run_script("printf v2 > library/texture", 2001, check=False)
    expect(result.returncode == 0, f"a file with one name, outside of every checkout, is refused: {result.stderr}")


def test_checkout_releases_a_file_whose_link_was_removed(cluster):
    check_library_stays_writable(cluster, "cp -rl")


def control_checkout_releases_a_file_whose_link_was_removed(cluster):
    check_library_stays_writable(cluster, "cp -r")


# The metrics port, which every local user can reach.

def check_quota_path_is_hidden(cluster, read_command):
    cluster.run_script("mkdir -m700 unannounced; mkdir unannounced/sequel; $PUMALO quota set /unannounced/sequel 1GB")
    output = cluster.run_script(read_command, 2002, check=False).stdout
    expect("sequel" not in output, "uid 2002 read the name of a directory below root's 0700 directory")


def test_metrics_do_not_name_a_hidden_directory(cluster):
    url = f"http://{cluster.get_node('peer1')['metrics_address']}/metrics/cluster"
    check_quota_path_is_hidden(cluster, f"""/usr/bin/python3 -c 'import urllib.request as request
print(request.build_opener(request.ProxyHandler({{}})).open("{url}").read())'""")


def control_metrics_do_not_name_a_hidden_directory(cluster):
    check_quota_path_is_hidden(cluster, "$PUMALO quota list")


# import and publish upload all content before the quota is checked.

def check_refusal_stores_little(cluster, command):
    cluster.run_script("mkdir -m777 limited; $PUMALO quota set /limited 1MiB")
    result = run_as(cluster, f"mkdir $LOCAL/frames; head -c 64M /dev/urandom > $LOCAL/frames/f; $PUMALO {command}", 2001, check=False)
    if "quota exceeded" not in result.stderr:
        raise RuntimeError(f"the command was not refused by the quota: {result.stderr}")
    time.sleep(2)
    used_bytes = cluster.run_json("status")["used_bytes"]
    expect(used_bytes < 48 << 20, f"a refusal by a quota of 1 MiB left {used_bytes >> 20} MiB in the peers' stores")


def test_publish_over_a_quota_stops_uploading(cluster):
    check_refusal_stores_little(cluster, "publish $LOCAL/frames /limited")


def test_import_over_a_quota_stops_uploading(cluster):
    check_refusal_stores_little(cluster, "import $LOCAL/frames /limited")


def control_put_over_a_quota_stops_uploading(cluster):
    check_refusal_stores_little(cluster, "put $LOCAL/frames/f /limited/f")


# A purge that a checkout refuses has already deleted current files.

def check_refused_purge_changes_nothing(cluster, file_count):
    run_as(cluster, f"""mkdir -p $LOCAL/d/z; (cd $LOCAL/d; seq {file_count} | xargs touch z/f)
        $PUMALO import $LOCAL/d /d; $PUMALO checkout /d/z/f""", 2001)
    result = cluster.run_script(f"{PURGE} /d", check=False)
    if result.returncode != 0:
        missing_count = file_count + 1 - len(os.listdir(cluster.b / "d"))
        expect(missing_count == 0, f"the purge was refused with exit code {result.returncode} after deleting {missing_count} files")


def test_purge_refused_by_a_checkout_deletes_nothing(cluster):
    check_refused_purge_changes_nothing(cluster, 3000)


def control_purge_refused_by_a_checkout_deletes_nothing(cluster):
    check_refused_purge_changes_nothing(cluster, 100)


# A file that was ever saved by rename has an earlier identity, whose last permissions no later change reaches.

def check_past_is_closed(cluster, save_command, restriction):
    cluster.run_script(f"""umask 022; mkdir -m700 vault; printf 'secret v1' > plot; $PUMALO snapshot create before
        {save_command}; {restriction}""", 2001)
    content = cluster.run_script("cat .pumalo/at/before/plot", 2002, check=False).stdout
    expect(content == "", f"after `{restriction}`, uid 2002 read {content!r} under .pumalo/at")


def test_move_to_a_private_directory_covers_a_file_saved_by_rename(cluster):
    check_past_is_closed(cluster, "sed -i s/v1/v2/ plot", "mv plot vault/")


def test_chmod_and_rm_cover_a_file_saved_by_rename(cluster):
    check_past_is_closed(cluster, "sed -i s/v1/v2/ plot", "chmod 600 plot; rm plot")


def control_move_to_a_private_directory_covers_a_file_saved_in_place(cluster):
    check_past_is_closed(cluster, "printf 'secret v2' > plot", "mv plot vault/")


def control_chmod_and_rm_cover_a_file_saved_in_place(cluster):
    check_past_is_closed(cluster, "printf 'secret v2' > plot", "chmod 600 plot; rm plot")


# The search for a directory's quotas ends after 4,096 ancestors, and then finds none.

def check_quota_applies_at_depth(cluster, chain_count):
    """Nests chain_count chains of 1,500 directories below the quota, and writes at the bottom from another peer."""
    chain = "/d" * 1500
    cluster.run_script("mkdir -m777 limited; $PUMALO quota set /limited 1MiB")
    run_as(cluster, f"""mkdir -p $LOCAL/chain{chain}; $PUMALO import $LOCAL/chain /tree
        for _ in $(seq {chain_count - 1}); do $PUMALO import $LOCAL/chain /outer; $PUMALO mv /tree/d /outer{chain}/; $PUMALO mv -T /outer /tree; done
        $PUMALO mv /tree/d /limited/""", 2001)
    run_shell(f"rm -rf {cluster.directory}/local")
    writer = cluster.start_process(cluster.b / "limited", 2001)
    writer.require(f"os.chdir(path); [os.chdir('d') for _ in range({1500 * chain_count})]")
    outcome = writer.call("descriptor = os.open('f', os.O_WRONLY | os.O_CREAT); os.write(descriptor, os.urandom(8 << 20)); os.close(descriptor)")
    expect(outcome == "EDQUOT", f"a save of 8 MiB at depth {1500 * chain_count} below a quota of 1 MiB gave {outcome}")


def test_quota_applies_below_4096_directories(cluster):
    check_quota_applies_at_depth(cluster, 3)


def control_quota_applies_below_4096_directories(cluster):
    check_quota_applies_at_depth(cluster, 2)


# A user's open descriptor of a collected version stops collection and purge for the whole cluster.

def check_purge_completes(cluster, waits_for_collection):
    cluster.run_json("ring", "retention", "4s" if waits_for_collection else "1h", "--config", cluster.get_node("ring1")["config"])
    cluster.run_script("printf v1 > old", 2002)
    version_id = cluster.run_json("stat", "/old")["version_id"]
    cluster.run_script("printf v2 > old; printf a > leak1; printf b > leak2", 2002)
    version_path = f"/.pumalo/versions/{version_id}"

    def is_collected():
        cluster.run_json("gc")
        result = cluster.run_command("locate", version_path, peer="peer1")
        return result.returncode == 5 or " 0 " in result.stdout  # The COPIES column of the root block.
    if waits_for_collection and not wait_until(is_collected, 60):
        raise RuntimeError(f"version {version_id} was not collected within 60 s")
    cluster.start_process(f"{cluster.a}{version_path}", 2002).call("file = open(path)")
    time.sleep(3)
    for path in ("/leak1", "/leak2"):
        result = cluster.run_script(f"{PURGE} {path}", check=False)
        expect(result.returncode == 0, f"the purge of {path} exited {result.returncode}: {result.stderr.split('pumalo purge:')[-1]}")


def test_open_expired_version_does_not_block_a_purge(cluster):
    check_purge_completes(cluster, True)


def control_open_expired_version_does_not_block_a_purge(cluster):
    check_purge_completes(cluster, False)


# get replaces an existing local file with one of the caller's primary group.

def check_get_keeps_group(cluster, command):
    run_as(cluster, f"printf budget > f; touch $LOCAL/copy; chgrp {LEADS_GID} $LOCAL/copy; chmod 660 $LOCAL/copy; {command}", 2001, STAFF_GID, [LEADS_GID])
    expect_equal((cluster.directory / "local/copy").stat().st_gid, LEADS_GID)


def test_get_keeps_the_group_of_an_existing_file(cluster):
    check_get_keeps_group(cluster, "$PUMALO get /f $LOCAL/copy")


def control_get_keeps_the_group_of_an_existing_file(cluster):
    check_get_keeps_group(cluster, "cp f $LOCAL/copy")


def test_link_checks_the_set_id_bits_of_a_remote_chmod(cluster):
    """The kernel refuses the link only with fs.protected_hardlinks."""
    with open("/proc/sys/fs/protected_hardlinks") as setting:
        refusal = "EPERM" if int(setting.read()) else "ok"
    cluster.run_script("mkdir -m 777 tools links; echo tool >tools/file; chmod 666 tools/file")
    linker = cluster.start_process(cluster.b, 2002)
    linker.require("os.chdir(path); os.stat('tools/file')")
    for index, (mode, expected) in enumerate((("4666", refusal), ("666", "ok"), ("2676", refusal), ("2666", "ok")) * 2):
        cluster.run_script(f"chmod {mode} tools/file; mkdir -m 777 links/{index}")
        target = f"links/{index}/{'file' if index >= 4 else 'link'}"
        expect_equal((mode, linker.call(f"os.link('tools/file', {target!r})"), (cluster.a / target).exists()), (mode, expected, expected == "ok"))
