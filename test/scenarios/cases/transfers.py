"""Repeated transfers from one local directory, outdated working directories, and purges."""
import os
import pty
import subprocess

from harness import expect, expect_equal, read_file

CREATE_SHOT = 'mkdir shot; echo first >shot/scene; echo first >shot/notes; chmod 644 shot/*; '


def run_script(cluster, script):
    """Runs script with $L as an empty local directory and `pumalo` defined. Returns its standard output."""
    local_directory = cluster.directory / "local"
    local_directory.mkdir(exist_ok=True)
    result = cluster.run_script(f'L={local_directory}; pumalo() {{ "$PUMALO" "$@" >/dev/null; }}; ' + script, check=False)
    expect(result.returncode == 0, f"exit {result.returncode}: {result.stderr}")
    return result.stdout.strip()


def check_later_attributes(cluster, publish_count):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        setfattr -n user.status -v draft shot/scene; pumalo export $A/shot $L
        chmod 600 $B/shot/scene; setfattr -n user.status -v approved $B/shot/scene
        for index in $(seq {publish_count}); do echo edited >>$L/notes; pumalo publish $L $A/shot; done
        stat -c %a $B/shot/scene; getfattr --only-values -n user.status $B/shot/scene'''), "600\napproved")


def test_second_publish_keeps_a_colleagues_attributes(cluster):
    check_later_attributes(cluster, 2)


def control_first_publish_keeps_a_colleagues_attributes(cluster):
    check_later_attributes(cluster, 1)


def check_second_chmod(cluster, mode):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        umask 022; pumalo get $A/shot/scene $L
        for mode in 666 {mode}; do chmod $mode $L/scene; pumalo publish $L $A/shot; done
        stat -c %a $B/shot/scene'''), mode)


def test_publish_saves_a_chmod_back_to_the_fetched_mode(cluster):
    check_second_chmod(cluster, "644")


def control_publish_saves_a_chmod_to_another_mode(cluster):
    check_second_chmod(cluster, "640")


def check_edit_after_new_name(cluster, command):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        pumalo export $A/shot $L; {command} $L/scene $L/scene2; pumalo publish $L $A/shot
        echo edited >$L/scene2; pumalo publish $L $A/shot; cat $B/shot/scene2'''), "edited")


def test_publish_replaces_its_own_hard_link(cluster):
    check_edit_after_new_name(cluster, "ln")


def control_publish_replaces_its_own_copy(cluster):
    check_edit_after_new_name(cluster, "cp")


def check_edit_after_chmod(cluster, publish_count):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        pumalo export $A/shot $L; echo other >$B/shot/other
        echo second >$L/scene; pumalo publish $L $A/shot; chmod 755 $L/scene; pumalo publish $L $A/shot
        for index in $(seq {publish_count}); do echo edited >>$L/notes; pumalo publish $L $A/shot; done
        echo third >$L/scene; pumalo publish $L $A/shot; cat $B/shot/scene'''), "third")


def test_publish_replaces_its_own_chmod_after_nine_publishes(cluster):
    check_edit_after_chmod(cluster, 9)


def control_publish_replaces_its_own_chmod_after_two_publishes(cluster):
    check_edit_after_chmod(cluster, 2)


