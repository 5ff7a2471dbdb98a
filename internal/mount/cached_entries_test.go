package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func assertContent(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	assert.NoError(t, err)
	assert.Equal(t, expected, string(content))
}

// replaceShot atomically replaces the directory shot under root by one whose a/b/file has content.
func replaceShot(t *testing.T, root, content string) {
	t.Helper()
	staging := root + "/staging-" + content
	writeFile(t, staging+"/a/b/file", content)
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, staging, unix.AT_FDCWD, root+"/shot", unix.RENAME_EXCHANGE))
}

// The kernel answers these calls from a directory's cached entry, without a request.
func TestNoCachedEntryOutlivesItsDirectory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	writer, reader := cluster.Mounts[0], cluster.Mounts[1]
	movers := map[string]func(name string){
		"mount":  func(name string) { require.NoError(t, os.Rename(writer+name, writer+name+".old")) },
		"socket": func(name string) { require.Zero(t, cluster.Run("peer2", "mv", name, name+".old").ExitCode) },
	}
	for description, move := range movers {
		for round := range 5 {
			name := fmt.Sprintf("/%s%d", description, round)
			writeFile(t, writer+name+"/file", "old")
			for range 20 {
				assertContent(t, reader+name+"/file", "old")
			}
			move(name)
			_, err := unix.Open(reader+name, unix.O_PATH, 0)
			require.ErrorIs(t, err, os.ErrNotExist, name)
			writeFile(t, reader+name, "now a file")
		}
	}
}

func TestOutdatedEntriesAreNotUsed(t *testing.T) {
	t.Run("with leases", func(t *testing.T) { checkOutdatedEntries(t, false) })
	// Without leases nothing holds an entry, so the cases depend on the parent's GETATTR alone.
	t.Run("without leases", func(t *testing.T) { checkOutdatedEntries(t, true) })
}

