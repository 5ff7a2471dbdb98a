"""Commands and ordinary programs of several users in a set-group-ID project directory."""
import json
import os
import subprocess
import time

from harness import expect, expect_equal, read_file, wait_until

AUTHOR, COLLEAGUE, STUDIO_GROUP, LEADS_GROUP = 2001, 2002, 3000, 3001
GROUPS_BY_USER = {0: [], AUTHOR: [STUDIO_GROUP, LEADS_GROUP], COLLEAGUE: [STUDIO_GROUP]}


def create_project(cluster, mode=0o2775):
    """Creates /show in the tree, and a local directory that every user can write."""
    (cluster.a / "show").mkdir()
    os.chown(cluster.a / "show", 0, STUDIO_GROUP)
    (cluster.a / "show").chmod(mode)
    (cluster.directory / "local").mkdir()
    (cluster.directory / "local").chmod(0o777)


def run_as_user(cluster, user_id, script, check=True):
    """Runs bash in /show, on mount B for COLLEAGUE and else on mount A, with $L as the local directory."""
    mount = cluster.b if user_id == COLLEAGUE else cluster.a
    result = subprocess.run(["bash", "-ec", 'pumalo() { "$PUMALO" "$@"; }; ' + script], capture_output=True, text=True, timeout=120,
                            cwd=mount / "show", env=dict(os.environ, L=str(cluster.directory / "local")), umask=0o002,
                            user=user_id, group=user_id, extra_groups=GROUPS_BY_USER[user_id])
    if check and result.returncode != 0:
        raise RuntimeError(f"set-up script exited {result.returncode}: {result.stderr}")
    return result


def get_current_when(cluster):
    return os.path.basename(os.readlink(cluster.a / ".pumalo/at/now"))


def check_group_after_publish(cluster, setup, transfer="publish"):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, f'''
        mkdir bids; echo first >bids/bid; chgrp {LEADS_GROUP} bids/bid; {setup}
        pumalo export bids $L/edit; sed -i s/first/second/ $L/edit/bid; pumalo {transfer} $L/edit bids''')
    expect_equal(read_file(cluster.b / "show/bids/bid"), "second\n")
    expect_equal(run_as_user(cluster, COLLEAGUE, "cat bids/bid", check=False).stdout, "")
    expect_equal((cluster.b / "show/bids/bid").stat().st_gid, LEADS_GROUP)


def test_publish_keeps_the_group_of_a_read_only_file(cluster):
    check_group_after_publish(cluster, "chmod 440 bids/bid")


def test_import_keeps_the_group_of_a_linked_file(cluster):
    check_group_after_publish(cluster, "chmod 660 bids/bid; ln bids/bid bid-link", "import --overwrite")


def test_publish_keeps_the_primary_group_of_a_read_only_file(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, f"mkdir bids; echo first >bids/bid; chgrp {AUTHOR} bids/bid; chmod 440 bids/bid; "
                                 "pumalo export bids $L/edit; sed -i s/first/second/ $L/edit/bid; touch $L/edit/new; pumalo publish $L/edit bids")
    expect_equal([(cluster.b / "show/bids" / name).stat().st_gid for name in ("bid", "new")], [AUTHOR, STUDIO_GROUP])


def control_publish_keeps_the_group_of_a_writable_file(cluster):
    check_group_after_publish(cluster, "chmod 660 bids/bid")


def check_group_of_new_file(cluster, directory_mode):
    create_project(cluster, directory_mode)
    run_as_user(cluster, AUTHOR, f"mkdir $L/new; echo bid >$L/new/bid; chgrp {LEADS_GROUP} $L/new/bid; chmod 640 $L/new/bid; pumalo publish $L/new bids")
    expect_equal(run_as_user(cluster, COLLEAGUE, "cat bids/bid", check=False).stdout, "")


def test_publish_into_a_set_group_id_directory_adds_no_readers(cluster):
    check_group_of_new_file(cluster, 0o2775)


