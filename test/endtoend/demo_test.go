package endtoend

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// assertDemoLeftNothing checks for files, mounts and processes under the shell's TMPDIR.
func assertDemoLeftNothing(t *testing.T, sh testshell.Shell) {
	sh.AssertOutput(`ls -A`, "")
	commandLines, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range append(commandLines, "/proc/self/mountinfo") {
		content, _ := os.ReadFile(path) // the process may have ended
		assert.NotContains(t, string(content), sh.Directory+"/", path)
	}
}

func checkDemo(t *testing.T, sh testshell.Shell, script string) (output string) {
	output = sh.MustRun(script)
	for _, expected := range []string{
		`just-published +4 `, `wrong answers +0\nerrors +0`, `refused as stale`,
		`get --version \w+\nkey light: moonlight`, `usda\nkey light: sunset`, `--at @\d+\nkey light: noon`,
	} {
		assert.Regexp(t, expected, output)
	}
	assertDemoLeftNothing(t, sh)
	return output
}

// The variants run in turn, because each offers a fixed load that a small machine can carry only once.
func TestDemo(t *testing.T) {
	const nodeCount, loadFactor = 13, 4
	testenv.Admit(t, loadFactor*nodeCount)
	program := testcluster.InstallProgram(t)
	t.Run("default", func(t *testing.T) { checkDemo(t, testshell.New(t, program), `pumalo demo`) })
	t.Run("ordinary user", func(t *testing.T) {
		checkDemo(t, testshell.New(t, program).WithUser(testshell.OrdinaryUID), `pumalo demo`)
	})
	t.Run("mounting denied", func(t *testing.T) {
		sh := testshell.New(t, program)
		if result := sh.RunScript(`setpriv --bounding-set -sys_admin true`); result.ExitCode != 0 {
			testenv.SkipMissing(t, "cannot drop CAP_SYS_ADMIN: %s", result.Stderr)
		}
		assert.Regexp(t, `cannot mount: .+\nusing the Go client`, checkDemo(t, sh, `setpriv --bounding-set -sys_admin pumalo demo`))
	})
}

func TestDemoCleansUpAfterCtrlC(t *testing.T) {
	t.Parallel()
	program := testcluster.InstallProgram(t)
	for _, linePrefix := range []string{"1. Starting", "creating", "offering"} {
		sh := testshell.New(t, program)
		command := sh.NewCommand(`exec pumalo demo 2>&1`)
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		for lines := bufio.NewScanner(stdout); !strings.HasPrefix(lines.Text(), linePrefix); {
			require.True(t, lines.Scan(), "the demo printed no line that starts with %q", linePrefix)
		}
		require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGINT))
		rest, err := io.ReadAll(stdout)
		require.NoError(t, err)
		assert.EqualError(t, command.Wait(), "exit status 130", "%s", rest)
		assertDemoLeftNothing(t, sh)
	}
}
