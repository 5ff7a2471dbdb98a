"""Purges of conflicts, and today's permissions on past versions."""
import os
import subprocess
import tempfile

from harness import expect, expect_equal, read_file, save_file

OWNER, COLLEAGUE = 61001, 61002


def check_owner_reads_own_version(cluster, owner_script, colleague_script):
    cluster.run_script("mkdir -m 777 shot")
    cluster.run_script("echo mine >shot/notes; $PUMALO snapshot create before", OWNER)
    version_id = cluster.run_json("stat", "/shot/notes")["version_id"]
    cluster.run_script(owner_script, OWNER)
    cluster.run_script("cd shot; " + colleague_script, COLLEAGUE)
    result = cluster.run_script(f"$PUMALO get --version {version_id} -; $PUMALO restore shot/notes --at before >/dev/null", OWNER, check=False)
    expect_equal((result.stdout, result.stderr), ("mine\n", ""))


def test_owner_restores_a_file_whose_private_replacement_was_deleted(cluster):
    check_owner_reads_own_version(cluster, ":", "umask 077; echo other >new; mv -f new notes; rm notes")


def control_owner_restores_a_file_whose_public_replacement_was_deleted(cluster):
    check_owner_reads_own_version(cluster, ":", "umask 022; echo other >new; mv -f new notes; rm notes")


def test_owner_restores_a_file_whose_replacement_is_in_a_private_trash(cluster):
    check_owner_reads_own_version(cluster, ":", "sed -i s/mine/edited/ notes; mkdir -m 700 trash; mv notes trash")


def check_version_after_name_reuse(cluster, umask):
    cluster.run_script("mkdir -m 777 shot")
    cluster.run_script("echo mine >shot/notes", OWNER)
    version_id = cluster.run_json("stat", "/shot/notes")["version_id"]
    cluster.run_script("rm shot/notes", OWNER)
    cluster.run_script(f"umask {umask}; echo unrelated >shot/notes", COLLEAGUE)
    result = cluster.run_script(f"$PUMALO get --version {version_id} -", OWNER, check=False)
    expect_equal((result.stdout, result.stderr), ("mine\n", ""))


def test_owner_reads_a_deleted_version_after_a_private_file_reuses_its_name(cluster):
    check_version_after_name_reuse(cluster, "077")


def control_owner_reads_a_deleted_version_after_a_public_file_reuses_its_name(cluster):
    check_version_after_name_reuse(cluster, "022")


def start_stale_editor(cluster, path, winning_script):
    cluster.run_script("mkdir -m 777 shot junk")
    cluster.run_script(f"umask 0; echo base >{path}; touch junk/other", OWNER)
    editor = cluster.start_process(cluster.a / path, OWNER)
    editor.require("descriptor = os.open(path, os.O_RDWR); os.read(descriptor, 99); os.pwrite(descriptor, b'refused work', 0)")
    cluster.run_script("cd $B; " + winning_script, COLLEAGUE)
    return editor


def check_purge_keeps_conflict(cluster, path, winning_script, later_script, last_path="/shot"):
    expect_equal(start_stale_editor(cluster, path, winning_script).call("os.close(descriptor)"), "ESTALE")
    cluster.run_script(later_script, COLLEAGUE)
    before = cluster.run_json("conflicts")
    for _ in range(2):
        cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")
        expect(cluster.run_json("conflicts") == before, "the purge of /junk removed the conflict of a file that it keeps")
    expect_equal(cluster.run_command("get", "--version", before[0]["version_id"]).stdout, "refused work")
    cluster.run_json("purge", last_path, "--yes", "--accept-data-loss")
    expect_equal(cluster.run_json("conflicts"), [])


def test_purge_keeps_the_conflict_of_a_file_whose_backup_moved_in(cluster):
    check_purge_keeps_conflict(cluster, "shot/f", "echo winner >shot/f", "mv shot/f shot/f~; echo next >shot/f; mv shot/f~ junk")


def control_purge_keeps_the_conflict_of_a_file_whose_backup_stayed(cluster):
    check_purge_keeps_conflict(cluster, "shot/f", "echo winner >shot/f", "mv shot/f shot/f~; echo next >shot/f")