def control_publish_into_an_ordinary_directory_adds_no_readers(cluster):
    check_group_of_new_file(cluster, 0o775)


def check_restore_of_attributes(cluster, user_id, change):
    """The restore must fail, or leave no difference."""
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir -m 2770 shot; echo first >shot/scene; chmod 660 shot/scene")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, change)
    result = run_as_user(cluster, user_id, f"pumalo restore shot --at {when}", check=False)
    differences = cluster.run_command("diff", "/show/shot", "--from", when).stdout
    expect(result.returncode != 0 or not differences, f"restore printed {result.stdout!r}, and diff {differences!r}")


def test_restore_of_another_users_directory_mode_is_not_skipped(cluster):
    check_restore_of_attributes(cluster, COLLEAGUE, "chmod 2777 shot")


def test_restore_of_another_users_directory_xattr_is_not_skipped(cluster):
    check_restore_of_attributes(cluster, COLLEAGUE, "setfattr -n user.status -v approved shot")


def test_restore_of_a_mode_after_a_save_by_rename_is_not_skipped(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir shot; echo first >shot/scene; chmod 660 shot/scene")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, "echo second >new; chmod 666 new; mv new shot/scene")
    result = run_as_user(cluster, COLLEAGUE, f"pumalo restore shot --at {when} >/dev/null; cat shot/scene; stat -c '%a %g' shot/scene")
    expect_equal(result.stdout, f"first\n660 {STUDIO_GROUP}\n")


def control_owner_restores_a_directory_mode(cluster):
    check_restore_of_attributes(cluster, AUTHOR, "chmod 2777 shot")


def control_restore_of_a_mode_after_a_save_in_place(cluster):
    check_restore_of_attributes(cluster, COLLEAGUE, "echo second >shot/scene; chmod 666 shot/scene")


def check_deletion_after_exports(cluster, fetch, export_count):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, f"mkdir shot $L/edit; echo first >shot/scene; echo first >shot/old; pumalo {fetch} $L/edit")
    run_as_user(cluster, COLLEAGUE, "rm shot/old")
    for index in range(export_count):
        run_as_user(cluster, COLLEAGUE, f"echo {index} >shot/scene")
        run_as_user(cluster, AUTHOR, "pumalo export shot $L/edit --overwrite")
    result = run_as_user(cluster, AUTHOR, "pumalo publish $L/edit shot", check=False)
    expect_equal((result.returncode, (cluster.b / "show/shot/old").exists()), (3, False))


def test_publish_keeps_a_deletion_after_a_get_and_an_export(cluster):
    check_deletion_after_exports(cluster, "get shot/old", 1)


def test_publish_keeps_a_deletion_after_nine_exports(cluster):
    check_deletion_after_exports(cluster, "export shot", 9)


def control_publish_keeps_a_deletion_after_eight_exports(cluster):
    check_deletion_after_exports(cluster, "export shot", 8)


def test_publish_adds_a_local_file_after_many_exports(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, """mkdir shot; echo first >shot/scene; pumalo export shot $L/edit; echo new >$L/edit/notes
        for index in $(seq 10); do echo $index >shot/scene; pumalo export shot $L/edit --overwrite; done; pumalo publish $L/edit shot""")
    expect_equal(read_file(cluster.b / "show/shot/notes"), "new\n")


def export_and_wait_for_expiry(cluster):
    """A colleague deletes shot/old after the export."""
    cluster.manage("down")
    cluster.manage("up", "--peers", 5, "--ring", 3, "--mounts", 3, "--retention", "4s")
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir shot; echo first >shot/scene; echo first >shot/old; pumalo export shot $L/edit")
    when = get_current_when(cluster)
    run_as_user(cluster, COLLEAGUE, "rm shot/old")
    expect(wait_until(lambda: cluster.run_command("stat", "/show", "--at", when).returncode == 5, 60), f"{when} has not expired")


