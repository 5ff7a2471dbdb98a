"""The permissions that transfers give their destinations, and what they leave in their sources."""
import os
import struct

from harness import expect, expect_equal, read_file, save_file, set_cluster_size
from transfers import run_script

OWNER, NAMED_USER, GROUP, MASK, OTHERS = 0x01, 0x02, 0x04, 0x10, 0x20


def set_acl(path, named_user_rights, group_rights, others_rights, kind="access"):
    entries = [(OWNER, 7, -1), (NAMED_USER, named_user_rights, 2003), (GROUP, group_rights, -1), (MASK, 7, -1), (OTHERS, others_rights, -1)]
    os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


@set_cluster_size(3, 1)
def test_transfers_grant_nothing_that_an_acl_denied(cluster):
    run_script(cluster, "mkdir $L/bids; echo 1 | tee $L/budget >$L/schedule")
    set_acl(cluster.directory / "local/bids", 7, 0, 0)
    set_acl(cluster.directory / "local/budget", 7, 4, 0)
    set_acl(cluster.directory / "local/schedule", 0, 4, 4)
    expect_equal(run_script(cluster, """umask 0; pumalo import $L /imported; pumalo publish $L /published; pumalo put $L/budget /budget
        echo $(stat -c %a {imported,published}/{bids,budget,schedule} budget)"""), "700 740 700 700 740 700 740")


@set_cluster_size(3, 1)
def test_repeated_publish_closes_a_directory_that_was_closed(cluster):
    expect_equal(run_script(cluster, """umask 022; mkdir $L/bids; echo 1 >$L/bids/first; pumalo publish $L /show
        chmod 700 $L/bids; echo 2 >$L/bids/second; pumalo publish $L /show; stat -c %a show/bids"""), "700")


@set_cluster_size(3, 1)
def test_inherited_acl_of_an_export_changes_no_mode(cluster):
    run_script(cluster, "umask 002; mkdir -p shot/comp; echo first >shot/comp/scene")
    set_acl(cluster.directory / "local", 7, 5, 5, "default")
    expect_equal(run_script(cluster, """pumalo export /shot $L/edit; echo second >$L/edit/comp/scene; pumalo import $L/edit /shot --overwrite
        echo $(stat -c %a shot shot/comp shot/comp/scene)"""), "775 775 664")


@set_cluster_size(3, 1)
def test_repeated_import_applies_the_changes_of_directories(cluster):
    expect_equal(run_script(cluster, """mkdir $L/{closed,given,kept}; mkdir -m 750 $L/opened $L/both; pumalo import $L /show
        chmod 750 $L; chmod 700 $L/closed $B/show/{kept,both}; chown 2001:2002 $L/given; chmod 755 $L/{opened,both}; pumalo import $L /show
        cd show; echo $(stat -c %a . closed kept opened both; stat -c %u:%g given)"""), "750 700 700 755 700 2001:2002")


@set_cluster_size(3, 1)
def test_overwriting_import_without_a_record_closes_a_directory(cluster):
    expect_equal(run_script(cluster, """mkdir $L/{closed,given,kept}; pumalo import $L /show
        chmod 700 $L $L/closed $B/show/kept; chown 2001:2002 $L/given; pumalo import $L $B/show --overwrite --socket $A/../../peer2/peer.sock
        cd show; echo $(stat -c %a . closed kept; stat -c %u:%g given)"""), "755 700 700 2001:2002")


@set_cluster_size(3, 1)
def test_import_adds_nothing_to_a_directory_that_it_cannot_close(cluster):
    run_script(cluster, "mkdir -p -m 777 show show/bids $L/bids; chown -R 2001 $L")
    command = f"$PUMALO import {cluster.directory}/local /show"
    result = cluster.run_script(f"{command}; cd {cluster.directory}/local; chmod 700 bids; echo 1 >bids/offer; {command}", 2001, check=False)
    expect_equal((result.returncode, os.listdir(cluster.b / "show/bids")), (1, []))


@set_cluster_size(3, 1)
def test_repeated_export_applies_the_changes_of_directories(cluster):
    expect_equal(run_script(cluster, """mkdir -p show/{closed,given,kept} $L/unrecorded/closed; pumalo export /show $L/copy
        chmod 750 show; chmod 500 show/closed; chmod 700 $L/copy/kept; chown 2001:2002 show/given
        pumalo export /show $L/copy; pumalo export /show $L/unrecorded --overwrite
        cd $L; echo $(stat -c %a copy copy/{closed,kept} unrecorded unrecorded/closed; stat -c %u:%g copy/given)"""), "750 500 700 755 700 2001:2002")


@set_cluster_size(3, 1)
def test_import_leaves_its_source_unchanged_and_can_be_repeated(cluster):
    scene = cluster.directory / "local/shot/scene"
    run_script(cluster, "mkdir $L/shot; echo first >$L/shot/scene")
    change_time = scene.parent.stat().st_ctime_ns
    cluster.run_json("import", cluster.directory / "local", "/show", peer="peer1")
    expect_equal((os.listxattr(scene.parent), scene.parent.stat().st_ctime_ns), ([], change_time))
    run_script(cluster, "echo second >$L/shot/scene; pumalo import $L/shot /show/shot --overwrite")
    expect_equal(read_file(cluster.b / "show/shot/scene"), "second\n")
    save_file(cluster.b / "show/shot/scene", "colleague")
    result = cluster.run_command("import", scene.parent, "/show/shot", "--overwrite", peer="peer1")
    expect_equal((result.returncode, read_file(cluster.b / "show/shot/scene")), (1, "colleague"))


@set_cluster_size(3, 1)
def test_transfers_from_the_tree_leave_it_unchanged(cluster):
    run_script(cluster, """mkdir build; echo first >build/scene; pumalo publish $A/build /release; pumalo put $A/build/scene /scene
        echo second >build/scene; pumalo publish $A/build /release""")
    expect_equal((os.listxattr(cluster.b / "build"), read_file(cluster.b / "release/scene")), ([], "second\n"))


@set_cluster_size(3, 1)
def test_only_written_files_count_their_bytes(cluster):
    source, copy = cluster.directory / "local", cluster.directory / "copy"
    run_script(cluster, "head -c 300000 /dev/urandom >$L/large; printf small >$L/small")
    for verb, origin, destination in ("import", source, "/show"), ("export", "/show", copy):
        results = [cluster.run_json(verb, origin, destination) for _ in range(2)]
        counts = [(result["written_count"], result["byte_count"]) for result in results]
        expect(counts == [(2, 300_005), (0, 0)], f"two runs of {verb} wrote these files and bytes: {counts}")
