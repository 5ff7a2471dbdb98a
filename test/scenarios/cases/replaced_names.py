"""A save in place, during which another workstation moves the file or puts another one under its name."""
from harness import expect_equal, read_file, save_file

SAVE_BY_RENAME = "printf colleague >$B/{0}@; mv $B/{0}@ $B/{0}"


def start_save(cluster, name, reads_first=True):
    save_file(cluster.a / name, "first")
    editor = cluster.start_process(cluster.a / name)
    if reads_first:
        editor.require("open(path).read()")
    editor.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'in place')")
    return editor


def check_close_is_refused(cluster, keep_command):
    for name in "scene.blend", "notes.txt":
        editor = start_save(cluster, name)
        cluster.run_script(f"{keep_command} $B/{name} $B/{name}.kept; {SAVE_BY_RENAME.format(name)}")
        expect_equal(editor.call("os.close(descriptor)"), "ESTALE")
        expect_equal([read_file(cluster.c / name), read_file(cluster.c / f"{name}.kept")], ["colleague", "first"])
    expect_equal(sorted((entry["path"], entry["size"]) for entry in cluster.run_json("conflicts", "/")), [("/notes.txt", 8), ("/scene.blend", 8)])


def test_close_is_stale_after_a_save_with_a_backup_rename(cluster):
    check_close_is_refused(cluster, "mv")


def test_close_is_stale_after_a_linked_file_was_replaced(cluster):
    check_close_is_refused(cluster, "ln")


def test_save_follows_a_file_that_was_moved_or_rotated(cluster):
    for name, reads_first, script in (
        ("moved.blend", True, "mv $B/{0} $B/{0}.kept"),
        ("rotated.txt", True, "mv $B/{0} $B/{0}.kept; touch $B/{0}"),
        ("unread.txt", False, "mv $B/{0} $B/{0}.kept; printf next >$B/{0}"),
        ("local.txt", True, "mv {0} {0}.kept; printf next >{0}"),
    ):
        editor = start_save(cluster, name, reads_first)
        cluster.run_script(script.format(name))
        expect_equal((name, editor.call("os.close(descriptor)"), read_file(cluster.c / f"{name}.kept")), (name, "ok", "in place"))
    editor = cluster.start_process(cluster.a / "directory/notes.txt")
    cluster.run_script("mkdir directory; printf first >directory/notes.txt")
    editor.require("open(path).read()")
    editor.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'in place')")
    cluster.run_script("mv $B/directory/notes.txt $B/notes.txt; rmdir $B/directory")
    expect_equal((editor.call("os.close(descriptor)"), read_file(cluster.c / "notes.txt")), ("ok", "in place"))
