package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
)

const stressUnitSize = 2500

// newUniformContent returns a content that identifies itself: its size follows from the value of its bytes.
func newUniformContent(value byte) []byte {
	return bytes.Repeat([]byte{value}, int(value)*stressUnitSize)
}

func checkUniformContent(content []byte) error {
	if len(content) == 0 || !bytes.Equal(content, newUniformContent(content[0])) {
		return fmt.Errorf("the %d bytes are not those of one version", len(content))
	}
	return nil
}

func TestUniformContentCheckDetectsPartialAndMixedVersions(t *testing.T) {
	assert.NoError(t, checkUniformContent(newUniformContent(2)))
	assert.Error(t, checkUniformContent(nil))
	assert.Error(t, checkUniformContent(newUniformContent(2)[1:]))
	assert.Error(t, checkUniformContent(append(newUniformContent(2)[1:], 3)))
}

func ignoreErrors(err error, expected ...error) error {
	for _, candidate := range expected {
		if errors.Is(err, candidate) {
			return nil
		}
	}
	return err
}

func useFile(path string, flags int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func checkUniformFile(path string) error {
	return useFile(path, os.O_RDONLY, func(file *os.File) error {
		content, err := io.ReadAll(file)
		return errors.Join(err, checkUniformContent(content))
	})
}

// stressWorker is one thread on the mount own. Only the errors that a race explains are accepted.
type stressWorker struct {
	index       int
	own, other  string
	appendCount *atomic.Int64
}

func (w stressWorker) pickSharedFile() string { return fmt.Sprint(w.own, "/shared", rand.N(3)) }

func (w stressWorker) pickTreePath() string {
	path := w.own + "/tree"
	for range 1 + rand.N(3) {
		path += fmt.Sprint("/", rand.N(2))
	}
	return path
}

// treeRaceErrors has ESTALE because the kernel repeats a path walk only once, and its directories can move twice.
var treeRaceErrors = []error{unix.ESTALE, unix.ENOENT, unix.EEXIST, unix.ENOTEMPTY, unix.EINVAL}

var stressOperations = map[string]func(w stressWorker, content []byte) error{
	"read": func(w stressWorker, _ []byte) error { return checkUniformFile(w.pickSharedFile()) },
	"chmod": func(w stressWorker, _ []byte) error {
		return ignoreErrors(os.Chmod(w.pickSharedFile(), 0o640), unix.ESTALE)
	},
	"replace": func(w stressWorker, content []byte) error {
		temporary := fmt.Sprint(w.own, "/temporary", w.index)
		return errors.Join(os.WriteFile(temporary, content, 0o644), ignoreErrors(os.Rename(temporary, w.pickSharedFile()), unix.ESTALE))
	},
	"save in place": func(w stressWorker, content []byte) error {
		name := fmt.Sprint("/private", w.index)
		if err := os.WriteFile(w.own+name, content, 0o644); err != nil {
			return err
		}
		actual, err := os.ReadFile(w.other + name)
		if err == nil && !bytes.Equal(actual, content) {
			return fmt.Errorf("the other mount read %d bytes after a save of %d", len(actual), len(content))
		}
		return err
	},
	"read remote save": func(w stressWorker, _ []byte) error {
		return checkUniformFile(fmt.Sprint(w.own, "/private", w.index^1))
	},
	"append": func(w stressWorker, content []byte) error {
		w.appendCount.Add(1)
		return useFile(w.own+"/log", os.O_WRONLY|os.O_APPEND, func(file *os.File) (err error) {
			if content[0]%2 == 0 {
				err = lockFile(file, unix.LOCK_EX)
			}
			_, writeErr := file.WriteString("line\n")
			return errors.Join(err, writeErr)
		})
	},
	"mkdir": func(w stressWorker, _ []byte) error {
		return ignoreErrors(os.Mkdir(w.pickTreePath(), 0o755), treeRaceErrors...)
	},
	"rmdir": func(w stressWorker, _ []byte) error {
		return ignoreErrors(unix.Rmdir(w.pickTreePath()), treeRaceErrors...)
	},
	"move": func(w stressWorker, _ []byte) error {
		return ignoreErrors(unix.Rename(w.pickTreePath(), w.pickTreePath()), treeRaceErrors...)
	},
	"list": func(w stressWorker, _ []byte) error {
		_, err := os.ReadDir(w.pickTreePath())
		return ignoreErrors(err, unix.ENOENT, unix.ESTALE)
	},
}

// With GOFLAGS=-race, a data race in a peer fails the test.
func TestConcurrentCalls(t *testing.T) {
	const workerCount, roundCount = 12, 25
	_, c := startCluster(t, testcluster.Options{})
	c.MustRun(`mkdir $A/tree; touch $A/log`)
	for index := range workerCount {
		for _, prefix := range []string{"/shared", "/private"} {
			require.NoError(t, os.WriteFile(fmt.Sprint(c.A, prefix, index), newUniformContent(1), 0o644))
		}
	}
	var group sync.WaitGroup
	var appendCount atomic.Int64
	for index := range workerCount {
		mounts := []string{c.A, c.B}
		worker := stressWorker{index, mounts[index%2], mounts[1-index%2], &appendCount}
		group.Go(func() {
			for range roundCount {
				for name, run := range stressOperations {
					if !assert.NoError(t, run(worker, newUniformContent(1+rand.N[byte](255)>>rand.N(8))), name) {
						return
					}
				}
			}
		})
	}
	group.Wait()
	log := readFile(t, c.B+"/log")
	assert.True(t, strings.Repeat("line\n", int(appendCount.Load())) == log, "the log has %d bytes after %d appends", len(log), appendCount.Load())
}
