// Package posix tests system calls on real mounts. A and B are one directory on the mounts of two peers.
package posix

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
	"github.com/pumalo/pumalo/internal/version"
)

const blockSize = version.BlockSize

// pythonPrelude precedes each script that needs a process of its own, or a mapping.
const pythonPrelude = `
import contextlib, errno, fcntl, mmap, os, struct, subprocess
A, B = os.environ["A"], os.environ["B"]
def read_file(path):
    with open(path, "rb") as file: return file.read()
def write_file(path, data):
    with open(path, "wb") as file: file.write(data)
def assert_errno(expected, function, *arguments):
    try: function(*arguments)
    except OSError as error: assert error.errno == expected, error
    else: raise AssertionError("expected " + errno.errorcode[expected])
`

// startCluster is for a test that needs a cluster of its own, because it injects faults or reads metrics.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, testshell.Case) {
	options.Mounts = 2
	cluster, shell := testshell.StartCluster(t, options)
	return cluster, testshell.Case{Shell: shell, A: cluster.Mounts[0], B: cluster.Mounts[1]}
}

func configurePeers(configure func(*node.PeerConfig)) testcluster.Options {
	return testcluster.Options{Configure: func(_ string, config *node.Config) {
		if config.Peer != nil {
			configure(config.Peer)
		}
	}}
}

func runPython(t *testing.T, c testshell.Case, script string) {
	t.Helper()
	testenv.RequirePrograms(t, "python3")
	c.WithVariable("SCRIPT", pythonPrelude+script).MustRun(`printf %s "$SCRIPT" >script.py; python3 script.py`)
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// openFile returns a file that is closed when the test ends, at the latest.
func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func writeString(t *testing.T, file *os.File, content string) {
	t.Helper()
	_, err := file.WriteString(content)
	require.NoError(t, err)
}

// readDescriptor returns the whole content of file, up to the size that fstat reports.
func readDescriptor(t *testing.T, file *os.File) string {
	t.Helper()
	info, err := file.Stat()
	require.NoError(t, err)
	content := make([]byte, info.Size())
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	return string(content)
}

func statPath(t *testing.T, path string) (stat unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(path, &stat), path)
	return stat
}

func generateContent(size int) string {
	content := make([]byte, size)
	rand.Read(content)
	return string(content)
}
