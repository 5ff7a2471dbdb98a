"""Transfers, history and pinned mounts through the commands, and attributes on the mount."""
import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until

MEBIBYTE = 1 << 20
OWNER_ID, COLLEAGUE_ID = 2001, 2002


def start_command(cluster, *arguments, peer="peer2", text=True):
    environment = dict(os.environ, PUMALO_SOCKET=str(cluster.directory / peer / "peer.sock"))
    process = subprocess.Popen([os.environ["PUMALO"], *map(str, arguments)], env=environment, text=text,
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    cluster.processes.append(type("Command", (), {"popen": process}))
    return process


def poll_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"the set-up condition was false for {timeout} s")
        time.sleep(0.001)


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def create_local_directory(cluster, name="local"):
    directory = cluster.directory / name
    directory.mkdir()
    directory.chmod(0o777)
    return directory


def create_files(directory, file_count):
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(file_count):
        (directory / f"file{index:05}").write_text("x")


def get_current_index(cluster):
    return os.readlink(cluster.a / ".pumalo/at/now")


def restart_peer(cluster, name):
    cluster.signal_nodes(signal.SIGTERM, name)
    cluster.manage("up")


def restart_with_retention(cluster, retention):
    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    for path in cluster.directory.iterdir():
        if path.name != "mnt":
            run_shell(f"rm -rf '{path}'")
    cluster.manage("up", "--peers", 5, "--ring", 3, "--mounts", 3, "--retention", retention)


# Each batch of an import resolves --base again.

def import_during_save(cluster, get_base):
    local = create_local_directory(cluster)
    create_files(local, 30000)
    (local / "scene").write_text("imported content")
    cluster.run_script("mkdir shot; printf old > shot/scene")
    process = start_command(cluster, "import", local, "/shot", "--overwrite", "--base", get_base())
    poll_until(lambda: (cluster.a / "shot/file00000").exists())
    with pause_process(process):
        if (cluster.a / "shot/file20000").exists():
            raise RuntimeError("the import was paused too late")
        save_file(cluster.a / "shot/scene", "colleague")
        time.sleep(3)
    process.communicate(timeout=120)
    content = read_file(cluster.a / "shot/scene")
    expect(content == "colleague", f"import exited {process.returncode} and replaced a save made after its base: scene is {content!r}")


def test_import_with_base_now_keeps_a_later_save(cluster):
    import_during_save(cluster, lambda: "now")


def test_import_with_relative_base_keeps_a_later_save(cluster):
    import_during_save(cluster, lambda: time.sleep(3) or "2s")


def control_import_with_base_index_keeps_a_later_save(cluster):
    import_during_save(cluster, lambda: get_current_index(cluster))


# Get through a symlink records no base.

def publish_after_get(cluster, name):
    local = create_local_directory(cluster)
    cluster.run_script(f"mkdir shot; printf old > shot/v3.blend; ln -s v3.blend shot/latest.blend; $PUMALO get /shot/{name} {local}")
    save_file(cluster.b / "shot" / name, "colleague")
    result = cluster.run_command("publish", local, "/shot", peer="peer1")
    content = read_file(cluster.b / "shot" / name)
    expect(content == "colleague", f"publish exited {result.returncode}, expected 3; {name} is {content!r}")


def test_publish_after_get_of_a_symlink_keeps_a_later_save(cluster):
    publish_after_get(cluster, "latest.blend")


def control_publish_after_get_of_a_file_keeps_a_later_save(cluster):
    publish_after_get(cluster, "v3.blend")


# Each batch of an import resolves its destination again.

def import_during_change(cluster, change):
    local = create_local_directory(cluster)
    create_files(local, 30000)
    (local / "scene").write_text("imported content")
    cluster.run_script("mkdir v1 v2; ln -s v1 latest; printf approved > v2/scene")
    process = start_command(cluster, "import", local, "/latest", "--overwrite")
    poll_until(lambda: (cluster.a / "v1/file00000").exists())
    with pause_process(process):
        if (cluster.a / "v1/file20000").exists():
            raise RuntimeError("the import was paused too late")
        cluster.run_script(change)
    process.communicate(timeout=120)
    counts = [len(os.listdir(cluster.a / name)) for name in ("v1", "v2")]
    content = read_file(cluster.a / "v2/scene")
    expect(content == "approved" and (process.returncode != 0 or counts[0] == 30001),
           f"import exited {process.returncode} with {counts} entries in v1 and v2; v2/scene is {content!r}")


