package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Task is a running command of `pumalo run`.
type Task struct {
	User string
	UID  uint32
	// PID is in the peer's PID namespace. It is zero once the command has exited, while other processes keep the task.
	PID int
	// Command has the arguments at the start, which are arbitrary bytes. After 2,048 bytes it ends with "...".
	Command     []string
	CommitIndex CommitIndex
	StartTime   time.Time
}

// ListTasks returns the peer's running tasks, oldest first. Root gets those of every user, and others only their own.
func (c *Client) ListTasks(ctx context.Context) ([]Task, error) {
	var list localapipb.TaskList
	if err := c.callRead(ctx, localapipb.ListTasksMethod, &localapipb.Empty{}, &list); err != nil {
		return nil, err
	}
	return sliceutil.Map(list.Tasks, func(task *localapipb.Task) Task {
		return Task{User: string(task.User), UID: task.Uid, PID: int(task.Pid), CommitIndex: CommitIndex(task.CommitIndex),
			Command: sliceutil.Map(task.Command, func(argument []byte) string { return string(argument) }), StartTime: time.Unix(0, task.StartUnixNano)}
	}), nil
}
