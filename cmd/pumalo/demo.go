package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/mount"
)

func init() { registerCommand(groupCluster, newDemoCommand) }

const demoWorkstationCount = 4

func newDemoCommand(env *environment) *cobra.Command {
	var isMountDisabled bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, run a studio's work on it, and remove it",
		Long: `Demo starts five ring members and eight peers on this machine, each as its own process. It publishes shots and
loads them on four workstations while artists save, prints the load times, and shows a refused stale save and an
old version. It then stops the cluster and removes its directory under $TMPDIR, also after Ctrl-C.

Where it cannot mount, it says why and runs the same work through the Go client.`,
		Example: "  pumalo demo",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), env, isMountDisabled)
		},
	}
	command.Flags().BoolVar(&isMountDisabled, "no-mount", false, "use the Go client instead of mounts")
	return command
}

func runDemo(ctx context.Context, env *environment, isMountDisabled bool) (err error) {
	// Neither a closed output pipe nor a second Ctrl-C may end the process before it has cleaned up.
	ctx, stopNotification := signal.NotifyContext(ctx, syscall.SIGPIPE, os.Interrupt)
	defer stopNotification()
	layout := localcluster.Layout{RingSize: 5, PeerCount: 8}
	if !isMountDisabled {
		if err := mount.CheckAvailable(); err != nil {
			printLine(env.stdout, "Cannot mount: %v\nThe demo uses the Go client instead.\n", err)
		} else {
			layout.MountCount = demoWorkstationCount
		}
	}
	directory, err := os.MkdirTemp("", "pumalo-demo-")
	if err != nil {
		return addHint(err, "Set TMPDIR to a directory that you can write to.")
	}
	printLine(env.stdout, "1. Starting %d ring members and %d peers in %s", layout.RingSize, layout.PeerCount, formatName(directory))
	startTime := time.Now()
	cluster, err := localcluster.Create(directory, layout)
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	cluster.StopWithParent = true
	defer func() { err = errors.Join(err, removeDemoCluster(context.WithoutCancel(ctx), env, cluster)) }()
	if err := cluster.Up(ctx); err != nil {
		return err
	}
	printLine(env.stdout, "ready after %v", time.Since(startTime).Round(time.Millisecond))
	var workstations []demoWorkstation
	for _, node := range cluster.GetPeers()[:demoWorkstationCount] {
		peer, err := client.Dial(ctx, node.Socket, client.WithTimeout(env.timeout))
		if err != nil {
			return err
		}
		defer peer.Close()
		workstations = append(workstations, demoWorkstation{node.Name, node.Socket, node.Mount, peer})
	}
	return runDemoSteps(ctx, env, workstations)
}

func runDemoSteps(ctx context.Context, env *environment, workstations []demoWorkstation) error {
	access := "mounts"
	if workstations[0].mountDirectory == "" {
		access = "Go clients"
	}
	printLine(env.stdout, "\n2. Loading shots of 300 files on %d %s, while artists save and a new shot is published", len(workstations), access)
	if err := runDemoShotLoad(ctx, env, workstations); err != nil {
		return err
	}
	printLine(env.stdout, "\n3. A stale save is refused")
	original, err := runDemoConflict(ctx, env, workstations[0], workstations[1])
	if err != nil {
		return err
	}
	printLine(env.stdout, "\n4. Old versions stay readable, here on %s", workstations[2].name)
	return workstations[2].runCommands(ctx, env,
		"log "+demoScenePath, "get "+demoScenePath, fmt.Sprintf("get %s --at @%d", demoScenePath, original.CommitIndex))
}

func removeDemoCluster(ctx context.Context, env *environment, cluster *localcluster.Cluster) error {
	if err := cluster.Down(ctx); err != nil {
		return addHint(err, "Run `pumalo cluster down --dir %s`, then remove that directory.", cluster.Directory)
	}
	if err := os.RemoveAll(cluster.Directory); err != nil {
		return err
	}
	printLine(env.stdout, "\nStopped the cluster and removed its directory. `pumalo cluster up --dir DIR` starts one that stays.")
	return nil
}