def test_publish_keeps_a_deletion_after_the_first_export_has_expired(cluster):
    export_and_wait_for_expiry(cluster)
    result = run_as_user(cluster, AUTHOR, "pumalo export shot $L/edit --overwrite; pumalo publish $L/edit shot", check=False)
    expect_equal((result.returncode, (cluster.b / "show/shot/old").exists()), (3, False))


def test_publish_adds_an_older_local_file_after_an_expired_export(cluster):
    export_and_wait_for_expiry(cluster)
    run_as_user(cluster, AUTHOR, "rm $L/edit/old; echo new >$L/edit/notes; touch -d yesterday $L/edit/notes; pumalo export shot $L/edit")
    run_as_user(cluster, AUTHOR, "pumalo publish $L/edit shot")
    expect_equal(read_file(cluster.b / "show/shot/notes"), "new\n")


def check_modes_after_gets(cluster, file_count):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, f'''
        mkdir shot $L/edit; echo build >shot/build.sh; chmod 775 shot/build.sh
        for index in $(seq {file_count}); do echo first >shot/frame$index; done
        umask 022; for path in shot/*; do pumalo get $path $L/edit; done
        echo second >$L/edit/build.sh; pumalo publish $L/edit shot''')
    expect_equal({oct(path.stat().st_mode & 0o777) for path in (cluster.b / "show/shot").glob("frame*")}, {"0o664"})


def test_publish_keeps_the_modes_after_many_gets(cluster):
    check_modes_after_gets(cluster, 70)


def control_publish_keeps_the_modes_after_few_gets(cluster):
    check_modes_after_gets(cluster, 10)


def check_attributes_after_edit(cluster, script, expected):
    """script restricts or labels shot/scene in the tree. Only the content of its local copy is edited."""
    create_project(cluster, 0o775)
    run_as_user(cluster, AUTHOR, f'''
        mkdir shot $L/edit; echo first >shot/scene; chgrp {STUDIO_GROUP} shot/scene; chmod 660 shot/scene; {script}
        echo last >$L/edit/scene; pumalo publish $L/edit shot''')
    path = cluster.b / "show/shot/scene"
    expect_equal((oct(path.stat().st_mode & 0o777), path.stat().st_gid, "user.status" in os.listxattr(path)), expected)


def test_publish_keeps_a_chgrp_after_a_second_get(cluster):
    check_attributes_after_edit(cluster, f"pumalo get shot/scene $L/edit; chgrp {LEADS_GROUP} shot/scene; pumalo get shot/scene $L/edit",
                                ("0o660", LEADS_GROUP, False))


def control_publish_keeps_a_chgrp_after_one_get(cluster):
    check_attributes_after_edit(cluster, f"pumalo get shot/scene $L/edit; chgrp {LEADS_GROUP} shot/scene", ("0o660", LEADS_GROUP, False))


def test_publish_keeps_a_chmod_after_a_put(cluster):
    check_attributes_after_edit(cluster, '''
        pumalo export shot $L/edit; chmod 600 shot/scene; echo second >$L/edit/scene
        pumalo put $L/edit/scene shot/scene --replaces $(pumalo stat shot/scene | awk '/^Version/ { print $2 }')''', ("0o600", STUDIO_GROUP, False))


def control_publish_keeps_a_chmod_after_a_publish(cluster):
    check_attributes_after_edit(cluster, "pumalo export shot $L/edit; chmod 600 shot/scene; echo second >$L/edit/scene; pumalo publish $L/edit shot",
                                ("0o600", STUDIO_GROUP, False))


def test_publish_saves_a_local_chmod_after_a_put(cluster):
    check_attributes_after_edit(cluster, f'''
        pumalo export shot $L/edit; chmod 640 $L/edit/scene; chgrp {LEADS_GROUP} shot/scene
        pumalo put $L/edit/scene shot/scene --replaces $(pumalo stat shot/scene | awk '/^Version/ {{ print $2 }}')''', ("0o640", LEADS_GROUP, False))


