"""Mapped writes beside other openers, and the death of one of several writers."""
import subprocess
import sys
import time

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until

MAP_FILE = "import mmap; descriptor = os.open(path, os.O_RDWR); mapping = mmap.mmap(descriptor, 0)"


def create_shared_file(cluster, name="data", text="aaaa"):
    path = cluster.a / name
    save_file(path, text)
    path.chmod(0o666)
    return path


def kill_process(process):
    process.popen.kill()
    process.popen.wait()
    time.sleep(0.5)  # The release of a mapping is asynchronous.


def check_stale_save_after_a_mapped_save(cluster, open_mode):
    path = create_shared_file(cluster)
    editor, mapper = cluster.start_process(path, 1001), cluster.start_process(path, 1002)
    editor.require(f"file = open(path, {open_mode!r}); content = file.read()")
    mapper.require(MAP_FILE + "; mapping[:2] = b'BB'")
    editor.require("file.close()")
    mapper.require("mapping.flush(); mapping.close(); os.close(descriptor)")
    expect_equal(read_file(cluster.b / path.name), "BBaa")
    result = editor.call("file = open(path, 'wb'); file.write(content[:3] + b'A'); file.close()")
    expect_equal((result, read_file(cluster.b / path.name)), ("ESTALE", "BBaa"))


def test_save_is_stale_after_a_read_write_close_beside_another_users_mapping(cluster):
    check_stale_save_after_a_mapped_save(cluster, "r+b")


def control_save_is_stale_after_a_read_only_close_beside_another_users_mapping(cluster):
    check_stale_save_after_a_mapped_save(cluster, "rb")


def check_only_writer_is_not_refused(cluster, open_mode):
    path = create_shared_file(cluster)
    reader, mapper = cluster.start_process(path, 1001), cluster.start_process(path, 1002)
    mapper.require(MAP_FILE + "; mapping[:2] = b'BB'")
    reader.require(f"open(path, {open_mode!r}).close()")
    mapper.require("mapping.flush()")
    result = mapper.call("os.pwrite(descriptor, b'C', 3); os.fsync(descriptor)")
    expect_equal((result, read_file(cluster.b / path.name)), ("ok", "BBaC"))


def test_only_writer_is_not_refused_after_another_users_read_write_close(cluster):
    check_only_writer_is_not_refused(cluster, "r+b")


def control_only_writer_is_not_refused_after_another_users_read_only_close(cluster):
    check_only_writer_is_not_refused(cluster, "rb")


def check_killed_mapper_publishes_nothing(cluster, open_flags):
    path = create_shared_file(cluster)
    opener, mapper = cluster.start_process(path, 1001), cluster.start_process(path, 1002)
    opener.require(f"descriptor = os.open(path, {open_flags})")
    mapper.require(MAP_FILE + "; mapping[:2] = b'BB'")
    kill_process(mapper)
    opener.require("os.close(descriptor)")
    time.sleep(0.5)
    expect_equal(read_file(cluster.b / path.name), "aaaa")


def test_opener_without_a_mapping_does_not_publish_a_killed_mapper(cluster):
    check_killed_mapper_publishes_nothing(cluster, "os.O_RDWR")


def control_read_only_opener_does_not_publish_a_killed_mapper(cluster):
    check_killed_mapper_publishes_nothing(cluster, "os.O_RDONLY")


def check_mapped_save_is_one_version(cluster, has_idle_opener):
    path = create_shared_file(cluster)
    opener, mapper = cluster.start_process(path), cluster.start_process(path)
    if has_idle_opener:
        opener.require("descriptor = os.open(path, os.O_RDWR)")
    count_versions = lambda: len(cluster.run_command("log", cluster.b / path.name).stdout.splitlines())
    previous_count = count_versions()
    mapper.require("import mmap; descriptor = os.open(path, os.O_RDWR | os.O_TRUNC); os.ftruncate(descriptor, 8)")
    mapper.require("mapping = mmap.mmap(descriptor, 0); mapping[:] = b'complete'; mapping.close(); os.close(descriptor)")
    rows = cluster.run_command("log", cluster.b / path.name).stdout.splitlines()[1:1 + count_versions() - previous_count]
    expect_equal([(cluster.b / ".pumalo/versions" / row.split()[-1]).read_bytes() for row in rows], [b"complete"])


