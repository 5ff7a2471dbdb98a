// Package traffic loads one peer through its mount and its socket, and records every call. It judges nothing.
//
// A key is the path ROOT/WORKLOAD/GENERATION/NAME. All clients move to a new generation at the same times, which keeps
// each key's history short enough for the linearizability check.
package traffic

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/test/robustness/history"
)

const (
	generationLength = 10 * time.Second
	// Shots last longer, because a load profile belongs to a path.
	shotGenerationLength = 4 * generationLength
	errorBackoff         = 100 * time.Millisecond
	temporaryPrefix      = "tmp-"
	keysPerDirectory     = 4
	fileMode             = 0o644
	directoryMode        = 0o755
	sharedFileMode       = 0o666
	sharedDirectoryMode  = 0o777
)

// Config describes one client process.
type Config struct {
	Recorder *history.Recorder
	Peer     string // the name in the history
	Socket   string
	Mount    string // absolute; empty: use only the socket
	// WritesMount may be set for only one process of each mount, because they would see each other's uncommitted writes.
	WritesMount bool
	// SharesMount replaces all other workloads by those that any number of processes may run on one mount. Of those that
	// have the same user, all but one must set IsSecondProcess.
	SharesMount, IsSecondProcess bool
	// Program, if set, is the path of pumalo, and replaces all other workloads by shot loads and tasks.
	Program   string
	Root      string        // the name of the directory at the tree's root that holds all keys
	Retention time.Duration // at most the cluster's
	Timeout   time.Duration // of the client's calls on the current tree
	Interval  time.Duration // the mean pause between the steps of the fastest workloads
}

type worker struct {
	Config
	ctx context.Context // of each call; it does not end with the run, so that calls complete
	// pastClient has the default timeout, because its reads are required to succeed.
	client, pastClient *client.Client
	// renamingClient reads nothing, so its renames are unconditional.
	renamingClient *client.Client

	versions     catalog[observedVersion]
	publishes    catalog[observedPublish]
	snapshots    catalog[observedSnapshot]
	openFiles    catalog[openFile]
	pinnedMounts catalog[pinnedMount]
	tasks        catalog[task]
}

// workload is a loop of steps on the keys in one directory.
type workload struct {
	directory      string // empty if runStep needs none
	intervalFactor time.Duration
	runStep        func(directory string)
}

// The directories of the workloads.
const (
	renamedDirectory   = "renamed"
	inPlaceDirectory   = "in-place"
	lockedDirectory    = "locked"
	parentsDirectory   = "parents"
	entriesDirectory   = "entries"
	namesDirectory     = "names"
	burstsDirectory    = "bursts"
	createdDirectory   = "created"
	logsDirectory      = "logs"
	publishedDirectory = "published"
	importedDirectory  = "imported"
	// Every user may write in these.
	shotsDirectory    = "shots"
	sharedDirectory   = "shared"
	liveLogsDirectory = "live-logs"
)

var sharedDirectories = []string{shotsDirectory, sharedDirectory, liveLogsDirectory}

func isShared(filePath string) bool {
	return slices.ContainsFunc(sharedDirectories, func(name string) bool { return strings.Contains(filePath, "/"+name+"/") })
}

func getDirectoryMode(directory string) fs.FileMode {
	if isShared(directory) {
		return sharedDirectoryMode
	}
	return directoryMode
}

func getFileMode(filePath string) fs.FileMode {
	if isShared(filePath) {
		return sharedFileMode
	}
	return fileMode
}

func (w *worker) listSharedWorkloads() []workload {
	workloads := []workload{
		{sharedDirectory, 6, w.stepScene}, {sharedDirectory, 2, w.stepSlowEdit}, {sharedDirectory, 6, w.stepOwnFile},
		{sharedDirectory, 4, w.stepGuardedFile}, {liveLogsDirectory, 10, w.stepLiveLog},
	}
	if w.IsSecondProcess {
		return append(workloads, workload{liveLogsDirectory, 2, w.stepFollower})
	}
	return append(workloads, workload{sharedDirectory, 6, w.stepDocument})
}

func (w *worker) listWorkloads() []workload {
	if w.SharesMount {
		return w.listSharedWorkloads()
	}
	if w.Program != "" { // A profile is reported after its process has paused for 1.5 s.
		return []workload{{shotsDirectory, 30, w.stepShotLoad}, {shotsDirectory, 12, w.stepTaskStart}, {"", 4, w.stepTaskRead}}
	}
	workloads := []workload{
		{renamedDirectory, 1, w.stepRenamedFile}, {inPlaceDirectory, 1, w.stepInPlaceFile}, {parentsDirectory, 1, w.stepParent},
		{entriesDirectory, 1, w.stepEntry}, {createdDirectory, 10, w.stepNewFile}, {logsDirectory, 2, w.stepLog},
		{publishedDirectory, 20, w.stepPublish}, {"", 2, w.stepVersionRead}, {"", 4, w.stepPinnedRead}, {"", 4, w.stepLastKnownRead},
		{"", 10, w.stepSnapshotRead}, {namesDirectory, 2, w.stepName}, {"", 60, w.stepRestore}, {burstsDirectory, 20, w.stepBurst},
		{importedDirectory, 10, w.stepImport}, {publishedDirectory, 20, w.stepExport},
	}
	if w.Mount != "" {
		workloads = append(workloads, workload{namesDirectory, 4, w.stepAttribute}, workload{lockedDirectory, 4, w.stepFileAttribute},
			workload{publishedDirectory, 200, w.stepPinnedMount}, workload{"", 10, w.stepPinnedMountRead})
	}
	if w.WritesMount {
		return append(workloads, workload{lockedDirectory, 3, w.stepLockedFile}, workload{shotsDirectory, 60, w.stepShotPublish})
	}
	// The mount checks a save against its process's last read, so only other processes may read one key concurrently.
	workloads = append(workloads, workload{renamedDirectory, 1, func(directory string) { w.observeFile(drawKey(directory), w.Mount != "") }})
	if w.Mount != "" {
		workloads = append(workloads, workload{renamedDirectory, 10, w.stepOpen}, workload{"", 4, w.stepDescriptorRead})
	}
	return workloads
}

