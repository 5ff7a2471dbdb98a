"""Locks, mappings and stale saves at the limits of what the mount can observe."""
import signal
import subprocess

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until

TRUNCATING_SAVE = "fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b'stale'); os.close(fd)"
REWRITE = "os.ftruncate(fd, 0); os.write(fd, b'stale'); os.close(fd)"


def start_stale_reader(cluster, name):
    """Returns a process on mount A that has read a file which mount B has replaced since."""
    save_file(cluster.b / name, "base")
    reader = cluster.start_process(cluster.a / name)
    reader.require("open(path).read()")
    save_file(cluster.b / name, "colleague")
    return reader


def expect_refused_or_listed(cluster, name):
    expect(read_file(cluster.c / name) == "colleague" or cluster.run_json("conflicts"), "the colleague's save was overwritten, and no conflict is listed")


def test_stale_save_after_a_lock_without_a_read_is_not_silent(cluster):
    reader = start_stale_reader(cluster, "shots.json")
    reader.call(f"fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); {REWRITE}")
    expect_refused_or_listed(cluster, "shots.json")


def test_stale_rewrite_under_a_lock_is_refused_until_a_read(cluster):
    for index, rewrite in enumerate(("os.ftruncate(fd, 0); os.write(fd, b'stale')", "os.write(fd, b'stale and longer')")):
        name, save = f"shots{index}", f"fcntl.flock(fd, fcntl.LOCK_EX); {rewrite}; os.close(fd)"
        reader = start_stale_reader(cluster, name)
        expect_equal((reader.call(f"fd = os.open(path, os.O_RDWR); {save}"), read_file(cluster.c / name)), ("ESTALE", "colleague"))
        reader.require(f"fd = os.open(path, os.O_RDWR); os.pread(fd, 99, 0); {save}")


def test_rewrite_under_a_lock_succeeds_after_a_childs_read_of_other_pages(cluster):
    """The second process opens the newer version while the first has the older one open, so they have different pages."""
    save_file(cluster.a / "counter", "1")
    first, second = (cluster.start_process(cluster.a / "counter") for _ in range(2))
    first.require("import subprocess; open(path).read(); fd = os.open(path, os.O_RDWR)")
    save_file(cluster.b / "counter", "2")
    second.require("fd = os.open(path, os.O_RDWR); os.read(fd, 1)")
    first.require("fcntl.flock(fd, fcntl.LOCK_EX); value = int(subprocess.check_output(['cat', path]))")
    expect_equal((first.call("os.pwrite(fd, b'%d' % (value + 1), 0); os.close(fd)"), read_file(cluster.b / "counter")), ("ok", "3"))


def test_lock_holders_that_never_read_rewrite_a_file_in_turn(cluster):
    for index, (mode, rewrite) in enumerate((("r+", "lock.truncate(); lock.write('pid')"), ("r", "open(path, 'w').write('pid')"))):
        save_file(cluster.a / f"pid{index}", "none")
        holders = [cluster.start_process(mount / f"pid{index}") for mount in (cluster.a, cluster.b)]
        for holder in holders * 3:
            holder.require(f"with open(path, {mode!r}) as lock: fcntl.flock(lock, fcntl.LOCK_EX); {rewrite}")


def control_stale_save_without_a_lock(cluster):
    reader = start_stale_reader(cluster, "shots.json")
    reader.call(f"fd = os.open(path, os.O_RDWR); {REWRITE}")
    expect_refused_or_listed(cluster, "shots.json")


def test_stale_save_after_an_open_without_a_read_is_refused(cluster):
    reader = start_stale_reader(cluster, "shots.json")
    reader.call(f"fd = os.open(path, os.O_RDWR); {REWRITE}")
    expect_equal(read_file(cluster.c / "shots.json"), "colleague")


def control_stale_save_through_a_write_only_descriptor(cluster):
    reader = start_stale_reader(cluster, "shots.json")
    reader.call(f"fd = os.open(path, os.O_WRONLY); {REWRITE}")
    expect_equal(read_file(cluster.c / "shots.json"), "colleague")


def test_stale_save_by_unlink_and_create_is_refused(cluster):
    reader = start_stale_reader(cluster, "notes.txt")
    reader.call(f"os.unlink(path); {TRUNCATING_SAVE}")
    expect_equal(read_file(cluster.c / "notes.txt"), "colleague")


def test_stale_save_by_backup_rename_is_refused(cluster):
    reader = start_stale_reader(cluster, "notes.txt")
    reader.call(f"os.rename(path, path + '~'); {TRUNCATING_SAVE}")
    expect_equal(read_file(cluster.c / "notes.txt"), "colleague")


def test_stale_backup_rename_across_a_restart_is_not_silent(cluster):
    reader = start_stale_reader(cluster, "notes.txt")
    reader.call("os.rename(path, path + '~')")
    cluster.signal_nodes(signal.SIGTERM, "peer1")
    cluster.manage("start", "peer1")
    reader.call(TRUNCATING_SAVE)
    expect_refused_or_listed(cluster, "notes.txt")


def control_backup_rename_without_restart(cluster):
    reader = start_stale_reader(cluster, "notes.txt")
    reader.call("os.rename(path, path + '~')")
    reader.call(TRUNCATING_SAVE)
    expect_refused_or_listed(cluster, "notes.txt")


