package tasks

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

var (
	seed      = flag.Uint64("seed", 1, "the seed of TestTasksSeeOneRecentTree")
	taskCount = flag.Int("tasks", 25, "the number of tasks in each of its slots")
)

// Every path of the random tree is one of these, so each is in turn missing, a file and a symlink, or a directory.
var directoryPaths, filePaths = func() (directories, files []string) {
	for _, top := range []string{"a", "b", "c"} {
		for _, directory := range []string{top, top + "/x", top + "/y"} {
			directories, files = append(directories, directory), append(files, directory+"/f", directory+"/g")
		}
	}
	return directories, files
}()

// changeTree makes one random change, which may fail because of what the tree has.
func changeTree(random *rand.Rand, root string) {
	drawFile := func() string { return filepath.Join(root, filePaths[random.IntN(len(filePaths))]) }
	directoryIndex := random.IntN(len(directoryPaths))
	directory := filepath.Join(root, directoryPaths[directoryIndex])
	content := fmt.Appendf(nil, "%*d", 1+random.IntN(3)*20_000, random.Uint64())
	switch file := drawFile(); random.IntN(14) {
	case 0, 1, 2:
		_ = os.WriteFile(file, content, 0o644)
	case 3, 4:
		_, _ = os.WriteFile(file+"@", content, 0o644), os.Rename(file+"@", file)
	case 5:
		_ = os.Remove(file)
	case 6:
		_ = os.Rename(file, drawFile())
	case 7:
		_ = os.Link(file, drawFile())
	case 8:
		_ = os.Symlink(fmt.Sprint("missing/", random.Uint64()), file)
	case 9:
		_ = os.Chmod(directory, 0o755|os.FileMode(random.IntN(2))<<4)
	case 10:
		_ = os.MkdirAll(directory, 0o755)
	case 11: // The other directory is at the same depth.
		_ = syscall.Rename(directory, filepath.Join(root, directoryPaths[(directoryIndex+3)%len(directoryPaths)]))
	case 12: // a publish
		staging := root + "/staging"
		_, _, _ = os.Mkdir(staging, 0o755), os.WriteFile(staging+"/f", content, 0o644), os.RemoveAll(directory)
		_ = syscall.Rename(staging, directory)
	case 13:
		_ = os.Chtimes(file, time.Time{}, time.Unix(random.Int64N(1<<30), 0))
	}
}

// describePath returns all that a program can learn of path.
func describePath(path string) string {
	var status syscall.Stat_t
	if err := syscall.Lstat(path, &status); err != nil {
		return err.Error()
	}
	var content []byte
	var err error
	switch status.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		var entries []os.DirEntry
		entries, err = os.ReadDir(path)
		content = fmt.Append(nil, entries)
	case syscall.S_IFLNK:
		var target string
		target, err = os.Readlink(path)
		content = []byte(target)
	default:
		content, err = os.ReadFile(path)
	}
	return fmt.Sprintf("mode %o, %d links, %d bytes, mtime %v, ctime %v, %q, error %v",
		status.Mode, status.Nlink, status.Size, status.Mtim, status.Ctim, strings.TrimSpace(string(content)), err)
}

// taskRecord is what one task saw. Its tree must be one from firstIndex to lastIndex.
type taskRecord struct {
	firstIndex, lastIndex uint64
	paths, descriptions   []string
}

type randomRun struct {
	t       *testing.T
	cluster *testcluster.Cluster
	// history has the descriptions of paths under .pumalo/at.
	history map[string]string
}

func (r *randomRun) readCurrentIndex() (index uint64) {
	target, err := os.Readlink(r.cluster.Mounts[1] + "/.pumalo/at/now")
	if assert.NoError(r.t, err) {
		_, err = fmt.Sscanf(target, "@%d", &index)
		assert.NoError(r.t, err)
	}
	return index
}

// runTask starts a task that only waits, and looks at its view from outside: first at a few paths, and after other
// tasks have started, usually at all.
func (r *randomRun) runTask(random *rand.Rand, sh testshell.Shell) (record taskRecord) {
	record.firstIndex = r.readCurrentIndex()
	flags := ""
	if random.IntN(5) == 0 {
		record.firstIndex -= random.Uint64N(min(record.firstIndex-1, 20))
		flags, record.lastIndex = fmt.Sprint("--at @", record.firstIndex), record.firstIndex
	}
	task := &runningTask{command: sh.NewCommand(`exec pumalo run ` + flags + ` -- sh -c 'echo; exec cat' 2>&1`)}
	input, _ := task.command.StdinPipe()
	output, _ := task.command.StdoutPipe()
	assert.NoError(r.t, task.command.Start())
	_, _ = output.Read(make([]byte, 1)) // Wait reports a failure.
	if flags == "" {
		record.lastIndex = r.readCurrentIndex()
	}
	paths := append(append([]string{""}, directoryPaths...), filePaths...)
	for _, pathCount := range []int{random.IntN(4), random.IntN(3 * len(paths))} {
		for _, index := range random.Perm(len(paths))[:min(pathCount, len(paths))] {
			record.paths = append(record.paths, paths[index])
			record.descriptions = append(record.descriptions, describePath(task.getViewPath(r.cluster.Mounts[0]+"/"+paths[index])))
		}
		time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
	}
	assert.NoError(r.t, input.Close())
	message, _ := io.ReadAll(output)
	assert.NoError(r.t, task.command.Wait(), string(message))
	return record
}

// findMismatch returns the first difference between record and the tree at index, or the empty string.
func (r *randomRun) findMismatch(record taskRecord, index uint64) string {
	for position, path := range record.paths {
		pastPath := fmt.Sprintf("%s/.pumalo/at/@%d/%s", r.cluster.Mounts[1], index, path)
		if r.history[pastPath] == "" {
			r.history[pastPath] = describePath(pastPath)
		}
		if r.history[pastPath] != record.descriptions[position] {
			return fmt.Sprintf("@%d has %q as %s, and the task saw %s\n", index, path, r.history[pastPath], record.descriptions[position])
		}
	}
	return ""
}

func TestTasksSeeOneRecentTree(t *testing.T) {
	cluster, root := startCluster(t)
	r := &randomRun{t: t, cluster: cluster, history: map[string]string{}}
	for _, directory := range directoryPaths {
		root.MustRun(`mkdir $B/` + directory + `; echo first >$B/` + directory + `/f`)
	}
	user := root.WithUser(testshell.OrdinaryUID)
	slots := []testshell.Shell{root, root, root, user, user}
	records := make([][]taskRecord, len(slots))
	var tasks, writer sync.WaitGroup
	var isFinished atomic.Bool
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(*seed, 0)); !isFinished.Load(); {
			changeTree(random, cluster.Mounts[random.IntN(2)])
			time.Sleep(time.Duration(random.IntN(30)) * time.Millisecond)
		}
	})
	for slotIndex, sh := range slots {
		tasks.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(1+slotIndex)))
			for range *taskCount {
				records[slotIndex] = append(records[slotIndex], r.runTask(random, sh))
			}
		})
	}
	tasks.Wait()
	isFinished.Store(true)
	writer.Wait()

	for _, record := range slices.Concat(records...) {
		mismatches := ""
		for index := record.firstIndex; ; index++ {
			require.LessOrEqual(t, index, record.lastIndex, "a task saw no tree of its start:\n%s", mismatches)
			mismatch := r.findMismatch(record, index)
			if mismatches += mismatch; mismatch == "" {
				break
			}
		}
	}
}