def test_import_stays_in_its_directory_after_a_retargeted_symlink(cluster):
    """The import may finish in v1, or fail."""
    import_during_change(cluster, "ln -s v2 next; mv -T next latest")


def control_import_stays_in_its_directory(cluster):
    import_during_change(cluster, "ln -s v2 next")


def test_import_stays_in_its_renamed_directory(cluster):
    local = create_local_directory(cluster)
    create_files(local, 30000)
    process = start_command(cluster, "import", local, "/shot")
    poll_until(lambda: (cluster.a / "shot/file00000").exists())
    with pause_process(process):
        cluster.run_script("mv shot renamed")
    process.communicate(timeout=120)
    counts = [len(os.listdir(path)) if path.exists() else 0 for path in (cluster.a / "shot", cluster.a / "renamed")]
    expect(process.returncode != 0 or 30000 in counts, f"import exited 0 with {counts} of 30000 files in shot and renamed")


# Restore and publish by a user who does not own the file.

SHARED_FILE_SETUP = "mkdir -m 777 shot; printf scene > shot/scene; chmod 666 shot/scene; setfattr -n user.status -v approved shot/scene"


def restore_attributes(cluster, change, user_id):
    cluster.run_script(SHARED_FILE_SETUP, OWNER_ID)
    index = get_current_index(cluster)
    cluster.run_script(change, OWNER_ID)
    result = cluster.run_script(f"$PUMALO restore /shot --at {index}", user_id, check=False)
    difference = cluster.run_command("diff", "/shot", "--from", index).stdout
    expect(result.returncode != 0 or not difference, f"restore exited 0 with {result.stdout!r}, but diff prints {difference!r}")


def test_colleague_restores_an_extended_attribute_or_is_refused(cluster):
    restore_attributes(cluster, "setfattr -n user.status -v rejected shot/scene", COLLEAGUE_ID)


def test_colleague_restores_a_mode_or_is_refused(cluster):
    restore_attributes(cluster, "chmod 777 shot/scene", COLLEAGUE_ID)


def control_owner_restores_attributes(cluster):
    restore_attributes(cluster, "setfattr -n user.status -v rejected shot/scene; chmod 777 shot/scene", OWNER_ID)


def edit_local_copy(cluster, user_id):
    local = create_local_directory(cluster) / "edit"
    cluster.run_script(SHARED_FILE_SETUP, OWNER_ID)
    cluster.run_script(f"$PUMALO export /shot {local}; printf edited > {local}/scene; setfattr -n user.status -v draft {local}/scene", user_id)
    return local


def publish_attribute(cluster, user_id):
    result = cluster.run_script(f"$PUMALO publish {edit_local_copy(cluster, user_id)} /shot", user_id, check=False)
    value = os.getxattr(cluster.b / "shot/scene", "user.status")
    expect(result.returncode != 0 or value == b"draft", f"publish exited 0 with stderr {result.stderr!r}; user.status is {value!r}, expected b'draft'")


def test_colleague_publishes_an_extended_attribute(cluster):
    publish_attribute(cluster, COLLEAGUE_ID)


def control_owner_publishes_an_extended_attribute(cluster):
    publish_attribute(cluster, OWNER_ID)


# A repeated export ignores changed attributes, and the next publish reverts them.

def export_after_attribute_change(cluster, second_name):
    local = create_local_directory(cluster)
    cluster.run_script(f"mkdir shot; printf budget > shot/budget; chmod 644 shot/budget; $PUMALO export /shot {local}/first\n"
                       "chmod 600 $B/shot/budget; setfattr -n user.status -v confidential $B/shot/budget\n"
                       f"$PUMALO export /shot {local}/{second_name} --overwrite; $PUMALO publish {local}/{second_name} /shot")
    for path in (cluster.b / "shot/budget", local / second_name / "budget"):
        mode, names = path.stat().st_mode & 0o777, os.listxattr(path)
        expect((mode, names) == (0o600, ["user.status"]), f"{path.parent.name}/budget has mode {mode:o} and attributes {names}, expected 600 and user.status")


