"""Real programs on the mount: SQLite, LMDB, make, cp and job scripts. The LMDB cases need Debian's python3-lmdb."""
import contextlib
import os
import signal
import subprocess
import sys
import time

from harness import expect, expect_equal

ARTIST, COLLEAGUE = 2001, 2002


def create_file(path, data):
    path.write_bytes(data)
    path.chmod(0o666)
    return path


def end_process(process, is_killed):
    """Ends the process by SIGKILL or by a normal exit. It is reaped only after its handles were released."""
    if is_killed:
        os.kill(process.popen.pid, signal.SIGKILL)
    else:
        process.popen.stdin.close()
    time.sleep(0.5)
    process.popen.wait()


# SQLite in WAL mode on one workstation.

def connect_to_database(cluster):
    process = cluster.start_process(cluster.a / "jobs.db")
    process.require("connection = sqlite3.connect(path, isolation_level=None); connection.execute('pragma synchronous=full')")
    return process


def check_wal_checkpoint(cluster, checkpoint_mode, row_sizes, later_row_sizes):
    """A second connection checkpoints, the service commits row_sizes, the second closes, the service commits later_row_sizes, a third inserts."""
    import sqlite3
    insert = "connection.execute('insert into frames values (randomblob({}))')"
    service = connect_to_database(cluster)
    service.require("connection.executescript('pragma journal_mode=wal; create table frames(data)')")
    service.require(insert.format(60_000))
    maintenance = connect_to_database(cluster)
    maintenance.require(f"connection.execute('pragma wal_checkpoint({checkpoint_mode})').fetchall()")
    for row_size in row_sizes:
        service.require(insert.format(row_size))
    maintenance.require("connection.close()")
    for row_size in later_row_sizes:
        service.require(insert.format(row_size))
    newcomer = cluster.start_process(cluster.a / "jobs.db")
    newcomer.require("connection = sqlite3.connect(path, isolation_level=None)")
    newcomer_result = newcomer.call(insert.format(100))
    for process in (service, newcomer):
        process.require("connection.close()")
    with contextlib.closing(sqlite3.connect(cluster.b / "jobs.db")) as connection:
        try:
            outcome = connection.execute("select count(*) from frames").fetchone()[0]
        except sqlite3.DatabaseError as error:
            outcome = str(error)
    expected_count = len(row_sizes) + len(later_row_sizes) + 2
    expect((outcome, newcomer_result) == (expected_count, "ok"), f"expected {expected_count} rows, got {outcome!r}; the third connection's insert: {newcomer_result}")


def test_sqlite_wal_keeps_commits_after_a_truncating_checkpoint(cluster):
    check_wal_checkpoint(cluster, "truncate", [100], [])


def test_sqlite_wal_database_stays_valid_after_a_truncating_checkpoint(cluster):
    check_wal_checkpoint(cluster, "truncate", [60_000, 60_000], [100])


def control_sqlite_wal_keeps_commits_after_a_restarting_checkpoint(cluster):
    check_wal_checkpoint(cluster, "restart", [60_000, 60_000], [100])


# Several writers of one file on one workstation.

TILE_JOB_SOURCE = """
import concurrent.futures, sys
TILE_SIZE = 65536
def write_tile(index):
    with open("image.raw", "r+b") as file:
        file.seek(index * TILE_SIZE)
        file.write(b"x" * TILE_SIZE)
with open("image.raw", "wb") as output:
    output.truncate(4 * TILE_SIZE)
    if sys.argv[2] == "close_first":
        output.close()
    with getattr(concurrent.futures, sys.argv[1])(4) as executor:
        list(executor.map(write_tile, range(4)))
"""


