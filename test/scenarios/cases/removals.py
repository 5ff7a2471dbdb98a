"""A process removes a file that it has read, and that another workstation has changed since."""
from harness import expect, expect_equal, save_file, wait_until


def start_follower(cluster, name):
    """Returns a process whose descriptor has reached the appended bytes, and has not read them."""
    save_file(cluster.b / name, "1,")
    follower = cluster.start_process(cluster.a / name)
    follower.require("reader = open(path); content = reader.read()")
    for size in 4, 6:
        cluster.run_script(f"printf {size}, >>$B/{name}")
        expect(wait_until(lambda: follower.call(f"assert os.fstat(reader.fileno()).st_size == {size}") == "ok", 60), "the descriptor does not follow")
    return follower


def test_follower_removes_a_file_that_it_has_read_to_the_end(cluster):
    for name, removal in ("renamed.csv", "os.rename(path, path + '.done')"), ("unlinked.csv", "os.unlink(path)"):
        follower = start_follower(cluster, name)
        expect_equal(follower.call(removal), "ESTALE")
        follower.require("assert content + reader.read() == '1,4,6,'; reader.close()")
        expect_equal(follower.call(removal), "ok")


def test_header_read_of_an_extended_file_allows_no_save(cluster):
    follower = start_follower(cluster, "results.csv")
    follower.require("os.pread(reader.fileno(), 1, 0); reader.close()")
    expect_equal(follower.call("open(path, 'w')"), "ESTALE")


def poll_file(cluster, name):
    cluster.run_script(f"mkdir job; printf 50 >$B/job/{name}")
    coordinator = cluster.start_process(cluster.a / "job")
    coordinator.require(f"import shutil; name = path + '/{name}'; open(name).read()")
    save_file(cluster.b / "job" / name, "100")
    return coordinator


def test_directory_with_a_polled_file_can_be_removed(cluster):
    coordinator = poll_file(cluster, "progress")
    expect_equal(coordinator.call("os.unlink(name)"), "ESTALE")
    expect_equal(coordinator.call("shutil.rmtree(path)"), "ok")
    expect("job/progress" in cluster.run_command("conflicts").stdout, "the unread version is not listed")


def control_directory_with_an_unread_scene_is_not_removed(cluster):
    expect_equal(poll_file(cluster, "shot.blend").call("shutil.rmtree(path)"), "ESTALE")