def check_xattr_after_local_tag(cluster, fetch):
    check_attributes_after_edit(cluster, f"setfattr -n user.status -v approved shot/scene; pumalo {fetch} $L/edit; setfattr -n user.xdg.tags -v red $L/edit/scene",
                                ("0o660", STUDIO_GROUP, True))


def test_publish_keeps_the_xattrs_that_get_did_not_copy(cluster):
    check_xattr_after_local_tag(cluster, "get shot/scene")


def control_publish_keeps_the_xattrs_that_export_copied(cluster):
    check_xattr_after_local_tag(cluster, "export shot")


def check_owner_after_publish(cluster, publisher_id):
    create_project(cluster)
    run_as_user(cluster, COLLEAGUE, "mkdir shot; echo first >shot/scene; echo first >shot/notes; chmod 640 shot/notes")
    run_as_user(cluster, AUTHOR, "pumalo export shot $L/edit; echo second >$L/edit/scene")
    run_as_user(cluster, publisher_id, "pumalo publish $L/edit shot")
    expect_equal((cluster.b / "show/shot/notes").stat().st_uid, COLLEAGUE)


def test_root_publishes_a_users_export_and_keeps_the_owners(cluster):
    check_owner_after_publish(cluster, 0)


def control_user_publishes_an_export_and_keeps_the_owners(cluster):
    check_owner_after_publish(cluster, AUTHOR)


def overwrite_after_partial_read(cluster, root_script):
    """COLLEAGUE replaces a version of AUTHOR of which it has read 10 bytes. root_script runs in between."""
    create_project(cluster, 0o777)
    run_as_user(cluster, AUTHOR, "umask 0; mkdir shot; yes first | head -c 300000 >shot/scene")
    editor = cluster.start_process(cluster.b / "show/shot/scene", COLLEAGUE)
    editor.require("open(path).read()")
    run_as_user(cluster, AUTHOR, "yes second | head -c 300000 >shot/scene")
    run_as_user(cluster, 0, root_script)
    editor.require("file = open(path, 'rb', 0); file.read(10); file.close(); file = open(path, 'w'); file.write('edit'); file.close()")


def list_conflicts(cluster, user_id):
    return json.loads(run_as_user(cluster, user_id, "pumalo conflicts --json").stdout)


def test_overwrite_after_a_chgrp_is_listed_to_the_author(cluster):
    overwrite_after_partial_read(cluster, f"chgrp -R {STUDIO_GROUP} shot")
    expect_equal(len(list_conflicts(cluster, AUTHOR)), 1)


def control_overwrite_is_listed_to_the_author(cluster):
    overwrite_after_partial_read(cluster, "true")
    expect_equal(len(list_conflicts(cluster, AUTHOR)), 1)


def check_read_of_private_version(cluster, find_version_id):
    overwrite_after_partial_read(cluster, "true")
    version_id = find_version_id()
    run_as_user(cluster, AUTHOR, "chmod 600 shot/scene; chmod 700 shot")
    expect_equal(run_as_user(cluster, COLLEAGUE, f"pumalo get --version {version_id}", check=False).stdout, "")


def test_chmod_applies_to_an_overwritten_version_in_the_conflicts(cluster):
    check_read_of_private_version(cluster, lambda: list_conflicts(cluster, COLLEAGUE)[0]["version_id"])


def control_chmod_applies_to_an_overwritten_version_in_the_log(cluster):
    check_read_of_private_version(cluster, lambda: cluster.run_json("log", "/show/shot/scene")[1]["version_id"])


def check_usage_by_user(cluster, root_script):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "head -c 100000 /dev/urandom >cache")
    run_as_user(cluster, 0, root_script)
    expect_equal([user["name"] for user in cluster.run_json("du", "/show", "--recount")["users"] if user["current_bytes"]], [str(AUTHOR)])