def test_repeated_export_copies_changed_attributes(cluster):
    export_after_attribute_change(cluster, "first")


def control_new_export_copies_changed_attributes(cluster):
    export_after_attribute_change(cluster, "second")


# ".." is resolved differently than by the kernel.

PAST_SETUP = "printf old > scene; $PUMALO snapshot create one > /dev/null; printf new > scene; cd .pumalo/at/one\n"


def test_get_leaves_a_past_tree_by_dot_dot(cluster):
    result = cluster.run_script(PAST_SETUP + "test $(cat ../../../scene) = new; $PUMALO get ../../../scene", check=False)
    expect(result.returncode != 0 or result.stdout == "new", f"`get ../../../scene` printed {result.stdout!r}; cat prints 'new'")


def control_get_leaves_a_past_tree_by_an_absolute_path(cluster):
    expect_equal(cluster.run_script(PAST_SETUP + "$PUMALO get $A/scene").stdout, "new")


def get_into_directory(cluster, argument):
    local = create_local_directory(cluster)
    cluster.run_script(f"printf fetched > scene; cd {local}; mkdir -p work project/v3 project/work; ln -s project/v3 latest\n"
                       f"printf unsaved > work/scene; $PUMALO get /scene {argument}")
    expect_equal((read_file(local / "work/scene"), read_file(local / "project/work/scene")), ("unsaved", "fetched"))


def test_get_resolves_dot_dot_after_a_local_symlink(cluster):
    get_into_directory(cluster, "latest/../work")


def control_get_into_a_directory(cluster):
    get_into_directory(cluster, "project/work")


# --base reads the past without today's permissions.

def import_into_private_directory(cluster, has_base):
    local = create_local_directory(cluster)
    cluster.run_script("mkdir private; printf secret > private/layoffs", OWNER_ID)
    base = f"--base {get_current_index(cluster)}" if has_base else ""
    cluster.run_script("chmod 700 private", OWNER_ID)
    result = cluster.run_script(f"cd {local}; printf x > layoffs; printf x > unused; $PUMALO import . /private {base}", COLLEAGUE_ID, check=False)
    expect("exists" not in result.stderr, f"a user without access learned a name in a 0700 directory: {result.stderr!r}")


def test_import_with_base_applies_current_permissions(cluster):
    import_into_private_directory(cluster, True)


def control_import_applies_current_permissions(cluster):
    import_into_private_directory(cluster, False)


# Restore exits 4 after its commit.

def restore_while_suspended(cluster, restarts_peer):
    cluster.run_script("printf old > scene")
    index = get_current_index(cluster)
    cluster.run_script("printf new > scene")
    with cluster.pause_nodes("peer1", "peer3", "peer4", "peer5"):  # The restore waits for block holders.
        process = start_command(cluster, "restore", "/scene", "--at", index)
        time.sleep(1.5)
        process.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
    if not wait_until(lambda: read_file(cluster.a / "scene") == "old", 30):
        process.send_signal(signal.SIGCONT)
        raise RuntimeError(f"the restore did not commit: {process.communicate()}")
    if restarts_peer:
        restart_peer(cluster, "peer2")
    process.send_signal(signal.SIGCONT)
    _, errors = process.communicate(timeout=60)
    expect(process.returncode in (0, 6), f"restore committed and exited {process.returncode}: {errors}")


def test_committed_restore_does_not_exit_4(cluster):
    restore_while_suspended(cluster, True)


def control_suspended_restore_exits_0(cluster):
    restore_while_suspended(cluster, False)


# An open File loses its pin when the peer restarts.