def test_purge_keeps_the_conflict_of_a_file_whose_history_it_keeps(cluster):
    check_purge_keeps_conflict(cluster, "shot/f", "echo winner >shot/f", "mv shot/f junk")


def test_purge_keeps_the_conflict_of_a_file_that_was_saved_by_rename_and_moved_out(cluster):
    check_purge_keeps_conflict(cluster, "junk/f", "echo winner >junk/f", "sed -i s/winner/next/ junk/f; mv junk/f shot")


def test_purge_keeps_the_conflict_of_a_file_that_was_saved_in_several_ways_and_moved_out(cluster):
    saves = "cd junk; mv f f~; echo 2 >f; mv f g; echo 3 >new; mv new g; rm g; echo 4 >g; mv g ../shot/final"
    check_purge_keeps_conflict(cluster, "junk/f", "sed -i s/base/winner/ junk/f", saves, "/shot/final")


def test_purge_keeps_a_later_refusal_of_a_file_that_moved_out(cluster):
    editor = start_stale_editor(cluster, "junk/f", "mv junk/f shot; echo winner >shot/f")
    cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")
    expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
    expect_equal([cluster.run_command("get", "--version", conflict["version_id"]).stdout for conflict in cluster.run_json("conflicts")], ["refused work"])


def test_purge_removes_the_conflict_of_a_file_that_shared_only_a_temporary_name(cluster):
    expect_equal(start_stale_editor(cluster, "junk/f", "cd junk; echo winner >new; mv new f").call("os.close(descriptor)"), "ESTALE")
    cluster.run_script("cd junk; echo unrelated >new; mv new g; mv g ../shot", COLLEAGUE)
    cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")
    expect_equal(cluster.run_json("conflicts"), [])


def control_purge_keeps_the_conflict_of_a_file_that_was_saved_in_place_and_moved_out(cluster):
    check_purge_keeps_conflict(cluster, "junk/f", "echo winner >junk/f", "echo next >junk/f; mv junk/f shot")


def run_purge_around(cluster, script):
    cluster.run_script("mkdir shot junk; echo draft >junk/f")
    environment = dict(os.environ, PUMALO_SOCKET=str(cluster.directory / "peer2/peer.sock"))
    purge = subprocess.Popen([os.environ["PUMALO"], "purge", "/junk/f", "--accept-data-loss"], env=environment,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = b""
    while b"Type yes" not in output and (chunk := purge.stdout.read1()):
        output += chunk
    cluster.run_script(script)
    purge.communicate(b"yes\n", timeout=60)
    return purge


def check_purge_after_prompt(cluster, script):
    run_purge_around(cluster, script + "; echo new work >shot/final")
    expect_equal(read_file(cluster.a / "shot/final"), "new work\n")


def test_purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt(cluster):
    check_purge_after_prompt(cluster, "mv junk/f shot/final")


def control_purge_keeps_a_file_that_was_copied_and_saved_during_its_prompt(cluster):
    check_purge_after_prompt(cluster, "cp junk/f shot/final")


def check_listing_of_removed_files(cluster, user_id):
    cluster.run_script("mkdir -m 777 shot")
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, OWNER, OWNER)
        cluster.run_script(f"""mkdir shot/frames; $PUMALO snapshot create empty; (cd {directory}; seq -f frame%g 20000 | xargs touch)
            $PUMALO import {directory} shot/frames; $PUMALO snapshot create full; $PUMALO restore shot/frames --at empty""", OWNER)
    result = cluster.run_script("timeout 10 $PUMALO ls shot/frames --at full", user_id, check=False)
    expect(result.returncode == 0, f"ls exited {result.returncode}: {result.stderr}")


def test_owner_lists_many_removed_files_within_ten_seconds(cluster):
    check_listing_of_removed_files(cluster, OWNER)


def control_root_lists_many_removed_files_within_ten_seconds(cluster):
    check_listing_of_removed_files(cluster, 0)


def require_purge(cluster, path):
    result = cluster.run_command("purge", path, "--yes", "--accept-data-loss")
    expect(result.returncode == 0, f"the purge of {path} exited {result.returncode}: {result.stderr}")


def read_conflicts(cluster):
    return [cluster.run_command("get", "--version", conflict["version_id"]).stdout for conflict in cluster.run_json("conflicts")]


