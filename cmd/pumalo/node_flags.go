package main

import (
	"cmp"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

// roleDefaults are where a system service of each role keeps its files and listens. They match packaging/systemd.
var roleDefaults = map[rpc.Role]struct{ configPath, stateDirectory, namePrefix, port, metricsAddress string }{
	rpc.RoleRing: {"/etc/pumalo/ring.toml", "/var/lib/pumalo-ring", "ring-", "7400", "127.0.0.1:7401"},
	rpc.RolePeer: {"/etc/pumalo/peer.toml", "/var/lib/pumalo-peer", "", "7410", "127.0.0.1:7411"},
}

const (
	defaultRingRuntimeDirectory = "/run/pumalo-ring"
	systemdRuntimeDirectory     = "/run/systemd/system" // exists only if systemd is the init process
)

// addConfigFlag gives command a --config flag. The returned function loads the file.
func addConfigFlag(command *cobra.Command, role rpc.Role) func() (*node.Config, error) {
	path := command.Flags().String("config", roleDefaults[role].configPath, "`path` of the node's configuration file")
	return func() (*node.Config, error) {
		config, err := node.LoadConfig(*path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, addHint(err, "Run it on a machine where `pumalo init` or `pumalo join` has set up a %[1]s node. "+
				"In a local cluster, pass --config DIR/%[1]s1/node.toml.", role)
		} else if err == nil && config.GetRole() != role {
			return nil, newUsageError("%s configures role %s, expected role %s", *path, config.GetRole(), role)
		}
		return config, err
	}
}

func newRunCommand(env *environment, role rpc.Role) *cobra.Command {
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run the node in the foreground",
		Long:    "Run the node until SIGTERM or SIGINT, and write its log to standard error as JSON records. SIGHUP reloads a peer.",
		Example: "  pumalo " + role.String() + " run --config " + roleDefaults[role].configPath,
		Args:    requireArguments(0, 0),
	}
	loadConfig := addConfigFlag(command, role)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if role == rpc.RolePeer {
			return node.RunPeer(command.Context(), command.Flag("config").Value.String(), loadConfig, env.stderr)
		}
		config, err := loadConfig()
		if err != nil {
			return err
		}
		return node.Run(command.Context(), config, env.stderr)
	}
	return command
}

// setupOptions are the flags that init and join share.
type setupOptions struct {
	name, address, listenAddress, metricsAddress, configPath, stateDirectory string
}

func (o *setupOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.name, "name", "", "unique name of the node (default: the host name, after \"ring-\" for a ring member)")
	flags.StringVar(&o.address, "address", "", "`HOST[:PORT]` at which other machines reach the node (default: the host name; port 7400 for a ring member, 7410 for a peer)")
	flags.StringVar(&o.listenAddress, "listen", "", "`HOST:PORT` to listen on (default: the port of --address on every interface)")
	flags.StringVar(&o.metricsAddress, "metrics", "", "`HOST:PORT` of the metrics endpoint (default: 127.0.0.1:7401 for a ring member, 127.0.0.1:7411 for a peer)")
	flags.StringVar(&o.configPath, "config", "", "`path` of the configuration file to write (default: /etc/pumalo/ROLE.toml)")
	flags.StringVar(&o.stateDirectory, "dir", "", "`directory` for the node's credentials and data (default: /var/lib/pumalo-ROLE)")
}

// buildConfig fills in the defaults of role. The configuration names the node itself as the only ring member.
func (o *setupOptions) buildConfig(role rpc.Role) (*node.Config, error) {
	defaults := roleDefaults[role]
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	stateDirectory, err := filepath.Abs(cmp.Or(o.stateDirectory, defaults.stateDirectory))
	if err != nil {
		return nil, err
	}
	shortHostName, _, _ := strings.Cut(hostName, ".")
	o.name, o.configPath = cmp.Or(o.name, defaults.namePrefix+shortHostName), cmp.Or(o.configPath, defaults.configPath)
	address := cmp.Or(o.address, hostName)
	if _, err := netip.ParseAddr(address); err == nil || !strings.Contains(address, ":") {
		address = net.JoinHostPort(address, defaults.port)
	}
	config := &node.Config{
		Address: address, ListenAddress: o.listenAddress, MetricsAddress: cmp.Or(o.metricsAddress, defaults.metricsAddress),
		DataDirectory: filepath.Join(stateDirectory, "data"), CredentialsDirectory: filepath.Join(stateDirectory, "credentials"),
		RingMembers: []enrollment.RingMember{{Name: o.name, Address: address}},
		Cluster:     enrollment.ClusterSettings{BucketBits: replication.DefaultBucketBits},
	}
	if role == rpc.RoleRing {
		config.Ring = &node.RingConfig{}
		// Only the systemd unit provides the directory.
		if o.configPath == defaults.configPath {
			config.Ring.RuntimeDirectory = defaultRingRuntimeDirectory
		}
	}
	return config, nil
}

// reportSetup prints the next step after err, the result of writing the node's files.
func (o *setupOptions) reportSetup(env *environment, role rpc.Role, err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return addHint(err, "Run it as root, or choose other locations with --config and --dir.")
	} else if err != nil {
		return err
	}
	startCommand := "systemctl enable --now pumalo-" + role.String()
	if _, err := os.Stat(systemdRuntimeDirectory); err != nil || o.configPath != roleDefaults[role].configPath {
		startCommand = "pumalo " + role.String() + " run --config " + formatName(o.configPath)
	}
	printLine(env.stdout, "Node %s is configured in %s. Start it with:\n  %s", o.name, formatName(o.configPath), startCommand)
	return nil
}
