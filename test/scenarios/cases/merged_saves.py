"""A save of a locked range is merged with a colleague's save of another range."""
from harness import expect, expect_equal, read_file, save_file


def test_rewrite_after_a_merged_save_is_refused_or_listed(cluster):
    save_file(cluster.a / "table", "aa")
    writer, colleague = cluster.start_process(cluster.a / "table"), cluster.start_process(cluster.b / "table")
    writer.require("descriptor = os.open(path, os.O_RDWR); fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0); os.pread(descriptor, 1, 0)")
    colleague.require("descriptor = os.open(path, os.O_RDWR); fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1); os.pwrite(descriptor, b'c', 1); os.close(descriptor)")
    writer.require("os.pwrite(descriptor, b'w', 0); fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)")
    writer.require("fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0); os.close(descriptor)")
    expect_equal(read_file(cluster.c / "table"), "wc")
    result = writer.call("with open(path, 'w') as file: file.write('wa')")
    expect(result == "ESTALE" or "table" in cluster.run_command("conflicts").stdout, f"the rewrite returned {result}, and no conflict is listed")
