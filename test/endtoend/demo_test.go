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
)

// assertDemoLeftNothing checks for files, mounts and processes under the shell's TMPDIR.
func assertDemoLeftNothing(t *testing.T, sh shell) {
	sh.assertOutput(`ls -A`, "")
	commandLines, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range append(commandLines, "/proc/self/mountinfo") {
		content, _ := os.ReadFile(path) // the process may have ended
		assert.NotContains(t, string(content), sh.directory+"/", path)
	}
}

func checkDemo(t *testing.T, sh shell, script string) {
	output := sh.mustRun(script)
	for _, expected := range []string{
		`just-published +4 `, `wrong answers +0\nerrors +0`, `refused as stale`,
		`get --version \w+\nkey light: moonlight`, `usda\nkey light: sunset`, `--at @\d+\nkey light: noon`,
	} {
		assert.Regexp(t, expected, output)
	}
	assertDemoLeftNothing(t, sh)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	checkDemo(t, newShell(t, testcluster.InstallProgram(t)), `pumalo demo`)
}

func TestDemoThroughTheGoClient(t *testing.T) {
	t.Parallel()
	checkDemo(t, newShell(t, testcluster.InstallProgram(t)), `pumalo demo --no-mount`)
}

func TestDemoAsAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	checkDemo(t, newShell(t, testcluster.InstallProgram(t)).withUser(ordinaryUID), `pumalo demo`)
}

func TestDemoCleansUpAfterCtrlC(t *testing.T) {
	t.Parallel()
	program := testcluster.InstallProgram(t)
	for _, linePrefix := range []string{"1. Starting", "creating", "offering"} {
		sh := newShell(t, program)
		command := sh.newCommand(`exec pumalo demo 2>&1`)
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