def check_tiles_are_kept(cluster, executor_name, close_order):
    """A program creates and sizes its output. Each worker opens it, writes one tile and closes it."""
    (cluster.directory / "job.py").write_text(TILE_JOB_SOURCE)
    cluster.run_script(f"{sys.executable} {cluster.directory}/job.py {executor_name} {close_order}")
    data = (cluster.b / "image.raw").read_bytes()
    expect(data == b"x" * 4 * 65536, f"{data.count(0)} of {len(data)} bytes are zero; conflicts: {cluster.run_json('conflicts', cluster.b)}")


def test_close_of_the_creator_keeps_tiles_of_worker_processes(cluster):
    check_tiles_are_kept(cluster, "ProcessPoolExecutor", "close_last")


def test_close_of_the_creator_keeps_tiles_of_worker_threads(cluster):
    check_tiles_are_kept(cluster, "ThreadPoolExecutor", "close_last")


def control_tiles_are_kept_if_the_creator_closes_first(cluster):
    check_tiles_are_kept(cluster, "ProcessPoolExecutor", "close_first")


def check_strided_writer_keeps_gaps(cluster, write_count):
    """One process writes the even bytes. Meanwhile another saves byte 1, which the first never writes."""
    path = create_file(cluster.a / "volume.raw", bytes(600_000))
    strided, other = cluster.start_process(path), cluster.start_process(path)
    strided.require("descriptor = os.open(path, os.O_WRONLY); os.pwrite(descriptor, b'a', 0)")
    other.require("descriptor = os.open(path, os.O_WRONLY); os.pwrite(descriptor, b'B', 1); os.fsync(descriptor); os.close(descriptor)")
    strided.require(f"[os.pwrite(descriptor, b'a', 2 * index) for index in range({write_count})]; os.close(descriptor)")
    expect_equal((cluster.b / "volume.raw").read_bytes()[:3], b"aBa")


def test_many_strided_writes_keep_the_bytes_between_them(cluster):
    check_strided_writer_keeps_gaps(cluster, 263_000)


def control_fewer_strided_writes_keep_the_bytes_between_them(cluster):
    check_strided_writer_keeps_gaps(cluster, 262_000)


def check_append_is_kept(cluster, has_second_writer):
    """An append is synced while one process, or two, have unsaved writes in place."""
    path = create_file(cluster.a / "table.txt", b"one\n")
    writers = [cluster.start_process(path) for _ in range(1 + has_second_writer)]
    for writer, arguments in zip(writers, ("b'two two two\\n', 4", "b'o', 0")):
        writer.require(f"descriptor = os.open(path, os.O_RDWR); os.pwrite(descriptor, {arguments})")
    cluster.run_script("echo appended | dd of=table.txt oflag=append conv=notrunc,fsync status=none")
    for writer in reversed(writers):
        writer.require("os.close(descriptor)")
    expect_equal((cluster.b / "table.txt").read_text(), "one\ntwo two two\nappended\n")


def test_append_survives_the_close_of_two_writers(cluster):
    check_append_is_kept(cluster, has_second_writer=True)


def control_append_survives_the_close_of_one_writer(cluster):
    check_append_is_kept(cluster, has_second_writer=False)


# Locks.

COUNTER_SOURCE = """
import fcntl, os, sys
lock = os.open("counter.lock", os.O_RDWR)
fcntl.lockf(lock, fcntl.LOCK_EX)
counter = os.open("counter", os.O_RDWR)
number = int(os.read(counter, 100)) + 1
os.pwrite(counter, b"%d" % number, 0)
if sys.argv[1] == "close":
    os.close(counter)
os.write(1, b"%d\\n" % number)
"""


def check_version_numbers_are_unique(cluster, ending):
    """Each run takes the next version number under a lock, and exits with 0. The exit releases the lock."""
    (cluster.directory / "next_version.py").write_text(COUNTER_SOURCE)
    numbers = cluster.run_script(f"""echo 0 > counter; touch counter.lock
        for mount in $A $B {cluster.c}; do
            (cd $mount; for run in $(seq 60); do {sys.executable} -IS {cluster.directory}/next_version.py {ending}; done) &
        done; wait""").stdout.split()
    expect_equal({"runs": len(numbers), "distinct": len(set(numbers))}, {"runs": 180, "distinct": 180})


