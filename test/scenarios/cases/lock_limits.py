"""What a lock does not guard, and what it publishes or mixes for other processes."""
from harness import expect_equal, read_file, save_file

LOCK = "lock = os.open(path + '.lock', os.O_RDWR | os.O_CREAT); fcntl.lockf(lock, fcntl.{})"


def check_mapping_beside_a_lock(cluster, takes_lock):
    path = cluster.a / "data"
    save_file(path, "1" * 8192)
    reader, locker = cluster.start_process(path), cluster.start_process(path)
    reader.require("import mmap; mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); first = mapping[0]")
    locker.require("descriptor = os.open(path, os.O_RDWR)")
    save_file(cluster.b / "data", "2" * 8192)
    if takes_lock:
        locker.call("fcntl.flock(descriptor, fcntl.LOCK_EX); os.read(descriptor, 8192)")
    expect_equal(reader.call("assert mapping[-1] == first, 'two versions'"), "ok")


def test_mapping_of_a_writable_descriptor_mixes_no_versions_after_a_lock(cluster):
    check_mapping_beside_a_lock(cluster, True)


def control_mapping_of_a_writable_descriptor_keeps_its_version(cluster):
    check_mapping_beside_a_lock(cluster, False)


def check_change_after_an_expiry(cluster, lock_type, name, code, first_code="pass"):
    save_file(cluster.a / name, "base")
    holder = cluster.start_process(cluster.a / name)
    holder.require(f"import subprocess; {first_code}; {LOCK.format(lock_type)}")
    with cluster.pause_nodes("peer1"):
        cluster.start_process(cluster.b / name).require(LOCK.format("LOCK_EX"))
    holder.call(code)
    expect_equal(read_file(cluster.c / name), "base")


def test_expired_shared_record_lock_fences_a_child(cluster):
    check_change_after_an_expiry(cluster, "LOCK_SH", "data", "subprocess.run(['dd', f'of={path}'], input=b'late', stderr=subprocess.DEVNULL)")


def test_expired_lock_fences_an_append_to_a_log(cluster):
    check_change_after_an_expiry(cluster, "LOCK_EX", "job.log", "with open(path, 'a') as log: log.write('late')")


def test_expired_lock_fences_an_append_to_an_open_log(cluster):
    check_change_after_an_expiry(cluster, "LOCK_EX", "job.log", "log.write('late'); log.close()", "log = open(path, 'a')")


def test_expired_lock_of_an_idle_database_fences_no_child(cluster):
    editor = cluster.start_process(cluster.a / "database")
    editor.require("import subprocess; connection = sqlite3.connect(path); connection.executescript('PRAGMA journal_mode=WAL; CREATE TABLE shots (name)')")
    with cluster.pause_nodes("peer1"):
        cluster.start_process(cluster.b / "database").require("fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX)")
    editor.require("subprocess.run(['dd', f'of={path}.built'], input=b'built', stderr=subprocess.DEVNULL, check=True)")


def test_sync_of_an_lmdb_process_saves_the_unsynced_commit_of_another(cluster):
    first, second = (cluster.start_process(cluster.a / "database") for _ in range(2))
    for process in first, second:
        process.require("import lmdb; environment = lmdb.open(path, sync=False)")
    first.require("with environment.begin(write=True) as transaction: transaction.put(b'key', b'value')")
    second.require("environment.sync(True)")
    reader = cluster.start_process(cluster.b / "database")
    expect_equal(reader.call("import lmdb; assert lmdb.open(path, readonly=True, lock=False).begin().get(b'key') == b'value'"), "ok")


def check_sync_beside_an_unfinished_write(cluster, shares_lock):
    path = cluster.a / "data"
    save_file(path, "oldold")
    writer, syncer = cluster.start_process(path), cluster.start_process(path)
    for process in (writer, syncer)[:1 + shares_lock]:
        process.require(LOCK.format("LOCK_SH"))
    writer.require("os.write(os.open(path, os.O_RDWR), b'new')")
    syncer.require("os.fsync(os.open(path, os.O_RDWR))")
    expect_equal(read_file(cluster.b / "data"), "oldold")


