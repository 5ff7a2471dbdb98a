"""Stale saves under a name other than the one that was read, and stale saves that cannot be listed at once."""
import signal

from harness import expect, expect_equal, read_file, save_file, wait_until

SAVE_IN_PLACE = "file = open(target, 'w'); file.write(text + 'edit'); file.close()"
SAVE_BY_RENAME = "file = open(target + '.tmp', 'w'); file.write(text + 'edit'); file.close(); os.rename(target + '.tmp', target)"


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
