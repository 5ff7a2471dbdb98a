"""Paths with ".." in moved directories, and processes that are mistaken for heirs of a lock."""
import os
import subprocess
import time

from harness import expect, expect_equal, read_file


def enter_job(cluster):
    """Returns a process in queued/job. Each possible parent has its own name in the file `name`."""
    cluster.run_script("""mkdir -p queued/job queued/other running done; ln -s . queued/job/self; ln -s ../name queued/job/link
        for name in queued running done; do printf $name >$name/name; done; cp /bin/true queued/tool""")
    worker = cluster.start_process(cluster.a)
    worker.require("os.chdir(path + '/queued/job')")
    return worker


def expect_parent_or_stale(worker, parent_name):
    for name in "../name", "self/../name", "link", "/proc/self/cwd/../name":
        result = worker.call(f"text = open({name!r}).read(); assert text == {parent_name!r}, text")
        expect(result in ("ok", "ESTALE"), f"{name}: {result}")
    for code in "import subprocess; subprocess.call('../tool')", "os.truncate('../tool', 0)":
        result = worker.call(code)
        expect(result in ("ENOENT", "ESTALE"), f"{code}: {result}")
    expect_equal(worker.call("os.lstat('link'); os.readlink('link'); os.stat('self/self'); os.unlink('link')"), "ok")


def test_parent_after_a_remote_move_and_its_own_rename(cluster):
    worker = enter_job(cluster)
    cluster.run_script("mv $B/queued/job $B/running/")
    worker.require("os.rename(path + '/running/job', path + '/done/job')")
    expect_equal(worker.call("assert open('../name').read() == 'done' and os.getcwd() == path + '/done/job'"), "ok")


def test_parent_after_a_rename_of_two_remotely_moved_directories(cluster):
    """The kernel repeats the rename only once, so it keeps the old entry of the second directory."""
    worker = enter_job(cluster)
    cluster.run_script("mv $B/queued/job $B/running/; mv $B/queued/other $B/done/")
    expect_equal(worker.call("os.rename(path + '/done/other', path + '/running/job')"), "ENOTEMPTY")
    expect_parent_or_stale(worker, "running")


def test_parent_after_a_remote_move_and_a_rename_of_its_successor(cluster):
    worker = enter_job(cluster)
    cluster.run_script("mv $B/queued/job $B/done/; mkdir queued/job; mv queued/job done/successor")
    expect_parent_or_stale(worker, "done")


def check_inner_parent(cluster, moves):
    """The path ../header never leaves the moved directory, so no move may affect it."""
    cluster.run_script("mkdir -p queued/job/build running/other done; printf header >queued/job/header")
    builder = cluster.start_process(cluster.a / "queued/job/build")
    builder.require("os.chdir(path); os.stat('../header')")
    cluster.run_script(moves)
    results = []
    for delay in 0, 6:
        time.sleep(delay)
        results.append(builder.call("assert open('../header').read() == 'header'"))
    expect_equal(results, ["ok", "ok"])


def test_inner_parent_after_a_remote_move_and_a_local_mv(cluster):
    check_inner_parent(cluster, "mv $B/queued/job $B/running/; mv running/job done/")


def test_inner_parent_after_a_remote_move_and_a_local_move_of_a_file(cluster):
    check_inner_parent(cluster, "mv $B/queued/job $B/running/; touch x; mv x running/job/")


def test_inner_parent_after_a_rename_of_two_remotely_moved_directories(cluster):
    check_inner_parent(cluster, "mkdir other; mv $B/queued/job $B/running/; mv $B/other $B/done/; ! mv -T done/other running/job")


def control_inner_parent_after_a_remote_move(cluster):
    check_inner_parent(cluster, "mv $B/queued/job $B/running/")


def count_errors_during_local_moves(cluster, move_count, path="../header"):
    cluster.run_script("mkdir -p queued/job/build running; touch queued/job/header queued/name running/name")
    mover = subprocess.Popen(["python3", "-c", f"""import os, time
time.sleep(1)
for _ in range({move_count}): os.rename('queued/job', 'running/job'); os.rename('running/job', 'queued/job')"""], cwd=cluster.a)
    directory, error_count = os.open(cluster.a / "queued/job/build", os.O_RDONLY), 0
    while mover.poll() is None:
        try:
            os.stat(path, dir_fd=directory)
        except OSError:
            error_count += 1
    os.close(directory)
    return error_count


