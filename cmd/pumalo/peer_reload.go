package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

func newReloadCommand(env *environment) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "reload",
		Short: "Run the installed program and configuration, and keep the mount, open files and tasks",
		Long: `Make the running peer execute the program that is now installed, with its configuration file as it is now. Programs that
use its mounts notice only a pause: descriptors, mappings, locks, unsaved writes and tasks go on. If the new program or
configuration cannot start, the peer goes on as before, and this command says why. SIGHUP does the same.`,
		Example: "  apt install ./pumalo.deb && pumalo peer reload",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			socketPath, err := findReloadedSocket(env, configPath)
			if err != nil {
				return err
			}
			startTime := time.Now()
			if err := node.RequestReload(command.Context(), socketPath); err != nil {
				return err
			}
			printLine(env.stdout, "Reloaded the peer in %s.", time.Since(startTime).Round(time.Millisecond))
			return nil
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "find the peer by the socket in the configuration file at `path`")
	return command
}

func findReloadedSocket(env *environment, configPath string) (string, error) {
	if configPath != "" {
		config, err := node.LoadAmbiguousConfig(configPath)
		if err != nil {
			return "", err
		} else if config.Peer == nil {
			return "", newUsageError("%s configures role %s, expected role %s", configPath, config.GetRole(), rpc.RolePeer)
		}
		return config.Peer.Socket, nil
	}
	table, workingDirectory, err := loadMountTable()
	if err != nil {
		return "", err
	}
	_, mountSocketPath, err := table.TranslatePaths(workingDirectory, nil)
	if err != nil {
		return "", err
	}
	return table.ChooseSocket(env.socketPath, mountSocketPath)
}

// newCheckReloadCommand is run by the peer that is about to execute this program.
func newCheckReloadCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: node.CheckReloadCommand, Hidden: true, Short: "Check that this program can take over from a running peer",
		Example: "  pumalo peer " + node.CheckReloadCommand, Args: requireArguments(0, 0)}
	loadConfig := addConfigFlag(command, rpc.RolePeer)
	command.RunE = func(*cobra.Command, []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		check, err := node.CheckReload(config)
		if err != nil {
			return err
		}
		return json.NewEncoder(env.stdout).Encode(check)
	}
	return command
}