def test_mapped_save_beside_an_idle_opener_publishes_no_zeros(cluster):
    check_mapped_save_is_one_version(cluster, True)


def control_mapped_save_alone_publishes_no_zeros(cluster):
    check_mapped_save_is_one_version(cluster, False)


CRASHING_JOB = """
import os, signal, sys
os.write(1, b"row 1;")
job_reader, job_writer = os.pipe()
ready_reader, ready_writer = os.pipe()
if os.fork() == 0:
    os.close(job_writer)
    os.write(1, sys.argv[1].encode()) if sys.argv[1] else None
    os.write(ready_writer, b".")
    os.read(job_reader, 1)
    os._exit(0)
os.read(ready_reader, 1)
os.write(1, b"row 2;ro")
os.kill(os.getpid(), signal.SIGKILL)
"""


def check_killed_job_publishes_nothing(cluster, helper_output):
    path = create_shared_file(cluster, text="complete")
    (cluster.directory / "job.py").write_text(CRASHING_JOB)
    cluster.run_script(f"{sys.executable} {cluster.directory}/job.py '{helper_output}' > {path.name}", check=False)
    time.sleep(1)
    expect_equal(read_file(cluster.b / path.name), "complete")


def test_killed_job_publishes_nothing_when_its_helper_has_printed(cluster):
    check_killed_job_publishes_nothing(cluster, "helper;")


def control_killed_job_publishes_nothing_when_its_helper_is_silent(cluster):
    check_killed_job_publishes_nothing(cluster, "")


def check_parent_keeps_mapped_writes(cluster, child_code):
    path = create_shared_file(cluster)
    parent = cluster.start_process(path)
    parent.require(MAP_FILE + f"""
import time
child_id = os.fork()
if child_id == 0:
    {child_code}; time.sleep(10); os._exit(0)
time.sleep(0.3); mapping[:2] = b'PP'; os.kill(child_id, 15); os.waitpid(child_id, 0)""")
    expect_equal((parent.call("mapping.flush()"), read_file(cluster.b / path.name)[:2]), ("ok", "PP"))


def test_parent_keeps_mapped_writes_when_its_writing_child_is_terminated(cluster):
    check_parent_keeps_mapped_writes(cluster, "os.pwrite(descriptor, b'K', 3)")


def control_parent_keeps_mapped_writes_when_its_idle_child_is_terminated(cluster):
    check_parent_keeps_mapped_writes(cluster, "pass")


def check_close_of_a_spawned_mapper_saves(cluster, descriptor_expression):
    path = create_shared_file(cluster)
    parent = cluster.start_process(path)
    child_code = f"import mmap, os, sys; d = {descriptor_expression}; m = mmap.mmap(d, 0); m[:2] = b'CC'; m.close(); os.close(d)"
    parent.require("import subprocess; descriptor = os.open(path, os.O_RDWR)")
    parent.require(f"subprocess.run([sys.executable, '-c', {child_code!r}, str(descriptor), path], pass_fds=[descriptor], check=True)")
    expect_equal(read_file(cluster.b / path.name), "CCaa")


def test_close_saves_the_mapped_writes_of_a_program_that_inherited_the_descriptor(cluster):
    check_close_of_a_spawned_mapper_saves(cluster, "int(sys.argv[1])")


def control_close_saves_the_mapped_writes_of_a_program_that_opened_the_file(cluster):
    check_close_of_a_spawned_mapper_saves(cluster, "os.open(sys.argv[2], os.O_RDWR)")