# A file with two names, which a snapshot has at an earlier path.

def check_purge_of_renamed_file(cluster, link_script):
    cluster.run_script(f"echo secret >draft; $PUMALO snapshot create nightly; mv draft final; {link_script}")
    version_id = cluster.run_json("stat", "/final")["version_id"]
    require_purge(cluster, "/final")
    expect_equal(cluster.run_command("get", "--version", version_id).stdout, "")


def test_purge_removes_a_linked_file_that_was_renamed_since_a_snapshot(cluster):
    check_purge_of_renamed_file(cluster, "ln final delivery")


def control_purge_removes_a_file_that_was_renamed_since_a_snapshot(cluster):
    check_purge_of_renamed_file(cluster, ":")


# A save that is refused after the purge, of a file that the purge keeps.

def check_later_refusal_is_listed(cluster, winning_script):
    editor = start_stale_editor(cluster, "junk/f", winning_script + "; mv junk/f shot")
    require_purge(cluster, "/junk")
    expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
    expect_equal(read_conflicts(cluster), ["refused work"])


def test_purge_keeps_a_later_refusal_of_a_file_that_was_saved_by_rename_and_moved_out(cluster):
    check_later_refusal_is_listed(cluster, "sed -i s/base/winner/ junk/f")


def control_purge_keeps_a_later_refusal_of_a_file_that_was_saved_in_place_and_moved_out(cluster):
    check_later_refusal_is_listed(cluster, "echo winner >junk/f")


def close_after_purges(cluster, path, winning_script, *purged_paths):
    editor = start_stale_editor(cluster, path, winning_script)
    for purged_path in purged_paths:
        require_purge(cluster, purged_path)
    expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
    return read_conflicts(cluster)