def read_past_retention(cluster, restarts_peer):
    restart_with_retention(cluster, "4s")
    content = os.urandom(192 * MEBIBYTE)
    (cluster.a / "texture").write_bytes(content)
    process = start_command(cluster, "get", "/texture", text=False)
    first_byte = os.read(process.stdout.fileno(), 1)
    if restarts_peer:
        restart_peer(cluster, "peer2")
    save_file(cluster.a / "texture", "next")
    for _ in range(5):
        time.sleep(4)
        cluster.run_command("gc")
    output, errors = process.communicate(timeout=120)
    expect(first_byte + output == content, f"get exited {process.returncode} after {len(output) + 1} of {len(content)} bytes: {errors}")


def test_open_file_is_retained_after_a_peer_restart(cluster):
    read_past_retention(cluster, True)


def control_open_file_is_retained(cluster):
    read_past_retention(cluster, False)


# Streams and batches do not wait through a restart of the peer.

def run_through_restart(cluster, arguments, marker, restarts_peer):
    process = start_command(cluster, *arguments)
    poll_until(marker.exists)
    with pause_process(process):
        if restarts_peer:
            restart_peer(cluster, "peer2")
    _, errors = process.communicate(timeout=120)
    expect(process.returncode == 0, f"{arguments[0]} exited {process.returncode}: {errors}")


def export_through_restart(cluster, restarts_peer):
    local = create_local_directory(cluster)
    create_files(local / "source", 20000)
    cluster.run_json("import", local / "source", "/shot")
    run_through_restart(cluster, ["export", "/shot", local / "copy"], local / "copy/file00000", restarts_peer)


def test_export_waits_through_a_peer_restart(cluster):
    export_through_restart(cluster, True)


def control_export_without_a_peer_restart(cluster):
    export_through_restart(cluster, False)


# A transfer cannot resume in a read-only directory that it created.

def resume_import(cluster, mode):
    local = create_local_directory(cluster)
    cluster.run_script(f"cd {local}; mkdir -p source/release; printf a > source/release/a; chmod 0 source/release/a; chmod {mode} source/release\n"
                       "$PUMALO import source /library || true; chmod 444 source/release/a", OWNER_ID)
    result = cluster.run_script(f"$PUMALO import {local}/source /library", OWNER_ID, check=False)
    expect(read_file(cluster.b / "library/release/a") == "a", f"the repeated import exited {result.returncode}: {result.stderr}")


def test_import_resumes_in_a_read_only_directory(cluster):
    resume_import(cluster, "555")


def control_import_resumes_in_a_writable_directory(cluster):
    resume_import(cluster, "755")


# Publish saves the partial temporary file of a killed get.

def publish_after_interrupted_get(cluster, signal_number):
    local = create_local_directory(cluster)
    (cluster.a / "shot").mkdir()
    (cluster.a / "shot/texture").write_bytes(os.urandom(96 * MEBIBYTE))
    process = start_command(cluster, "get", "/shot/texture", local)
    poll_until(lambda: os.listdir(local))
    process.send_signal(signal_number)
    process.communicate(timeout=60)
    cluster.run_script(f"$PUMALO get /shot/texture {local}; $PUMALO publish {local} /shot")
    expect_equal(os.listdir(cluster.a / "shot"), ["texture"])


def test_publish_omits_the_temporary_file_of_a_killed_get(cluster):
    publish_after_interrupted_get(cluster, signal.SIGKILL)


def control_publish_after_a_hangup(cluster):
    publish_after_interrupted_get(cluster, signal.SIGHUP)


def control_publish_after_a_terminated_get(cluster):
    publish_after_interrupted_get(cluster, signal.SIGTERM)


# Conflicts PATH compares path text.

def list_conflict(cluster, saved_path, change, listed_path):
    cluster.run_script("mkdir shot; ln -s shot latest; version=$(printf a | $PUMALO put - /shot/scene); printf b > $B/shot/scene\n"
                       f"printf c | $PUMALO put - {saved_path} --replaces $version || true; {change}")
    expect(cluster.run_json("conflicts", listed_path), f"`conflicts {listed_path}` lists nothing; `conflicts` lists {len(cluster.run_json('conflicts'))}")


def test_conflicts_follows_a_symlink(cluster):
    list_conflict(cluster, "/shot/scene", "true", "/latest/scene")


def test_conflicts_lists_a_put_through_a_symlink(cluster):
    list_conflict(cluster, "/latest/scene", "true", "/shot")