def test_inner_parent_during_local_moves(cluster):
    expect_equal(count_errors_during_local_moves(cluster, 500), 0)


def test_outer_parent_during_local_moves(cluster):
    expect_equal(count_errors_during_local_moves(cluster, 500, "../../name"), 0)


def control_inner_parent_without_moves(cluster):
    expect_equal(count_errors_during_local_moves(cluster, 0), 0)


def check_unlock_beside_a_writer(cluster, has_lock_file_open):
    cluster.run_script("printf old >frame; touch lock")
    writer, holder = cluster.start_process(cluster.a / "frame"), cluster.start_process(cluster.a / "lock")
    if has_lock_file_open:
        writer.require(f"lock = os.open({str(cluster.a / 'lock')!r}, os.O_WRONLY)")
    # These are the calls of a shell's `exec 9>lock; flock 9`.
    holder.require("import subprocess; d = os.open(path, os.O_WRONLY); subprocess.run(['flock', str(d)], pass_fds=[d], check=True)")
    writer.require("d = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(d, b'half')")
    holder.require("os.close(d)")
    cluster.run_script("flock $B/lock true")
    writer.popen.kill()
    writer.popen.wait()
    expect_equal(read_file(cluster.b / "frame"), "old")


def test_unlock_publishes_nothing_of_another_opener_of_the_lock_file(cluster):
    check_unlock_beside_a_writer(cluster, True)


def control_unlock_publishes_nothing_of_an_unrelated_writer(cluster):
    check_unlock_beside_a_writer(cluster, False)


def check_lost_lock_beside_a_writer(cluster, has_lock_file_open):
    cluster.run_script("touch lock")
    writer, holder = cluster.start_process(cluster.a / "frame"), cluster.start_process(cluster.a / "lock")
    if has_lock_file_open:
        writer.require(f"lock = os.open({str(cluster.a / 'lock')!r}, os.O_WRONLY)")
    holder.require("import subprocess; d = os.open(path, os.O_WRONLY); subprocess.run(['flock', str(d)], pass_fds=[d], check=True)")
    writer.require("with open(path, 'w') as file: file.write('first')")
    writer.require("if 'lock' in globals(): os.close(lock)")
    with cluster.pause_nodes("peer1"):
        subprocess.run(["flock", cluster.b / "lock", "true"], check=True, timeout=60)
    time.sleep(2)
    expect_equal(writer.call("with open(path, 'w') as file: file.write('second')"), "ok")


def test_lost_lock_does_not_fence_a_former_opener_of_the_lock_file(cluster):
    check_lost_lock_beside_a_writer(cluster, True)


def control_lost_lock_does_not_fence_an_unrelated_writer(cluster):
    check_lost_lock_beside_a_writer(cluster, False)


def check_stale_save_beside_a_lock(cluster, has_lock_file_open):
    cluster.run_script("printf old >table; touch lock; chmod 666 table lock")
    editor, holder = (cluster.start_process(cluster.a, user_id) for user_id in (2001, 2002))
    if has_lock_file_open:
        editor.require("lock = os.open(path + '/lock', os.O_WRONLY)")
    editor.require("d = os.open(path + '/table', os.O_RDWR); os.read(d, 9)")
    holder.require("import subprocess; lock = os.open(path + '/lock', os.O_WRONLY); subprocess.run(['flock', str(lock)], pass_fds=[lock], check=True)")
    editor.require("open(path + '/notes', 'w').close()")
    holder.require("d = os.open(path + '/table', os.O_RDWR); os.write(d, b'new'); os.close(d); os.close(lock)")
    result = editor.call("os.pwrite(d, b'OLD', 0); os.close(d)")
    expect_equal((result, read_file(cluster.b / "table"), "table" in cluster.run_command("conflicts").stdout), ("ESTALE", "new", True))


def test_stale_save_of_another_opener_of_the_lock_file_is_refused(cluster):
    check_stale_save_beside_a_lock(cluster, True)


def control_stale_save_beside_a_lock_is_refused(cluster):
    check_stale_save_beside_a_lock(cluster, False)
