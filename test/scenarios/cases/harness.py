"""A local cluster and separate client processes, for the cases in this directory."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

PROCESS_SOURCE = """
import errno, fcntl, os, sqlite3, sys
for line in sys.stdin:
    try:
        exec(eval(line))
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
    except Exception as error:
        print(repr(error), flush=True)
"""


def expect(condition, message):
    if not condition:
        raise AssertionError(message)


def expect_equal(actual, expected):
    expect(actual == expected, f"expected {expected!r:.80}, got {actual!r:.80}")


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def run_shell(script, user_id=0, **options):
    return subprocess.run(["bash", "-ec", script], capture_output=True, text=True, timeout=120,
                          user=user_id, group=user_id, extra_groups=[], **options)


def save_file(path, text):
    """Saves from a new process, which has never read the file."""
    result = run_shell(f"printf %s '{text}' | dd of='{path}' status=none")
    expect(result.returncode == 0, f"saving {path.name} failed: {result.stderr}")


def read_file(path):
    return run_shell(f"cat '{path}'").stdout


def is_running(process_id):
    with contextlib.suppress(OSError):
        tasks = Path(f"/proc/{process_id}/task")
        return any(stat.read_text().rsplit(")", 1)[1].split()[0] != "Z" for stat in tasks.glob("*/stat"))
    return False


class Process:
    """A Python process in which `path` is defined. call() returns "ok" or the name of the errno."""

    def __init__(self, path, user_id=0):
        self.popen = subprocess.Popen(["/usr/bin/python3", "-c", PROCESS_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                      text=True, cwd="/", user=user_id, group=user_id, extra_groups=[])
        self.require(f"path = {str(path)!r}")

    def call(self, code):
        print(repr(code), file=self.popen.stdin, flush=True)
        return self.popen.stdout.readline().strip()

    def require(self, code):
        result = self.call(code)
        if result != "ok":
            raise RuntimeError(f"set-up step {code!r} failed: {result}")


class Cluster:
    def __init__(self, directory):
        self.directory, self.processes = directory, []
        self.a, self.b, self.c = (directory / f"mnt/peer{index}" for index in (1, 2, 3))

    def get_node(self, name):
        return next(node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"] if node["name"] == name)

    def start_process(self, path, user_id=0):
        self.processes.append(Process(path, user_id))
        return self.processes[-1]

    def run_command(self, *arguments, peer="peer2", **options):
        environment = dict(os.environ, PUMALO_SOCKET=str(self.directory / peer / "peer.sock"))
        return subprocess.run([os.environ["PUMALO"], *map(str, arguments)], capture_output=True, text=True, errors="replace",
                              env=environment, timeout=300, **options)

    def run_json(self, *arguments, **options):
        result = self.run_command(*arguments, "--json", **options)
        if result.returncode != 0:
            raise RuntimeError(f"pumalo {arguments[0]} exited {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def run_script(self, script, user_id=0, check=True):
        """Runs bash in mount A, with $A, $B and $PUMALO set."""
        environment = dict(os.environ, A=str(self.a), B=str(self.b), PUMALO_SOCKET=str(self.directory / "peer1/peer.sock"))
        result = run_shell(script, user_id, env=environment, cwd=self.a)
        if check and result.returncode != 0:
            raise RuntimeError(f"set-up script exited {result.returncode}: {result.stderr}")
        return result

    def manage(self, verb, *arguments):
        result = self.run_command("cluster", verb, "--dir", self.directory, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"cluster {verb} exited {result.returncode}: {result.stderr}")

    def signal_nodes(self, number, *names):
        process_ids = [self.get_node(name)["pid"] for name in names]
        for process_id in process_ids:
            os.kill(process_id, number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            wait_until(lambda: not any(map(is_running, process_ids)), 120)

    @contextlib.contextmanager
    def pause_nodes(self, *names):
        self.signal_nodes(signal.SIGSTOP, *names)
        try:
            yield
        finally:
            self.signal_nodes(signal.SIGCONT, *names)

    def configure_peers(self, get_line):
        """Appends get_line(peer name) to each peer's configuration, and restarts the cluster."""
        self.manage("down")
        for path in self.directory.glob("peer*/node.toml"):
            path.write_text(path.read_text() + get_line(path.parent.name) + "\n")
        self.manage("up")


@contextlib.contextmanager
def start_cluster(peer_count, member_count):
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="fault")))
    cluster.directory.chmod(0o755)
    try:
        cluster.manage("up", "--peers", peer_count, "--ring", member_count, "--mounts", 3)
        yield cluster
    except (RuntimeError, subprocess.SubprocessError) as error:  # A set-up step has failed.
        print(getattr(error, "stderr", ""))
        for log_path in sorted(cluster.directory.glob("*/node.log")):
            print(f"{log_path.parent.name}:", *log_path.read_text().splitlines()[-10:], sep="\n  ")
        raise
    finally:
        for process in cluster.processes:
            process.popen.kill()
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


def set_cluster_size(peer_count, member_count):
    def decorate(case):
        case.cluster_size = (peer_count, member_count)
        return case
    return decorate