def control_conflicts_lists_a_path(cluster):
    list_conflict(cluster, "/shot/scene", "true", "/shot")


# A pinned mount succeeds before its pin is committed.

def mount_and_delete_snapshots(cluster, is_concurrent):
    restart_with_retention(cluster, "4s")
    local, snapshot_count = create_local_directory(cluster), 60
    for index in range(snapshot_count):
        save_file(cluster.a / "scene", index)
        cluster.run_json("snapshot", "create", f"review{index}")
    save_file(cluster.a / "scene", "current")
    time.sleep(12)
    mounted_indexes = []
    for index in range(snapshot_count):
        (local / str(index)).mkdir()
        process = start_command(cluster, "mount", local / str(index), "--at", f"review{index}", peer="peer1")
        if is_concurrent:
            time.sleep(index % 10 / 1000)
        else:
            process.wait()
            time.sleep(0.2)
        cluster.run_command("snapshot", "delete", f"review{index}")
        if process.wait() == 0:
            mounted_indexes.append(index)
    time.sleep(6)
    unreadable = [index for index in mounted_indexes if read_file(local / str(index) / "scene") != str(index)]
    expect(not unreadable, f"{len(unreadable)} of {len(mounted_indexes)} pinned mounts that exited 0 are unreadable")


def test_pinned_mount_survives_a_concurrent_snapshot_deletion(cluster):
    """Each mount may also be refused."""
    mount_and_delete_snapshots(cluster, True)


def control_pinned_mount_survives_a_later_snapshot_deletion(cluster):
    mount_and_delete_snapshots(cluster, False)


# ".." of a working directory that another workstation has moved.

def remove_sibling_after_move(cluster, mount):
    cluster.run_script("mkdir -p wip/shot wip/cache final/cache; printf wip > wip/cache/frame; printf final > final/cache/frame")
    result = cluster.run_script(f"cd wip/shot; mv {mount}/wip/shot {mount}/final/; sleep 3; cat ../cache/frame; rm -r ../cache", check=False)
    expect(read_file(cluster.b / "wip/cache/frame") == "wip",
           f"in final/shot, `cat ../cache/frame` printed {result.stdout!r} and `rm -r ../cache` removed wip/cache")


def test_parent_of_a_remotely_moved_working_directory(cluster):
    """The calls may use final/cache, or fail."""
    remove_sibling_after_move(cluster, "$B")


def control_parent_of_a_locally_moved_working_directory(cluster):
    remove_sibling_after_move(cluster, "$A")


def test_relative_get_after_pumalo_mv_on_the_same_workstation(cluster):
    result = cluster.run_script("mkdir shot next; printf old > shot/frame; printf new > next/frame; cd shot\n"
                                "$PUMALO mv /shot /previous; $PUMALO mv /next /shot; $PUMALO get frame", check=False)
    expect(result.returncode != 0 or result.stdout == "old", f"`get frame` printed {result.stdout!r}; `cat frame` prints 'old'")


# Close clears set-ID bits that were set after the last write.

def copy_set_group_id_file(cluster, user_id):
    local = create_local_directory(cluster)
    cluster.run_script(f"printf x > {local}/tool; chmod 2755 {local}/tool; mkdir copied extracted; cp -p {local}/tool copied/\n"
                       f"tar -C {local} -cf - tool | tar -C extracted -xpf -", user_id)
    expect_equal([oct((cluster.b / name / "tool").stat().st_mode & 0o7777) for name in ("copied", "extracted")], ["0o2755"] * 2)


def test_copy_by_a_user_keeps_set_id_bits(cluster):
    copy_set_group_id_file(cluster, OWNER_ID)


def control_copy_by_root_keeps_set_id_bits(cluster):
    copy_set_group_id_file(cluster, 0)


# Close overrides a later explicit time.

def set_time_after_write(cluster, write):
    save_file(cluster.a / "cache", "old content")
    cluster.start_process(cluster.a / "cache").require(
        f"import mmap; descriptor = os.open(path, os.O_RDWR); mapping = mmap.mmap(descriptor, 0); {write}; "
        "os.utime(descriptor, (5, 5)); mapping.close(); os.close(descriptor)")
    expect_equal((cluster.b / "cache").stat().st_mtime, 5)


