"""What prefetching costs: the bytes that a reader fetches in vain, and the leases that writers must revoke."""
import mmap
import os
import re
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import expect, expect_equal

KIBIBYTE, MEBIBYTE = 1 << 10, 1 << 20
FETCHED_BYTES = 'pumalo_replication_read_bytes_total{source="peer"}'


def read_metric(cluster, node_name, metric_name):
    page = urllib.request.urlopen(f"http://{cluster.get_node(node_name)['metrics_address']}/metrics").read().decode()
    return float(re.search(rf"(?m)^{re.escape(metric_name)} (\S+)", page)[1])


def count_revocations(cluster):
    return sum(read_metric(cluster, f"ring{number}", "pumalo_ring_lease_revocations_total") for number in (1, 2, 3))


def count_fetched_bytes(cluster):
    """Waits until the prefetches of the reader, peer2, have ended."""
    counts = [-1, read_metric(cluster, "peer2", FETCHED_BYTES)]
    while counts[-1] != counts[-2]:
        time.sleep(1)
        counts.append(read_metric(cluster, "peer2", FETCHED_BYTES))
    return counts[-1]


def write_files(directory, file_count, size, suffix=""):
    directory.mkdir(parents=True, exist_ok=True)
    contents = {f"{index:03}{suffix}": os.urandom(size) for index in range(file_count)}
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return contents


def drop_reader_leases(cluster):
    cluster.signal_nodes(signal.SIGTERM, "peer2")
    cluster.manage("start", "peer2")


def test_writers_lease_no_files_of_sibling_directories(cluster):
    mounts = (cluster.a, cluster.b, cluster.c)

    def overwrite_own_files(mount):
        write_files(mount / "work" / mount.name, 16, 4 * KIBIBYTE)

    for mount in mounts:
        overwrite_own_files(mount)
    drop_reader_leases(cluster)
    initial_count = count_revocations(cluster)
    with ThreadPoolExecutor(len(mounts)) as pool:
        for _ in range(4):
            list(pool.map(overwrite_own_files, mounts))
            time.sleep(1)  # Lets any prefetch lease the files again.
    expect_equal(count_revocations(cluster) - initial_count, 0)


def test_task_that_saves_a_frame_leases_no_other_frames(cluster):
    for asset in range(4):
        layers = write_files(cluster.a / f"shot/asset{asset}", 16, 8 * KIBIBYTE, ".usda")
    write_files(cluster.c / "shot/output", 16, 4 * KIBIBYTE, ".exr")
    drop_reader_leases(cluster)
    (cluster.b / "shot/output/first.exr").write_bytes(b"frame")
    for asset in range(4):
        for name in layers:
            expect_equal(len((cluster.b / f"shot/asset{asset}" / name).read_bytes()), 8 * KIBIBYTE)
    (cluster.b / "shot/output/second.exr").write_bytes(b"frame")
    for _ in range(20):  # Lets any prefetch end, and renews the reader's leases.
        (cluster.b / "shot/asset0/000.usda").stat()
        time.sleep(0.05)
    initial_count = count_revocations(cluster)
    write_files(cluster.c / "shot/output", 16, 4 * KIBIBYTE, ".exr")
    expect_equal(count_revocations(cluster) - initial_count, 0)


def check_frames_of_caches(cluster, read_frame):
    """Reads the third 4 MiB of each of 24 files."""
    frame_size = 4 * MEBIBYTE
    cluster.configure_peers(lambda name: "capacity = '1MiB'" if name == "peer2" else "")
    contents = write_files(cluster.a / "caches", 24, 5 * frame_size, ".abc")
    initial_bytes = count_fetched_bytes(cluster)
    for name, content in contents.items():
        with open(cluster.b / "caches" / name, "rb", buffering=0) as file:
            expect(read_frame(file.fileno(), 2 * frame_size, frame_size) == content[2 * frame_size:3 * frame_size], f"{name} has other bytes")
    ratio = (count_fetched_bytes(cluster) - initial_bytes) / (len(contents) * frame_size)
    expect(0.9 <= ratio <= 1.4, f"the reader fetched {ratio:.2f} times the bytes that it read")


def test_one_read_in_each_file_fetches_little_else(cluster):
    check_frames_of_caches(cluster, lambda descriptor, offset, length: os.pread(descriptor, length, offset))


def test_one_mapped_range_of_each_file_fetches_little_else(cluster):
    def copy_range(descriptor, offset, length):
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            return mapping[offset:offset + length]

    check_frames_of_caches(cluster, copy_range)
