"""File, transfer and history commands: wrong targets, silent overwrites, incomplete copies and misleading exit codes."""
import contextlib
import ctypes
import datetime
import mmap
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until

MEBIBYTE = 1 << 20


def start_command(cluster, *arguments, peer="peer2"):
    environment = dict(os.environ, PUMALO_SOCKET=str(cluster.directory / peer / "peer.sock"))
    return subprocess.Popen([os.environ["PUMALO"], *map(str, arguments)], env=environment, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def poll_until(predicate, timeout):
    """wait_until with an interval of 1 ms."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.001)
    return True


def create_files(directory, file_count):
    directory.mkdir(parents=True)
    for index in range(file_count):
        (directory / f"file{index:05}").write_text("x")


# A relative PATH after another workstation has renamed the working directory.

SHOT_SETUP = "mkdir -p 010/render next/render; printf old > 010/render/frame; printf new > next/render/frame; cd 010\n"
SHOT_SWAP = "mv $B/010 $B/010.old; mv $B/next $B/010; sleep 2\n"


def test_relative_rm_stays_in_the_renamed_working_directory(cluster):
    """The command may remove 010.old/render, which is ./render, or refuse."""
    result = cluster.run_script(SHOT_SETUP + SHOT_SWAP + "cat render/frame; $PUMALO rm -r render", check=False)
    expect(read_file(cluster.b / "010/render/frame") == "new",
           f"./render/frame was {result.stdout!r}, but `rm -r render` (exit {result.returncode}) removed render of the other directory")


def control_relative_rm_stays_in_the_working_directory(cluster):
    cluster.run_script(SHOT_SETUP + SHOT_SWAP.replace("$B", "$A") + "$PUMALO rm -r render")
    expect_equal(read_file(cluster.b / "010/render/frame"), "new")
    expect(not (cluster.b / "010.old/render").exists(), "010.old/render still exists")


def test_relative_get_reads_the_renamed_working_directory(cluster):
    result = cluster.run_script(SHOT_SETUP + SHOT_SWAP + "$PUMALO get render/frame", check=False)
    expect(result.returncode != 0 or result.stdout == "old", f"`get render/frame` printed {result.stdout!r}; `cat render/frame` prints 'old'")


def run_task_after_change(cluster, change):
    cluster.run_script("mkdir 010; printf approved > 010/scene; $PUMALO snapshot create job; printf draft > 010/scene")
    return cluster.run_script(f"cd 010; {change}; test -e $A/010 || true\n"
                              "$PUMALO run --at job -- sh -c 'cat scene; echo x > output'", check=False)


def test_task_in_a_renamed_working_directory_is_pinned(cluster):
    """The task may start in the pinned tree, or be refused."""
    result = run_task_after_change(cluster, "mv $B/010 $B/015")
    has_written = (cluster.b / "015/output").exists()
    expect(result.stdout != "draft" and not has_written,
           f"`run --at job` read {result.stdout!r}, expected 'approved'; wrote to the live tree without --write: {has_written}")


def control_task_in_its_working_directory_is_pinned(cluster):
    expect_equal(run_task_after_change(cluster, "true").stdout, "approved")
    expect(not (cluster.b / "010/output").exists(), "the task wrote to the live tree")


def run_task_beside_bind_mount(cluster, source, change):
    """The task does not use the bind mount."""
    cluster.run_script("mkdir library; printf x > settings; printf scene > scene")
    target = cluster.directory / "bound"
    create_target = target.mkdir if (cluster.a / source).is_dir() else target.touch
    create_target()
    result = cluster.run_script(f"unshare --mount sh -ec 'mount --bind {source} {target}; {change}; $PUMALO run -- cat scene'", check=False)
    expect(result.stdout == "scene", f"run exited {result.returncode}: {result.stderr}")


def test_task_starts_after_a_bound_directory_is_renamed(cluster):
    run_task_beside_bind_mount(cluster, "library", "mv $B/library $B/library.old")


def test_task_starts_beside_a_bound_file(cluster):
    run_task_beside_bind_mount(cluster, "settings", "true")


def control_task_starts_beside_a_bound_directory(cluster):
    run_task_beside_bind_mount(cluster, "library", "true")


def remove_during_rename(cluster, change):
    """`change` runs between two transactions of `rm -r`. The signals only fix the order."""
    for index in range(20):
        create_files(cluster.directory / f"source/render/directory{index:02}", 1000)
    cluster.run_json("import", cluster.directory / "source", "/v1")
    cluster.run_script("mkdir -p v2/render; printf new > v2/render/frame; ln -s v1 latest")
    command = start_command(cluster, "rm", "-r", "/latest/render")
    poll_until(lambda: not (cluster.a / "v1/render/directory00").exists(), 20)
    command.send_signal(signal.SIGSTOP)
    cluster.run_script(change)
    command.send_signal(signal.SIGCONT)
    command.wait(60)
    expect((cluster.b / "v2/render/frame").exists(), f"rm began in v1/render, removed v2/render, and exited {command.returncode}")


def test_recursive_rm_stays_in_its_directory(cluster):
    remove_during_rename(cluster, "ln -sfn v2 latest")


def control_recursive_rm_of_a_constant_path(cluster):
    remove_during_rename(cluster, "true")


# A colleague's save that counts as one of the local directory's own commits.

COLLEAGUE_SOURCE = """
import os, sys
for index in range(int(sys.argv[1]), 600, 4):
    with open(f"temporary{index}", "w") as file:
        file.write("colleague")
    os.rename(f"temporary{index}", f"file{index:05}")
"""


def put_beside_colleagues(cluster, is_concurrent):
    """Colleagues on peer 1 save 600 files by rename. The user on peer 2 puts new files into the same directory."""
    edit = cluster.directory / "edit"
    create_files(cluster.directory / "source", 600)
    cluster.run_json("import", cluster.directory / "source", "/shot")
    cluster.run_json("export", "/shot", edit)
    colleagues = [subprocess.Popen([sys.executable, "-c", COLLEAGUE_SOURCE, str(index)], cwd=cluster.a / "shot") for index in range(4)]
    if not is_concurrent:
        wait_until(lambda: all(colleague.poll() is not None for colleague in colleagues), 60)
    for index in range(120):
        (edit / f"new{index}").write_text("new")
        cluster.run_json("put", edit / f"new{index}", "/shot/")
    expect_equal([colleague.wait(60) for colleague in colleagues], [0] * 4)
    cluster.run_command("import", edit, "/shot", "--overwrite")
    reverted = [path.name for path in (cluster.b / "shot").glob("file*") if path.read_text() != "colleague"]
    expect(not reverted, f"import --overwrite reverted {len(reverted)} later saves: {reverted}")


def test_save_in_the_same_commit_as_a_put_is_kept(cluster):
    put_beside_colleagues(cluster, True)


def control_save_before_a_put_is_kept(cluster):
    put_beside_colleagues(cluster, False)


def import_twice(cluster, copy_command):
    """The user fetches the later save under one of two names. The other local name keeps the exported content."""
    cluster.run_script(f"EDIT={cluster.directory}/edit; mkdir shot; printf original > shot/a; {copy_command} shot/a shot/b\n"
                       "$PUMALO export /shot $EDIT; for name in a b; do printf colleague | dd of=$B/shot/$name status=none; done\n"
                       "$PUMALO get /shot/a $EDIT; printf edited >> $EDIT/a")
    exit_codes = [cluster.run_command("import", cluster.directory / "edit", "/shot", "--overwrite").returncode for _ in range(2)]
    content = read_file(cluster.b / "shot/b")
    expect(content != "original", f"the imports exited {exit_codes}, and b was reverted to {content!r}")


def test_repeated_import_keeps_a_later_save_of_a_hard_link(cluster):
    import_twice(cluster, "ln")


def control_repeated_import_keeps_a_later_save_of_a_copy(cluster):
    import_twice(cluster, "cp")


# A full local disk.

def resume_export(cluster, reserve_size):
    """Refreshes an export on an ext4 file system with reserve_size free, then frees the rest and repeats it."""
    create_files(cluster.directory / "source", 200)
    script = cluster.directory / "script"
    script.write_text(f"""cd {cluster.directory}; truncate -s 16M image; mkfs.ext4 -q -m 0 -b 4096 -I 256 image; mkdir disk; mount -o loop image disk
        mkdir $A/shot; printf x > $A/shot/scene; $PUMALO export /shot disk/edit; $PUMALO import source /shot
        head -c {reserve_size} /dev/zero > disk/reserve
        for index in $(seq 50); do cat /dev/zero > disk/filler$index 2> /dev/null || true; sync -f disk; done
        rm disk/reserve; sync -f disk
        $PUMALO export /shot disk/edit 2> /dev/null || true
        rm disk/filler*; sync -f disk
        $PUMALO export /shot disk/edit || exit 100""")
    result = cluster.run_script(f"unshare --mount bash -e {script}", check=False)
    if result.returncode not in (0, 100):
        raise RuntimeError(f"set-up script exited {result.returncode}: {result.stderr}")
    expect(result.returncode == 0, result.stderr)


def test_export_resumes_after_a_full_disk(cluster):
    resume_export(cluster, "200k")


def control_export_is_repeated_on_a_disk_with_space(cluster):
    resume_export(cluster, "4M")


# Two exports into one local directory.

def list_inodes(directory):
    with contextlib.suppress(FileNotFoundError):
        return {entry.inode() for entry in os.scandir(directory)}
    return set()


def export_with_overlap(cluster, second_directory_name):
    """The second export starts while the first writes its file, and is killed. The signals only fix the order."""
    source, content = cluster.directory / "source", os.urandom(MEBIBYTE) * 128
    source.mkdir()
    (source / "texture").write_bytes(content)
    cluster.run_json("import", source, "/library")
    first_directory, second_directory = cluster.directory / "cache", cluster.directory / second_directory_name
    first = start_command(cluster, "export", "/library", first_directory)
    poll_until(lambda: list_inodes(first_directory), 10)
    first.send_signal(signal.SIGSTOP)
    first_inodes = list_inodes(first_directory)
    second = start_command(cluster, "export", "/library", second_directory)
    poll_until(lambda: list_inodes(second_directory) - first_inodes, 3)
    second.kill()
    second.wait()
    first.send_signal(signal.SIGCONT)
    if first.wait(60) == 0:
        exported = (first_directory / "texture").read_bytes()
        expect(exported == content, f"export exited 0, and texture has {len(exported)} of {len(content)} bytes")


def test_overlapping_exports_leave_no_partial_file(cluster):
    export_with_overlap(cluster, "cache")


def control_exports_to_two_directories_leave_no_partial_file(cluster):
    export_with_overlap(cluster, "other_cache")


# import --base.

def import_after_removal(cluster, removal):
    edit = cluster.directory / "edit"
    cluster.run_script("mkdir -p shot/textures; printf 1 > shot/scene; printf 2 > shot/textures/wood")
    base = cluster.run_json("export", "/shot", edit)["commit_index"]
    cluster.run_script(removal)
    result = cluster.run_command("import", edit, "/shot", "--base", f"@{base}")
    missing = [name for name in ("scene", "textures/wood") if not (cluster.b / "shot" / name).exists()]
    expect(result.returncode != 0 or not missing, f"import exited 0 with {result.stdout.strip()!r}, but the tree lacks {missing}")


def test_import_with_base_reports_files_that_are_missing(cluster):
    import_after_removal(cluster, "rm -r shot")


def control_import_with_base_of_an_unchanged_tree(cluster):
    import_after_removal(cluster, "true")


def repeat_import(cluster, has_base):
    edit = cluster.directory / "edit"
    cluster.run_script("mkdir shot; printf 1 > shot/scene")
    base = cluster.run_json("export", "/shot", edit)["commit_index"]
    (edit / "scene").write_text("edited")
    arguments = ["import", edit, "/shot", "--overwrite"] + ["--base", f"@{base}"] * has_base
    cluster.run_json(*arguments)
    result = cluster.run_command(*arguments)
    expect(result.returncode == 0, f"the repeated import exited {result.returncode}: {result.stderr}")


def test_import_with_base_can_be_repeated(cluster):
    repeat_import(cluster, True)


def control_import_without_base_can_be_repeated(cluster):
    repeat_import(cluster, False)


# A source or destination that changes during a publish or put.

def start_publish_and_wait_for_open(cluster, source, watched_path):
    """Returns the process once it has opened watched_path."""
    libc, in_open = ctypes.CDLL(None), 0x20
    watch_descriptor = libc.inotify_init()
    libc.inotify_add_watch(watch_descriptor, bytes(watched_path), in_open)
    publish = start_command(cluster, "publish", source, "/shot")
    os.read(watch_descriptor, 4096)
    return publish


def save_during_publish(cluster, watched_name):
    """A colleague saves scene when the publish opens watched_name: frames is opened by the scan, and content afterwards."""
    source = cluster.directory / "source"
    create_files(source / "frames", 10000)
    (source / "content").write_text("x")
    cluster.run_script(f"mkdir shot; printf original > shot/scene; $PUMALO get shot/scene {source}")
    (source / "scene").write_text("build")
    publish = start_publish_and_wait_for_open(cluster, source, source / watched_name)
    publish.send_signal(signal.SIGSTOP)
    save_file(cluster.a / "shot/scene", "colleague")
    publish.send_signal(signal.SIGCONT)
    expect_equal((publish.wait(100), read_file(cluster.b / "shot/scene")), (3, "colleague"))


def test_publish_keeps_a_save_made_during_its_scan(cluster):
    save_during_publish(cluster, "frames")


def control_publish_keeps_a_save_made_during_its_upload(cluster):
    save_during_publish(cluster, "content")


def publish_during_rename(cluster, is_renamed):
    """Moves z_work/asset to a_final/asset while the scan is in m_frames. The file is in the source at every moment."""
    source = cluster.directory / "source"
    create_files(source / "m_frames", 10000)
    for name in ("a_final", "z_work"):
        (source / name).mkdir()
    (source / "z_work/asset").write_text("asset")
    publish = start_publish_and_wait_for_open(cluster, source, source / "m_frames")
    if is_renamed:
        os.rename(source / "z_work/asset", source / "a_final/asset")
    if publish.wait(100) == 0:
        expect(any((cluster.b / "shot" / name / "asset").exists() for name in ("a_final", "z_work")),
               "publish exited 0, and asset is in neither a_final nor z_work")


def test_publish_detects_a_rename_in_the_source(cluster):
    publish_during_rename(cluster, True)


def control_publish_of_a_constant_source(cluster):
    publish_during_rename(cluster, False)


def publish_during_writes(cluster, uses_mapping):
    """A writer fills a 32 MiB file with one byte value after another, from the first page to the last."""
    source, is_finished = cluster.directory / "source", threading.Event()
    source.mkdir()
    with open(source / "cache", "w+b", buffering=0) as file:
        file.truncate(32 * MEBIBYTE)
        mapping = mmap.mmap(file.fileno(), 0)

        def write_generation(generation):
            data = bytes([generation % 255 + 1]) * len(mapping)
            if uses_mapping:
                mapping[:] = data
            else:
                os.pwrite(file.fileno(), data, 0)

        def write_generations():
            for generation in range(1, 1 << 30):
                if is_finished.is_set():
                    return
                write_generation(generation)

        write_generation(0)
        writer = threading.Thread(target=write_generations)
        writer.start()
        result = cluster.run_command("publish", source, "/shot")
        is_finished.set()
        writer.join()
    if result.returncode == 0:
        values = set((cluster.b / "shot/cache").read_bytes()[::4096])
        expect(len(values) == 1, f"publish exited 0, and the saved file mixes {len(values)} generations of the source")


def test_publish_detects_writes_through_a_mapping(cluster):
    publish_during_writes(cluster, True)


def control_publish_detects_write_calls(cluster):
    publish_during_writes(cluster, False)


def put_during_rewrite(cluster, is_rewritten):
    """Another program saves the source in place after put has read a part. The signals only fix the order."""
    source, size = cluster.directory / "cache", 128 * MEBIBYTE
    source.write_bytes(b"1" * size)
    command = start_command(cluster, "put", source, "/cache")
    poll_until(lambda: int(Path(f"/proc/{command.pid}/io").read_text().split()[1]) > 2 * MEBIBYTE, 10)
    command.send_signal(signal.SIGSTOP)
    if is_rewritten:
        source.write_bytes(b"2" * size)
    command.send_signal(signal.SIGCONT)
    if command.wait(60) == 0:
        expect(len(set((cluster.b / "cache").read_bytes()[::4096])) == 1, "put exited 0, and the saved file mixes two versions of the source")


def test_put_detects_a_source_that_changes(cluster):
    put_during_rewrite(cluster, True)


def control_put_of_a_constant_source(cluster):
    put_during_rewrite(cluster, False)


# Times.

def get_at_logged_time(cluster, uses_json):
    for content in ("first", "second"):
        save_file(cluster.a / "scene", content)
        time.sleep(1.2)
    newest_row = cluster.run_command("log", "/scene").stdout.splitlines()[1]
    when = cluster.run_json("log", "/scene")[0]["time"] if uses_json else " ".join(newest_row.split()[1:3])
    expect_equal(cluster.run_command("get", "/scene", "--at", when).stdout, "second")


def test_time_printed_by_log_selects_that_version(cluster):
    get_at_logged_time(cluster, False)


def control_time_in_json_log_selects_that_version(cluster):
    get_at_logged_time(cluster, True)


def get_at_yesterday(cluster, when_format):
    """The cluster did not exist yesterday, so the get must fail."""
    save_file(cluster.a / "scene", "today")
    time.sleep(1.2)
    when = datetime.datetime.now(datetime.timezone.utc).strftime(when_format)
    result = cluster.run_command("get", "/scene", "--at", when)
    expect(result.returncode != 0, f"--at {when!r} exited 0 with {result.stdout!r}")


def test_day_after_the_time_zone_is_not_ignored(cluster):
    get_at_yesterday(cluster, "%H:%M:%S UTC yesterday")


def control_day_before_the_time_is_not_ignored(cluster):
    get_at_yesterday(cluster, "yesterday %H:%M:%S UTC")


def get_in_time_zone(cluster, time_zone):
    """An offset of 4 s stands for the hours of TZ=PST8, because a new cluster has no history that old."""
    save_file(cluster.a / "scene", "first")
    time.sleep(4)
    save_file(cluster.a / "scene", "second")
    time.sleep(1.2)
    result = cluster.run_script(f'export TZ={time_zone}; $PUMALO get /scene --at "$(date "+%F %T")"', check=False)
    expect(result.stdout != "first", f"with TZ={time_zone}, the present local time selected the previous version")


def test_posix_time_zone_is_applied_or_refused(cluster):
    get_in_time_zone(cluster, "LOC0:00:04")


def control_named_time_zone_is_applied(cluster):
    get_in_time_zone(cluster, "America/Los_Angeles")


# log, diff and restore through replaced directories and symlinks.

def restore_logged_version(cluster, replace_command):
    cluster.run_script("mkdir shot; printf 1 > shot/scene\n"
                       f"for version in 22 333; do mkdir next; printf $version > next/scene; {replace_command}; done")
    index = next(entry["commit_index"] for entry in cluster.run_json("log", "/shot/scene") if entry["size"] == 2)
    cluster.run_json("restore", "/shot/scene", "--at", f"@{index}")
    content = read_file(cluster.b / "shot/scene")
    expect(content == "22", f"log lists version '22' at @{index}, but a restore at @{index} gave {content!r}")


def test_logged_index_restores_that_version_after_directory_swaps(cluster):
    restore_logged_version(cluster, "mv shot old$version; mv next shot")


def control_logged_index_restores_that_version_after_file_renames(cluster):
    restore_logged_version(cluster, "mv next/scene shot/scene; rmdir next")


def test_log_of_a_replaced_directory_selects_its_versions(cluster):
    cluster.run_script("mkdir shot shot.new; echo new > shot.new/new; echo old > shot/old; mv shot shot.old; mv shot.new shot")
    for row in cluster.run_json("log", "/shot"):
        selected = cluster.run_json("stat", "/shot", "--at", f"@{row['commit_index']}")
        expect(selected["version_id"] == row["version_id"], f"@{row['commit_index']} selects another version than its row has")


def restore_changed_path(cluster, path, change):
    """The restore may be refused, but must not succeed while the path still shows the later content."""
    cluster.run_script("mkdir v1 v2; printf approved > v1/scene; printf draft > v2/scene; ln -s v1 latest; $PUMALO snapshot create before; " + change)
    differences = cluster.run_command("diff", path, "--from", "before")
    result = cluster.run_command("restore", path, "--at", "before")
    expect(result.returncode != 0 or read_file(cluster.b / "latest/scene") == "approved",
           f"latest/scene is still 'draft'; diff printed {differences.stdout!r}, and restore {result.stdout!r}")


def test_restore_follows_a_symlink_before_a_trailing_slash(cluster):
    restore_changed_path(cluster, "/latest/", "printf draft > v1/scene")


def test_restore_through_a_retargeted_symlink(cluster):
    restore_changed_path(cluster, "/latest/scene", "ln -sfn v2 latest")


def control_restore_through_a_constant_symlink(cluster):
    restore_changed_path(cluster, "/latest/scene", "printf draft > v1/scene")


def read_restored_private_file(cluster, path):
    cluster.run_script("mkdir -m 700 private; printf salary > private/budget; chown -R 2001:2001 private; $PUMALO snapshot create before; rm -r private")
    cluster.run_json("restore", path, "--at", "before")
    status = (cluster.b / "private").stat()
    expect(run_shell(f"cat {cluster.b}/private/budget", 2002).stdout == "",
           f"uid 2002 reads the file: its directory had mode 700 and uid 2001, and has {status.st_mode & 0o777:o} and {status.st_uid}")


def test_restored_parent_keeps_its_permissions(cluster):
    read_restored_private_file(cluster, "/private/budget")


def control_restored_directory_keeps_its_permissions(cluster):
    read_restored_private_file(cluster, "/private")


# restore and hard links.

def restore_linked_file(cluster, change):
    cluster.run_script(f"mkdir -p shot/a shot/b; printf x > shot/a/texture; ln shot/a/texture shot/b/texture; $PUMALO snapshot create before; {change}")
    cluster.run_json("restore", "/shot", "--at", "before")
    expect(os.path.samefile(cluster.b / "shot/a/texture", cluster.b / "shot/b/texture"), "a/texture and b/texture are no longer one file")


def test_restore_keeps_a_hard_link_below_a_renamed_directory(cluster):
    restore_linked_file(cluster, "mv shot/b shot/c")


def control_restore_keeps_a_hard_link_below_a_removed_directory(cluster):
    restore_linked_file(cluster, "rm -r shot/b")


def restore_after_deduplication(cluster, change):
    cluster.run_script("mkdir shot; printf approved > shot/a; printf draft > shot/b; $PUMALO snapshot create before; cp -p shot/a shot/b; " + change)
    cluster.run_json("restore", "/shot", "--at", "before")
    expect_equal([read_file(cluster.b / "shot" / name) for name in "ab"], ["approved", "draft"])


def test_restore_separates_files_that_were_linked_later(cluster):
    """`ln -f` is what hardlink(1) and `jdupes -L` do to two equal files."""
    restore_after_deduplication(cluster, "ln -f shot/b shot/a")


def control_restore_of_files_that_were_not_linked(cluster):
    restore_after_deduplication(cluster, "true")


# Exit code 4 states that nothing was changed.

def stop_ring_during_command(cluster, arguments, has_changed, is_started_first):
    """Stops two of three ring members between two transactions of the command."""
    if not is_started_first:
        cluster.signal_nodes(signal.SIGTERM, "ring1", "ring2")
    command = start_command(cluster, *arguments, "--timeout", "5s")
    if is_started_first:
        poll_until(has_changed, 20)
        command.send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.signal_nodes(signal.SIGTERM, "ring1", "ring2")
        time.sleep(1)
        command.send_signal(signal.SIGCONT)
    error_text = command.communicate(timeout=60)[1]
    cluster.manage("up")
    expect(command.returncode != 4 or not has_changed(), f"{arguments[0]} exited 4 after it had changed the tree: {error_text}")


def remove_during_outage(cluster, is_started_first):
    for index in range(20):
        create_files(cluster.directory / f"source/directory{index:02}", 1000)
    cluster.run_json("import", cluster.directory / "source", "/shot")
    stop_ring_during_command(cluster, ["rm", "-r", "/shot"], lambda: not (cluster.a / "shot/directory00").exists(), is_started_first)


def test_partial_recursive_rm_does_not_exit_4(cluster):
    remove_during_outage(cluster, True)


def control_refused_recursive_rm_changes_nothing(cluster):
    remove_during_outage(cluster, False)


def test_partial_mv_does_not_exit_4(cluster):
    create_files(cluster.directory / "source/frames", 500)
    (cluster.directory / "source/approved").mkdir()
    cluster.run_json("import", cluster.directory / "source", "/shot")
    sources = [f"/shot/frames/file{index:05}" for index in range(500)]
    stop_ring_during_command(cluster, ["mv", *sources, "/shot/approved"], (cluster.a / "shot/approved/file00000").exists, True)


# A publish without a matching fetch record.

def publish_after_later_save(cluster, fetch, later_save="printf colleague | dd of=$B/shot/textures/wood status=none", user_id=0):
    """`fetch` copies /shot to $EDIT. The publish may be refused, but must not revert `later_save`."""
    scratch = cluster.directory / "scratch"
    scratch.mkdir()
    scratch.chmod(0o1777)
    prefix = f"EDIT={scratch}/edit; umask 0\n"
    cluster.run_script(prefix + "mkdir -p shot/textures; printf scene > shot/scene; printf original > shot/textures/wood")
    cluster.run_script(prefix + fetch, user_id)
    cluster.run_script(prefix + later_save)
    result = cluster.run_script(prefix + "printf edited > $EDIT/scene; $PUMALO publish $EDIT /shot", user_id, check=False)
    content = read_file(cluster.b / "shot/textures/wood")
    expect(content == "colleague", f"publish exited {result.returncode}, and textures/wood is {content!r}, expected 'colleague'")


def control_publish_of_an_export_keeps_a_later_save(cluster):
    publish_after_later_save(cluster, "$PUMALO export /shot $EDIT")


def test_publish_of_a_copy_from_the_mount_keeps_a_later_save(cluster):
    publish_after_later_save(cluster, "cp -a shot $EDIT")


def test_publish_of_a_copied_export_keeps_a_later_save(cluster):
    publish_after_later_save(cluster, "$PUMALO export /shot $EDIT.first; rsync -a $EDIT.first/ $EDIT")


def test_publish_after_get_into_a_sticky_directory_keeps_a_later_save(cluster):
    cluster.run_script(f"mkdir -m 1777 {cluster.directory}/shared")
    publish_after_later_save(cluster, f"mkdir $EDIT; $PUMALO get /shot/textures/wood {cluster.directory}/shared",
                             f"mv {cluster.directory}/shared $EDIT/textures; printf colleague | dd of=$B/shot/textures/wood status=none", 2001)


def test_publish_keeps_a_later_save_in_a_new_directory(cluster):
    """Both users add textures/wood after the export. For a file beside scene, the publish is refused."""
    publish_after_later_save(cluster, "rm -r shot/textures; $PUMALO export /shot $EDIT; mkdir $EDIT/textures; printf mine > $EDIT/textures/wood",
                             "mkdir $B/shot/textures; printf colleague > $B/shot/textures/wood")


def format_fetch_from_directories(directory_count):
    return ("$PUMALO export /shot $EDIT\n"
            f"for index in $(seq {directory_count}); do mkdir library$index; printf x > library$index/map$index; $PUMALO get /library$index/map$index $EDIT/textures; done")


def test_publish_keeps_a_later_save_after_gets_from_70_directories(cluster):
    publish_after_later_save(cluster, format_fetch_from_directories(70))


def control_publish_keeps_a_later_save_after_gets_from_30_directories(cluster):
    publish_after_later_save(cluster, format_fetch_from_directories(30))


def test_publish_keeps_a_later_deletion(cluster):
    cluster.run_script(f"mkdir shot; printf x > shot/scene; printf x > shot/rejected; $PUMALO export /shot {cluster.directory}/edit; rm $B/shot/rejected")
    (cluster.directory / "edit/scene").write_text("edited")
    result = cluster.run_command("publish", cluster.directory / "edit", "/shot")
    expect(not (cluster.b / "shot/rejected").exists(), f"publish exited {result.returncode}, and recreated the unedited file that a colleague had deleted")


REPLACE_TEXTURES = "mkdir $B/shot/next; printf colleague > $B/shot/next/wood; rm -r $B/shot/textures; mv $B/shot/next $B/shot/textures"


def test_publish_keeps_a_replaced_directory_after_an_export_through_a_symlink(cluster):
    publish_after_later_save(cluster, "ln -s shot latest; $PUMALO export /latest $EDIT", REPLACE_TEXTURES)


def test_publish_keeps_a_replaced_directory_after_a_rename_of_its_parent(cluster):
    publish_after_later_save(cluster, "mv shot draft; $PUMALO export /draft $EDIT; mv draft shot", REPLACE_TEXTURES)


def control_publish_keeps_a_replaced_directory(cluster):
    publish_after_later_save(cluster, "$PUMALO export /shot $EDIT", REPLACE_TEXTURES)


# Equal size and modification time, with different content.

def save_with_time(path, text, modify_time):
    run_shell(f"printf {text} | dd of={path} status=none; touch -d @{modify_time} {path}", check=True)


def import_second_build(cluster, second_time):
    """Reproducible builds and package archives give every file one fixed modification time."""
    source = cluster.directory / "source"
    source.mkdir()
    for text, modify_time in (("version=1", 1), ("version=2", second_time)):
        save_with_time(source / "manifest", text, modify_time)
        result = cluster.run_command("import", source, "/tool", "--overwrite")
    expect(result.returncode != 0 or read_file(cluster.b / "tool/manifest") == "version=2", f"{result.stdout.strip()!r}, exit 0, but the tree has version=1")


def test_import_overwrites_a_file_of_equal_size_and_time(cluster):
    import_second_build(cluster, 1)


def control_import_overwrites_a_file_of_another_time(cluster):
    import_second_build(cluster, 2)


def refresh_export(cluster, second_time):
    edit = cluster.directory / "edit"
    (cluster.a / "tool").mkdir()
    for text, modify_time in (("version=1", 1), ("version=2", second_time)):
        save_with_time(cluster.a / "tool/manifest", text, modify_time)
        result = cluster.run_command("export", "/tool", edit, "--overwrite")
    return edit, result


def test_export_overwrites_a_file_of_equal_size_and_time(cluster):
    edit, result = refresh_export(cluster, 1)
    expect(result.returncode != 0 or (edit / "manifest").read_text() == "version=2", f"{result.stdout.strip()!r}, exit 0, but the copy has version=1")


def test_publish_keeps_a_save_that_export_skipped(cluster):
    cluster.run_command("publish", refresh_export(cluster, 1)[0], "/tool")
    expect_equal(read_file(cluster.b / "tool/manifest"), "version=2")


def control_publish_keeps_a_save_that_export_copied(cluster):
    edit, _ = refresh_export(cluster, 2)
    cluster.run_json("publish", edit, "/tool")
    expect_equal([(edit / "manifest").read_text(), read_file(cluster.b / "tool/manifest")], ["version=2"] * 2)
