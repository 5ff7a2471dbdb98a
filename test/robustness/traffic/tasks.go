package traffic

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

const (
	// Most tasks are short, so that their views become idle and advance. The others outlast the retention period.
	maxShortTaskDuration = time.Second
	longTaskPercent      = 3
	exitUnavailable      = 4
)

var errTaskStart = errors.New("the task did not start")

// task is a command in `pumalo run` that only waits. The worker reads its view through /proc.
type task struct {
	command *exec.Cmd
	input   io.Closer
	// startTime and readyTime are the call and the return of the start.
	startTime, readyTime time.Duration
	commitIndex          uint64
	// publish is set if the task has chosen the tree of that publish.
	publish *observedPublish
}

func (w *worker) stepTaskStart(directory string) {
	started := task{command: exec.Command(w.Program, "run", "--socket", w.Socket)}
	operation := history.Operation{Kind: history.StartTask, Method: "run"}
	if drawPercent(15) {
		if started.publish = w.findPublish(drawKey(directory)); started.publish != nil {
			started.command.Args = append(started.command.Args, "--at", fmt.Sprint("@", started.publish.commitIndex))
			operation.Method, operation.RetainedUntil = "run at index", started.publish.callTime+w.Retention
		}
	}
	start := w.recordCall(operation, func(*history.Operation) error { return started.start() })
	if started.startTime, started.readyTime = start.Call, start.Return; start.Outcome != history.Succeeded {
		return
	}
	started.commitIndex = readCommitIndex(w.getTaskRoot(started))
	duration := rand.N(maxShortTaskDuration)
	if drawPercent(longTaskPercent) {
		duration = rand.N(min(3*w.Retention, maxCatalogAge))
	}
	w.tasks.addItem(started, start.Return+duration)
}

// findPublish returns the current publish of the shot at key, or nil.
func (w *worker) findPublish(key string) *observedPublish {
	read, _ := w.readValue(key, key+scenePath, false)
	if read.Outcome != history.Succeeded || read.Value == history.Absent {
		return nil
	}
	return &observedPublish{key, read.Value, read.CommitIndex, read.Call}
}

// start returns once the command runs in its view.
func (t *task) start() error {
	var message bytes.Buffer
	t.command.Args, t.command.Dir, t.command.Stderr = append(t.command.Args, "--", "sh", "-c", "echo; read line"), "/", &message
	input, inputErr := t.command.StdinPipe()
	output, outputErr := t.command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, t.command.Start()); err != nil {
		return err
	}
	t.input = input
	if _, err := output.Read(make([]byte, 1)); err == nil {
		return nil
	}
	if t.finish(); t.command.ProcessState.ExitCode() == exitUnavailable {
		return fmt.Errorf("%w: %s", client.ErrUnavailable, &message)
	}
	return fmt.Errorf("%w: %s: %s", errTaskStart, t.command.ProcessState, &message)
}

func (t *task) finish() {
	_ = t.input.Close()
	_ = t.command.Wait() // read fails at the end of its input
}

func (w *worker) getTaskRoot(t task) string {
	return fmt.Sprintf("/proc/%d/root%s/", t.command.Process.Pid, w.Mount)
}

// readCommitIndex returns zero if the peer of the view at root has ended.
func readCommitIndex(root string) (commitIndex uint64) {
	buffer := make([]byte, 32)
	if length, err := unix.Getxattr(root, "system.pumalo.commit_index", buffer); err == nil {
		commitIndex, _ = strconv.ParseUint(string(buffer[:length]), 10, 64)
	}
	return commitIndex
}

// stepTaskRead reads in one task, and in each of those that end. What only a task's pin retains is often first read then.
func (w *worker) stepTaskRead(string) {
	drawn, expired := w.tasks.drawItem(w.getTime())
	if drawn != nil {
		w.readInTask(*drawn, drawPercent(40))
	}
	for _, ended := range expired {
		w.readInTask(ended, true)
		ended.finish()
	}
}

// readInTask reads a shot, or a file that other users save. Both are in use at the task's start or now.
func (w *worker) readInTask(t task, loadsShot bool) {
	root, useTime := w.getTaskRoot(t), t.startTime
	if drawPercent(20) {
		useTime = w.getTime()
	}
	operation := history.Operation{Kind: history.ReadInTask, Method: "read", Since: t.startTime, RetainedUntil: history.Infinity, Retention: w.Retention}
	operation.Key = drawKey(w.formatDirectory(sharedDirectory, useTime)) + []string{"", ".blend"}[rand.N(2)]
	if t.publish != nil {
		loadsShot, operation.Method, operation.Key, operation.CommitIndex = true, "shot load at index", t.publish.key, t.publish.commitIndex
	} else if operation.Until = t.readyTime; loadsShot { // Only a publish records its commit index.
		operation.Method, operation.Key, operation.CommitIndex = "shot load", drawKey(w.formatDirectory(shotsDirectory, useTime)), t.commitIndex
	}
	w.recordCall(operation, func(operation *history.Operation) (err error) {
		if loadsShot {
			operation.Value, err = loadShot(root, operation.Key)
		} else {
			operation.Value, err = decodeContent(readFile(root + operation.Key))
		}
		if operation.SeenIndex = readCommitIndex(root); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (w *worker) finishTasks() {
	_, remaining := w.tasks.drawItem(history.Infinity)
	for _, t := range remaining {
		t.finish()
	}
}