def check_mapper_after_write_back(cluster, failing_calls, is_killed=True):
    """Without pidfd_open the peer is as before Linux 6.15, and without sendto it has no process connector. strace also delays the release."""
    injection = ["-e", f"inject={failing_calls}:error=ENOSYS"] if failing_calls else []
    tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=pidfd_open,sendto", *injection, "-p", str(cluster.get_node("peer1")["pid"])],
                              stderr=subprocess.PIPE, text=True)
    try:
        if "attached" not in (line := tracer.stderr.readline()):
            raise RuntimeError(f"strace did not attach: {line}")
        for index in range(5):
            save_file(cluster.b / f"f{index}", "whole")
            mapper = cluster.start_process(cluster.a / f"f{index}")
            mapper.require("import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; descriptor = os.open(path, os.O_RDWR)")
            mapper.require("address = libc.mmap(0, 5, 3, 1, descriptor, 0); os.close(descriptor); ctypes.memset(address, 65, 2)")
            run_shell(f"cat {cluster.a}/f{index}")  # Its close makes the kernel write the page back.
            if is_killed:
                kill_process(mapper)
            else:
                mapper.popen.communicate()
            wait_until(lambda: read_file(cluster.b / f"f{index}") != "whole" or len(cluster.run_json("conflicts", "/")) > index, 20)
            expect_equal(read_file(cluster.b / f"f{index}"), "whole" if is_killed else "AAole")
    finally:
        tracer.terminate()
        tracer.communicate()


def test_killed_mapper_publishes_nothing_without_an_exit_status(cluster):
    check_mapper_after_write_back(cluster, "pidfd_open,sendto")


def test_killed_mapper_publishes_nothing_without_a_pidfd(cluster):
    check_mapper_after_write_back(cluster, "pidfd_open")


def test_exiting_mapper_publishes_its_writes_without_a_pidfd(cluster):
    check_mapper_after_write_back(cluster, "pidfd_open", is_killed=False)


def control_killed_mapper_publishes_nothing_with_an_exit_status(cluster):
    check_mapper_after_write_back(cluster, "")


OPEN_LMDB = """
import lmdb
environment = lmdb.open(path, map_size=1 << 24, **{options!r})
def put_key(key):
    with environment.begin(write=True) as transaction: transaction.put(key, key * 50)
def check_keys(*expected):
    with environment.begin() as transaction: keys = [key for key, _ in transaction.cursor()]
    assert set(expected) <= set(keys), keys
"""


def open_lmdb(cluster, path, **options):
    process = cluster.start_process(path)
    process.require(OPEN_LMDB.format(options=options))
    return process


def check_lmdb_keeps_synced_commits(cluster, is_reader_read_only):
    path = cluster.a / "database"
    writer = open_lmdb(cluster, path, sync=False)
    writer.require("put_key(b'synced'); environment.sync(True)")
    open_lmdb(cluster, path, readonly=is_reader_read_only).require("check_keys(b'synced')")
    writer.require("put_key(b'unsynced')")
    kill_process(writer)
    successor = open_lmdb(cluster, path)
    successor.require("put_key(b'later'); put_key(b'last'); environment.close()")
    expect_equal(open_lmdb(cluster, cluster.b / path.name, readonly=True, lock=False).call("check_keys(b'synced', b'later')"), "ok")


def test_lmdb_keeps_synced_commits_when_its_writer_is_killed_beside_a_read_only_process(cluster):
    check_lmdb_keeps_synced_commits(cluster, True)


def control_lmdb_keeps_synced_commits_when_its_writer_is_killed_beside_a_read_write_process(cluster):
    check_lmdb_keeps_synced_commits(cluster, False)


def check_lmdb_reader_follows_commits(cluster, is_reader_read_only):
    path = cluster.a / "database"
    writer = open_lmdb(cluster, path, writemap=True)
    writer.require("put_key(b'first')")
    reader = open_lmdb(cluster, path, readonly=is_reader_read_only, writemap=not is_reader_read_only)
    writer.require("transaction = environment.begin(write=True); transaction.put(b'aborted', bytes(9000))")
    kill_process(writer)
    open_lmdb(cluster, path, writemap=True).require("put_key(b'second')")
    expect_equal(reader.call("check_keys(b'first', b'second')"), "ok")


