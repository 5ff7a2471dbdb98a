"""The promises of docs/samba.md. The working directory is the case's own, on the Linux workstation."""

import fcntl
import itertools
import os
import re
import subprocess
import time

from client import (
    DELETE, READ, USER_IDS, WRITE, Client, assert_equal, expect_status, get_case_name, list_conflicts, list_versions, run_shell,
    run_smbclient, smb, wait_until,
)

SAVE_METHODS = ["save_in_place", "save_write_only", "save_without_truncation", "save_by_rename", "save_with_backup", "save_after_delete"]
FILE_NAMED_STREAMS = 0x40000


def save_on_linux(name, content):
    run_shell(f"cat {name} >/dev/null 2>&1 || true; printf {content} >{name}", "ben")


def read_on_linux(name):
    return run_shell(f"cat '{name}'")


def create_files(pattern="{}.blend"):
    """Yields each save method with a new file of ben's."""
    for method in SAVE_METHODS:
        save_on_linux(pattern.format(method), "first")
        yield method, pattern.format(method)


def assert_refused(client, method, name):
    with expect_status("ACCESS_DENIED"):
        getattr(client, method)(name, "stale")
    assert_equal((name, read_on_linux(name)), (name, "second"))


def assert_listed(client, method, name):
    getattr(client, method)(name, "stale")
    assert_equal((name, read_on_linux(name), list_conflicts(name)), (name, "stale", [("overwritten", "second")]))


def check_save_over_a_linux_user():
    ana = Client("ana")
    for reconnects in False, True:
        for method, name in create_files(f"{{}}-{reconnects}.blend"):
            assert_equal(ana.read_file(name), "first")
            save_on_linux(name, "second")
            if reconnects:
                ana.reconnect()
            assert_refused(ana, method, name)
            assert_refused(ana, method, name)


def check_save_over_an_smb_user():
    ana, ben = Client("ana"), Client("ben")
    for reconnects, winning_method in itertools.product([False, True], ["save_in_place", "save_with_backup"]):
        for method, name in create_files(f"{{}}-{reconnects}-{winning_method}.blend"):
            ana.read_file(name)
            ben.read_file(name)
            getattr(ben, winning_method)(name, "second")
            if reconnects:
                ana.reconnect()
            assert_refused(ana, method, name)


def check_linux_save_over_an_smb_user():
    ana = Client("ana")
    for method, name in create_files():
        with open(name) as file:
            file.read()
        ana.read_file(name)
        getattr(ana, method)(name, "second")
        with open("temporary", "w") as file:
            file.write("stale")
        for save in lambda: open(name, "w"), lambda: os.rename("temporary", name):
            try:
                save()
            except OSError as error:
                assert_equal(error.strerror, "Stale file handle")
        assert_equal(read_on_linux(name), "second")


def check_save_of_a_file_that_is_no_scene():
    ana = Client("ana")
    for method, name in create_files("{}.txt"):
        ana.read_file(name)
        save_on_linux(name, "second")
        ana.reconnect()
        assert_refused(ana, method, name)


def check_save_from_a_new_address():
    """The gateway then has no base, as after its reboot."""
    ana, moved = Client("ana"), Client("ana", machine_number=2)
    for reads_header in False, True:
        for method, name in create_files(f"{{}}-{reads_header}.blend"):
            ana.read_file(name)
            save_on_linux(name, "second")
            if reads_header:
                moved.read_file(name, 2)
            assert_listed(moved, method, name)


def check_save_after_a_thumbnail():
    ana = Client("ana")
    for method, name in create_files():
        ana.read_file(name)
        save_on_linux(name, "second")
        ana.read_file(name, 2)
        assert_listed(ana, method, name)


def check_one_user_on_two_machines():
    desktop, laptop = Client("ana"), Client("ana", machine_number=2)
    for method, name in create_files():
        desktop.read_file(name)
        laptop.read_file(name)
        laptop.save_in_place(name, "second")
        (assert_listed if method in ("save_in_place", "save_without_truncation") else assert_refused)(desktop, method, name)


