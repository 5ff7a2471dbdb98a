// Command pumalo runs the nodes of a Pumalo cluster, and reads, changes and administers its tree.
//
// Each command has one file, which calls registerCommand from its init function. A command returns its error, and
// exit.go turns the error's kind into an exit code and a next step.
package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	_ "github.com/pumalo/pumalo/internal/startup" // shortens every command
)

// The sections of the command list in the help text.
const (
	groupFiles     = "files"
	groupHistory   = "history"
	groupControl   = "control"
	groupCluster   = "cluster"
	groupOperation = "operation"
)

type commandRegistration struct {
	groupID    string
	newCommand func(*environment) *cobra.Command
}

var commandRegistrations []commandRegistration

// registerCommand adds a top-level command. It must be called from an init function.
func registerCommand(groupID string, newCommand func(*environment) *cobra.Command) {
	commandRegistrations = append(commandRegistrations, commandRegistration{groupID, newCommand})
}

func main() {
	ctx := context.Background()
	if !isTaskCommandLine(os.Args[1:]) { // A signal that `run` had caught would be lost at its exec.
		var stopNotification func()
		ctx, stopNotification = signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		// The first signal cancels ctx so that the command can clean up. A second one ends the process.
		context.AfterFunc(ctx, stopNotification)
	}
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// runCommandLine runs one command and returns its exit code.
func runCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	env := &environment{stdin: stdin, stdout: stdout, stderr: stderr}
	defer env.closeClients()
	root := newRootCommand(env)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !env.hasStarted {
		err = &usageError{err}
	}
	return reportError(ctx, stderr, command, err)
}

func newRootCommand(env *environment) *cobra.Command {
	root := &cobra.Command{
		Use:   "pumalo",
		Short: "A shared, versioned file system for an animation studio",
		Long: `Pumalo is a shared, versioned file system that stores its data on the workstations that use it.

A command talks to a peer's Unix socket: --socket, else PUMALO_SOCKET, else the socket of the mount that
contains PATH, else ` + client.DefaultSocketPath + `.

A relative PATH starts at the working directory, and must lead into a mount. An absolute PATH is inside a mount,
or starts at the tree's root. WHEN is an RFC 3339 or local time, a duration ago (90m), yesterday, a commit index
(@1234), a snapshot name, or last-known, which needs no ring majority.

` + exitCodeHelp,
		Example:       "  pumalo demo\n  pumalo put scene.blend /shots/010/scene.blend",
		Version:       getBuildVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(env.stdin)
	root.SetOut(env.stdout)
	root.SetErr(env.stderr)
	root.AddGroup(
		&cobra.Group{ID: groupFiles, Title: "Files:"},
		&cobra.Group{ID: groupHistory, Title: "History:"},
		&cobra.Group{ID: groupControl, Title: "Checkouts, quotas and purge:"},
		&cobra.Group{ID: groupCluster, Title: "Clusters and nodes:"},
		&cobra.Group{ID: groupOperation, Title: "Operation:"},
	)
	flags := root.PersistentFlags()
	flags.StringVar(&env.socketPath, "socket", "", "`path` of the peer's Unix socket")
	flags.DurationVar(&env.timeout, "timeout", client.DefaultTimeout, "how long each request waits through a failover")
	wrapFlagValues(root)
	for _, registration := range commandRegistrations {
		command := registration.newCommand(env)
		command.GroupID = registration.groupID
		prepareCommand(env, command)
		root.AddCommand(command)
	}
	return root
}

// prepareCommand gives command and its subcommands the behavior that all commands share. Any error before RunE
// starts is a usage error, and so is a command group without a known subcommand.
func prepareCommand(env *environment, command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		prepareCommand(env, subcommand)
	}
	wrapFlagValues(command)
	run := command.RunE
	if run == nil {
		command.Args = cobra.NoArgs
		command.RunE = func(*cobra.Command, []string) error { return errkind.Invalid.Errorf("expected a subcommand") }
		return
	}
	addCompletion(env, command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if env.timeout <= 0 {
			return errkind.Invalid.Errorf("--timeout is %v, expected a positive duration such as 30s", env.timeout)
		}
		env.hasStarted = true
		if err := selectTaskTree(command, arguments, env.timeout); err != nil {
			return err
		}
		return run(command, arguments)
	}
}
