"""Stale saves under a name other than the one that was read, and stale saves that cannot be listed at once."""
import signal
import subprocess

from harness import expect, expect_equal, read_file, save_file, wait_until

SAVE_IN_PLACE = "file = open(target, 'w'); file.write(text + 'edit'); file.close()"
SAVE_BY_RENAME = "file = open(target + '.tmp', 'w'); file.write(text + 'edit'); file.close(); os.rename(target + '.tmp', target)"
# Blender's order of calls. Emacs, and scripts that keep a backup, also rename the file that they have read.
SAVE_WITH_BACKUP = """
with open(path) as file:
    count = int(file.read())
with open(path + '@', 'w') as file:
    file.write(str(count + 1))
if os.path.exists(path + '1'):
    os.unlink(path + '1')
os.rename(path, path + '1')
os.rename(path + '@', path)
"""
SAVE_AFTER_MOVE_TO_BACKUP = """
with open(path) as file:
    count = int(file.read())
os.rename(path, path + '.bak')
with open(path, 'w') as file:
    file.write(str(count + 1))
"""
SAVE_WITH_VERIFICATION = """
with open(path + '.tmp', 'w') as file:
    file.write('result')
with open(path + '.tmp') as file:
    file.read()
os.rename(path + '.tmp', path)
"""


def start_editor(cluster, name):
    """Returns a process that has read the file name on mount A, and saves to name + '.final'."""
    save_file(cluster.a / name, "first")
    editor = cluster.start_process(cluster.a / name)
    editor.require("text = open(path).read(); target = path + '.final'")
    return editor


def check_stale_save_is_refused(cluster, editor, name, save):
    expect_equal((name, editor.call(save), read_file(cluster.b / name)), (name, "ESTALE", "colleague"))
    editor.require("text = open(target).read()")
    editor.require(save)
    expect_equal(read_file(cluster.b / name), "colleagueedit")


def test_stale_save_of_a_file_that_its_reader_renamed_is_refused(cluster):
    for name, save in (("in_place", SAVE_IN_PLACE), ("by_rename", SAVE_BY_RENAME)):
        editor = start_editor(cluster, name)
        editor.require("os.rename(path, target)")
        save_file(cluster.b / "temporary", "colleague")
        (cluster.b / "temporary").rename(cluster.b / f"{name}.final")
        check_stale_save_is_refused(cluster, editor, f"{name}.final", save)


def test_stale_save_of_a_file_that_a_colleague_renamed_is_refused(cluster):
    for name, save in (("in_place", SAVE_IN_PLACE), ("by_rename", SAVE_BY_RENAME)):
        editor = start_editor(cluster, name)
        (cluster.b / name).rename(cluster.b / f"{name}.final")
        save_file(cluster.b / f"{name}.final", "colleague")
        check_stale_save_is_refused(cluster, editor, f"{name}.final", save)


def control_saves_of_a_renamed_file_succeed_without_a_colleagues_save(cluster):
    for name, save in (("in_place", SAVE_IN_PLACE), ("by_rename", SAVE_BY_RENAME)):
        editor = start_editor(cluster, name)
        editor.require("os.rename(path, target)")
        editor.require(save)
        editor.require(save)
    expect(not cluster.run_json("conflicts"), "a save without a conflict is listed")


def start_editor_below_symlinks(cluster, directory, opened_path):
    cluster.run_script(f"mkdir -p {directory}/v1; cd {directory}; printf first >v1/scene; "
                       "ln -s v1 current; ln -s v1/scene latest; ln -s current approved")
    editor = cluster.start_process(cluster.a / directory / opened_path)
    editor.require("text = open(path).read(); target = path")
    return editor


