"""Restores of a path through a symlink that has been deleted."""
import os

from harness import expect_equal, read_file
from workflows import AUTHOR, create_project, get_current_when, run_as_user


def test_restore_refuses_a_path_through_a_deleted_symlink(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir -p v1/shot; echo first >v1/shot/scene; ln -s v1 latest")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, "rm latest; echo second >v1/shot/scene")
    for path in "latest/shot/scene", "latest/shot/", "latest/":
        result = run_as_user(cluster, AUTHOR, f"pumalo restore {path} --at {when}", check=False)
        expect_equal((path, "restore the symlink" in result.stderr, os.listdir(cluster.b / "show")), (path, True, ["v1"]))
    run_as_user(cluster, AUTHOR, f"pumalo restore latest --at {when}; pumalo restore latest/shot/scene --at {when}")
    expect_equal(read_file(cluster.b / "show/v1/shot/scene"), "first\n")