def test_read_only_lmdb_process_sees_commits_after_a_writer_was_killed(cluster):
    check_lmdb_reader_follows_commits(cluster, True)


def control_read_write_lmdb_process_sees_commits_after_a_writer_was_killed(cluster):
    check_lmdb_reader_follows_commits(cluster, False)


def check_second_open_of_a_connection(cluster, user_id):
    """Makes the calls of mdb_env_open, with a commit between its two opens of the data file."""
    path = cluster.a / "database"
    cluster.start_process(path).require("import lmdb; os.umask(0); lmdb.open(path, mode=0o777).close()")
    writer, opener = cluster.start_process(path, user_id), cluster.start_process(path, 1001)
    writer.require(OPEN_LMDB.format(options={}))
    opener.require("lock = os.open(path + '/lock.mdb', os.O_RDWR); fcntl.lockf(lock, fcntl.LOCK_SH, 1)")
    opener.require("data = os.open(path + '/data.mdb', os.O_RDWR); os.pread(data, 100, 0)")
    writer.require("put_key(b'first')")
    expect_equal(opener.call("os.open(path + '/data.mdb', os.O_WRONLY | os.O_DSYNC)"), "ok")


def test_lmdb_opens_while_another_user_commits(cluster):
    check_second_open_of_a_connection(cluster, 1002)


def control_lmdb_opens_while_the_same_user_commits(cluster):
    check_second_open_of_a_connection(cluster, 1001)


def start_outdated_reader(cluster, read_code="content = open(path, 'rb').read()"):
    path = create_shared_file(cluster)
    reader = cluster.start_process(path, 1001)
    reader.require(read_code)
    save_file(cluster.b / path.name, "colleague")
    return path, reader


def check_mapped_reload_allows_a_save(cluster, has_other_reader):
    path, editor = start_outdated_reader(cluster)
    editor.require("import mmap; descriptor = os.open(path, os.O_RDONLY); mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)")
    if has_other_reader:
        read_file(path)
    editor.require("content = mapping[:]; mapping.close(); os.close(descriptor)")
    result = editor.call("file = open(path, 'wb'); file.write(content + b'!'); file.close()")
    expect_equal((result, read_file(cluster.b / path.name)), ("ok", "colleague!"))


def test_reload_through_a_mapping_allows_a_save_when_another_process_has_cached_the_pages(cluster):
    check_mapped_reload_allows_a_save(cluster, True)


def control_reload_through_a_mapping_allows_a_save(cluster):
    check_mapped_reload_allows_a_save(cluster, False)


def check_writers_that_never_read_are_accepted(cluster, open_flags):
    path = create_shared_file(cluster)
    writers = [cluster.start_process(mount / path.name) for mount in (cluster.a, cluster.b)]
    code = f"descriptor = os.open(path, {open_flags}); os.ftruncate(descriptor, 0); os.write(descriptor, b'status'); os.close(descriptor)"
    expect_equal([writer.call(code) for writer in writers * 3], ["ok"] * 6)


def test_read_write_openers_that_never_read_can_rewrite_a_file_in_turn(cluster):
    check_writers_that_never_read_are_accepted(cluster, "os.O_RDWR")


def control_write_only_openers_can_rewrite_a_file_in_turn(cluster):
    check_writers_that_never_read_are_accepted(cluster, "os.O_WRONLY")


def check_stale_save_after_a_lock_is_not_silent(cluster, has_other_reader):
    path, editor = start_outdated_reader(cluster, "descriptor = os.open(path, os.O_RDWR); content = os.read(descriptor, 99)")
    editor.require("fcntl.flock(descriptor, fcntl.LOCK_SH); fcntl.flock(descriptor, fcntl.LOCK_UN)")
    if has_other_reader:
        run_shell(f"cat '{path}'", 1002)
    result = editor.call("os.ftruncate(descriptor, 0); os.pwrite(descriptor, content + b'!', 0); os.close(descriptor)")
    expect(result == "ESTALE" or cluster.run_json("conflicts"), "the stale save succeeded, and no conflict is listed")


