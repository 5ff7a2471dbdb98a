"""Logs, and data files with the names of job output."""
import time

from harness import expect, expect_equal, read_file, run_shell, save_file, wait_until


def check_archive_of_a_log(cluster, delay_seconds):
    (cluster.a / "job").mkdir()
    logger = cluster.start_process(cluster.a / "job/run.log")
    logger.require("log = open(path, 'a'); log.write('archiving\\n'); log.flush()")
    time.sleep(delay_seconds)
    result = run_shell(f"tar -cf '{cluster.directory}/job.tar' -C '{cluster.a}' job")
    expect(result.returncode == 0, f"tar exited {result.returncode} although nothing wrote during it: {result.stderr}")


def test_tar_archives_a_log_right_after_an_append(cluster):
    check_archive_of_a_log(cluster, 0)


def control_tar_archives_a_log_whose_appends_are_committed(cluster):
    check_archive_of_a_log(cluster, 3)


def check_tiles_keep_their_offsets(cluster, name):
    workers = [cluster.start_process(cluster.a / name) for _ in range(3)]
    for worker in workers:
        worker.require("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)")
    for index in (2, 1, 0):
        workers[index].require(f"os.pwrite(descriptor, b'{index}' * 4, {index * 4})")
    for worker in workers:
        worker.require("os.fsync(descriptor); os.close(descriptor)")
    expect_equal((cluster.b / name).read_bytes(), b"000011112222")


def test_parallel_writers_of_a_job_output_keep_their_offsets(cluster):
    check_tiles_keep_their_offsets(cluster, "result.out")


def control_parallel_writers_of_a_data_file_keep_their_offsets(cluster):
    check_tiles_keep_their_offsets(cluster, "result.dat")


def check_header_written_last(cluster, name):
    writer = cluster.start_process(cluster.a / name)
    writer.require("output = open(path, 'wb')")
    writer.require("with open(path, 'r+b') as body: body.seek(4); body.write(b'body')")
    writer.require("output.write(b'head'); output.close()")
    expect_equal((cluster.b / name).read_bytes(), b"headbody")


def test_header_of_a_job_output_is_written_at_its_start(cluster):
    check_header_written_last(cluster, "result.out")


def control_header_of_a_data_file_is_written_at_its_start(cluster):
    check_header_written_last(cluster, "result.dat")


def check_alternating_tiles(cluster, name):
    first, second = (cluster.start_process(cluster.a / name) for _ in range(2))
    for worker in (first, second):
        worker.require("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)")
    first.require("os.pwrite(descriptor, b'00', 0)")
    second.require("os.pwrite(descriptor, b'1111', 4)")
    first.require("os.pwrite(descriptor, b'00', 2)")
    for worker in (first, second):
        worker.require("os.fsync(descriptor); os.close(descriptor)")
    expect_equal((cluster.b / name).read_bytes(), b"00001111")


def test_first_tile_of_a_job_output_continues_at_its_offset(cluster):
    check_alternating_tiles(cluster, "result.out")


def control_first_tile_of_a_data_file_continues_at_its_offset(cluster):
    check_alternating_tiles(cluster, "result.dat")


def check_overlapping_saves(cluster, name):
    save_file(cluster.a / name, "old")
    first, second = cluster.start_process(cluster.a / name), cluster.start_process(cluster.b / name)
    for writer in (first, second):
        writer.require("output = open(path, 'wb')")
    first.call("output.write(b'first result'); output.close()")
    second.call("output.write(b'second result'); output.close()")
    content = read_file(cluster.c / name)
    expect(content in ("first result", "second result"), f"expected the content of one save, got {content!r}")


def test_overlapping_saves_of_a_job_output_are_not_mixed(cluster):
    check_overlapping_saves(cluster, "result.out")


def control_overlapping_saves_of_a_data_file_are_not_mixed(cluster):
    check_overlapping_saves(cluster, "result.dat")


def check_killed_save(cluster, name):
    save_file(cluster.a / name, "old result")
    writer = cluster.start_process(cluster.a / name)
    writer.require("output = open(path, 'wb', buffering=0); output.write(b'ne')")
    writer.popen.kill()
    writer.popen.wait()
    expect_equal(read_file(cluster.b / name), "old result")


def test_killed_writer_leaves_the_old_job_output(cluster):
    check_killed_save(cluster, "result.out")


def control_killed_writer_leaves_the_old_data_file(cluster):
    check_killed_save(cluster, "result.dat")


def check_publish_of_a_log(cluster, delay_seconds):
    (cluster.a / "job").mkdir()
    logger = cluster.start_process(cluster.a / "job/run.log")
    logger.require("log = open(path, 'a'); log.write('publishing\\n'); log.flush()")
    time.sleep(delay_seconds)
    result = cluster.run_script("$PUMALO publish job release", check=False)
    expect(result.returncode == 0, f"publish exited {result.returncode} although nothing wrote during it: {result.stderr}")


def test_publish_saves_a_log_right_after_an_append(cluster):
    check_publish_of_a_log(cluster, 0)


def control_publish_saves_a_log_whose_appends_are_committed(cluster):
    check_publish_of_a_log(cluster, 3)


def test_parallel_writers_of_a_log_name_keep_their_offsets(cluster):
    check_tiles_keep_their_offsets(cluster, "tiles.err")
    check_alternating_tiles(cluster, "alternating.err")
    check_header_written_last(cluster, "header.err")