def check_deletion_of_added_file(cluster, import_count):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        pumalo export $A/shot $L; echo added >$L/added; pumalo import $L $A/shot --overwrite; rm $B/shot/added
        for index in $(seq {import_count}); do echo edited >>$L/notes; pumalo import $L $A/shot --overwrite || true; done
        ls $B/shot'''), "notes\nscene")


def test_second_import_keeps_a_deletion(cluster):
    check_deletion_of_added_file(cluster, 2)


def control_first_import_keeps_a_deletion(cluster):
    check_deletion_of_added_file(cluster, 1)


def check_deletion_in_subdirectory(cluster, script):
    expect_equal(run_script(cluster, f'''
        mkdir -p shot/cache; echo first >shot/cache/frame; pumalo export $A/shot $L; {script}
        pumalo import $L $A/shot --overwrite || true; ls $B/shot/cache'''), "")


def test_import_keeps_a_recreated_directory_empty(cluster):
    check_deletion_in_subdirectory(cluster, "rm -r $B/shot/cache; mkdir $B/shot/cache")


def control_import_keeps_an_emptied_directory_empty(cluster):
    check_deletion_in_subdirectory(cluster, "rm $B/shot/cache/frame")


def check_many_gets(cluster, file_count):
    expect_equal(run_script(cluster, f'''
        mkdir shot; umask 002; for index in $(seq {file_count}); do echo first >shot/$index; done
        umask 022; for index in $(seq {file_count}); do pumalo get $A/shot/$index $L; done
        echo edited >$L/{file_count}; pumalo publish $L $A/shot; stat -c %a $B/shot/* | sort -u'''), "664")


def test_publish_after_62_gets(cluster):
    check_many_gets(cluster, 62)


def control_publish_after_40_gets(cluster):
    check_many_gets(cluster, 40)


def run_in_replaced_directory(cluster, script):
    """Runs script in a directory that another workstation has renamed to `old` and replaced with a new `shot`."""
    return run_script(cluster, CREATE_SHOT + f'''
        cd shot; mv $B/shot $B/old; mkdir $B/shot; echo new >$B/shot/scene; {script}''')


def check_quota(cluster, script):
    expect_equal(run_in_replaced_directory(cluster, f'''
        pumalo quota set /shot 1G; {script} || true; cd /; "$PUMALO" quota list | grep -c /shot || true'''), "1")


def test_quota_command_stays_in_its_working_directory(cluster):
    check_quota(cluster, "pumalo quota remove .")


def control_quota_command_in_a_current_working_directory(cluster):
    check_quota(cluster, "cd $A/old; pumalo quota remove .")


def check_removal(cluster, path):
    expect_equal(run_in_replaced_directory(cluster, f"pumalo rm {path} || true; ls $B/shot"), "scene")


def test_path_through_proc_stays_in_its_working_directory(cluster):
    check_removal(cluster, "/proc/self/cwd/scene")


def control_relative_path_stays_in_its_working_directory(cluster):
    check_removal(cluster, "scene")


def check_other_attribute(cluster, script):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        setfattr -n user.status -v draft shot/scene; pumalo export $A/shot $L
        setfattr -n user.reviewer -v ana $B/shot/scene; {script}; pumalo publish $L $A/shot
        getfattr --only-values -n user.reviewer $B/shot/scene || true'''), "ana")


def test_publish_of_one_attribute_keeps_the_others(cluster):
    check_other_attribute(cluster, "setfattr -n user.status -v final $L/scene")


def control_publish_of_content_keeps_the_attributes(cluster):
    check_other_attribute(cluster, "echo edited >$L/scene")


def check_change_during_prompt(cluster, script):
    run_script(cluster, "mkdir v1; echo leaked >v1/movie; ln -s v1 latest")
    terminal, child_terminal = pty.openpty()
    process = subprocess.Popen([os.environ["PUMALO"], "purge", cluster.a / "latest/movie", "--accept-data-loss"],
                               stdin=child_terminal, stdout=child_terminal, stderr=child_terminal)
    os.close(child_terminal)
    try:
        output = b""
        while b"Type yes" not in output:
            output += os.read(terminal, 4096)
        run_script(cluster, "cd $B; mkdir v2; echo corrected >v2/movie; " + script)
        os.write(terminal, b"yes\n")
        process.wait(120)
    finally:
        process.kill()
        os.close(terminal)
    expect_equal(read_file(cluster.b / "v2/movie"), "corrected\n")


def test_purge_spares_the_new_target_of_a_symlink(cluster):
    check_change_during_prompt(cluster, "ln -sfn v2 latest")


def control_purge_through_an_unchanged_symlink(cluster):
    check_change_during_prompt(cluster, "true")


def check_publish_after_removal(cluster, command):
    expect_equal(run_script(cluster, CREATE_SHOT + f'''
        pumalo export $A/shot $L; pumalo {command} $B/shot/scene
        echo edited >>$L/notes; pumalo publish $L $A/shot || true; ls $B/shot'''), "notes")


def test_publish_does_not_recreate_a_purged_file(cluster):
    check_publish_after_removal(cluster, "purge --yes --accept-data-loss")


def control_publish_does_not_recreate_a_deleted_file(cluster):
    check_publish_after_removal(cluster, "rm")