// Run generates traffic until ctx ends. It changes the working directory and the umask of the process.
func Run(ctx context.Context, config Config) error {
	w, err := newWorker(ctx, config)
	if err != nil {
		return err
	}
	defer w.closeClients()
	if !w.SharesMount && w.Program == "" {
		w.createSharedDirectories(ctx)
	}
	var group sync.WaitGroup
	for _, load := range w.listWorkloads() {
		group.Go(func() { w.runWorkload(ctx, load) })
	}
	group.Wait()
	w.finishTasks()
	return w.removePinnedMounts()
}

// createSharedDirectories is for the users who may not write in Root.
func (w *worker) createSharedDirectories(ctx context.Context) {
	for _, name := range sharedDirectories {
		for w.client.MkdirAll(w.ctx, "/"+w.Root+"/"+name, sharedDirectoryMode) != nil && goroutine.Sleep(ctx, errorBackoff) {
			continue
		}
	}
}

func newWorker(ctx context.Context, config Config) (w *worker, err error) {
	w = &worker{Config: config, ctx: context.WithoutCancel(ctx)}
	if w.Mount != "" {
		unix.Umask(0)
		if err := enterMount(w.Mount); err != nil {
			return nil, err
		}
	}
	if w.client, err = client.Dial(ctx, w.Socket, client.WithTimeout(w.Timeout)); err != nil {
		return nil, err
	}
	if w.renamingClient, err = client.Dial(ctx, w.Socket, client.WithTimeout(w.Timeout)); err != nil {
		return nil, err
	}
	w.pastClient, err = client.Dial(ctx, w.Socket)
	return w, err
}

func (w *worker) closeClients() {
	_ = w.client.Close()
	_ = w.pastClient.Close()
	_ = w.renamingClient.Close()
}

func (w *worker) runWorkload(ctx context.Context, load workload) {
	for directory := ""; ctx.Err() == nil; goroutine.Sleep(ctx, mathrand.N(2*w.Interval*load.intervalFactor)) {
		if next := w.formatDirectory(load.directory, w.getTime()); load.directory != "" && next != directory {
			// After a failure the previous generation stays in use, so that calls continue during an outage.
			if err := w.client.MkdirAll(w.ctx, "/"+next, getDirectoryMode(next)); err == nil {
				directory = next
			} else if directory == "" {
				continue
			}
		}
		load.runStep(directory)
	}
}

// formatDirectory returns the directory of the generation that a workload uses at useTime.
func (w *worker) formatDirectory(workloadDirectory string, useTime time.Duration) string {
	length := generationLength
	if workloadDirectory == shotsDirectory {
		length = shotGenerationLength
	}
	return fmt.Sprintf("%s/%s/%d", w.Root, workloadDirectory, useTime/length)
}

// getTime returns a lower bound of the present time.
func (w *worker) getTime() time.Duration {
	earliest, _ := w.Recorder.Clock.GetBounds()
	return earliest
}

// recordCall records operation around call, which stores its results in it.
func (w *worker) recordCall(operation history.Operation, call func(*history.Operation) error) *history.Operation {
	begun := w.Recorder.Begin(operation)
	err := call(begun)
	w.Recorder.End(begun, classifyError(begun, err))
	if begun.Outcome == history.Failed || begun.Outcome == history.Unknown {
		time.Sleep(errorBackoff)
	}
	w.recoverMount(err)
	return begun
}

// recoverMount enters the present mount if err comes from that of a peer that has ended.
func (w *worker) recoverMount(err error) {
	if errors.Is(err, unix.ENOTCONN) {
		_ = enterMount(w.Mount) // repeated after the next failure
	}
}

// recordChange records a change of key from expected to value.
func (w *worker) recordChange(kind history.Kind, method, key string, expected, value history.Value, call func(*history.Operation) error) *history.Operation {
	return w.recordCall(history.Operation{Kind: kind, Method: method, Key: key, Expected: expected, Value: value, Size: getSize(value)}, call)
}

func (w *worker) recordRead(method, key string, read func() (history.Value, error)) *history.Operation {
	return w.recordCall(history.Operation{Kind: history.Read, Method: method, Key: key}, func(operation *history.Operation) (err error) {
		operation.Value, err = read()
		return err
	})
}

// drawKey returns one of keysPerDirectory keys, with uneven probabilities. The busiest changes too often for a read lease, and the
// others are mostly leased.
func drawKey(directory string) string {
	return history.FormatEntryKey(directory, mathrand.N(1+mathrand.N(keysPerDirectory)))
}

func drawTemporaryPath(key string) string {
	return path.Join(path.Dir(key), temporaryPrefix+rand.Text())
}

// drawPercent returns true with the given probability.
func drawPercent(percent int) bool { return mathrand.N(100) < percent }
