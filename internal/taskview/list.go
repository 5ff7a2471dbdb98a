package taskview

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxCommandLineBytes bounds the read of a caller's command line, and maxCommandBytes what a task keeps of it.
	maxCommandLineBytes = 1 << 20
	maxCommandBytes     = 2048
	truncationMark      = "..."
)

// TaskInfo describes a running task.
type TaskInfo struct {
	UID uint32
	// PID is in the peer's PID namespace. It is zero once the command has exited, while other processes keep the task.
	PID int32
	// Command is the user's text, as it was at the start.
	Command   []string
	Index     id.CommitIndex
	StartTime time.Time
}

// ListTasks returns the tasks of every user, oldest first. A nil Server has none.
func (s *Server) ListTasks() (tasks []TaskInfo) {
	if s == nil {
		return nil
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.pool.refreshLocked()
	for _, v := range s.pool.views {
		for _, t := range v.tasks {
			info := t.info
			if info.Index = v.GetIndex(); t.hasCommandExited() {
				info.PID = 0
			}
			tasks = append(tasks, info)
		}
	}
	slices.SortFunc(tasks, func(a, b TaskInfo) int { return a.StartTime.Compare(b.StartTime) })
	return tasks
}

func (t *task) hasCommandExited() bool {
	if t.process != nil {
		return hasExited(t.process)
	}
	return errors.Is(unix.Kill(int(t.info.PID), 0), unix.ESRCH)
}

// describeCaller reads the command line of a `pumalo run` that waits for its view. The caller holds no lock.
func describeCaller(caller *unix.Ucred) TaskInfo {
	info := TaskInfo{UID: caller.Uid, PID: caller.Pid, StartTime: time.Now()}
	if file, err := os.Open(fmt.Sprintf("/proc/%d/cmdline", caller.Pid)); err == nil {
		defer file.Close()
		commandLine, _ := io.ReadAll(io.LimitReader(file, maxCommandLineBytes)) // A task may have no known command.
		info.Command = parseCommand(string(commandLine))
	}
	return info
}

// parseCommand returns COMMAND from the NUL-terminated arguments `pumalo [FLAG]... run [FLAG]... [--] COMMAND...`, in
// which every flag has a value.
func parseCommand(commandLine string) []string {
	remainder := commandLine
	takeArgument := func() (argument string) {
		argument, remainder, _ = strings.Cut(remainder, "\x00")
		return argument
	}
	for range 2 { // the program, and "run"
		for takeArgument(); strings.HasPrefix(remainder, "-"); {
			if flag := takeArgument(); flag == "--" {
				break
			} else if !strings.Contains(flag, "=") {
				takeArgument()
			}
		}
	}
	if remainder == "" {
		return nil
	}
	if remainder = strings.TrimSuffix(remainder, "\x00"); len(remainder) > maxCommandBytes {
		remainder = remainder[:maxCommandBytes] + truncationMark
	}
	return strings.Split(strings.Clone(remainder), "\x00")
}