def test_time_set_after_a_mapped_write_is_kept(cluster):
    set_time_after_write(cluster, "mapping[0:1] = b'X'")


def control_time_set_after_a_write_is_kept(cluster):
    set_time_after_write(cluster, "os.write(descriptor, b'X')")


# A truncating save undoes another process's acknowledged truncation.

def truncate_during_save(cluster, is_closed_first):
    save_file(cluster.a / "output", "old content")
    writer = cluster.start_process(cluster.a / "output")
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'AAAAAAAA')")
    close_result = writer.call("os.close(descriptor)") if is_closed_first else None
    truncate_result = cluster.run_script("truncate -s 2 output", check=False)
    close_result = close_result or writer.call("os.close(descriptor)")
    content = read_file(cluster.b / "output")
    expect(close_result != "ok" or truncate_result.returncode != 0 or content == "AA", f"both calls succeeded, and the file is {content!r}, expected 'AA'")


def test_truncation_during_a_truncating_save_is_kept(cluster):
    truncate_during_save(cluster, False)


def control_truncation_after_a_truncating_save_is_kept(cluster):
    truncate_during_save(cluster, True)


# A restore of fewer than 25,000 changes takes several transactions.

def restore_many_files(cluster, files_per_directory):
    local, file_count = create_local_directory(cluster), 14000
    paths = [f"{index // files_per_directory:05}/{index:05}" for index in range(file_count)]
    commit_indexes = []
    for content in ("old", "newer"):
        for path in paths:
            (local / path).parent.mkdir(exist_ok=True)
            (local / path).write_text(content)
        commit_indexes.append(cluster.run_json("import", local, "/library", "--overwrite")["commit_index"])
    cluster.run_json("restore", "/library", "--at", f"@{commit_indexes[0]}")
    first, last = (cluster.run_json("stat", f"/library/{path}")["commit_index"] for path in (paths[0], paths[-1]))
    expect(first == last, f"a restore of {file_count} files committed at @{first} and @{last}")


def test_restore_of_14000_files_in_separate_directories_is_one_transaction(cluster):
    restore_many_files(cluster, 1)


def control_restore_of_14000_files_is_one_transaction(cluster):
    restore_many_files(cluster, 1000)


# A later transfer resets the mode of a directory that an interrupted import created.

def publish_after_import(cluster, is_interrupted):
    local = create_local_directory(cluster)
    create_files(local / "first", 30000)
    create_files(local / "second", 1)
    process = start_command(cluster, "import", local / "first", "/shot")
    poll_until((cluster.a / "shot").exists)
    if is_interrupted:
        process.send_signal(signal.SIGINT)
    process.communicate(timeout=120)
    cluster.run_script(f"chmod 700 shot; $PUMALO publish {local}/second /shot")
    expect_equal(oct((cluster.b / "shot").stat().st_mode & 0o777), "0o700")


def test_publish_keeps_the_mode_of_a_directory_from_an_interrupted_import(cluster):
    publish_after_import(cluster, True)


def control_publish_keeps_the_mode_of_an_imported_directory(cluster):
    publish_after_import(cluster, False)


# One SIGTERM does not end a get whose output is blocked.

def terminate_get(cluster, is_output_read):
    (cluster.a / "texture").write_bytes(os.urandom(8 * MEBIBYTE))
    process = start_command(cluster, "get", "/texture", text=False)
    os.read(process.stdout.fileno(), 1)
    process.send_signal(signal.SIGTERM)
    if is_output_read:
        process.communicate(timeout=10)
    expect(wait_until(lambda: process.poll() is not None, 10), "get still runs 10 s after SIGTERM")


def test_sigterm_ends_a_get_with_blocked_output(cluster):
    terminate_get(cluster, False)


def control_sigterm_ends_a_get(cluster):
    terminate_get(cluster, True)


# The kernel's old ancestry refuses a valid rename.