def write_mapping_under_lock(cluster, before_unlock):
    save_file(cluster.a / "counter", "0000")
    first, second = (cluster.start_process(mount / "counter") for mount in (cluster.a, cluster.b))
    take_lock = "import mmap; fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)"
    first.require(f"{take_lock}; mapping = mmap.mmap(fd, 4); mapping[:] = b'0001'; {before_unlock}; fcntl.flock(fd, fcntl.LOCK_UN)")
    expect_equal(second.call(f"{take_lock}; content = os.pread(fd, 4, 0); assert content == b'0001', content"), "ok")


def test_unlock_saves_mapped_writes(cluster):
    write_mapping_under_lock(cluster, "pass")


def control_unlock_after_msync(cluster):
    write_mapping_under_lock(cluster, "mapping.flush()")


def rename_mapped_file(cluster, before_rename):
    save_file(cluster.a / "cache", "good")
    writer = cluster.start_process(cluster.a / "cache")
    writer.require("import mmap; fd = os.open(path + '.tmp', os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 4); mapping = mmap.mmap(fd, 4)")
    writer.require(f"mapping[:] = b'next'; {before_rename}; os.rename(path + '.tmp', path)")
    expect_equal(read_file(cluster.b / "cache"), "next")


def test_rename_saves_mapped_writes(cluster):
    rename_mapped_file(cluster, "pass")


def control_rename_after_msync(cluster):
    rename_mapped_file(cluster, "mapping.flush()")


def write_after_lock_expired(cluster, kills_parent, has_other_opener=False):
    save_file(cluster.b / "data", "base")
    if has_other_opener:
        cluster.start_process(cluster.a / "lock").require("fd = os.open(path, os.O_RDONLY | os.O_CREAT)")
    script = f"touch {cluster.directory}/locked; read _; printf late | dd of={cluster.a}/data status=none"
    holder = subprocess.Popen(["flock", cluster.a / "lock", "sh", "-c", script], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    wait_until((cluster.directory / "locked").exists, 10)
    if kills_parent:
        holder.kill()  # The child inherited the descriptor, and still holds the lock.
    rival = cluster.start_process(cluster.b / "lock")
    with cluster.pause_nodes("peer1"):
        rival.require("fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
    holder.communicate("\n")
    expect_equal(read_file(cluster.c / "data"), "base")


def test_expired_lock_fences_the_child_of_a_killed_parent(cluster):
    write_after_lock_expired(cluster, True)


def test_expired_lock_fences_the_child_of_a_killed_parent_beside_another_opener(cluster):
    write_after_lock_expired(cluster, True, True)


def control_expired_lock_fences_a_child(cluster):
    write_after_lock_expired(cluster, False)


def test_locks_on_a_directory_have_one_holder(cluster):
    (cluster.a / "shot").mkdir()
    take_lock = "fd = os.open(path, os.O_RDONLY); fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    results = [cluster.start_process(mount / "shot").call(take_lock) for mount in (cluster.a, cluster.b)]
    expect(results != ["ok", "ok"], "two workstations hold the exclusive lock")


def test_deadlock_across_files_and_workstations_ends(cluster):
    cluster.run_script("touch x y")
    source = ("import fcntl, os, sys, time\nfirst, second = (os.open(path, os.O_RDWR) for path in sys.argv[1:])\n"
              "fcntl.lockf(first, fcntl.LOCK_EX); time.sleep(2); fcntl.lockf(second, fcntl.LOCK_EX)")
    lockers = [subprocess.Popen(["/usr/bin/python3", "-c", source, *paths], stderr=subprocess.DEVNULL)
               for paths in ((cluster.a / "x", cluster.a / "y"), (cluster.b / "y", cluster.b / "x"))]
    has_ended = wait_until(lambda: all(locker.poll() is not None for locker in lockers), 40)
    for locker in lockers:
        locker.kill()
        locker.wait()
    expect(has_ended, "both still wait after 40 s")


def read_version_of_private_file(cluster, link):
    cluster.run_script(f"mkdir show; printf secret > show/plot; {link}; chmod 700 show")
    version_id = cluster.run_json("stat", "/show/plot")["version_id"]
    expect_equal(cluster.run_script(f"cat .pumalo/versions/{version_id}", 2002, check=False).stdout, "")


def test_version_of_a_linked_file_in_a_private_directory_is_refused(cluster):
    read_version_of_private_file(cluster, "ln show/plot show/alias")


def control_version_of_an_unlinked_file(cluster):
    read_version_of_private_file(cluster, "true")


def test_version_id_of_an_unreadable_file_is_withheld(cluster):
    cluster.run_script("umask 077; printf 1234 > pin")
    version_id = cluster.run_json("stat", "/pin")["version_id"]
    output = cluster.run_script("$PUMALO stat pin --json; $PUMALO log pin --json; $PUMALO ls . --json", 2002, check=False).stdout
    expect(version_id not in output, "another user sees the unsalted hash")


def test_chmod_reaches_a_pinned_mount(cluster):
    pinned = cluster.directory / "pinned"
    cluster.run_script(f"printf secret > plot; mkdir {pinned}; $PUMALO mount --at now {pinned}")
    expect_equal(run_shell(f"cat {pinned}/plot", 2002).stdout, "secret")
    cluster.run_script("chmod 600 $B/plot; sleep 3")
    expect_equal(run_shell(f"cat {pinned}/plot", 2002).stdout, "")
