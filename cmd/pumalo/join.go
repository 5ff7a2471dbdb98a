package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/quantity"
	"github.com/pumalo/pumalo/internal/rpc"
)

const maxTokenLength = 16 << 10

func init() { registerCommand(groupCluster, newJoinCommand) }

func newJoinCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "join TOKEN",
		Short: "Enroll this machine as a peer or ring member",
		Long: `Generate a key, have the ring certify it, and write the node's configuration file. TOKEN comes from
"pumalo ring token" and decides the role. Pass - to read it from standard input, where other users cannot see it.

Running it again replaces an expired certificate, and leaves an existing configuration file unchanged.

A peer with --no-storage holds no copies, and may vanish at any time. Its default name is the host name with a random
suffix, and its default address is the one from which it reaches the ring at each start.`,
		Example: "  pumalo join - --mount /studio --capacity 400GiB < peer.token\n  systemctl enable --now pumalo-peer\n  pumalo join - --mount /studio --no-storage < cloud.token",
		Args:    requireArguments(1, 1),
	}
	var options setupOptions
	options.addFlags(command)
	var peer node.PeerConfig
	command.Flags().StringVar(&peer.Mount, "mount", "/mnt/pumalo", "peer: `directory` to mount the tree at; empty for none")
	command.Flags().StringVar(&peer.Zone, "zone", "", "peer: name of a group of machines that may fail together, such as a room")
	command.Flags().Var(byteCountFlag{(*int64)(&peer.Capacity), quantity.ParseSize}, "capacity", "peer: disk space for the cluster's blocks (default: half of the file system)")
	command.Flag("capacity").DefValue = "" // keeps "(default 0B)" out of the help text
	isAlwaysOn := command.Flags().Bool("always-on", false, "peer: whether this machine stays on at night (default: its observed uptime decides)")
	isStorageless := command.Flags().Bool("no-storage", false, "peer: only cache, as on a cloud node (default: true if the token allows no storage)")
	expireAfter := command.Flags().Duration("expire-after", enrollment.DefaultStoragelessLifetime, "peer without storage: how long it may be absent before it has to join again")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("capacity") && peer.Capacity == 0 {
			return newUsageError("--capacity is 0, expected at least 1MiB; omit it to select the default")
		}
		token, err := readToken(env.stdin, arguments[0])
		if err != nil {
			return err
		}
		role := node.GetTokenRole(token)
		hasDefaultName := options.name == ""
		config, err := options.buildConfig(role)
		if err != nil {
			return err
		}
		flags := command.Flags()
		if !flags.Changed("no-storage") {
			*isStorageless = token.Credentials.ForbidsStorage()
		}
		switch {
		case *isStorageless && (flags.Changed("capacity") || flags.Changed("always-on")):
			return newUsageError("--capacity and --always-on configure storage, and this peer has none")
		case flags.Changed("expire-after") && (!*isStorageless || *expireAfter <= 0):
			return newUsageError("--expire-after is %v, expected a positive duration together with --no-storage", *expireAfter)
		case *isStorageless:
			if peer.Storage = new(false); flags.Changed("expire-after") {
				peer.ExpireAfter = node.Duration(*expireAfter)
			}
			if options.address == "" {
				config.Address = ":" + roleDefaults[role].port
			}
			config.RingMembers[0].Address = token.RingAddresses[0] // It needs a host, until Join replaces the list.
		}
		if existingName := node.FindStoragelessName(options.configPath, config); hasDefaultName && existingName != "" {
			options.name = existingName
		} else if hasDefaultName && *isStorageless {
			options.name = addRandomSuffix(options.name)
		}
		if role == rpc.RolePeer {
			if command.Flags().Changed("always-on") {
				peer.AlwaysOn = isAlwaysOn
			}
			config.Peer, peer.Socket = &peer, cmp.Or(env.socketPath, client.DefaultSocketPath)
			if peer.Socket, err = filepath.Abs(peer.Socket); err == nil && peer.Mount != "" {
				peer.Mount, err = filepath.Abs(peer.Mount)
			}
			if err != nil {
				return err
			}
		} else if *isStorageless || flags.Changed("mount") || flags.Changed("zone") || flags.Changed("capacity") || flags.Changed("always-on") {
			return newUsageError("--always-on, --mount, --no-storage, --zone and --capacity configure a peer, but the token enrolls a ring member")
		}
		ctx, cancel := context.WithTimeout(command.Context(), env.timeout)
		defer cancel()
		if err = node.Join(ctx, options.configPath, config, options.name, token); errors.Is(err, errkind.Unavailable) {
			return addHint(err, "Check that this machine reaches those addresses, and run `pumalo ring status` on a ring member.")
		}
		return options.reportSetup(env, role, err)
	}
	return command
}

// addRandomSuffix makes a name unique, because a cloud gives the host name of a departed machine to the next.
func addRandomSuffix(hostName string) string {
	const maxPrefixLength, suffixLength = 54, 8
	return hostName[:min(len(hostName), maxPrefixLength)] + "-" + strings.ToLower(rand.Text()[:suffixLength])
}

func readToken(stdin io.Reader, argument string) (*pki.Token, error) {
	data, err := []byte(argument), error(nil)
	if argument == "-" {
		data, err = io.ReadAll(io.LimitReader(stdin, maxTokenLength))
	}
	if err == nil {
		data, err = node.DecodeText(data)
	}
	if err != nil {
		return nil, err
	}
	return pki.ParseToken(string(data))
}
