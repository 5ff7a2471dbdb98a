"""Copies from an open file of a past tree that has expired."""
from harness import expect, expect_equal, wait_until

SIZE = 1 << 20


def test_copy_from_an_open_file_of_an_expired_tree_is_saved(cluster):
    cluster.run_script(f"head -c {SIZE} /dev/urandom >frame")
    content = (cluster.b / "frame").read_bytes()
    index = cluster.run_script("readlink .pumalo/at/now").stdout.strip()
    copier = cluster.start_process(cluster.a)
    copier.require(f"source = os.open(path + '/.pumalo/at/{index}/frame', os.O_RDONLY)")
    result = cluster.run_command("ring", "retention", "4s", "--config", cluster.directory / "ring1/node.toml")
    expect(result.returncode == 0, result.stderr)
    cluster.run_script("echo later >frame")
    expect(wait_until(lambda: cluster.run_command("ls", "--at", index, "/").returncode == 5, 120), "the tree does not expire")
    copier.require("target = os.open(path + '/copy', os.O_WRONLY | os.O_CREAT)")
    copier.require(f"assert os.copy_file_range(source, target, {SIZE}) == {SIZE}")
    expect_equal(copier.call("os.close(target)"), "ok")
    expect((cluster.b / "copy").read_bytes() == content, "the copy differs")