def test_sync_publishes_no_write_of_another_holder_of_a_record_lock(cluster):
    check_sync_beside_an_unfinished_write(cluster, True)


def control_sync_publishes_no_write_of_another_process(cluster):
    check_sync_beside_an_unfinished_write(cluster, False)


def check_commit_before_a_kill(cluster, journal_mode):
    process = cluster.start_process(cluster.a / "database")
    process.require("sqlite3.connect(path).executescript('CREATE TABLE shots (name)').connection.close()")
    process.require(f"connection = sqlite3.connect(path); connection.executescript('PRAGMA journal_mode={journal_mode}; "
                    "PRAGMA synchronous=OFF; PRAGMA locking_mode=EXCLUSIVE; INSERT INTO shots VALUES (1)')")
    process.popen.kill()
    process.popen.wait()
    result = cluster.start_process(cluster.b / "database").call("assert sqlite3.connect(path, 60).execute('SELECT * FROM shots').fetchall(), 'no row'")
    expect_equal(result, "ok")


def test_sqlite_commit_without_a_journal_file_survives_a_kill(cluster):
    check_commit_before_a_kill(cluster, "MEMORY")


def control_sqlite_commit_with_a_journal_file_survives_a_kill(cluster):
    check_commit_before_a_kill(cluster, "TRUNCATE")


def test_kill_within_a_first_commit_without_a_journal_file_publishes_nothing(cluster):
    """These are the first calls of a commit."""
    cluster.run_script("sqlite3 database 'CREATE TABLE shots (name)'")
    saved, process = (cluster.b / "database").read_bytes(), cluster.start_process(cluster.a / "database")
    process.require("descriptor = os.open(path, os.O_RDWR); fcntl.lockf(descriptor, fcntl.LOCK_EX, 512, 1 << 30); page = bytearray(os.read(descriptor, 4096)); page[27] += 1")
    process.call("import time; os.pwrite(descriptor, page, 0); time.sleep(1.2); os.kill(os.getpid(), 9)")
    process.popen.wait()
    expect_equal((cluster.b / "database").read_bytes(), saved)


def test_kill_within_a_later_commit_without_a_journal_file_publishes_no_part_of_it(cluster):
    """These are the calls of one commit, and the first of another. Each sets the last byte of both pages."""
    cluster.run_script("sqlite3 database 'CREATE TABLE shots (name)'")
    process = cluster.start_process(cluster.a / "database")
    process.require("descriptor = os.open(path, os.O_RDWR); fcntl.lockf(descriptor, fcntl.LOCK_EX, 512, 1 << 30); pages = os.read(descriptor, 8192)")
    process.require("for offset, value in (0, b'1'), (4096, b'1'), (0, b'2'): os.pwrite(descriptor, pages[offset:offset + 4095] + value, offset)")
    process.popen.kill()
    process.popen.wait()
    expect_equal((cluster.b / "database").read_bytes()[4095::4096], b"11")


def test_workers_of_two_users_update_a_file_under_a_record_lock(cluster):
    cluster.run_script("printf 0 >counter; touch counter.lock; chmod 666 counter counter.lock")
    processes = [cluster.start_process(cluster.a / "counter", user_id) for user_id in (2001, 2002)]
    for process in processes:
        process.require("import concurrent.futures; pool = concurrent.futures.ThreadPoolExecutor(1); descriptor = os.open(path, os.O_RDWR)")
    for process in processes * 2:
        process.require(f"{LOCK.format('LOCK_EX')}; value = b'%d' % (int(os.pread(descriptor, 1, 0)) + 1)")
        process.require("pool.submit(os.pwrite, descriptor, value, 0).result(); fcntl.lockf(lock, fcntl.LOCK_UN)")
    expect_equal(([process.call("os.close(descriptor)") for process in processes], read_file(cluster.b / "counter")), (["ok", "ok"], "4"))