def test_stale_save_through_a_retargeted_symlink_is_refused(cluster):
    for index, (opened_path, save, retarget) in enumerate((
            ("current/scene", SAVE_IN_PLACE, "ln -sfn v2 current"), ("current/scene", SAVE_BY_RENAME, "ln -sfn v2 current"),
            ("latest", SAVE_IN_PLACE, "ln -sf v2/scene latest"), ("v1/scene", SAVE_IN_PLACE, "rm -r v1; ln -s v2 v1"),
            ("approved/scene", SAVE_IN_PLACE, "ln -sfn v2 current"), ("approved/scene", SAVE_BY_RENAME, "ln -sfn v2 approved"))):
        editor = start_editor_below_symlinks(cluster, str(index), opened_path)
        subprocess.run(["bash", "-ec", f"mkdir v2; printf colleague >v2/scene; {retarget}"], cwd=cluster.b / str(index), check=True)
        check_stale_save_is_refused(cluster, editor, f"{index}/{opened_path}", save)


def test_save_through_a_symlink_that_its_user_retargeted_succeeds(cluster):
    editor = start_editor_below_symlinks(cluster, "shot", "current/scene")
    cluster.run_script("cd shot; cp -r v1 v2; ln -sfn v2 current")
    expect_equal((editor.call(SAVE_IN_PLACE), read_file(cluster.b / "shot/v2/scene")), ("ok", "firstedit"))


def test_listing_a_symlink_relates_none_of_its_targets(cluster):
    editor = start_editor_below_symlinks(cluster, "shot", "v1/scene")
    editor.require("os.chdir(os.path.dirname(path) + '/..'); os.lstat('current'); os.stat('current'); os.readlink('current'); open('v1/scene').read()")
    subprocess.run(["bash", "-ec", "mkdir v2; printf colleague >v2/scene; ln -sfn v2 current"], cwd=cluster.b / "shot", check=True)
    expect_equal(editor.call("os.lstat('current'); os.stat('current'); os.readlink('current'); os.unlink('v2/scene')"), "ok")


def test_retargeting_a_symlink_after_a_read_through_it_lists_no_conflict(cluster):
    subprocess.run(["bash", "-ec", "printf 1 >v1; printf 2 >v2; ln -s v1 latest"], cwd=cluster.b, check=True)
    publisher = cluster.start_process(cluster.a)
    publisher.require("os.chdir(path); open('latest').read(); os.symlink('v2', 'new'); os.rename('new', 'latest')")
    expect(not cluster.run_json("conflicts"), "the replaced symlink is listed as a conflict")


def test_truncate_through_a_retargeted_symlink_is_refused(cluster):
    editor = start_editor_below_symlinks(cluster, "shot", "current/scene")
    subprocess.run(["bash", "-ec", "mkdir v2; printf colleague >v2/scene; ln -sfn v2 current"], cwd=cluster.b / "shot", check=True)
    expect_equal((editor.call("os.truncate(path, 0)"), read_file(cluster.b / "shot/v2/scene")), ("ESTALE", "colleague"))


def test_rename_onto_a_retargeted_symlink_is_listed(cluster):
    editor = start_editor_below_symlinks(cluster, "shot", "latest")
    subprocess.run(["bash", "-ec", "mkdir v2; printf colleague >v2/scene; ln -sfn v2/scene latest"], cwd=cluster.b / "shot", check=True)
    editor.require(SAVE_BY_RENAME)
    expect(cluster.run_json("conflicts"), "the replaced symlink is not listed")


def test_save_through_an_open_descriptor_is_refused_after_a_backup_rename(cluster):
    for name, begin_code in (("read_write", "file = open(path, 'r+')"), ("synced", "file = open(path, 'w'); file.write('header'); file.flush(); os.fsync(file)")):
        editor = start_editor(cluster, name)
        editor.require(begin_code)
        cluster.run_script(f"sed -i.bak s/^/colleague/ $B/{name}")
        backup = read_file(cluster.b / f"{name}.bak")
        expect_equal((name, editor.call("file.write('ed'); file.close()"), read_file(cluster.b / f"{name}.bak")), (name, "ESTALE", backup))


def control_save_through_an_open_descriptor_follows_a_rotation(cluster):
    editor = start_editor(cluster, "output")
    editor.require("file = open(path, 'r+'); file.read()")
    cluster.run_script("cd $B; mv output output.1; printf next >output")
    expect_equal((editor.call("file.write('ed'); file.close()"), read_file(cluster.b / "output.1")), ("ok", "firsted"))