def test_usage_stays_with_the_author_after_a_chmod(cluster):
    check_usage_by_user(cluster, "chmod -R o-r .")


def control_usage_is_with_the_author(cluster):
    check_usage_by_user(cluster, "true")


def check_get_in_task(cluster, path, setup=""):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir input output; echo first >input/scene; ln -s ../input output/input; pumalo snapshot create job; echo second >input/scene")
    result = run_as_user(cluster, AUTHOR, f'''pumalo run --at job --write output -- sh -c '{setup} cat {path}; "$PUMALO" get {path}' ''')
    expect_equal(result.stdout, "first\nfirst\n")


def test_get_in_a_task_follows_a_symlink_from_a_write_directory_into_its_tree(cluster):
    check_get_in_task(cluster, "output/input/scene")


def test_get_in_a_task_follows_its_own_symlink_into_its_tree(cluster):
    check_get_in_task(cluster, "output/link", "ln -sfn ../input/scene output/link;")


def control_get_in_a_task_reads_its_tree(cluster):
    check_get_in_task(cluster, "input/scene")


def check_parent_after_restore(cluster, path):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir v1; echo first >v1/scene; ln -s v1 latest")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, f"rm -r v1; pumalo restore {path} --at {when}")
    expect_equal(oct((cluster.b / "show/v1").stat().st_mode & 0o7777), "0o2775")


def test_restore_through_a_symlink_recreates_the_parent_as_it_was(cluster):
    check_parent_after_restore(cluster, "latest/scene")


def control_restore_recreates_the_parent_as_it_was(cluster):
    check_parent_after_restore(cluster, "v1/scene")


def check_restore_of_deleted_target(cluster, path):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir v1; echo first >v1/scene; ln -s v1 latest")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, f"rm -r v1; pumalo log {path}scene; pumalo restore {path} --at {when}")
    expect_equal(read_file(cluster.b / "show/v1/scene"), "first\n")


def test_restore_through_a_symlink_recreates_several_directories(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir -p all/v1; echo first >all/v1/scene; ln -s all/v1 relative; ln -s $PWD/relative latest")
    when = get_current_when(cluster)
    run_as_user(cluster, AUTHOR, f"rm -r all; pumalo restore latest/scene --at {when}")
    expect_equal((read_file(cluster.b / "show/all/v1/scene"), oct((cluster.b / "show/all").stat().st_mode & 0o7777)), ("first\n", "0o2775"))


def test_restore_refuses_a_dangling_symlink_that_replaced_the_directory(cluster):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir shot; echo first >shot/scene")
    when = get_current_when(cluster)
    result = run_as_user(cluster, AUTHOR, f"rm -r shot; ln -s missing shot; pumalo restore shot/scene --at {when}", check=False)
    expect_equal(("a symlink on the path" in result.stderr, os.listdir(cluster.b / "show")), (True, ["shot"]))


def test_restore_through_a_symlink_recreates_its_deleted_directory(cluster):
    check_restore_of_deleted_target(cluster, "latest/")


def control_restore_recreates_a_deleted_directory(cluster):
    check_restore_of_deleted_target(cluster, "v1/")


def check_publish_of_left_out_file(cluster, destination):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir v1; echo first >v1/scene; ln -s v1 latest; pumalo export latest $L/edit; echo edited >$L/edit/scene")
    run_as_user(cluster, COLLEAGUE, "mkdir v2; echo second >v2/scene; ln -sfn v2 latest")
    expect_equal(run_as_user(cluster, AUTHOR, "pumalo export latest $L/edit", check=False).returncode, 1)
    result = run_as_user(cluster, AUTHOR, f"pumalo publish $L/edit {destination}", check=False)
    expect_equal((result.returncode, read_file(cluster.b / "show/v2/scene")), (3, "second\n"))


def test_publish_by_another_path_keeps_a_file_that_the_export_left_out(cluster):
    check_publish_of_left_out_file(cluster, "v2")


def control_publish_by_the_same_path_keeps_a_file_that_the_export_left_out(cluster):
    check_publish_of_left_out_file(cluster, "latest")


def check_local_chmod_is_published(cluster, fetch):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, f'''
        mkdir bids; echo first >bids/notes; echo first >bids/bid; pumalo export bids $L/edit
        rm $L/edit/notes; umask 077; {fetch}
        chmod 600 $L/edit/bid; echo secret >$L/edit/bid; pumalo publish $L/edit bids''')
    expect_equal(oct((cluster.b / "show/bids/bid").stat().st_mode & 0o777), "0o600")


