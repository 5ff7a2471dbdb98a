package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/mount"
)

func init() { registerCommand(groupCluster, newDemoCommand) }

const (
	demoRingSize         = 5
	demoPeerCount        = 8
	demoWorkstationCount = 4
)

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
	printLine(env.stdout, "1. Starting %d ring members and %d peers under %s", demoRingSize, demoPeerCount, formatName(os.TempDir()))
	startTime := time.Now()
	var cluster *localcluster.Cluster
	if !isMountDisabled {
		// A container or a security policy can refuse the mount itself, which only an attempt reveals.
		if err = mount.CheckAvailable(); err == nil {
			cluster, err = startDemoCluster(ctx, demoWorkstationCount)
		}
		if err != nil && ctx.Err() == nil {
			printLine(env.stdout, "cannot mount: %s\nusing the Go client instead", sanitizeText(getLastLine(err.Error())))
		}
	}
	if cluster == nil {
		if cluster, err = startDemoCluster(ctx, 0); err != nil {
			return err
		}
	}
	defer func() {
		removalErr := removeDemoCluster(cluster)
		if err = errors.Join(err, removalErr); removalErr == nil {
			printLine(env.stdout, "\nStopped the cluster and removed its directory. `pumalo cluster up --dir DIR` starts one that stays.")
		}
	}()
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
	err = runDemoSteps(ctx, env, workstations)
	return cmp.Or(ctx.Err(), err) // The outcome of an interrupted save does not matter here.
}

func runDemoSteps(ctx context.Context, env *environment, workstations []demoWorkstation) error {
	access := "mounts"
	if workstations[0].mountDirectory == "" {
		access = "Go clients"
	}
	printLine(env.stdout, "\n2. Loading a shot of 300 files on %d %s, while artists save and a new shot is published", len(workstations), access)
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

// getLastLine returns the end of a message, which is the cause where the message quotes a node's log.
func getLastLine(message string) string { return message[strings.LastIndexByte(message, '\n')+1:] }

// startDemoCluster leaves nothing behind if it fails.
func startDemoCluster(ctx context.Context, mountCount int) (*localcluster.Cluster, error) {
	directory, err := os.MkdirTemp("", "pumalo-demo-")
	if err != nil {
		return nil, addHint(err, "Set TMPDIR to a directory that you can write to.")
	}
	cluster, err := localcluster.Create(directory, localcluster.Layout{RingSize: demoRingSize, PeerCount: demoPeerCount, MountCount: mountCount})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	cluster.StopWithParent = true
	if err := cluster.Up(ctx); err != nil {
		return nil, errors.Join(err, removeDemoCluster(cluster))
	}
	return cluster, nil
}

func removeDemoCluster(cluster *localcluster.Cluster) error {
	if err := cluster.Down(context.Background()); err != nil {
		return addHint(err, "Run `pumalo cluster down --dir %s`, then remove that directory.", cluster.Directory)
	}
	return os.RemoveAll(cluster.Directory)
}
