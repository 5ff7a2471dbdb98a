package posix

import (
	"bufio"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// processPrelude defines Process, a sibling process that runs statements one at a time, and other helpers for scripts
// with several processes.
const processPrelude = `
import json, signal, sqlite3, sys, time
class Process:
    def __init__(self, user_id=None):
        command_reader, command_writer = os.pipe()
        result_reader, result_writer = os.pipe()
        self.id = os.fork()
        if self.id == 0:
            os.dup2(command_reader, 0); os.dup2(result_writer, 1); os.closerange(3, 1024)
            if user_id: os.setgroups([]); os.setgid(user_id); os.setuid(user_id)
            scope = dict(globals())
            for line in os.fdopen(0):
                try: exec(json.loads(line), scope); result = "ok"
                except OSError as error: result = errno.errorcode[error.errno]
                except Exception as error: result = repr(error)
                os.write(1, result.encode() + b"\n")
            os._exit(0)
        os.close(command_reader); os.close(result_writer)
        self.commands, self.results = os.fdopen(command_writer, "w"), os.fdopen(result_reader)
    def run(self, code, expected="ok"):
        print(json.dumps(code), file=self.commands, flush=True)
        actual = self.results.readline().strip()
        assert actual == expected, f"{code}: expected {expected}, got {actual}"
        return self
    def kill(self):
        os.kill(self.id, signal.SIGKILL); os.waitpid(self.id, 0)
def save_file(path, data):
    """Saves from a process that has never read the file."""
    subprocess.run(["dd", "status=none", "of=" + path], input=data, check=True)
def assert_content(path, expected):
    actual = subprocess.check_output(["cat", path])
    assert actual == expected, f"{path}: expected {expected[:80]}, got {actual[:80]}"
def list_conflicts(**options):
    """Returns the reason and the content of each conflict."""
    listed = json.loads(subprocess.check_output(["pumalo", "conflicts", "--json", B], **options))
    return [(conflict["reason"], subprocess.check_output(["pumalo", "get", "--version", conflict["version_id"]])) for conflict in listed]
def wait_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)
@contextlib.contextmanager
def pause_peer():
    os.kill(int(os.environ["PEER_PID"]), signal.SIGSTOP)
    try: yield
    finally: os.kill(int(os.environ["PEER_PID"]), signal.SIGCONT)
def run_step(name):
    """Waits until the test has run the step."""
    print(name, flush=True); sys.stdin.readline()
TRUNCATE = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
`

// runProcessScripts runs each script as a subtest, after processPrelude.
func runProcessScripts(t *testing.T, scripts map[string]string) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range scripts {
		cases[name] = func(t *testing.T, c testshell.Case) {
			if strings.Contains(script, "user_id=") {
				c.WithUser(testshell.OrdinaryUID) // skips the test unless it runs as root
				require.NoError(t, os.Chmod(c.A, 0o777))
			}
			runPython(t, c, processPrelude+script)
		}
	}
	testshell.RunCases(t, cases)
}

// runWithSteps runs script on a cluster of its own, and calls the step that each run_step names.
func runWithSteps(t *testing.T, options testcluster.Options, script string, steps map[string]func(*testcluster.Cluster)) {
	testenv.RequirePrograms(t, "python3")
	cluster, c := startCluster(t, options)
	processID, err := cluster.GetNode("peer1").FindPID()
	require.NoError(t, err)
	c.Timeout *= 2
	command := c.WithVariable("PEER_PID", strconv.Itoa(processID)).WithVariable("SCRIPT", pythonPrelude+processPrelude+script).
		NewCommand(`printf %s "$SCRIPT" >script.py; python3 script.py`)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		steps[lines.Text()](cluster)
		_, err := io.WriteString(input, "\n")
		require.NoError(t, err)
	}
	require.NoError(t, command.Wait(), "%s", &errorOutput)
}