def check_local_append_order(cluster, has_reader):
    path = cluster.a / "events.txt"
    save_file(path, "old")
    logger = cluster.start_process(path)
    logger.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    if has_reader:
        cluster.start_process(path).require("reader = open(path); reader.read()")
    cluster.run_script(": > events.txt")
    logger.require("os.write(descriptor, b'first ')")
    cluster.run_script("printf second >> events.txt")
    logger.require("os.close(descriptor)")
    expect_equal(read_file(path), "first second")


def test_local_appends_keep_their_order_after_a_truncation_beside_a_reader(cluster):
    check_local_append_order(cluster, True)


def control_local_appends_keep_their_order_after_a_truncation(cluster):
    check_local_append_order(cluster, False)


def check_own_write_is_visible(cluster, has_later_opener):
    path = cluster.a / "state"
    save_file(path, "old")
    writer = cluster.start_process(path)
    writer.require("descriptor = os.open(path, os.O_RDWR)")
    save_file(cluster.b / "state", "new")
    if has_later_opener:
        cluster.start_process(path).require("descriptor = os.open(path, os.O_RDWR)")
    writer.require("fcntl.flock(descriptor, fcntl.LOCK_EX); os.pwrite(descriptor, b'newer', 0)")
    expect_equal(writer.call("content = open(path).read(); assert content == 'newer', content"), "ok")


def test_lock_holder_reads_its_own_write_beside_a_later_opener(cluster):
    check_own_write_is_visible(cluster, True)


def control_lock_holder_reads_its_own_write(cluster):
    check_own_write_is_visible(cluster, False)


def check_log_that_begins_with_a_copy(cluster, copy_code):
    cluster.run_script("seq 20000 >previous.log")
    expected = read_file(cluster.a / "previous.log") + "step\n"
    job = cluster.start_process(cluster.a)
    job.require("os.chdir(path); source = os.open('previous.log', os.O_RDONLY); log = os.open('job.log', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)")
    job.require(f"{copy_code}; os.write(log, b'step\\n')")
    wait_until(lambda: read_file(cluster.b / "job.log") == expected, 60)
    job.popen.kill()
    job.popen.wait()
    expect_equal(len(read_file(cluster.b / "job.log")), len(expected))


def test_log_is_committed_after_copy_file_range(cluster):
    check_log_that_begins_with_a_copy(cluster, "os.copy_file_range(source, log, 1 << 20)")


def control_log_is_committed_after_sendfile(cluster):
    check_log_that_begins_with_a_copy(cluster, "os.sendfile(log, source, 0, 1 << 20)")


def test_overlapping_copies_onto_a_log_leave_one_whole_copy(cluster):
    """The calls of two cp, of which the second starts before the first has copied."""
    contents, copiers = {"first": b"1" * 100_000, "second": b"2" * 100_000}, []
    save_file(cluster.a / "job.log", "old")
    for name, content in contents.items():
        (cluster.a / name).write_bytes(content)
        copiers.append(cluster.start_process(cluster.a))
        copiers[-1].require(f"os.chdir(path); source = os.open('{name}', os.O_RDONLY); log = os.open('job.log', os.O_WRONLY | os.O_TRUNC)")
    for code in "os.copy_file_range(source, log, 1 << 20)", "os.close(log)":
        for copier in copiers:
            copier.call(code)
    saved = (cluster.b / "job.log").read_bytes()
    expect(saved in contents.values(), f"the log has {len(saved)} bytes, which are not one source")


def test_log_of_a_child_is_committed_after_the_copy_of_its_parent(cluster):
    cluster.run_script("seq 20000 >previous.log")
    expected = read_file(cluster.a / "previous.log") + "step\n"
    wrapper = cluster.start_process(cluster.a)
    wrapper.require("os.chdir(path); source = os.open('previous.log', os.O_RDONLY); log = os.open('job.log', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)")
    wrapper.require("import subprocess; os.copy_file_range(source, log, 1 << 20)")
    wrapper.require("job = subprocess.Popen(['sh', '-c', 'echo step; read line'], stdin=subprocess.PIPE, stdout=log)")
    wait_until(lambda: read_file(cluster.b / "job.log") == expected, 30)
    expect_equal(len(read_file(cluster.b / "job.log")), len(expected))


def test_copies_from_two_workstations_leave_a_log_whole(cluster):
    cluster.run_script("head -c 100000 /dev/urandom >source")
    for index in range(60):
        save_file(cluster.a / f"{index}.log", "old")
        cluster.run_script(f"cp source {index}.log & (sleep 0.0{index % 30:02}; cp $B/source $B/{index}.log) & wait")
        expect_equal((cluster.c / f"{index}.log").stat().st_size, 100_000)


def test_log_keeps_the_line_after_a_killed_copier(cluster):
    cluster.run_script("seq 200000 >previous")
    copier = "import os; os.copy_file_range(os.open('previous', os.O_RDONLY), 1, 1 << 19); os.kill(os.getpid(), 9)"
    result = cluster.run_script(f'{{ /usr/bin/python3 -c "{copier}" || true; echo ended; }} >job.log', check=False)
    expect_equal((result.returncode, read_file(cluster.b / "job.log")[-6:]), (0, "ended\n"))
