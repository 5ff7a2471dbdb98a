"""Outages that are much shorter than the mount's timeout."""
import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, set_cluster_size


def count_io_errors(root, deadline):
    def select_path():
        return root.joinpath(*random.choices("01", k=random.randint(1, 3)))

    error_count = 0
    while time.monotonic() < deadline:
        try:
            random.choice([os.mkdir, os.rmdir, os.listdir, lambda path: os.rename(path, select_path())])(select_path())
        except OSError as error:
            error_count += error.errno == errno.EIO
    return error_count


@set_cluster_size(3, 1)
def test_directory_changes_get_no_eio_beside_short_pauses(cluster):
    """It needs a race, and may pass."""
    (cluster.a / "tree").mkdir()
    deadline = time.monotonic() + 45
    with ThreadPoolExecutor(12) as pool:
        workers = [pool.submit(count_io_errors, mount / "tree", deadline) for mount in [cluster.a, cluster.b] * 6]
        while time.monotonic() < deadline:
            time.sleep(0.7)
            with cluster.pause_nodes("ring1"):
                time.sleep(1.3)
    expect_equal(sum(worker.result() for worker in workers), 0)