def check_turns_cause_no_conflict():
    clients = Client("ana"), Client("ben")
    for access in READ, READ | WRITE:
        for method, name in create_files(f"{{}}-{access}.blend"):
            content = "first"
            for turn, client in enumerate(clients * 2):
                assert_equal(client.read_file(name, access=access), content)
                for content in f"draft {turn}", f"final {turn}":
                    getattr(client, method)(name, content)
            assert_equal(read_on_linux(name), content)
    assert_equal(run_shell("pumalo conflicts --json $PWD | tr -d ' \n'"), "[]")


def check_smbclient_save():
    """Each call of smbclient has its own smbd."""
    save_on_linux("a.blend", "first")
    run_smbclient("ana", "get a.blend copy")
    save_on_linux("a.blend", "second")
    assert "NT_STATUS_ACCESS_DENIED" in run_smbclient("ana", "put copy a.blend")
    assert "NT_STATUS_ACCESS_DENIED" in run_smbclient("ana", "put copy a.tmp; rename a.tmp a.blend -f")
    assert_equal((read_on_linux("a.blend"), list_conflicts("a.blend")), ("second", [("stale", "first")]))
    assert "NT_STATUS" not in run_smbclient("ana", "get a.blend newer; put copy a.blend")
    assert_equal(read_on_linux("a.blend"), "first")


def check_refusal_of_an_open_file():
    ana = Client("ana")
    for step in "write", "flush", "close":
        name = step + ".blend"
        save_on_linux(name, "first")
        file = ana.open(name, READ | WRITE)
        file.read()
        if step != "write":
            file.write("stale")
        save_on_linux(name, "second")
        with expect_status("ACCESS_DENIED"):
            file.write("stale") if step == "write" else getattr(file, step)()
        assert_equal(read_on_linux(name), "second")
        if step != "write":
            assert_equal(list_conflicts(name), [("stale", "stale")])


def check_flush_and_close_save():
    ana = Client("ana")
    save_on_linux("a.txt", "first")
    with ana.open("a.txt", WRITE, smb.FILE_OVERWRITE) as file:
        file.write("flushed")
        ana.open("a.txt", READ | WRITE).close()
        assert_equal(read_on_linux("a.txt"), "first")
        file.flush()
        assert_equal(read_on_linux("a.txt"), "flushed")
        file.write("closed!")
    assert_equal(read_on_linux("a.txt"), "closed!")


def check_reads_are_current():
    ana = Client("ana")
    save_on_linux("a.txt", "0")
    held = ana.open("a.txt", oplock_level=smb.SMB2_OPLOCK_LEVEL_BATCH)
    assert_equal(held.oplock_level, smb.SMB2_OPLOCK_LEVEL_NONE)
    assert not ana.session._Connection["ServerCapabilities"] & (smb.SMB2_GLOBAL_CAP_LEASING | smb.SMB2_GLOBAL_CAP_DIRECTORY_LEASING)
    for index in range(1, 9):
        run_shell(f"printf {index} >a.txt" if index % 2 else f"printf {index} >b; mv b a.txt")
        assert_equal(ana.read_file("A.TXT"), str(index))
        with expect_status("OBJECT_NAME_NOT_FOUND"):
            ana.open("NEW")
        run_shell(f"printf {index} >new")
        assert_equal(ana.read_file("NEW"), str(index))
        run_shell("rm new")
    assert_equal(held.read(), "0")