def test_later_refusal_survives_a_repeated_purge_and_goes_with_the_successor(cluster):
    expect_equal(close_after_purges(cluster, "junk/f", "sed -i s/base/winner/ junk/f; mv junk/f shot", "/junk"), ["refused work"])
    expect_equal(cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")["kept_conflict_paths"], ["/junk/f"])
    expect_equal(read_conflicts(cluster), ["refused work"])
    require_purge(cluster, "/shot/f")
    expect_equal(read_conflicts(cluster), [])


def test_purge_of_a_backup_keeps_a_later_refusal_of_its_file(cluster):
    expect_equal(close_after_purges(cluster, "shot/f", "mv shot/f shot/f~; echo next >shot/f", "/shot/f~"), ["refused work"])


def test_later_refusal_follows_the_successors_of_two_purges(cluster):
    script = "sed -i s/base/winner/ junk/f; mv junk/f shot; mv shot/f shot/f~; echo next >shot/f"
    expect_equal(close_after_purges(cluster, "junk/f", script, "/junk", "/shot/f~"), ["refused work"])


def test_purge_of_the_successor_drops_a_later_refusal(cluster):
    expect_equal(close_after_purges(cluster, "junk/f", "sed -i s/base/winner/ junk/f; mv junk/f shot", "/junk", "/shot/f"), [])


def test_purge_drops_a_later_refusal_of_a_file_that_shared_only_a_temporary_name(cluster):
    cluster.run_script("mkdir -m 777 shot junk; echo base >junk/new; mv junk/new junk/f")
    editor = cluster.start_process(cluster.a / "junk/f")
    editor.require("descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, b'refused work', 0)")
    cluster.run_script("cd $B/junk; echo unrelated >new; mv new ../shot")
    require_purge(cluster, "/junk")
    expect_equal((editor.call("os.close(descriptor)"), read_conflicts(cluster)), ("ESTALE", []))


def test_purge_keeps_the_conflict_of_a_file_that_was_saved_from_another_directory_and_moved_out(cluster):
    check_purge_keeps_conflict(cluster, "junk/f", "echo winner >shot/new; mv shot/new junk/f", "mv junk/f shot")


def test_later_refusal_of_an_append_has_the_appended_bytes(cluster):
    cluster.run_script("mkdir shot junk; echo base >junk/f")
    appender = cluster.start_process(cluster.a / "junk/f")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    cluster.run_script("cd $B; sed -i s/base/winner/ junk/f; mv junk/f shot")
    require_purge(cluster, "/junk")
    appender.require("os.write(descriptor, b'refused work')")
    expect_equal((appender.call("os.close(descriptor)"), read_conflicts(cluster)), ("ESTALE", ["\0" * 5 + "refused work"]))


def test_later_refusal_has_the_written_bytes_and_no_purged_block(cluster):
    # The second save gives the large files patches, and so tree nodes outside their root blocks.
    cluster.run_script("""mkdir shot junk; cd junk; echo 'title: PURGED plot' >small; seq -f 'PURGED %g' 600000 >patched
        printf P | dd of=patched conv=notrunc; cp patched folded; printf P | dd of=folded conv=notrunc""")
    writes = {"small": [(0, 1)], "patched": [(10, 4), (3 << 20, 300_000)], "folded": [(100, 6 << 20)]}
    editors, sizes = {}, {}
    for name, ranges in writes.items():
        editors[name], sizes[name] = cluster.start_process(cluster.a / "junk" / name), os.path.getsize(cluster.a / "junk" / name)
        editors[name].require(f"descriptor = os.open(path, os.O_RDWR); [os.pwrite(descriptor, b'w' * length, offset) for offset, length in {ranges}]")
    cluster.run_script("cd $B/junk; for name in *; do echo winner >new; mv new $name; mv $name ../shot; done")
    require_purge(cluster, "/junk")
    for editor in editors.values():
        expect(editor.call("os.close(descriptor)") in ("ESTALE", "EIO"), "the save of a purged file has succeeded")
    require_purge(cluster, "/junk")
    version_ids = {conflict["path"]: conflict["version_id"] for conflict in cluster.run_json("conflicts")}
    for name, ranges in writes.items():
        expected = bytearray(sizes[name])
        for offset, length in ranges:
            expected[offset:offset + length] = b"w" * length
        actual = cluster.run_command("get", "--version", version_ids["/junk/" + name]).stdout
        expect(actual == expected.decode(), f"the conflict of {name} has {actual.count('w')} written bytes of {len(actual)}")
    expect_equal(cluster.run_command("fsck").returncode, 0)


# The purge of a backup only.

def check_purge_of_backup_keeps_conflict(cluster, backup_script):
    expect_equal(start_stale_editor(cluster, "shot/f", "echo winner >shot/f").call("os.close(descriptor)"), "ESTALE")
    cluster.run_script(backup_script + " shot/f shot/f~; echo next >shot/f", COLLEAGUE)
    require_purge(cluster, "/shot/f~")
    expect_equal((cluster.b / "shot/f").read_text(), "next\n")
    expect_equal(read_conflicts(cluster), ["refused work"])
    require_purge(cluster, "/shot/f")
    expect_equal(read_conflicts(cluster), [])


def test_purge_of_a_renamed_backup_keeps_the_conflict_of_its_file(cluster):
    check_purge_of_backup_keeps_conflict(cluster, "mv")


def test_purge_lists_a_kept_conflict_and_removes_it_by_that_path(cluster):
    expect_equal(start_stale_editor(cluster, "junk/f", "echo winner >junk/f").call("os.close(descriptor)"), "ESTALE")
    cluster.run_script("rm junk/f; echo unrelated >junk/f; mv junk/f shot")
    expect_equal(cluster.run_json("purge", "/junk", "--yes", "--accept-data-loss")["kept_conflict_paths"], ["/junk/f"])
    require_purge(cluster, "/junk/f")
    expect_equal((read_conflicts(cluster), read_file(cluster.b / "shot/f")), ([], "unrelated\n"))


def test_purge_removes_the_conflict_of_a_renamed_file_whose_name_an_older_file_took(cluster):
    expect_equal(start_stale_editor(cluster, "shot/f", "echo winner >shot/f; echo other >shot/template").call("os.close(descriptor)"), "ESTALE")
    cluster.run_script("cd shot; mv f leaked; mv template f", COLLEAGUE)
    require_purge(cluster, "/shot/leaked")
    expect_equal(read_conflicts(cluster), [])


def test_purge_of_a_backup_with_any_name_keeps_the_conflict_of_its_file(cluster):
    """These are the calls of the previous case, with other names."""
    expect_equal(start_stale_editor(cluster, "shot/f", "echo winner >shot/f; echo other >shot/incoming").call("os.close(descriptor)"), "ESTALE")
    cluster.run_script("cd shot; mv f previous; mv incoming f", COLLEAGUE)
    require_purge(cluster, "/shot/previous")
    expect_equal(read_conflicts(cluster), ["refused work"])


def control_purge_of_a_copied_backup_keeps_the_conflict_of_its_file(cluster):
    check_purge_of_backup_keeps_conflict(cluster, "cp")


# An unrelated file takes the name of a deleted file that has a conflict.

def check_conflict_of_deleted_file_is_purged(cluster, name):
    cluster.run_script("mkdir -m 777 shot junk; umask 0; echo 'title: the secret plot' >junk/f; echo template >shot/template")
    editor = cluster.start_process(cluster.a / "junk/f")
    editor.require("descriptor = os.open(path, os.O_RDWR); os.read(descriptor, 99); os.pwrite(descriptor, b'T', 0)")
    cluster.run_script("echo winner >$B/junk/f", COLLEAGUE)
    expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
    cluster.run_script(f"rm junk/f; ln shot/template junk/{name}")
    require_purge(cluster, "/junk")
    expect_equal(read_conflicts(cluster), [])


def test_purge_removes_the_conflict_of_a_deleted_file_whose_name_an_older_file_took(cluster):
    check_conflict_of_deleted_file_is_purged(cluster, "f")


def control_purge_removes_the_conflict_of_a_deleted_file_whose_name_stayed_unused(cluster):
    check_conflict_of_deleted_file_is_purged(cluster, "g")


# A file has another path only for a part of the prompt.

def check_purge_refuses_an_unlisted_path(cluster, later_script):
    purge = run_purge_around(cluster, "mv junk/f shot/final; echo new work >shot/final; $PUMALO snapshot create delivery; " + later_script)
    expect_equal((purge.returncode, cluster.run_command("get", "/shot/final", "-", "--at", "delivery").stdout), (3, "new work\n"))


def test_purge_keeps_a_file_that_moved_out_and_back_during_its_prompt(cluster):
    check_purge_refuses_an_unlisted_path(cluster, "mv shot/final junk/f")


def control_purge_keeps_a_file_that_moved_out_and_was_deleted_during_its_prompt(cluster):
    check_purge_refuses_an_unlisted_path(cluster, "rm shot/final")


def check_purge_of_backup_keeps_later_refusal(cluster, saving_script):
    editor = start_stale_editor(cluster, "shot/f", "cd shot; echo winner >f; " + saving_script)
    expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
    expect_equal(read_conflicts(cluster), ["refused work"])
    require_purge(cluster, "/shot/f~")
    expect_equal((cluster.b / "shot/f").read_text(), "next\n")
    expect_equal(read_conflicts(cluster), ["refused work"])


def test_purge_of_a_backup_keeps_the_conflict_of_a_file_that_was_saved_through_a_temporary_file(cluster):
    check_purge_of_backup_keeps_later_refusal(cluster, "echo next >f.tmp; mv f f~; mv f.tmp f")


def control_purge_of_a_backup_keeps_the_conflict_of_a_file_that_was_created_again(cluster):
    check_purge_of_backup_keeps_later_refusal(cluster, "mv f f~; echo next >f")


def check_refused_removal_lists_no_conflict(cluster, refusing_script):
    cluster.run_script("mkdir -m 777 job; printf 50 >$B/job/progress")
    coordinator = cluster.start_process(cluster.a / "job", OWNER)
    coordinator.require("import shutil; open(path + '/progress').read()")
    save_file(cluster.b / "job/progress", "100")
    cluster.run_script(refusing_script)
    expect_equal(coordinator.call("shutil.rmtree(path)"), "EACCES")
    expect_equal(((cluster.b / "job/progress").read_text(), read_conflicts(cluster)), ("100", []))


def test_tree_removal_that_a_checkout_refuses_lists_no_conflict(cluster):
    check_refused_removal_lists_no_conflict(cluster, "$PUMALO checkout job/progress")


def control_tree_removal_that_the_mode_refuses_lists_no_conflict(cluster):
    check_refused_removal_lists_no_conflict(cluster, "chmod 755 job")
