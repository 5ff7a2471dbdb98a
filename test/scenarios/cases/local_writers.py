"""Truncations beside the later changes of the same user's other processes, whose result must equal that on a local disk."""
from harness import expect, expect_equal, read_file, save_file

APPEND = "printf {} | dd of=report oflag=append conv=notrunc,fsync status=none"


def check_append_after_truncations(cluster, script):
    save_file(cluster.a / "report", "old")
    writer = cluster.start_process(cluster.a / "report")
    writer.require("descriptor = os.open(path, os.O_RDWR | os.O_TRUNC)")
    cluster.run_script(f"{script}; {APPEND.format('appended')}")
    writer.require("os.pwrite(descriptor, b'written', 8); os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "appendedwritten")


def test_append_survives_two_earlier_truncations(cluster):
    for script in "truncate -s 0 report", ": >report":
        check_append_after_truncations(cluster, script)
        check_append_after_truncations(cluster, f"{APPEND.format('removed')}; {script}")


def control_append_survives_one_earlier_truncation(cluster):
    check_append_after_truncations(cluster, "true")


def test_allocation_survives_the_truncation_of_its_earlier_write(cluster):
    save_file(cluster.a / "cache", "x" * 50)
    allocator, truncator = (cluster.start_process(cluster.a / "cache") for _ in range(2))
    for process in allocator, truncator:
        process.require("descriptor = os.open(path, os.O_RDWR)")
    allocator.require("os.pwrite(descriptor, b'y' * 20, 80)")
    truncator.require("os.ftruncate(descriptor, 30)")
    allocator.require("os.posix_fallocate(descriptor, 60, 20); os.close(descriptor)")
    truncator.require("os.close(descriptor)")
    expect_equal((cluster.b / "cache").read_bytes(), b"x" * 30 + bytes(50))


def check_append_around_truncations(cluster, first_code, holder_code):
    save_file(cluster.a / "report", "old")
    holder, appender = (cluster.start_process(cluster.a / "report") for _ in range(2))
    holder.require("descriptor = os.open(path, os.O_RDWR | os.O_TRUNC)")
    appender.require(f"descriptor = os.open(path, os.O_WRONLY | os.O_APPEND); {first_code}")
    holder.require(holder_code)
    cluster.run_script(": >report")
    appender.require("os.write(descriptor, b'later'); os.close(descriptor)")
    holder.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "later")


def test_allocation_does_not_survive_two_later_truncations(cluster):
    check_append_around_truncations(cluster, "os.posix_fallocate(descriptor, 0, 6)", "os.ftruncate(descriptor, 0)")


def test_append_does_not_survive_a_later_truncation(cluster):
    check_append_around_truncations(cluster, "os.write(descriptor, b'removed')", "pass")


def test_truncation_of_an_empty_file_removes_an_unsaved_write(cluster):
    save_file(cluster.a / "report", "")
    writer, reader = (cluster.start_process(cluster.a / "report") for _ in range(2))
    writer.require("descriptor = os.open(path, os.O_WRONLY)")
    reader.require("descriptor = os.open(path, os.O_RDONLY)")
    writer.require("os.write(descriptor, b'removed')")
    cluster.run_script(": >report")
    writer.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "")


def check_allocation_before_truncations(cluster, allocation_code):
    save_file(cluster.a / "report", "old")
    appender, first_holder, second_holder = (cluster.start_process(cluster.a / "report") for _ in range(3))
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    for holder in first_holder, second_holder:
        holder.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)")
    appender.require(allocation_code)
    second_holder.require("os.ftruncate(descriptor, 0)")
    for process in first_holder, appender:
        process.require("os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))")
    appender.require("os.write(descriptor, b'later')")
    for process in second_holder, first_holder, appender:
        process.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "later")


def test_allocation_does_not_survive_truncations_beside_two_truncating_descriptors(cluster):
    check_allocation_before_truncations(cluster, "os.posix_fallocate(descriptor, 0, 6)")


def control_append_follows_truncations_beside_two_truncating_descriptors(cluster):
    check_allocation_before_truncations(cluster, "pass")


def test_unsaved_appends_do_not_survive_a_later_ftruncate(cluster):
    save_file(cluster.a / "report", "old")
    first, idle, last = (cluster.start_process(cluster.a / "report") for _ in range(3))
    first.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)")
    for process in idle, last:
        process.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    first.require("os.write(descriptor, b'000'); os.write(descriptor, b'111')")
    last.require("os.write(descriptor, b'222'); os.ftruncate(descriptor, 0); os.write(descriptor, b'444')")
    for process in idle, last, first:
        process.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "444")


def test_append_follows_an_unsaved_write_through_an_older_inode(cluster):
    save_file(cluster.a / "report", "old")
    writer, reader, appender = (cluster.start_process(cluster.a / "report") for _ in range(3))
    writer.require("descriptor = os.open(path, os.O_WRONLY)")
    reader.require("descriptor = os.open(path, os.O_RDONLY)")
    appender.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)")
    writer.require("os.write(descriptor, b'first')")
    appender.require("os.write(descriptor, b'later'); os.close(descriptor)")
    writer.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "firstlater")


def test_append_survives_a_truncating_descriptor_that_writes_after_another_save(cluster):
    save_file(cluster.a / "report", "old")
    writer = cluster.start_process(cluster.a / "report")
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)")
    cluster.run_script(f"printf replaced >report; {APPEND.format('appended')}")
    writer.require("os.write(descriptor, b'written'); os.close(descriptor)")
    content = read_file(cluster.b / "report")
    expect(content in ("appendedwritten", "replacedappendedwritten"), f"the append is lost: {content!r}")


def test_truncating_open_empties_the_earlier_writes_of_a_save_that_closes_first(cluster):
    save_file(cluster.a / "report", "old")
    writer, truncator = (cluster.start_process(cluster.a / "report") for _ in range(2))
    writer.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(descriptor, b'removed')")
    truncator.require("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)")
    for process in writer, truncator:
        process.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "")


def test_write_to_an_empty_file_survives_the_truncation_by_another_user(cluster):
    cluster.run_script("touch report; chmod 666 report")
    writer = cluster.start_process(cluster.a / "report", 2001)
    writer.require("descriptor = os.open(path, os.O_WRONLY); os.write(descriptor, b'written')")
    cluster.run_script(": >report", 2002)
    writer.require("os.close(descriptor)")
    expect_equal(read_file(cluster.b / "report"), "written")