def move_former_parent(cluster, mount):
    result = cluster.run_script(f"mkdir -p outer/inner; cd outer/inner; mv {mount}/outer/inner {mount}/; sleep 2; mv $A/outer ./outer", check=False)
    expect(result.returncode == 0, result.stderr)


def test_former_parent_moves_into_a_remotely_moved_directory(cluster):
    move_former_parent(cluster, "$B")


def control_former_parent_moves_into_a_locally_moved_directory(cluster):
    move_former_parent(cluster, "$A")


# Stat by path fails while another workstation changes the file's owner.

def stat_during_changes(cluster, change, reads=("os.stat(path)",) * 6):
    save_file(cluster.a / "scene", "content")
    loop = "import time; deadline = time.monotonic() + 30; count = 0\nwhile time.monotonic() < deadline: count += 1; "
    calls = [(cluster.start_process(cluster.a / "scene"), change)] + [(cluster.start_process(cluster.b / "scene"), read) for read in reads]
    with ThreadPoolExecutor(len(calls)) as pool:
        expect_equal(set(pool.map(lambda call: call[0].call(loop + call[1]), calls)), {"ok"})


def test_open_and_listxattr_succeed_during_remote_chowns(cluster):
    stat_during_changes(cluster, "os.chown(path, count, -1)", ("os.close(os.open(path, os.O_RDONLY))", "os.listxattr(path)") * 4)


def test_stat_succeeds_during_remote_chowns(cluster):
    stat_during_changes(cluster, "os.chown(path, count % 3, count % 2)")


def control_stat_succeeds_during_remote_chmods(cluster):
    stat_during_changes(cluster, "os.chmod(path, 0o644 + count % 2)")


# A process can never replace a name that it read and that became a symlink.

def save_after_reload(cluster, replacement):
    save_file(cluster.a / "settings", "old")
    process = cluster.start_process(cluster.a / "settings")
    process.require("open(path).read()")
    cluster.run_script(f"cd $B; printf new > shared; {replacement} shared next; mv next settings")
    results = []
    for _ in range(3):
        process.require("assert open(path).read() == 'new'; os.path.islink(path) and os.readlink(path)")
        results.append(process.call("file = open(path + '.tmp', 'w'); file.write('new'); file.close(); os.rename(path + '.tmp', path)"))
    expect_equal(results, ["ok"] * 3)


def test_save_after_a_reload_through_a_new_symlink(cluster):
    save_after_reload(cluster, "ln -s")


def control_save_after_a_reload_of_a_new_file(cluster):
    save_after_reload(cluster, "cp")


# Small differences from the promises and from mv(1).

def create_snapshots(cluster, process_count):
    with ThreadPoolExecutor(process_count) as pool:
        for index in range(990):
            cluster.run_json("snapshot", "create", f"first{index}")
        list(pool.map(lambda index: cluster.run_command("snapshot", "create", f"second{index}"), range(48)))
    expect_equal(len(cluster.run_json("snapshot", "list")), 1000)


def test_concurrent_snapshots_keep_the_limit(cluster):
    create_snapshots(cluster, 24)


def control_sequential_snapshots_keep_the_limit(cluster):
    create_snapshots(cluster, 1)


def move_symlink_onto_target(cluster, command):
    cluster.run_script(f"printf scene > v3; ln -s v3 latest; {command} latest v3 || true")
    expect_equal(read_file(cluster.b / "v3"), "scene")


def test_mv_of_a_symlink_onto_its_target_keeps_the_file(cluster):
    move_symlink_onto_target(cluster, "$PUMALO mv")


def control_system_mv_of_a_symlink_onto_its_target_keeps_the_file(cluster):
    move_symlink_onto_target(cluster, "mv")


def read_past_symlink(cluster, target):
    cluster.run_script(f"printf old > scene; ln -s {target} link; $PUMALO snapshot create one; printf new > scene")
    expect_equal(read_file(cluster.a / ".pumalo/at/one/link"), "old")


def test_absolute_symlink_with_dot_dot_stays_in_the_past(cluster):
    read_past_symlink(cluster, "$A/../peer1/scene")


def control_absolute_symlink_stays_in_the_past(cluster):
    read_past_symlink(cluster, "$A/scene")