def test_another_users_read_after_an_unlock_does_not_hide_a_stale_save(cluster):
    check_stale_save_after_a_lock_is_not_silent(cluster, True)


def control_stale_save_after_an_unlock_is_not_silent(cluster):
    check_stale_save_after_a_lock_is_not_silent(cluster, False)


def check_stale_save_by_backup_is_not_silent(cluster, move_code):
    _, editor = start_outdated_reader(cluster)
    result = editor.call(f"import subprocess; {move_code}; file = open(path, 'wb'); file.write(content); file.close()")
    expect(result == "ESTALE" or cluster.run_json("conflicts"), "the stale save succeeded, and no conflict is listed")


def test_stale_save_is_not_silent_when_a_child_moves_the_file_aside(cluster):
    cluster.a.chmod(0o777)
    check_stale_save_by_backup_is_not_silent(cluster, "subprocess.run(['mv', path, path + '~'], check=True)")


def control_stale_save_is_not_silent_when_the_reader_moves_the_file_aside(cluster):
    cluster.a.chmod(0o777)
    check_stale_save_by_backup_is_not_silent(cluster, "os.rename(path, path + '~')")


def check_merged_save_is_not_listed(cluster, is_refused_first):
    cluster.a.chmod(0o777)
    _, editor = start_outdated_reader(cluster)
    if is_refused_first:
        expect_equal(editor.call("os.rename(path, path + '~')"), "ESTALE")
    editor.require("content = open(path, 'rb').read(); os.rename(path, path + '~'); file = open(path, 'wb'); file.write(content + b'!'); file.close()")
    expect_equal([conflict["reason"] for conflict in cluster.run_json("conflicts")], [])


def test_reload_after_a_refused_rename_gives_no_conflict(cluster):
    check_merged_save_is_not_listed(cluster, True)


def control_reload_before_a_rename_gives_no_conflict(cluster):
    check_merged_save_is_not_listed(cluster, False)


def start_two_writers(cluster):
    path = create_shared_file(cluster)
    writers = [cluster.start_process(path) for _ in range(2)]
    for writer in writers:
        writer.require("descriptor = os.open(path, os.O_RDWR)")
    return path, *writers


def check_truncated_bytes_stay_removed(cluster, extension_code):
    path, writer, truncator = start_two_writers(cluster)
    writer.require("os.pwrite(descriptor, b'WWWW', 0)")
    truncator.require("os.ftruncate(descriptor, 2)")
    writer.require(extension_code)
    truncator.require("os.close(descriptor)")
    writer.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / path.name), "WW\0\0\0\0")


def test_fallocate_does_not_restore_bytes_that_another_process_has_truncated(cluster):
    check_truncated_bytes_stay_removed(cluster, "os.posix_fallocate(descriptor, 2, 4)")


def control_write_does_not_restore_bytes_that_another_process_has_truncated(cluster):
    check_truncated_bytes_stay_removed(cluster, "os.pwrite(descriptor, bytes(4), 2)")


def check_earlier_truncation_keeps_a_later_save(cluster, later_code):
    path, earlier, later = start_two_writers(cluster)
    earlier.require("os.ftruncate(descriptor, 0)")
    later.require(later_code + "os.pwrite(descriptor, b'saved', 0); os.close(descriptor)")
    earlier.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / path.name), "saved")


def test_close_after_an_earlier_truncation_keeps_a_later_truncating_save(cluster):
    check_earlier_truncation_keeps_a_later_save(cluster, "os.ftruncate(descriptor, 0); ")


def control_close_after_an_earlier_truncation_keeps_a_later_write(cluster):
    check_earlier_truncation_keeps_a_later_save(cluster, "")
