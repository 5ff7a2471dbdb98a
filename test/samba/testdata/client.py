"""SMB clients, and Linux users on another workstation, in a directory that the group anim can write."""

import contextlib
import copy
import json
import os
import socket
import struct
import subprocess
import tempfile
import time

from impacket import nmb, nt_errors, smb3, smb3structs as smb

HOST, PORT = os.environ["SMB_HOST"], int(os.environ["SMB_PORT"])
USER_IDS = {"ana": 61001, "ben": 61002, "vendor": 61003}
ANIM_GROUP_ID = 62001
READ, WRITE, DELETE = smb.GENERIC_READ, smb.GENERIC_WRITE, smb.DELETE
SHARE_ALL = smb.FILE_SHARE_READ | smb.FILE_SHARE_WRITE | smb.FILE_SHARE_DELETE
TIMEOUT_SECONDS = 60


def run_case(function):
    """Calls function in a new directory on the mount of peer2."""
    directory = tempfile.mkdtemp(prefix="case", dir=os.environ["B"])
    os.chmod(directory, 0o755)
    os.chdir(directory)
    run_shell(f"setfacl -m g:{ANIM_GROUP_ID}:rwx,d:g:{ANIM_GROUP_ID}:rwx .")
    function()


def get_case_name():
    return os.path.basename(os.getcwd())


def run_shell(script, user=None):
    """Runs script as a process of the Linux workstation, and returns its output."""
    credentials = {"user": USER_IDS[user], "group": USER_IDS[user], "extra_groups": [ANIM_GROUP_ID]} if user else {}
    return subprocess.check_output(["bash", "-ec", script], text=True, **credentials).strip()