def test_publish_saves_a_chmod_after_a_get_of_another_file(cluster):
    check_local_chmod_is_published(cluster, "pumalo get bids/notes $L/edit")


def control_publish_saves_a_chmod_without_a_get(cluster):
    check_local_chmod_is_published(cluster, ":")


def check_deletion_is_kept(cluster, directory):
    create_project(cluster)
    run_as_user(cluster, AUTHOR, "mkdir shot; echo first >shot/deleted; pumalo export shot $L/edit")
    run_as_user(cluster, COLLEAGUE, f"rm shot/deleted; [ {directory} = shot ] || mv shot {directory}")
    run_as_user(cluster, AUTHOR, f"for index in $(seq 10); do touch {directory}/$index; pumalo export {directory} $L/edit; done")
    result = run_as_user(cluster, AUTHOR, f"pumalo publish $L/edit {directory}", check=False)
    expect_equal((result.returncode, (cluster.b / "show" / directory / "deleted").exists()), (3, False))


def test_publish_keeps_a_deletion_after_exports_of_a_renamed_directory(cluster):
    check_deletion_is_kept(cluster, "renamed")


def control_publish_keeps_a_deletion_after_exports(cluster):
    check_deletion_is_kept(cluster, "shot")


TASK_SETUP = "mkdir in out; echo approved >in/scene; ln -s ../in/scene out/latest; ln -s ../in out/inputs; $PUMALO snapshot create start; "


def check_get_names_its_copy(cluster, prefix):
    local_directory = cluster.directory / "local"
    local_directory.mkdir()
    (local_directory / "scene").write_text("unrelated")
    cluster.run_script(f"{TASK_SETUP} {prefix} $PUMALO get out/latest {local_directory}")
    expect_equal({path.name: path.read_text() for path in local_directory.iterdir()}, {"scene": "unrelated", "latest": "approved\n"})


def test_get_in_a_task_names_its_copy_after_the_symlink(cluster):
    check_get_names_its_copy(cluster, "$PUMALO run --write out --")


def control_get_names_its_copy_after_the_symlink(cluster):
    check_get_names_its_copy(cluster, "")


def check_task_listing(cluster, path):
    cluster.run_script(TASK_SETUP + "echo later >in/later")
    expect_equal(cluster.run_script(f"$PUMALO run --at start --write out -- $PUMALO ls {path}").stdout, "scene\n")


def test_ls_in_a_task_follows_a_symlink_into_its_tree(cluster):
    check_task_listing(cluster, "out/inputs")


def control_ls_in_a_task_follows_a_symlink_with_a_slash_into_its_tree(cluster):
    check_task_listing(cluster, "out/inputs/")


def test_chmod_reaches_a_cached_stat_of_the_past(cluster):
    cluster.run_script("mkdir shot; echo first >shot/scene; $PUMALO snapshot create before; stat .pumalo/at/before/shot/scene; chmod 700 shot")
    time.sleep(2)  # The kernel's timeout began before the chmod.
    is_refused = cluster.run_script("stat .pumalo/at/before/shot/scene", COLLEAGUE, check=False).returncode != 0
    expect(is_refused, "a colleague can still stat the file 2 s after the chmod of its directory")