def test_names_used_without_a_symlink_are_unrelated(cluster):
    subprocess.run(["bash", "-ec", "mkdir v1; printf 1 >v1/scene; printf 1 >v1/status; ln -s v1 current"], cwd=cluster.b, check=True)
    worker, use_symlink = cluster.start_process(cluster.a), "open(path + '/current/scene').read(); os.chdir(path + '/current'); os.chdir(path)"
    worker.require(f"{use_symlink}; open('v1/status').read()")
    subprocess.run(["bash", "-ec", "cp -r v1 v2; ln -sfn v2 current"], cwd=cluster.b, check=True)
    expect_equal(worker.call(f"{use_symlink}; file = open('v2/status', 'w'); file.write('done'); file.close()"), "ok")


def test_reader_rotates_a_log_that_a_colleague_appends_to(cluster):
    save_file(cluster.a / "job.log", "first")
    rotator = cluster.start_process(cluster.a / "job.log")
    for _ in range(3):
        rotator.require("open(path).read()")
        expect_equal(rotator.call("os.rename(path, path + '.1'); open(path, 'w').close()"), "ok")
        with open(cluster.b / "job.log.1", "a") as rotated:
            rotated.write("late")


def test_rename_refused_with_two_peers_is_listed(cluster):
    stopped_peers = ["peer3", "peer4", "peer5"]
    cluster.configure_peers(lambda _: "timeout = '3s'")
    save_file(cluster.a / "scene.txt", "base")
    saver = cluster.start_process(cluster.a / "scene.txt")
    saver.require("open(path).read()")
    save_file(cluster.b / "scene.txt", "colleague")
    saver.require("file = open(path + '.tmp', 'w'); file.write('refused'); file.close()")
    expect_equal(read_file(cluster.a / "scene.txt"), "colleague")  # Another process fills the peer's cache.
    cluster.signal_nodes(signal.SIGKILL, *stopped_peers)
    result = saver.call("os.rename(path + '.tmp', path)")
    for name in stopped_peers:
        cluster.manage("start", name)
    if result == "EIO":  # The application keeps its temporary file, and repeats the call.
        wait_until(lambda: cluster.run_command("mkdir", "/recovered").returncode == 0, 60)
        result = saver.call("os.rename(path + '.tmp', path)")
    expect_equal(result, "ESTALE")
    expect(wait_until(lambda: saver.call("os.unlink(path + '.tmp')") in ("ok", "ENOENT"), 60), "the temporary file cannot be removed")
    expect(wait_until(lambda: cluster.run_json("conflicts"), 60), "the refused save is not in `pumalo conflicts`")
    expect_equal(cluster.run_command("get", "--version", cluster.run_json("conflicts")[0]["version_id"]).stdout, "refused")


def save_in_turns(cluster, name, mounts, save):
    save_file(cluster.a / name, "0")
    savers = [cluster.start_process(mount / name) for mount in mounts]
    expect_equal([savers[turn % 2].call(save) for turn in range(8)], ["ok"] * 8)


def test_reloaded_scene_is_saved_with_a_backup_after_a_colleagues_save(cluster):
    save_in_turns(cluster, "shot.blend", (cluster.a, cluster.b), SAVE_WITH_BACKUP)
    expect_equal(read_file(cluster.c / "shot.blend"), "8")


def test_reloaded_file_is_saved_with_a_backup_after_a_colleagues_save(cluster):
    save_in_turns(cluster, "state.json", (cluster.a, cluster.b), SAVE_WITH_BACKUP)
    expect_equal(read_file(cluster.c / "state.json"), "8")


def test_reloaded_file_is_moved_to_a_backup_and_created_again(cluster):
    save_in_turns(cluster, "state.json", (cluster.a, cluster.b), SAVE_AFTER_MOVE_TO_BACKUP)


def test_verified_temporary_file_replaces_a_target_that_was_never_read(cluster):
    save_in_turns(cluster, "result", (cluster.a, cluster.b), SAVE_WITH_VERIFICATION)