def test_exit_saves_a_guarded_file_before_it_releases_the_lock(cluster):
    check_version_numbers_are_unique(cluster, "exit")


def control_guarded_file_is_closed_before_the_exit(cluster):
    check_version_numbers_are_unique(cluster, "close")


def check_removed_lock_file_is_detected(cluster, holder_mount):
    """Each process locks, checks with fstat that the file still has a name, works, and unlinks the file before it closes it."""
    holder = cluster.start_process(holder_mount / "job.lock")
    waiter, newcomer = cluster.start_process(cluster.a / "job.lock"), cluster.start_process(cluster.c / "job.lock")
    open_file = "descriptor = os.open(path, os.O_RDWR | os.O_CREAT)"
    take_lock = "fcntl.flock(descriptor, fcntl.LOCK_EX); assert os.fstat(descriptor).st_nlink > 0"
    holder.require(f"{open_file}; {take_lock}")
    waiter.require(open_file)
    holder.require("os.unlink(path); os.close(descriptor)")
    newcomer.require(f"{open_file}; {take_lock}")
    expect(waiter.call(take_lock) != "ok", "two processes hold job.lock: fstat of the removed file gives st_nlink > 0 after the lock")


def test_lock_file_removed_on_another_workstation_has_no_links(cluster):
    check_removed_lock_file_is_detected(cluster, cluster.b)


def control_lock_file_removed_on_this_workstation_has_no_links(cluster):
    check_removed_lock_file_is_detected(cluster, cluster.a)