def check_dropped_connection():
    for name in "plain.blend", "locked.blend", "new.blend":
        ana, expected = Client("ana"), "" if name == "new.blend" else "first"
        if expected:
            save_on_linux(name, expected)
            ana.read_file(name)
        file = ana.open(name, READ | WRITE, smb.FILE_OVERWRITE_IF)
        if name == "locked.blend":
            file.lock(0, 100)
        file.write("half")
        ana.reconnect()
        wait_until(lambda: list_conflicts(name) or read_on_linux(name) != expected)
        assert_equal((name, read_on_linux(name), list_conflicts(name)), (name, expected, [("killed", "half")]))
        with ana.open(name, READ | WRITE, smb.FILE_OVERWRITE) as file:
            wait_until(lambda: not is_locked_on_linux(name, 0))
            file.write("whole")
        assert_equal(read_on_linux(name), "whole")


def check_session_that_ends_within_a_save():
    def replace_idle_session(client):
        time.sleep(1.1)  # smbRequestTimeout
        client.replace_session()

    for name, end_session in {
        "replaced.blend": replace_idle_session,
        "logoff.blend": lambda client: client.session.logoff(),
        "disconnect.blend": lambda client: client.send_request(smb.SMB2_TREE_DISCONNECT, b"\4\0\0\0"),
    }.items():
        ana = Client("ana")
        save_on_linux(name, "first")
        ana.read_file(name)
        ana.open(name, READ | WRITE, smb.FILE_OVERWRITE).write("half")
        with ana.socket:
            end_session(ana)
            wait_until(lambda: read_on_linux(name) == "half")
        assert_equal((name, list_conflicts(name)), (name, [("overwritten", "first")]))


def check_close_after_an_idle_time():
    ana = Client("ana")
    save_on_linux("a.blend", "first")
    ana.read_file("a.blend")
    with ana.open("a.blend", READ | WRITE, smb.FILE_OVERWRITE) as file:
        file.write("whole")
        time.sleep(1.1)  # smbRequestTimeout
    assert_equal((read_on_linux("a.blend"), list_conflicts("a.blend")), ("whole", []))


def check_script_with_the_name_of_smbd():
    run_shell("""printf '#!/bin/bash\\necho whole >old; echo whole >new\\n' >"$HOME/smbd"; chmod +x "$HOME/smbd"; echo first >old; "$HOME/smbd"; true""")
    assert_equal((read_on_linux("old"), read_on_linux("new"), list_conflicts("old")), ("whole", "whole", []))


def check_two_users_on_one_connection():
    ana = Client("ana")
    ben = ana.add_user("ben")
    for method, name in create_files():
        ana.read_file(name)
        ben.read_file(name)
        getattr(ben, method)(name, "second")
        assert_equal(list_versions(name)[0]["author"], str(USER_IDS["ben"]))
        assert_refused(ana, method, name)


def check_fork_of_smbd():
    ana = Client("ana")
    save_on_linux("a.txt", "first")
    with ana.open("a.txt", READ | WRITE, smb.FILE_OVERWRITE) as file:
        file.write("whole")
        ana.session.connectTree("hook")
        assert_equal(read_on_linux("a.txt"), "first")
    assert_equal(read_on_linux("a.txt"), "whole")


def check_author():
    ana = Client("ana")
    for method, name in create_files():
        ana.read_file(name)
        previous_index = list_versions(name)[0]["commit_index"]
        getattr(ana, method)(name, "second")
        with ana.open(name, READ | WRITE) as file:  # Explorer and Finder set the time of a copy.
            file.write("third!")
            file.set_modification_time(1700000000)
        with ana.open(name, smb.FILE_WRITE_ATTRIBUTES) as file:
            file.set_modification_time(1600000000)
        authors = {version["author"] for version in list_versions(name) if version["commit_index"] > previous_index}
        assert_equal((name, authors, os.stat(name).st_mtime), (name, {str(USER_IDS["ana"])}, 1600000000))


