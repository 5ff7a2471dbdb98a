package main

import (
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupHistory, newTasksCommand) }

type taskJSON struct {
	User        jsonName   `json:"user"`
	UID         uint32     `json:"uid"`
	PID         int        `json:"pid,omitempty"`
	Command     []jsonName `json:"command"`
	CommitIndex uint64     `json:"commit_index"`
	StartTime   time.Time  `json:"start_time"`
	AgeSeconds  float64    `json:"age_seconds"`
}

func newTasksCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "tasks",
		Short: "List this workstation's running tasks of `pumalo run`",
		Long: `Tasks lists the user, process ID, commit index, age and command of this peer's running tasks, oldest first. Root sees
those of every user, and others only their own. A command is cut off after 2,048 bytes.

A task has no process ID if its command has exited and left other processes running. A nested run without --at is
part of the outer task.`,
		Example: "  pumalo tasks\n  sudo pumalo tasks --json",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			tasks, err := peer.ListTasks(command.Context())
			if err != nil {
				return err
			}
			return env.printResult(sliceutil.Map(tasks, encodeTask), func(output io.Writer) {
				printLine(output, "USER\tPID\tCOMMIT\tAGE\tCOMMAND")
				for _, task := range tasks {
					pid := "-"
					if task.PID != 0 {
						pid = strconv.Itoa(task.PID)
					}
					printLine(output, "%s\t%s\t@%d\t%v\t%s", formatName(task.User), pid, task.CommitIndex, time.Since(task.StartTime).Round(time.Second),
						strings.Join(sliceutil.Map(task.Command, formatArgument), " "))
				}
			})
		},
	}
	env.addJSONFlag(command)
	return command
}

func encodeTask(task client.Task) taskJSON {
	return taskJSON{User: jsonName(task.User), UID: task.UID, PID: task.PID, CommitIndex: uint64(task.CommitIndex),
		Command:   sliceutil.Map(task.Command, func(argument string) jsonName { return jsonName(argument) }),
		StartTime: task.StartTime, AgeSeconds: time.Since(task.StartTime).Round(time.Millisecond).Seconds()}
}

// formatArgument is formatName for one word of a command line. It also quotes what a shell would split or interpret.
func formatArgument(argument string) string {
	if argument == "" || strings.ContainsAny(argument, " !\"#$&'()*;<>?[\\]`{|}~") {
		return quoteName(argument)
	}
	return formatName(argument)
}
