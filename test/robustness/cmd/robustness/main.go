// Command robustness records and checks traffic on a cluster whose faults are injected by other means, such as one on
// separate machines. test/robustness/README.md has the procedure.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
	"github.com/pumalo/pumalo/test/robustness/traffic"
	"github.com/pumalo/pumalo/test/robustness/verdict"
)

func main() {
	root := &cobra.Command{Use: "robustness", Short: "Record traffic on a Pumalo cluster, and check it against the guarantees", SilenceUsage: true}
	root.AddCommand(
		&cobra.Command{Use: "clock HOST:PORT", Short: "Serve the reference clock over UDP", Args: cobra.ExactArgs(1), RunE: serveClock},
		newRecordingCommand("traffic", "Load one peer until SIGUSR1", traffic.Run),
		newRecordingCommand("audit", "Read everything that the traffic saved, after it has ended", traffic.Audit),
		&cobra.Command{Use: "check HISTORY_DIRECTORY...", Short: "Judge the histories of all clients", Args: cobra.MinimumNArgs(1), RunE: checkHistory},
	)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func serveClock(_ *cobra.Command, arguments []string) error {
	connection, err := net.ListenPacket("udp", arguments[0])
	if err != nil {
		return err
	}
	return history.ServeClock(connection)
}

func newRecordingCommand(name, description string, run func(context.Context, traffic.Config) error) *cobra.Command {
	var config traffic.Config
	var historyDirectory, clockAddress string
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&historyDirectory, "history", "history", "directory in which to create the history file")
	flags.StringVar(&config.Peer, "peer", "peer", "name of the peer in the history")
	flags.StringVar(&clockAddress, "clock", "", "address of the reference clock; required unless all clients share one machine")
	flags.StringVar(&config.Socket, "socket", client.DefaultSocketPath, "the peer's socket")
	flags.StringVar(&config.Mount, "mount", "", "absolute path of the peer's mount; without it only the socket is used")
	flags.BoolVar(&config.WritesMount, "write-mount", false, "also write through the mount; for at most one process of each mount")
	flags.BoolVar(&config.SharesMount, "share-mount", false, "run only the workloads for several users and processes of one mount")
	flags.BoolVar(&config.IsSecondProcess, "second-process", false, "with --share-mount: another process on this mount has the same user")
	flags.StringVar(&config.Program, "render-with", "", "path of pumalo; run only shot loads, on the mount and in tasks")
	flags.StringVar(&config.Root, "root", "robustness", "name of the directory at the tree's root; use a new one for each history")
	flags.DurationVar(&config.Retention, "retention", 24*time.Hour, "how long a replaced version must stay readable")
	flags.DurationVar(&config.Timeout, "timeout", client.DefaultTimeout, "timeout of calls on the socket")
	flags.DurationVar(&config.Interval, "interval", 20*time.Millisecond, "mean pause between the calls of a workload")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if config.Interval <= 0 {
			return fmt.Errorf("--interval is %s, expected a positive duration", config.Interval)
		}
		if (config.WritesMount || config.SharesMount || config.Program != "" || config.Mount != "") && !filepath.IsAbs(config.Mount) {
			return fmt.Errorf("--mount is %q, expected an absolute path", config.Mount)
		}
		if config.Peer == "" {
			return errors.New("--peer is empty, expected a name")
		}
		// SIGINT and SIGTERM would interrupt a call that waits on the mount, whose error no fault explains.
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
		defer stop()
		clock := new(history.Clock)
		if clockAddress != "" {
			if clock, err = history.DialClock(ctx, clockAddress); err != nil {
				return err
			}
		}
		if config.Recorder, err = history.NewRecorder(historyDirectory, config.Peer, clock); err != nil {
			return err
		}
		return errors.Join(run(ctx, config), config.Recorder.Close())
	}
	return command
}

func checkHistory(_ *cobra.Command, directories []string) error {
	operations, err := history.Load(directories...)
	if err != nil {
		return err
	}
	report := verdict.Check(operations, directories[0])
	fmt.Print(report)
	if len(report.Violations) > 0 {
		return errors.New("the history violates the guarantees")
	}
	return nil
}
