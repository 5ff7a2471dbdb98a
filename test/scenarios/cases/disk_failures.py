"""Passing disk failures, and peers that are revoked late or drained repeatedly. Needs root, loop devices and strace."""
import contextlib
import fcntl
import json
import os
import signal
import struct
import subprocess
import time

from blocks import get_status
from harness import expect, run_shell, save_file, set_cluster_size, wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def list_problems(cluster):
    return [problem["description"] for problem in get_status(cluster)["problems"]]


def poll_until(predicate, timeout):
    return wait_until(lambda: time.sleep(1) or predicate(), timeout)


def require_until(predicate, timeout, description):
    if not poll_until(predicate, timeout):
        raise RuntimeError(f"timeout after {timeout} s: {description}")


def put_random_files(cluster, file_count):
    for index in range(file_count):
        (cluster.directory / "source").write_bytes(os.urandom(256 << 10))
        cluster.run_json("put", cluster.directory / "source", f"/f{index}", peer="peer1")


@contextlib.contextmanager
def inject_sync_errors(cluster, peers):
    """Fails each fdatasync of peers with EIO. No stored byte changes."""
    tracers = [subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO",
                                 "-p", str(cluster.get_node(peer)["pid"])], stderr=subprocess.PIPE, text=True) for peer in peers]
    try:
        for tracer in tracers:
            if "attached" not in (line := tracer.stderr.readline()):
                raise RuntimeError(f"strace did not attach: {line}")
        yield
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.communicate()


def check_status_after_sync_errors(cluster, peers):
    cluster.configure_peers(lambda _: "repair_grace_period = '2s'")
    put_random_files(cluster, 10)
    require_until(lambda: not list_problems(cluster), 30, "status lists a problem before the fault")
    with inject_sync_errors(cluster, peers):
        time.sleep(25)
    expect(poll_until(lambda: not list_problems(cluster), 40), f"40 s after the errors ended, status lists {list_problems(cluster)}")


@set_cluster_size(3, 3)
def test_buckets_return_after_transient_errors_on_all_holders(cluster):
    check_status_after_sync_errors(cluster, ["peer1", "peer2", "peer3"])


@set_cluster_size(3, 3)
def control_buckets_return_after_transient_errors_on_two_holders(cluster):
    check_status_after_sync_errors(cluster, ["peer2", "peer3"])


def wait_for_archive(cluster):
    def is_archived():
        status = get_status(cluster)
        return status["archive"]["state"] == "active" and status["unarchived_bytes"] == 0 and not status["problems"]
    require_until(is_archived, 60, "the files are not archived")


def revoke_peer(cluster, peer):
    cluster.run_command("ring", "revoke", peer, "--config", cluster.directory / "ring1/node.toml", check=True)


def check_repair_after_revocation(cluster, delay):
    """Two of ten peers die, and are revoked after delay seconds. An absent peer loses its archive slots after 60 grace periods."""
    cluster.configure_peers(lambda name: f"repair_grace_period = '1s'\narchive_delay = '2s'\nalways_on = {str(int(name[4:]) <= 3).lower()}")
    put_random_files(cluster, 20)
    wait_for_archive(cluster)
    cluster.signal_nodes(signal.SIGKILL, "peer9", "peer10")
    time.sleep(delay)
    revoke_peer(cluster, "peer9")
    revoke_peer(cluster, "peer10")
    time.sleep(15)
    wait_for_archive(cluster)
    cluster.signal_nodes(signal.SIGKILL, "peer4")
    time.sleep(3)
    is_repaired = poll_until(lambda: not get_status(cluster)["under_replicated_buckets"], 45)
    expect(is_repaired, f"one of eight peers is absent, and after 45 grace periods status lists {list_problems(cluster)}")


@set_cluster_size(10, 3)
def test_repair_after_dead_peers_were_revoked_late(cluster):
    check_repair_after_revocation(cluster, delay=80)


@set_cluster_size(10, 3)
def control_repair_after_dead_peers_were_revoked_early(cluster):
    check_repair_after_revocation(cluster, delay=20)