def check_lock_is_free_after_close(cluster, command):
    """One process takes a lock without waiting and closes the file, 200 times, on mounts A and B in turn."""
    import fcntl, struct
    refusal_count = 0
    for mount in (cluster.a, cluster.b) * 100:
        descriptor = os.open(mount / "image.lock", os.O_RDWR | os.O_CREAT)
        try:
            fcntl.fcntl(descriptor, getattr(fcntl, command), struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        except BlockingIOError:
            refusal_count += 1
        os.close(descriptor)
    expect(refusal_count == 0, f"{command} gave EAGAIN in {refusal_count} of 200 attempts")


def test_description_lock_is_free_after_its_close(cluster):
    check_lock_is_free_after_close(cluster, "F_OFD_SETLK")


def control_process_lock_is_free_after_its_close(cluster):
    check_lock_is_free_after_close(cluster, "F_SETLK")


# Shared mappings on one workstation.

def open_lmdb(cluster, user_id):
    process = cluster.start_process(cluster.a / "db", user_id)
    process.require("import lmdb; os.umask(0); environment = lmdb.open(path, map_size=1 << 24, mode=0o666)")
    return process


def check_lmdb_commits(cluster, worker_ids, are_workers_killed):
    """Processes on mount A commit one after another: a service, short workers, and a successor. Every committed key must stay."""
    import lmdb
    (cluster.a / "db").mkdir()
    (cluster.a / "db").chmod(0o777)
    expected = []

    def commit_key(process, name):
        expected.append(f"{name}{len(expected)}")
        process.require(f"transaction = environment.begin(write=True); transaction.put(b'{expected[-1]}', b'value'); transaction.commit()")

    end_process(open_lmdb(cluster, ARTIST), is_killed=False)
    service = open_lmdb(cluster, ARTIST)
    for worker_id in worker_ids:
        commit_key(service, "service")
        worker = open_lmdb(cluster, worker_id)
        commit_key(worker, "worker")
        end_process(worker, are_workers_killed)
    successor = open_lmdb(cluster, ARTIST)
    for _ in range(3):
        commit_key(service, "service")
        commit_key(successor, "successor")
    with lmdb.open(str(cluster.b / "db"), readonly=True, lock=False) as environment, environment.begin() as transaction:
        missing = [key for key in expected if transaction.get(key.encode()) is None]
    expect(not missing, f"committed keys are missing: {missing}")


def test_lmdb_keeps_commits_after_a_worker_is_killed(cluster):
    check_lmdb_commits(cluster, [ARTIST], are_workers_killed=True)


def test_lmdb_keeps_commits_of_two_users(cluster):
    check_lmdb_commits(cluster, [COLLEAGUE, ARTIST, ARTIST], are_workers_killed=False)


def control_lmdb_keeps_commits_of_one_user(cluster):
    check_lmdb_commits(cluster, [ARTIST, ARTIST, ARTIST], are_workers_killed=False)


def map_file(cluster, path, user_id):
    process = cluster.start_process(path, user_id)
    process.require("import mmap; descriptor = os.open(path, os.O_RDWR); memory = mmap.mmap(descriptor, 0)")
    return process


def check_mappings_are_shared(cluster, second_id, is_second_killed):
    """Processes on mount A map one file. A third that maps it after the second has ended shares the pages of the first."""
    path = create_file(cluster.a / "shared.bin", bytes(8192))
    first = map_file(cluster, path, ARTIST)
    second = map_file(cluster, path, second_id)
    second.require("memory[0] = 1")
    end_process(second, is_second_killed)
    first.require("memory[1] = 2")
    flush_result = "ok" if is_second_killed else first.call("memory.flush()")
    third = map_file(cluster, path, ARTIST)
    first.require("memory[2] = 3")
    share_result = third.call("assert memory[1:3] == bytes([2, 3]), memory[1:3]")
    expect((flush_result, share_result) == ("ok", "ok"), f"msync of the first process: {flush_result}; read by the third: {share_result}")


def test_mappings_stay_shared_after_a_mapper_is_killed(cluster):
    check_mappings_are_shared(cluster, ARTIST, is_second_killed=True)


def test_mappings_stay_shared_after_another_user_exits(cluster):
    check_mappings_are_shared(cluster, COLLEAGUE, is_second_killed=False)


def control_mappings_stay_shared_after_a_mapper_exits(cluster):
    check_mappings_are_shared(cluster, ARTIST, is_second_killed=False)


def check_mapped_output_is_saved(cluster, is_bystander_killed):
    """A simulation fills its output through a mapping and exits. Meanwhile a process that only has the file open ends."""
    path = create_file(cluster.a / "simulation.bin", bytes(16384))
    simulation, bystander = map_file(cluster, path, ARTIST), cluster.start_process(path, ARTIST)
    simulation.require("memory[:8192] = b'x' * 8192")
    bystander.require("descriptor = os.open(path, os.O_RDWR)")
    end_process(bystander, is_bystander_killed)
    simulation.require("memory[8192:] = b'x' * 8192")
    flush_result = simulation.call("memory.flush()")
    end_process(simulation, is_killed=False)
    expect_equal({"msync": flush_result, "saved": (cluster.b / path.name).read_bytes().count(b"x")}, {"msync": "ok", "saved": 16384})


def test_mapped_output_survives_the_kill_of_a_process_that_wrote_nothing(cluster):
    check_mapped_output_is_saved(cluster, is_bystander_killed=True)


def control_mapped_output_survives_the_exit_of_a_process_that_wrote_nothing(cluster):
    check_mapped_output_is_saved(cluster, is_bystander_killed=False)


def check_locked_writes_are_saved(cluster, is_bystander_killed):
    """Two processes hold shared locks on a project and have one file open. Only the first writes."""
    path = create_file(cluster.a / "cache.bin", b"old")
    create_file(cluster.a / "cache.bin.lock", b"")
    writer, bystander = cluster.start_process(path), cluster.start_process(path)
    for process in (writer, bystander):
        process.require("lock = open(path + '.lock'); fcntl.flock(lock, fcntl.LOCK_SH); descriptor = os.open(path, os.O_RDWR)")
    writer.require("os.pwrite(descriptor, b'new', 0)")
    end_process(bystander, is_bystander_killed)
    expect_equal((writer.call("os.close(descriptor)"), (cluster.b / path.name).read_text()), ("ok", "new"))


def test_locked_writes_survive_the_kill_of_a_process_that_wrote_nothing(cluster):
    check_locked_writes_are_saved(cluster, is_bystander_killed=True)


def control_locked_writes_survive_the_exit_of_a_process_that_wrote_nothing(cluster):
    check_locked_writes_are_saved(cluster, is_bystander_killed=False)


# SEEK_DATA and dirty mapped pages.

def check_sparse_copy(cluster, is_flushed):
    path, size = cluster.a / "simulation.bin", 8 << 20
    writer = cluster.start_process(path)
    writer.require(f"import mmap; file = open(path, 'w+b'); file.truncate({size}); memory = mmap.mmap(file.fileno(), 0); file.close()")
    writer.require(f"memory[:] = b'x' * {size}" + ("; memory.flush()" if is_flushed else ""))
    cluster.run_script("cp simulation.bin copy.bin; tar --sparse -cf archive.tar simulation.bin; tar -xOf archive.tar > extracted.bin")
    counts = {name: (cluster.a / name).read_bytes().count(b"x") for name in ("copy.bin", "extracted.bin", "simulation.bin")}
    expect(set(counts.values()) == {size}, f"expected {size} written bytes in each file, got {counts}")


def test_sparse_copy_includes_mapped_writes(cluster):
    check_sparse_copy(cluster, is_flushed=False)


def control_sparse_copy_includes_flushed_mapped_writes(cluster):
    check_sparse_copy(cluster, is_flushed=True)


# SQLite with a rollback journal.

def check_sqlite_commit(cluster, synchronous):
    """A connection commits while one of its SELECT statements is unfinished, and is killed afterwards."""
    import sqlite3
    writer = cluster.start_process(cluster.a / "jobs.db")
    writer.require("connection = sqlite3.connect(path, isolation_level=None)")
    writer.require(f"connection.executescript('pragma journal_mode=truncate; pragma synchronous={synchronous}')")
    writer.require("connection.executescript('create table frames(state); insert into frames values (0), (0), (0)')")
    writer.require("cursor = connection.execute('select * from frames'); cursor.fetchone()")
    writer.require("connection.execute('insert into frames values (1)'); assert not connection.in_transaction")
    end_process(writer, is_killed=True)
    with contextlib.closing(sqlite3.connect(cluster.b / "jobs.db", timeout=30)) as connection:
        expect_equal(connection.execute("select count(*) from frames").fetchone()[0], 4)


def test_sqlite_commit_survives_a_kill_with_normal_sync(cluster):
    check_sqlite_commit(cluster, "normal")


def control_sqlite_commit_survives_a_kill_with_full_sync(cluster):
    check_sqlite_commit(cluster, "full")


# Appends.

APPENDER_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], int(sys.argv[2]) | os.O_APPEND)
record, deadline = (sys.argv[3] * (int(sys.argv[4]) - 1) + "\\n").encode(), time.monotonic() + 20
for _ in range(40_000_000 // len(record)):
    assert os.write(descriptor, record) == len(record)
    if time.monotonic() > deadline:
        break
    time.sleep(min(len(record) / 4e6, 0.05))
os.close(descriptor)
"""


def check_appends_are_whole(cluster, access_mode, record_size):
    """Three workstations append records, each with one write()."""
    create_file(cluster.a / "results.jsonl", b"")
    appenders = [subprocess.Popen([sys.executable, "-c", APPENDER_SOURCE, mount / "results.jsonl", str(access_mode), letter, str(record_size)])
                 for mount, letter in zip((cluster.a, cluster.b, cluster.c), "ABC")]
    expect_equal([appender.wait(100) for appender in appenders], [0, 0, 0])
    whole_records = {letter * (record_size - 1) for letter in (b"A", b"B", b"C")}
    records = (cluster.a / "results.jsonl").read_bytes().splitlines()
    torn_count = sum(record not in whole_records for record in records)
    expect(torn_count == 0, f"{torn_count} of {len(records)} records of {record_size} bytes contain bytes of another write")


def test_appends_on_read_write_descriptors_are_not_torn(cluster):
    check_appends_are_whole(cluster, os.O_RDWR, 3000)


def test_large_appends_are_not_torn(cluster):
    check_appends_are_whole(cluster, os.O_WRONLY, 3_000_000)


def control_appends_on_write_only_descriptors_are_not_torn(cluster):
    check_appends_are_whole(cluster, os.O_WRONLY, 3000)


def check_preallocated_write(cluster, name):
    writer = cluster.start_process(cluster.a / name)
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.posix_fallocate(descriptor, 0, 65536); os.fsync(descriptor)")
    writer.require("os.pwrite(descriptor, b'record', 0); os.fsync(descriptor); os.close(descriptor)")
    data = (cluster.b / name).read_bytes()
    expect_equal({"offset": data.find(b"record"), "size": len(data)}, {"offset": 0, "size": 65536})


def test_write_to_a_preallocated_log_keeps_its_offset(cluster):
    check_preallocated_write(cluster, "000001.log")


def control_write_to_a_preallocated_file_keeps_its_offset(cluster):
    check_preallocated_write(cluster, "000001.wal")


# A job whose helper process is terminated.

JOB_SOURCE = """
import multiprocessing, sys, time
def print_progress(is_done, has_printed):
    print("progress", flush=True)
    has_printed.set()
    is_done.wait()
is_done, has_printed = multiprocessing.Event(), multiprocessing.Event()
helper = multiprocessing.Process(target=print_progress, args=(is_done, has_printed), daemon=True)
helper.start()
has_printed.wait()
print("result 42", flush=True)
if sys.argv[1] == "join":
    is_done.set()
    helper.join()
"""


def check_job_output(cluster, helper_end):
    """Python sends SIGTERM to daemon processes when the main process exits normally."""
    (cluster.directory / "job.py").write_text(JOB_SOURCE)
    create_file(cluster.a / "report.txt", b"result of yesterday\n")
    result = cluster.run_script(f"{sys.executable} {cluster.directory}/job.py {helper_end} > report.txt", check=False)
    report = (cluster.b / "report.txt").read_text()
    expect(result.returncode != 0 or "result 42" in report, f"the job exited with 0 and stderr {result.stderr!r}, but report.txt has {report!r}")


def test_successful_job_keeps_its_output_when_its_helper_is_terminated(cluster):
    check_job_output(cluster, "terminate")


def control_successful_job_keeps_its_output_when_its_helper_exits(cluster):
    check_job_output(cluster, "join")


# Times of a save.

def check_make_rebuilds(cluster, builds_before_close):
    """An exporter on mount A has written its last byte. make runs on mount B before or after the exporter's close, and again later."""
    create_file(cluster.a / "Makefile", b"cache.txt: scene.txt\n\tcp scene.txt cache.txt\n")
    create_file(cluster.a / "scene.txt", b"old")
    exporter = cluster.start_process(cluster.a / "scene.txt")
    exporter.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'new')")
    if builds_before_close:
        cluster.run_script("make -C $B")
    exporter.require("os.close(descriptor)")
    output = cluster.run_script("make -s -C $B -q && echo 'up to date' || make -s -C $B").stdout
    contents = [(cluster.b / name).read_text() for name in ("scene.txt", "cache.txt")]
    expect(contents == ["new", "new"], f"make printed {output!r}, and scene.txt and cache.txt have {contents}")


def test_make_rebuilds_after_a_save_that_was_written_before_the_last_build(cluster):
    check_make_rebuilds(cluster, builds_before_close=True)


def control_make_rebuilds_after_a_save(cluster):
    check_make_rebuilds(cluster, builds_before_close=False)
