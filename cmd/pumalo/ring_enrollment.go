package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxTokenLifetime is a limit because a token cannot be revoked.
const maxTokenLifetime = 7 * 24 * time.Hour

func newRingTokenCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Print a token with which machines enroll",
		Long: `Print a token for "pumalo join". Until it expires, whoever has it can enroll any number of machines, so keep it
secret. A ring token also gives access to the certificate authority's key.`,
		Example: "  (umask 077; pumalo ring token --lifetime 8h > peer.token)\n  pumalo ring token --role ring | ssh root@ring2 pumalo join -",
		Args:    requireArguments(0, 0),
	}
	roleName := command.Flags().String("role", rpc.RolePeer.String(), "role of the enrolled nodes: peer or ring")
	lifetime := command.Flags().Duration("lifetime", time.Hour, "how long the token is valid, at most 168h")
	isStorageless := command.Flags().Bool("no-storage", false, "enroll only peers without storage, such as cloud nodes")
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) (err error) {
		role := map[string]rpc.Role{rpc.RolePeer.String(): rpc.RolePeer, rpc.RoleRing.String(): rpc.RoleRing}[*roleName]
		if role == 0 {
			return newUsageError("--role is %q, expected peer or ring", *roleName)
		}
		if *lifetime < time.Second || *lifetime > maxTokenLifetime {
			return newUsageError("--lifetime is %v, expected 1s to %v", *lifetime, maxTokenLifetime)
		}
		var token *pki.Token
		switch {
		case !*isStorageless:
			token, err = administrator.IssueToken(ctx, role, *lifetime)
		case role == rpc.RolePeer:
			token, err = administrator.IssueStoragelessToken(ctx, *lifetime)
		default:
			err = newUsageError("--no-storage applies to peers, and --role is %s", role)
		}
		if err != nil {
			return err
		}
		_, err = io.WriteString(env.stdout, token.Encode()+"\n")
		return err
	})
}

type enrolledNodeJSON struct {
	Name        string    `json:"name"`
	Role        string    `json:"role"`
	State       string    `json:"state"`
	Time        time.Time `json:"time"`
	FormatLevel uint32    `json:"format_level,omitempty"`
	// Only a peer without storage has these.
	IsStorageless bool      `json:"no_storage,omitempty"`
	Expiry        time.Time `json:"expiry,omitzero"`
}

func newRingNodesCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "nodes", Short: "List the enrolled and the revoked nodes", Example: "  pumalo ring nodes", Args: requireArguments(0, 0)}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		rows := []enrolledNodeJSON{}
		for _, state := range []string{"enrolled", "revoked"} {
			nodes, err := enrollment.ListNodes(ctx, administrator.Ring, state == "revoked")
			if err == nil && state == "enrolled" {
				var storageless []enrollment.Node
				storageless, err = enrollment.ListStoragelessNodes(ctx, administrator.Ring)
				nodes = append(nodes, storageless...)
			}
			if err != nil {
				return err
			}
			for _, listed := range nodes {
				role := listed.Role.String()
				if listed.Role == 0 { // A restore has lost its enrollment.
					role = "unknown"
				}
				rows = append(rows, enrolledNodeJSON{Name: listed.Name, Role: role, State: state, Time: listed.Time, FormatLevel: listed.FormatLevel,
					IsStorageless: !listed.Expiry.IsZero(), Expiry: listed.Expiry})
			}
		}
		return env.printResult(rows, func(output io.Writer) {
			printLine(output, "NAME\tROLE\tSTATE\tSINCE\tFORMAT")
			for _, row := range rows {
				formatLevel := "-"
				if row.FormatLevel > 0 {
					formatLevel = fmt.Sprint(row.FormatLevel)
				}
				if row.IsStorageless && row.State == "enrolled" {
					formatLevel += "\tno storage; expires " + formatTime(row.Expiry) + " if absent"
				}
				printLine(output, "%s\t%s\t%s\t%s\t%s", formatName(row.Name), row.Role, row.State, formatTime(row.Time), formatLevel)
			}
		})
	})
}

func newRingRevokeCommand(env *environment) *cobra.Command {
	return env.administer(&cobra.Command{
		Use:   "revoke NAME",
		Short: "Permanently end a node's access",
		Long: `Within a minute, every node that reaches the ring closes its connections with the revoked one and refuses new ones.
The blocks that it stored are copied again from their other holders, so revoke at most two peers at a time unless
they were drained. Its name can then be enrolled again, with a new key.`,
		Example: "  pumalo ring revoke ws-042",
		Args:    requireArguments(1, 1),
	}, func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		if err := administrator.RevokeNode(ctx, arguments[0]); err != nil {
			return err
		}
		printLine(env.stdout, "Revoked %s. It loses access within a minute.", arguments[0])
		return nil
	})
}