def check_repair_with_file_size_limit(cluster, limit):
    """With a limit of 128 KiB, each write of a whole block on peer5 fails, and a write of one byte succeeds."""
    cluster.configure_peers(lambda _: "repair_grace_period = '1s'")
    put_random_files(cluster, 1)
    require_until(lambda: not list_problems(cluster) and not get_status(cluster)["moving_buckets"], 30, "the buckets do not settle")
    time.sleep(5)
    run_shell(f"prlimit --pid {cluster.get_node('peer5')['pid']} --fsize={limit}").check_returncode()
    cluster.run_script("for index in $(seq 60); do head -c 256K /dev/urandom > g$index; done")
    cluster.signal_nodes(signal.SIGKILL, "peer4")
    time.sleep(3)

    def count_fsck_problems():
        return len(json.loads(cluster.run_command("fsck", "--json", peer="peer1").stdout)["problems"])
    poll_until(lambda: not count_fsck_problems(), 45)
    expect(not count_fsck_problems(), f"{count_fsck_problems()} blocks lack a copy after 45 grace periods, and status lists {list_problems(cluster)}")


def test_peer_whose_block_writes_fail_is_replaced(cluster):
    check_repair_with_file_size_limit(cluster, 128 << 10)


def control_repair_without_write_errors(cluster):
    check_repair_with_file_size_limit(cluster, "unlimited")


@contextlib.contextmanager
def mount_loop_disk(cluster, peer):
    """Stops the cluster, and moves the data directory of peer to ext4 on a loop device. Yields that directory."""
    cluster.manage("down")
    image, data_directory = cluster.directory / f"{peer}.img", cluster.directory / peer / "data"
    run_shell(f"""truncate -s 1G {image}; mkfs.ext4 -q {image}; mv {data_directory} {data_directory}.old; mkdir {data_directory}
        mount -o loop {image} {data_directory}; cp -a {data_directory}.old/. {data_directory}""").check_returncode()
    try:
        yield data_directory
    finally:
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        run_shell(f"umount {data_directory}")


def check_drain(cluster, has_disk_failed):
    """Follows "Replace its disk" in docs/administration.md. The drain may succeed or be refused."""
    with mount_loop_disk(cluster, "peer5") as data_directory:
        cluster.configure_peers(lambda _: "repair_grace_period = '1s'\narchive_delay = '2s'\ncapacity = '800MiB'")
        put_random_files(cluster, 20)
        wait_for_archive(cluster)
        if has_disk_failed:
            descriptor = os.open(data_directory, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        time.sleep(20)
        drain = subprocess.run(["timeout", "100", os.environ["PUMALO"], "peer", "drain", "--socket", cluster.directory / "peer5/peer.sock"], capture_output=True)
        expect(drain.returncode != 124, "peer drain has neither ended nor failed after 100 s")


@set_cluster_size(8, 3)
def test_drain_of_a_peer_with_a_failed_disk_ends(cluster):
    check_drain(cluster, has_disk_failed=True)


@set_cluster_size(8, 3)
def control_drain_of_a_peer_with_a_working_disk_ends(cluster):
    check_drain(cluster, has_disk_failed=False)


def check_unmount_after_absence(cluster, retention):
    """peer3 is off for 18 s, and has a pinned mount."""
    cluster.run_command("ring", "retention", retention, "--config", cluster.directory / "ring1/node.toml", check=True)
    time.sleep(2)
    save_file(cluster.a / "scene", "take 1")
    directory = cluster.directory / "pinned"
    cluster.run_json("mount", "--at", "now", directory, peer="peer3")
    cluster.signal_nodes(signal.SIGTERM, "peer3")
    for index in range(6):
        save_file(cluster.a / "scene", f"take {index + 2}")
        time.sleep(3)
    cluster.manage("start", "peer3")
    unmount = cluster.run_command("unmount", directory, peer="peer3")
    mount = cluster.run_command("mount", "--at", "now", directory, peer="peer3")
    cluster.run_command("unmount", directory, peer="peer3")
    run_shell(f"umount -l {directory}")
    expect(mount.returncode == 0, f"unmount exited {unmount.returncode}, and a new mount exited {mount.returncode}: {mount.stderr}")


def test_expired_pinned_mount_can_be_unmounted(cluster):
    check_unmount_after_absence(cluster, "4s")


def control_retained_pinned_mount_can_be_unmounted(cluster):
    check_unmount_after_absence(cluster, "48h")