def run_smbclient(user, commands, directory=None, share="studio"):
    """Runs commands on a new connection, and returns the output, which has the status of each failure."""
    arguments = ["smbclient", f"//{HOST}/{share}", "--port", str(PORT), "--configfile", os.environ["SMB_DIRECTORY"] + "/smb.conf",
                 "--user", f"{user}%{user}", "--directory", directory or get_case_name(), "--command", commands]
    return subprocess.run(arguments, cwd=os.environ["HOME"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def list_conflicts(name):
    """Returns the reason and content of each conflict of name."""
    conflicts = json.loads(run_shell("pumalo conflicts --json $PWD"))
    return sorted((conflict["reason"], run_shell("pumalo get --version " + conflict["version_id"]))
                  for conflict in conflicts if os.path.basename(conflict["path"]) == name)


def list_versions(name):
    return json.loads(run_shell(f"pumalo log --json $PWD/{name}"))


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


def assert_equal(actual, expected):
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


@contextlib.contextmanager
def expect_status(*status_names):
    try:
        yield
    except smb3.SessionError as error:
        assert nt_errors.ERROR_MESSAGES[error.get_error_code()][0].removeprefix("STATUS_") in status_names, error
    else:
        raise AssertionError(f"expected one of {status_names}, got success")


class Session(smb3.SMB3):
    previous_session_id = 0

    def negotiateSession(self, *arguments):
        self._Connection["SequenceWindow"] = 0  # SMB3 assumes that a transport of the caller's has already carried a request.
        super().negotiateSession(*arguments)

    def sendSMB(self, packet):
        if packet["Command"] == smb.SMB2_SESSION_SETUP:
            packet["Data"]["PreviousSessionId"] = self.previous_session_id
        return super().sendSMB(packet)


class Client:
    """One connection, from one of the case's machines. smbclient cannot write to an open file, flush it or lock it."""

    def __init__(self, user, machine_number=1):
        self.user, self.address = user, f"127.4.{os.environ.get('CASE_INDEX', 0)}.{10 + machine_number}"
        self.connect()

    def connect(self, previous_session_id=0):
        self.socket = socket.create_connection((HOST, PORT), TIMEOUT_SECONDS, (self.address, 0))
        transport = nmb.NetBIOSTCPSession("", "gateway", HOST, sess_port=PORT, sock=self.socket)
        self.session = Session("gateway", HOST, session=transport, timeout=TIMEOUT_SECONDS, preferredDialect=smb.SMB2_DIALECT_30)
        self.session.previous_session_id = previous_session_id
        self.log_in()

    def log_in(self):
        self.session.login(self.user, self.user)
        self.session_state, self.tree_id = self.session._Session, self.session.connectTree("studio")

    def add_user(self, user):
        """Returns a client of another user on the same connection, as on a terminal server."""
        added = copy.copy(self)
        added.user = user
        self.session._Session = self.session_state | {"SessionID": 0, "SessionFlags": 0, "SigningActivated": False, "TreeConnectTable": {}}
        added.log_in()
        return added

    def replace_session(self):
        """Reconnects before the server has noticed the end of the previous connection, whose socket it returns."""
        previous_socket = self.socket
        self.connect(self.session_state["SessionID"])
        return previous_socket

    def reconnect(self):
        self.socket.close()
        self.connect()

    def send_request(self, command, body):
        self.session._Session = self.session_state
        packet = self.session.SMB_PACKET()
        packet["Command"], packet["TreeID"], packet["Data"] = command, self.tree_id, body
        response = self.session.recvSMB(self.session.sendSMB(packet))
        response.isValidAnswer(nt_errors.STATUS_SUCCESS)
        return response["Data"]

    def open(self, name, access=READ, disposition=smb.FILE_OPEN, oplock_level=smb.SMB2_OPLOCK_LEVEL_NONE):
        path = f"{get_case_name()}\\{name}".replace("/", "\\").rstrip("\\").encode("utf-16le")
        body = struct.pack("<HBBI16xIIIIIHH8x", 57, 0, oplock_level, smb.SMB2_IL_IMPERSONATION, access, 0, SHARE_ALL, disposition, 0, 120, len(path))
        return File(self, smb.SMB2Create_Response(self.send_request(smb.SMB2_CREATE, body + path)))

    def read_file(self, name, length=65536, access=READ):
        with self.open(name, access) as file:
            return file.read(length)

    def save_in_place(self, name, content):
        with self.open(name, READ | WRITE, smb.FILE_OVERWRITE_IF) as file:
            file.write(content)

    def save_write_only(self, name, content):
        with self.open(name, WRITE, smb.FILE_OVERWRITE_IF) as file:
            file.write(content)

    def save_without_truncation(self, name, content):
        with self.open(name, READ | WRITE) as file:
            file.write(content)
            file.truncate(len(content))

    def save_by_rename(self, name, content):
        self.save_in_place(name + "@", content)
        self.rename(name + "@", name)

    def save_with_backup(self, name, content):
        self.save_in_place(name + "@", content)
        self.rename(name, name + "1")
        self.rename(name + "@", name)

    def save_after_delete(self, name, content):
        self.save_in_place(name + "@", content)
        with self.open(name, DELETE) as file:
            file.set_information(smb.SMB2_FILE_DISPOSITION_INFO, b"\x01")
        self.rename(name + "@", name)

    def rename(self, source, target):
        path = f"{get_case_name()}\\{target}".encode("utf-16le")
        with self.open(source, DELETE) as file:
            file.set_information(smb.SMB2_FILE_RENAME_INFO, struct.pack("<B15xI", 1, len(path)) + path)


class File(contextlib.AbstractContextManager):
    def __init__(self, client, response):
        self.send_request, self.id, self.oplock_level = client.send_request, response["FileID"].getData(), response["OplockLevel"]

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.send_request(smb.SMB2_CLOSE, struct.pack("<H6x", 24) + self.id)

    def flush(self):
        self.send_request(smb.SMB2_FLUSH, struct.pack("<H6x", 24) + self.id)

    def read(self, length=65536):
        response = self.send_request(smb.SMB2_READ, struct.pack("<H2xIQ16s17x", 49, length, 0, self.id))
        return smb.SMB2Read_Response(response)["Buffer"].decode("latin-1")

    def write(self, content):
        self.send_request(smb.SMB2_WRITE, struct.pack("<HHIQ16s16x", 49, 112, len(content), 0, self.id) + content.encode("latin-1"))

    def get_volume_attributes(self):
        body = struct.pack("<HBBI16x16sx", 41, smb.SMB2_0_INFO_FILESYSTEM, smb.SMB2_FILESYSTEM_ATTRIBUTE_INFO, 1024, self.id)
        return struct.unpack_from("<8xI", self.send_request(smb.SMB2_QUERY_INFO, body))[0]

    def set_information(self, information_class, data):
        self.send_request(smb.SMB2_SET_INFO, struct.pack("<HBBIH6x", 33, smb.SMB2_0_INFO_FILE, information_class, len(data), 96) + self.id + data)

    def truncate(self, size):
        self.set_information(smb.SMB2_FILE_END_OF_FILE_INFO, struct.pack("<Q", size))

    def set_modification_time(self, unix_seconds):
        self.set_information(smb.SMB2_FILE_BASIC_INFO, struct.pack("<16xQ16x", (unix_seconds + 11644473600) * 10**7))

    def lock(self, offset, length, flags=smb.SMB2_LOCKFLAG_EXCLUSIVE_LOCK | smb.SMB2_LOCKFLAG_FAIL_IMMEDIATELY):
        self.send_request(smb.SMB2_LOCK, struct.pack("<HH4x16sQQI4x", 48, 1, self.id, offset, length, flags))

    def unlock(self, offset, length):
        self.lock(offset, length, smb.SMB2_LOCKFLAG_UNLOCK)
