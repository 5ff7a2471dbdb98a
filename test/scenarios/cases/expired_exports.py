"""Local copies that are changed as a whole after their export has left retention."""
from harness import expect_equal
from workflows import AUTHOR, export_and_wait_for_expiry, run_as_user


def check_deletion_after_local_change(cluster, script):
    export_and_wait_for_expiry(cluster)
    result = run_as_user(cluster, AUTHOR, f"{script}; pumalo export shot $L/edit --overwrite; pumalo publish $L/edit shot", check=False)
    expect_equal((result.returncode, (cluster.b / "show/shot/old").exists()), (3, False))


def test_publish_keeps_a_deletion_after_a_copy_of_an_expired_export(cluster):
    check_deletion_after_local_change(cluster, "mv $L/edit $L/first; cp -a $L/first $L/edit")


def test_publish_keeps_a_deletion_after_a_chmod_of_an_expired_export(cluster):
    check_deletion_after_local_change(cluster, "chmod -R u+w $L/edit")
