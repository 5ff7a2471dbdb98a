"""Repair beside a running peer whose address leads to no listener."""
import re

from blocks import get_status, wait_for_placement
from harness import expect, wait_until
from operations import allocate_address, stop_nodes


def check_repair_after_address_change(cluster, listens_at_former_address):
    cluster.configure_peers(lambda _: "repair_grace_period = '2s'")
    wait_for_placement(cluster)
    stop_nodes(cluster, "peer3")
    path = cluster.directory / "peer3/node.toml"
    text = re.sub(r"(?m)^listen_address = .*\n", "", path.read_text())
    former = re.search(r"(?m)^address = (.*)$", text)
    listen_address = former[1] if listens_at_former_address else f"'{allocate_address(cluster, 78)}'"
    path.write_text(text.replace(former[0], f"address = '{allocate_address(cluster, 77)}'\nlisten_address = {listen_address}", 1))
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "peer3", "--timeout", "10s")
    is_repaired = wait_until(lambda: not get_status(cluster)["under_replicated_buckets"], 25)
    expect(is_repaired, f"{get_status(cluster)['under_replicated_buckets']} buckets are still under-replicated")


def test_repair_replaces_a_peer_that_listens_only_at_its_former_address(cluster):
    check_repair_after_address_change(cluster, True)


def control_repair_replaces_a_peer_that_listens_at_an_unknown_address(cluster):
    check_repair_after_address_change(cluster, False)
