package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

// sourceDirectory is the test's package directory, recorded before any test changes the working directory.
var sourceDirectory, _ = os.Getwd()

// buildProgram returns the open program, whose file is already deleted so that the test process leaves nothing behind.
// GOFLAGS=-race builds the nodes with the race detector, and PUMALO_TEST_PROGRAM names a program that is already built.
var buildProgram = sync.OnceValues(func() (*os.File, error) {
	if path := os.Getenv("PUMALO_TEST_PROGRAM"); path != "" {
		return os.Open(path)
	}
	directory, err := os.MkdirTemp("", "pumalo-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", directory, "github.com/pumalo/pumalo/cmd/pumalo")
	command.Dir = sourceDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return os.Open(filepath.Join(directory, "pumalo"))
})

// installedCopies has the programs of the running tests. A hard link to one of them saves writing and caching another copy.
var installedCopies struct {
	sync.Mutex
	paths []string
}

// Program is the path of the pumalo program.
type Program string

// InstallProgram builds pumalo, once for each test process, and copies it to a path that is removed when the test ends.
// It first waits until the test is admitted for a cluster of the default size, which the program may start.
func InstallProgram(t testing.TB) Program {
	t.Helper()
	testenv.Admit(t, defaultRingSize+defaultPeerCount)
	built, err := buildProgram()
	require.NoError(t, err)
	path := filepath.Join(MakeDirectory(t), "pumalo")
	installedCopies.Lock()
	defer installedCopies.Unlock()
	installedCopies.paths = slices.DeleteFunc(installedCopies.paths, func(other string) bool { return unix.Access(other, unix.F_OK) != nil })
	installedCopies.paths = append(installedCopies.paths, path)
	if os.Link(installedCopies.paths[0], path) == nil {
		return Program(path)
	}
	// A child that inherited the descriptor while it is open for writing would make running the copy fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	installed, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o755)
	require.NoError(t, err)
	_, err = io.Copy(installed, io.NewSectionReader(built, 0, math.MaxInt64))
	require.NoError(t, errors.Join(err, installed.Close()))
	return Program(path)
}

// MakeDirectory is t.TempDir, except that other users may enter the directory.
func MakeDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755)))
	return directory
}

// Result is the outcome of one command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// Run runs the program, and fails the test only if it cannot be started or exceeds Timeout.
func (p Program) Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, string(p), arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		t.Fatalf("pumalo %q: %v\n%s", arguments, err, &stderr)
	}
	return Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// MustRun is Run, but requires exit code 0 and returns the standard output.
func (p Program) MustRun(t testing.TB, arguments ...string) string {
	t.Helper()
	result := p.Run(t, arguments...)
	require.Zero(t, result.ExitCode, "exit code of pumalo %q; output:\n%s%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}