def create_previous_version():
    """Runs the command of the shipped unit, and returns the snapshot's token."""
    with open(os.path.dirname(os.environ["SMB_SHIPPED_CONFIG"]) + "/../systemd/pumalo-samba-snapshot.service") as unit:
        command = re.search("^ExecStart=(.*)", unit.read(), re.M)[1].replace("$$", "$").replace("%%", "%")
    year, month, day, hour, minute, second = re.search(r"samba-(....)(..)(..)-(..)(..)(..)", run_shell("EXPIRES=1h " + command)).groups()
    return f"@GMT-{year}.{month}.{day}-{hour}.{minute}.{second}"


def check_vendor_and_history():
    run_shell("""mkdir -m 700 show; setfacl -m u:61003:x,d:o::-,m::rwx show; mkdir show/sq010 show/sq020
        setfacl -m u:61003:rx,d:u:61003:rx show/sq010; printf old >show/sq010/scene; printf secret >show/sq020/scene
        printf private >private; chmod 600 private; ln -s ../sq020/scene show/sq010/link""")
    token, case = create_previous_version(), get_case_name()
    commit_index = list_versions("private")[0]["commit_index"]
    run_shell("printf new >show/sq010/scene")

    def fetch_file(path, user="vendor"):
        return run_smbclient(user, f"get {path} -", "/")

    roots = {case: "new", f"{token}/{case}": "old", f".pumalo/at/@{commit_index}/{case}": "old", f".pumalo/at/now/{case}": "new"}
    assert token in run_smbclient("vendor", "allinfo show/sq010/scene")
    for root, content in roots.items():
        assert fetch_file(f"{root}/show/sq010/scene").startswith(content), (root, fetch_file(f"{root}/show/sq010/scene"))
        assert fetch_file(f"{root}/show/sq020/scene", "ana").startswith("secret"), root
        for path in "show/sq020/scene", "show/sq010/link", "private":
            assert re.match("NT_STATUS_(ACCESS_DENIED|OBJECT_NAME_NOT_FOUND)", fetch_file(f"{root}/{path}")), (root, path)
        assert "sq020" not in run_smbclient("vendor", f"ls {root}/show/*", "/"), root
    vendor = Client("vendor")
    for name, access in ("show/sq010/scene", WRITE), ("show/sq010/scene", DELETE), ("show/sq010/added", WRITE):
        with expect_status("ACCESS_DENIED"):
            vendor.open(name, access, smb.FILE_OPEN_IF)
    assert_equal(vendor.read_file("show/sq010/scene"), "new")

    run_shell("setfacl -x u:61003 show")
    with expect_status("ACCESS_DENIED"):
        vendor.read_file("show/sq010/scene")
    for root in roots:
        assert fetch_file(f"{root}/show/sq010/scene").startswith("NT_STATUS_ACCESS_DENIED"), root


def check_new_files_inherit_acls():
    run_shell("setfacl -m d:o::- .; mkdir linux; touch linux/file")
    run_smbclient("ana", "mkdir smb")
    Client("ana").save_in_place("smb/file", "content")
    for path in "", "/file":
        assert_equal(run_shell(f"getfacl -cn smb{path}"), run_shell(f"getfacl -cn linux{path}"))


def is_locked_on_linux(name, offset):
    script = f"import fcntl; fcntl.lockf(open({name!r}), fcntl.LOCK_SH | fcntl.LOCK_NB, 1, {offset})"
    return b"BlockingIOError" in subprocess.run(["/usr/bin/python3", "-c", script], stderr=subprocess.PIPE).stderr


