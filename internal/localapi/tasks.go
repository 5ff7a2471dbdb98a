package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { addMethod(localapipb.ListTasksMethod, (*Server).handleListTasks) }

func (s *Server) handleListTasks(_ context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.TaskList, error) {
	list := &localapipb.TaskList{}
	for _, task := range s.ListTasks() {
		if caller.UID == 0 || caller.UID == task.UID {
			list.Tasks = append(list.Tasks, &localapipb.Task{Uid: task.UID, User: []byte(namespace.NewCredentials(task.UID, 0, nil).User), Pid: task.PID,
				Command: sliceutil.Map(task.Command, func(argument string) []byte { return []byte(argument) }), CommitIndex: uint64(task.Index),
				StartUnixNano: task.StartTime.UnixNano()})
		}
	}
	return list, nil
}
