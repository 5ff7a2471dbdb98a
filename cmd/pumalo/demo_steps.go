package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/clientfs"
	"github.com/pumalo/pumalo/internal/bench/shotload"
)

const demoScenePath = "/shots/010/lighting.usda"

// demoWorkstation is a peer of the demo's cluster.
type demoWorkstation struct {
	name, socketPath string
	mountDirectory   string // empty if the machine cannot mount
	peer             *client.Client
}

// runDemoShotLoad runs the shot-load benchmark at a size that suits a laptop.
func runDemoShotLoad(ctx context.Context, env *environment, workstations []demoWorkstation) error {
	var fileSystems []bench.FileSystem
	for _, workstation := range workstations {
		if workstation.mountDirectory != "" {
			fileSystems = append(fileSystems, bench.Mount(workstation.mountDirectory))
		} else {
			fileSystems = append(fileSystems, clientfs.New(ctx, workstation.peer))
		}
	}
	config := shotload.NewConfig()
	config.RunName, config.KeepData, config.RequireAtomicSaves, config.Progress = "demo", true, true, env.stdout
	config.ShotCount, config.LargeShotFileCount, config.MaxFileSize = 1, 0, 1<<20
	config.Duration, config.PublishInterval, config.SaveRate = 5*time.Second, 4*time.Second, 10
	config.LoadRate = min(float64(runtime.GOMAXPROCS(0))/2, 4)
	report, err := shotload.Run(ctx, config, fileSystems)
	if err != nil {
		return err
	}
	printLine(env.stdout, "")
	report.Values = nil
	return errors.Join(report.WriteText(env.stdout), report.Err())
}

// openScene reads the scene as an artist's application does, and returns the function that saves it later.
func (w demoWorkstation) openScene(ctx context.Context) (save func(content string) error, err error) {
	if w.mountDirectory != "" {
		_, err := os.ReadFile(w.mountDirectory + demoScenePath)
		return func(content string) error {
			temporaryPath := w.mountDirectory + demoScenePath + "." + w.name
			defer os.Remove(temporaryPath)
			if err := os.WriteFile(temporaryPath, []byte(content), 0o666); err != nil {
				return err
			}
			return os.Rename(temporaryPath, w.mountDirectory+demoScenePath)
		}, err
	}
	_, info, err := w.peer.ReadFile(ctx, demoScenePath)
	return func(content string) error {
		_, err := w.peer.Put(ctx, demoScenePath, strings.NewReader(content), client.PutOptions{Replaces: info.VersionID})
		return err
	}, err
}

// runDemoConflict lets two artists edit one scene, and returns the version that both started from.
func runDemoConflict(ctx context.Context, env *environment, first, second demoWorkstation) (*client.FileInfo, error) {
	if err := first.peer.MkdirAll(ctx, path.Dir(demoScenePath), 0o755); err != nil {
		return nil, err
	}
	original, err := first.peer.Put(ctx, demoScenePath, strings.NewReader("key light: noon\n"), client.PutOptions{})
	if err != nil {
		return nil, err
	}
	saveFirst, firstErr := first.openScene(ctx)
	saveSecond, secondErr := second.openScene(ctx)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return nil, err
	}
	printLine(env.stdout, "Artists on %s and %s both open %s.", first.name, second.name, demoScenePath)
	if err := saveFirst("key light: sunset\n"); err != nil {
		return nil, err
	}
	printLine(env.stdout, `%s saves "key light: sunset": acknowledged.`, first.name)
	switch err := saveSecond("key light: moonlight\n"); {
	case err == nil:
		return nil, fmt.Errorf("the stale save of %s on %s was accepted, expected a refusal", demoScenePath, second.name)
	case !errors.Is(err, syscall.ESTALE) && !errors.Is(err, client.ErrStale):
		return nil, err
	}
	printLine(env.stdout, `%s saves "key light: moonlight": refused as stale, and its bytes are kept.`, second.name)
	conflicts, err := second.peer.ListConflicts(ctx)
	if err != nil {
		return nil, err
	}
	if len(conflicts) == 0 {
		return nil, fmt.Errorf("the refused save of %s is not among the conflicts", demoScenePath)
	}
	return original, second.runCommands(ctx, env, "conflicts", "get --version "+conflicts[0].VersionID.String())
}

// runCommands prints each command line and runs it against the workstation's peer.
func (w demoWorkstation) runCommands(ctx context.Context, env *environment, commandLines ...string) error {
	for _, commandLine := range commandLines {
		printLine(env.stdout, "\n$ pumalo %s", commandLine)
		arguments := append(strings.Fields(commandLine), "--socket", w.socketPath)
		var stderr strings.Builder
		if exitCode := runCommandLine(ctx, arguments, env.stdin, env.stdout, &stderr); exitCode != exitSuccess {
			return fmt.Errorf("exit code %d from %s", exitCode, stderr.String())
		}
	}
	return nil
}