def check_byte_range_locks():
    save_on_linux("table", "0123456789")
    ana, ben = (Client(user).open("table", READ | WRITE) for user in ("ana", "ben"))
    ana.lock(0, 4)
    with expect_status("LOCK_NOT_GRANTED", "FILE_LOCK_CONFLICT"):
        ben.lock(3, 1)
    with expect_status("FILE_LOCK_CONFLICT"):
        ben.write("x")
    assert is_locked_on_linux("table", 3) and not is_locked_on_linux("table", 4)
    ana.write("abcd")
    ana.unlock(0, 4)
    with open("table", "r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 4)
        assert_equal(file.read(), b"abcd456789")
        with expect_status("LOCK_NOT_GRANTED", "FILE_LOCK_CONFLICT"):
            ben.lock(0, 1)
        with expect_status("FILE_LOCK_CONFLICT"):
            ben.write("x")
        os.pwrite(file.fileno(), b"ABCD", 0)
    ben.lock(0, 4)
    assert_equal(ben.read(), "ABCD456789")


def check_checkouts():
    ana, ben = Client("ana"), Client("ben")
    for method, name in create_files():
        run_shell(f"pumalo checkout $PWD/{name}", "ben")
        ben.read_file(name)
        getattr(ben, method)(name, "second")
        ana.read_file(name)
        assert_refused(ana, method, name)


def check_names():
    ana = Client("ana")
    for name in "Shot.txt", "Ünïcödé 日本語 🎬.txt":
        ana.save_in_place(name, "first")
        ana.save_in_place(name.swapcase(), "second")
        assert_equal(read_on_linux(name), "second")
    run_shell("printf colon >'take:1'")
    assert_equal(ana.read_file("take\uf0221"), "colon")
    assert_equal(len(os.listdir()), 3)


def check_apple_double_files():
    """macOS writes these itself if the volume has no named streams."""
    ana, ben = Client("ana"), Client("ben")
    with ana.open("") as directory:
        assert not directory.get_volume_attributes() & FILE_NAMED_STREAMS
    metadata = "\0\5\x16\7".ljust(65536, "r")
    ana.save_in_place("._a.mov", metadata)
    assert_equal(ben.read_file("._a.mov"), metadata)
    assert re.search(r"\._a\.mov +H ", run_smbclient("ben", "ls"))


def reload_peer_between_read_and_save():
    ana, ben = Client("ana"), Client("ben")
    save_on_linux("a.blend", "first")
    ana.read_file("a.blend")
    save_on_linux("a.blend", "second")
    finished, dropped = (client.open(client.user, WRITE, smb.FILE_CREATE) for client in (ana, ben))
    finished.write("whole")
    dropped.write("half")
    run_shell('pumalo peer reload --config "$PEER_CONFIG"')
    finished.close()
    ben.socket.close()
    wait_until(lambda: list_conflicts("ben") or read_on_linux("ben"))
    assert_equal((read_on_linux("ana"), read_on_linux("ben")), ("whole", ""))
    ana.reconnect()
    assert_refused(ana, "save_in_place", "a.blend")


def kill_peer_within_a_save():
    ana = Client("ana")
    save_on_linux("a.blend", "first")
    ana.read_file("a.blend")
    file = ana.open("a.blend", READ | WRITE, smb.FILE_OVERWRITE)
    file.write("half")
    run_shell('kill -KILL $PEER_PID; while test -e /proc/$PEER_PID/exe; do sleep 0.05; done; pumalo cluster start --dir "$CLUSTER_DIRECTORY" peer1')
    ana.session.setTimeout(25)  # smbd tests the locks before a write, which must not wait for the peer's timeout of 30 s.
    for call in lambda: file.write("rest"), file.close:
        with expect_status("IO_DEVICE_ERROR"):
            call()
    assert_equal(read_on_linux("a.blend"), "first")
    ana.save_in_place("a.blend", "whole")
    assert_equal(read_on_linux("a.blend"), "whole")


def replace_session_within_a_save():
    """Prints the content that is published."""
    ana = Client("ana")
    save_on_linux("a.blend", "first")
    ana.read_file("a.blend")
    ana.open("a.blend", READ | WRITE, smb.FILE_OVERWRITE).write("half")
    with ana.replace_session():
        wait_until(lambda: list_conflicts("a.blend") or read_on_linux("a.blend") != "first")
    print(read_on_linux("a.blend"))
