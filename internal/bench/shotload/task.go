package shotload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

// Task describes a process that calls RunTask.
type Task struct {
	Arguments []string
	// Directory is the root of the paths that it loads.
	Directory string
	// IsPinned requires it to see one tree.
	IsPinned bool
}

type taskInput struct {
	Directory, ShotPath string
	Files               []taskFile
	ThreadCount         int
	Deadline            time.Time
}

type taskFile struct {
	bench.File
	Spans                         [][2]int64
	IsMapped, IsEdited, IsInPlace bool
}

type taskOutput struct {
	Recorder     *bench.Recorder
	Observations []bench.Observation
	Error        string
	IsMissing    bool
}

func newTaskInput(task *Task, s *shot, references []reference, threadCount int, deadline time.Time) *taskInput {
	input := &taskInput{Directory: task.Directory, ShotPath: s.path, Files: make([]taskFile, len(references)), ThreadCount: threadCount, Deadline: deadline}
	for index, r := range references {
		input.Files[index] = taskFile{File: r.File, IsMapped: r.isMapped, IsEdited: r.editor != nil, IsInPlace: r.editor != nil && r.editor.isInPlace}
		for _, s := range r.spans {
			input.Files[index].Spans = append(input.Files[index].Spans, [2]int64{s.offset, s.length})
		}
	}
	return input
}

// RunTask performs the load that its parent describes in stdin, and writes what it saw to stdout.
func RunTask(ctx context.Context, stdin io.Reader, stdout io.Writer) error {
	var input taskInput
	if err := gob.NewDecoder(stdin).Decode(&input); err != nil {
		return err
	}
	s := &shot{path: input.ShotPath}
	for _, described := range input.Files {
		f := &file{File: described.File, isMapped: described.IsMapped}
		if described.IsEdited {
			f.editor = &editor{isInPlace: described.IsInPlace}
		}
		for _, bounds := range described.Spans {
			f.spans = append(f.spans, span{bounds[0], bounds[1]})
		}
		s.addReference(f)
	}
	var run bench.Run
	err := loadOnThreads(ctx, &run, view{FileSystem: bench.Mount(input.Directory)}, s.references, input.ThreadCount, input.Deadline)
	output := taskOutput{Recorder: &run.Recorder, Observations: run.History.Observations, IsMissing: errors.Is(err, fs.ErrNotExist)}
	if err != nil {
		output.Error = err.Error()
	}
	return gob.NewEncoder(stdout).Encode(output)
}

// runTaskProcess runs one load in a new process, and adds what that saw to run.
func runTaskProcess(ctx context.Context, run *bench.Run, v view, input *taskInput) error {
	ctx, cancel := context.WithDeadline(ctx, input.Deadline)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, v.task.Arguments[0], v.task.Arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", &stdout, &stderr
	start := bench.GetTimestamp()
	stdin, err := command.StdinPipe()
	if err := cmp.Or(err, command.Start()); err != nil {
		return err
	}
	encodeErr := errors.Join(gob.NewEncoder(stdin).Encode(input), stdin.Close())
	output := taskOutput{Recorder: new(bench.Recorder)}
	if err := cmp.Or(command.Wait(), encodeErr); err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("task on mount %d: %w: %s", v.mountIndex, err, &stderr))
	} else if err := gob.NewDecoder(&stdout).Decode(&output); err != nil {
		return err
	}
	end, treeID := bench.GetTimestamp(), rand.Uint64()|1
	for index := range output.Observations {
		o := &output.Observations[index]
		if o.MountIndex = v.mountIndex; v.task.IsPinned {
			o.Start, o.End, o.TreeID = start, end, treeID
		}
	}
	run.Recorder.Merge(output.Recorder)
	run.History.AddObservations(output.Observations...)
	switch {
	case output.IsMissing:
		return fmt.Errorf("task on mount %d: %s: %w", v.mountIndex, output.Error, fs.ErrNotExist)
	case output.Error != "":
		return cmp.Or(ctx.Err(), fmt.Errorf("task on mount %d: %s", v.mountIndex, output.Error))
	}
	return nil
}
