"""Calls that race with the removal or the move of another name."""
import collections
import errno
import os
import random
import threading
import time

from harness import expect_equal, save_file


def check_link_beside_unlink(cluster, unlinks_same_file, round_count=400):
    """Links `kept/file` in a loop while another thread removes its second name, or a name of another file."""
    for name in ("kept", "removed", "links"):
        (cluster.a / name).mkdir()
    source, other, removed, link = cluster.a / "kept/file", cluster.a / "kept/other", cluster.a / "removed/file", cluster.a / "links/file"
    source.write_text("frame")
    other.write_text("other")
    results = collections.Counter()
    for round_index in range(round_count):
        os.link(source if unlinks_same_file else other, removed)
        remover = threading.Thread(target=os.unlink, args=[removed])
        remover.start()
        while remover.is_alive() and os.stat(source).st_nlink > 1:  # The link is most likely to fail just as the unlink commits.
            pass
        try:
            os.link(source, link)
            results["ok"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        remover.join()
        link.unlink(missing_ok=True)
    expect_equal(dict(results), {"ok": round_count})


def test_link_succeeds_beside_unlink_of_another_name(cluster):
    check_link_beside_unlink(cluster, True)


def control_link_succeeds_beside_unlink_of_another_file(cluster):
    check_link_beside_unlink(cluster, False)


def check_stat_below_moving_directories(cluster, mover_mounts, duration):
    """Three directories alternate between two parents, under new names. After each move, every mount looks up a path below the new name."""
    for index in range(3):
        (cluster.a / f"queue0/shot{index}.0/inner/leaf").mkdir(parents=True)
    cluster.run_script("mkdir queue1 incoming done; touch incoming/frame")
    deadline, results, readers = time.monotonic() + duration, collections.Counter(), []

    def is_running():
        return time.monotonic() < deadline and not results["ESTALE"]

    def read_status(path):
        try:
            os.lstat(path)
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1

    def move_directory(index):
        source, move_count = f"queue0/shot{index}.0", 0
        while is_running():
            move_count += 1
            mount, target = random.choice(mover_mounts), f"queue{move_count % 2}/shot{index}.{move_count}"
            os.rename(mount / source, mount / target)
            source = target
            for mount in (cluster.a, cluster.b, cluster.c):
                reader = threading.Thread(target=read_status, args=[mount / target / "inner/leaf"])
                readers.append(reader)
                reader.start()
            time.sleep(random.uniform(0, 0.05))

    def move_unrelated_file():
        while is_running() and cluster.b in mover_mounts:
            os.rename(cluster.b / "incoming/frame", cluster.b / "done/frame")
            os.rename(cluster.b / "done/frame", cluster.b / "incoming/frame")
            time.sleep(0.01)

    movers = [threading.Thread(target=move_unrelated_file), *(threading.Thread(target=move_directory, args=[index]) for index in range(3))]
    for thread in movers:
        thread.start()
    for thread in movers:
        thread.join()
    for thread in readers:
        thread.join()
    expect_equal({name: count for name, count in results.items() if count and name != "ENOENT"}, {})


def test_stat_below_directories_that_several_mounts_move_gives_no_estale(cluster):
    check_stat_below_moving_directories(cluster, [cluster.a, cluster.b, cluster.c], 20)


def control_stat_below_directories_that_one_mount_moves_gives_no_estale(cluster):
    check_stat_below_moving_directories(cluster, [cluster.a], 20)


def test_save_through_an_open_descriptor_is_stale_after_its_directory_is_replaced(cluster):
    (cluster.a / "shot").mkdir()
    save_file(cluster.a / "shot/notes", "first")
    editor = cluster.start_process(cluster.a / "shot/notes")
    editor.require("open(path).read(); file = open(path, 'w'); file.write('edited'); file.flush()")
    cluster.run_script("cd $B; mv shot shot.old; mkdir shot; printf colleague >shot/notes")
    expect_equal(editor.call("file.close()"), "ESTALE")


def test_save_is_stale_after_an_ancestor_is_replaced_by_a_symlink(cluster):
    cluster.run_script("mkdir -p show/shot; printf first >show/shot/notes")
    editor = cluster.start_process(cluster.a / "show/shot/notes")
    editor.require("open(path).read(); file = open(path, 'w'); file.write('edited')")
    cluster.run_script("cd $B; mv show show.1; mkdir -p show.2/shot; printf colleague >show.2/shot/notes; ln -s show.2 show")
    expect_equal((editor.call("file.close()"), len(cluster.run_json("conflicts"))), ("ESTALE", 1))


def test_save_follows_a_moved_directory_whose_path_has_no_colleagues_file(cluster):
    cluster.run_script("mkdir moved own entered; printf first | tee moved/notes own/notes >entered/notes")
    editors = [cluster.start_process(cluster.a / name / "notes") for name in ("moved", "own", "entered")]
    for editor in editors[:2]:
        editor.require("open(path).read(); file = open(path, 'w'); file.write('edited')")
    editors[2].require("os.chdir(os.path.dirname(path))")
    cluster.run_script("""mv own own.old; mkdir own; printf mine >own/notes
        cd $B; mv moved moved.old; mkdir moved; mv entered entered.old; mkdir entered; printf colleague >entered/notes; touch $A/marker""")
    editors[2].require("open('notes').read(); file = open('notes', 'w'); file.write('edited')")
    expect_equal([editor.call("file.close()") for editor in editors], ["ok"] * 3)