func checkOutdatedEntries(t *testing.T, disableReadLeases bool) {
	cluster := testcluster.Start(t, testcluster.Options{Peers: 5, Mounts: 2, Configure: func(name string, config *node.Config) {
		if name == "peer2" {
			config.Peer.DisableReadLeases = disableReadLeases
		}
	}})
	readerPID, err := cluster.GetNode("peer2").FindPID()
	require.NoError(t, err)
	pauseReader := func(t *testing.T) {
		require.NoError(t, syscall.Kill(readerPID, syscall.SIGSTOP))
		require.NoError(t, unix.Waitid(unix.P_PID, readerPID, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
	}
	caseCount := 0
	run := func(name string, test func(t *testing.T, writer, reader string)) {
		t.Run(name, func(t *testing.T) {
			caseCount++
			writer, reader := fmt.Sprintf("%s/%d", cluster.Mounts[0], caseCount), fmt.Sprintf("%s/%d", cluster.Mounts[1], caseCount)
			writeFile(t, writer+"/shot/a/b/file", "old")
			assertContent(t, reader+"/shot/a/b/file", "old")
			test(t, writer, reader)
		})
	}

	run("concurrent readers see a replaced ancestor at once", func(t *testing.T, writer, reader string) {
		for round := range 50 {
			replaceShot(t, writer, strconv.Itoa(round))
			var readers sync.WaitGroup
			for range 8 {
				readers.Go(func() { assertContent(t, reader+"/shot/a/b/file", strconv.Itoa(round)) })
			}
			readers.Wait()
		}
	})

	calls := map[string]func(directory string) error{
		"stat":     func(directory string) error { _, err := os.Stat(directory); return err },
		"list":     func(directory string) error { _, err := os.ReadDir(directory); return err },
		"access":   func(directory string) error { return unix.Access(directory, unix.X_OK) },
		"chmod":    func(directory string) error { return os.Chmod(directory, 0o700) },
		"setxattr": func(directory string) error { return unix.Setxattr(directory, "user.key", nil, 0) },
		"create":   func(directory string) error { return os.WriteFile(directory+"/new", nil, 0o644) },
		"unlink":   func(directory string) error { return unix.Unlink(directory + "/file") },
		"rmdir":    unix.Rmdir,
		"rename":   func(directory string) error { return unix.Rename(directory, cluster.Mounts[1]+"/renamed") },
	}
	for name, call := range calls {
		run(name+" under a moved ancestor fails", func(t *testing.T, writer, reader string) {
			require.NoError(t, os.Rename(writer+"/shot", writer+"/moved"))
			require.ErrorIs(t, call(reader+"/shot/a/b"), os.ErrNotExist)
		})
	}

	run("a descriptor follows its moved directory", func(t *testing.T, writer, reader string) {
		directory, err := os.OpenRoot(reader + "/shot/a")
		require.NoError(t, err)
		defer directory.Close()
		descriptor, err := os.Open(reader + "/shot/a")
		require.NoError(t, err)
		defer descriptor.Close()
		replaceShot(t, writer, "new")

		_, err = descriptor.Stat()
		require.NoError(t, err)
		content, err := directory.ReadFile("b/file")
		require.NoError(t, err)
		require.Equal(t, "old", string(content))
		assertContent(t, reader+"/shot/a/b/file", "new")
	})

	run("a request that waits through a pause is still verified", func(t *testing.T, writer, reader string) {
		writeFile(t, writer+"/next/a/b/file", "new")
		assertContent(t, reader+"/shot/a/b/file", "old")
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, writer+"/next", unix.AT_FDCWD, writer+"/shot", unix.RENAME_EXCHANGE))
		cluster.Pause("peer2")
		var readers sync.WaitGroup
		readers.Go(func() { assertContent(t, reader+"/shot/a/b/file", "new") })
		time.Sleep(4 * time.Second) // longer than any timeout
		cluster.Resume("peer2")
		readers.Wait()
	})

	run("a lookup that is queued during a pause does not read a directory that was replaced meanwhile", func(t *testing.T, writer, reader string) {
		for range 20 {
			assertContent(t, reader+"/shot/a/b/file", "old")
		}
		pauseReader(t)
		var readers sync.WaitGroup
		readers.Go(func() { assertContent(t, reader+"/shot/a/b/file", "new") })
		defer readers.Wait()
		defer cluster.Resume("peer2")
		time.Sleep(time.Second)
		replaceShot(t, writer, "new")
		require.NoError(t, os.RemoveAll(writer+"/staging-new"))
	})

	run("a paused peer's kernel does not answer with outdated attributes", func(t *testing.T, writer, reader string) {
		directory, err := os.Open(reader + "/shot")
		require.NoError(t, err)
		defer directory.Close()
		for range 20 {
			require.DirExists(t, reader+"/shot")
		}
		pauseReader(t)
		require.NoError(t, os.Chmod(writer+"/shot", 0o750))
		defer time.AfterFunc(time.Second, func() { assert.NoError(t, syscall.Kill(readerPID, syscall.SIGCONT)) }).Stop()
		defer cluster.Resume("peer2")
		info, err := directory.Stat()
		require.NoError(t, err)
		require.EqualValues(t, 0o750, info.Mode().Perm())
	})

	run("a change of a directory drops its cached attributes", func(t *testing.T, writer, reader string) {
		for round := range 10 {
			for range 5 {
				require.DirExists(t, reader+"/shot")
			}
			if name := fmt.Sprint("/shot/", round); round%2 == 0 {
				require.NoError(t, os.Mkdir(writer+name, 0o755))
			} else {
				require.Zero(t, cluster.Run("peer2", "mkdir", reader+name).ExitCode)
			}
			var status unix.Stat_t
			require.NoError(t, unix.Stat(reader+"/shot", &status))
			require.EqualValues(t, 4+round, status.Nlink)
		}
	})

	run("cached entries do not bypass search permission", func(t *testing.T, writer, reader string) {
		testenv.RequireRoot(t)
		readAsOtherUser := func() string {
			command := exec.Command("cat", reader+"/shot/a/b/file")
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1234, Gid: 1234}}
			output, _ := command.CombinedOutput()
			return string(output)
		}
		require.Equal(t, "old", readAsOtherUser())
		require.NoError(t, os.Chmod(writer+"/shot", 0o700))
		for range 3 {
			require.Contains(t, readAsOtherUser(), "Permission denied")
			assertContent(t, reader+"/shot/a/b/file", "old")
		}
	})
}
