// Package localcluster runs a whole cluster on one machine, with one background process for each node.
//
// A cluster's directory holds cluster.json and a directory for each node, with its configuration file, credentials,
// data directory, log and socket. Mount points are under mnt/. Whether a node runs is read from its lock file, so the
// processes outlive the program that started them and any later program can manage them.
package localcluster

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

// ManifestFileName names the file in which a cluster describes its nodes to scripts.
const ManifestFileName = "cluster.json"

// Node describes one node, as cluster.json does.
type Node struct {
	Name           string `json:"name"`
	Role           string `json:"role"`
	PID            int    `json:"pid"` // as of the cluster's last operation; zero for a stopped node
	Address        string `json:"address"`
	DataDirectory  string `json:"data_dir"`
	MetricsAddress string `json:"metrics_address"`
	Socket         string `json:"socket,omitempty"`
	Mount          string `json:"mount,omitempty"`
	ConfigPath     string `json:"config"`
	LogPath        string `json:"log"`
	IsStorageless  bool   `json:"no_storage,omitempty"`

	config *node.Config
}

// FindPID returns the ID of the node's process, or zero if it is not running.
func (n *Node) FindPID() (int, error) { return node.FindLockHolder(n.config.CredentialsDirectory) }

// Cluster is a local cluster, whether or not its nodes are running. Its methods may be called concurrently for
// different nodes.
type Cluster struct {
	Directory string  `json:"-"`
	Nodes     []*Node `json:"nodes"` // ring members, then peers

	// Executable is the pumalo program that runs the nodes. The default is the running program.
	Executable string `json:"-"`
	// Environment holds additional NAME=VALUE variables for the nodes.
	Environment []string `json:"-"`
	// StopWithParent makes the nodes that this process starts stop when it ends, however it ends.
	StopWithParent bool `json:"-"`

	isNew         bool // created by this process, and not yet brought up
	manifestMutex sync.Mutex
}

// Open reads the cluster in directory. It fails with errkind.NotFound if there is none.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(directory, ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil, errkind.NotFound.Errorf("%s holds no local cluster: it has no %s", directory, ManifestFileName)
	}
	return readNodes(directory)
}

// readNodes reads the nodes' configuration files, which stay right when the cluster's directory is moved.
func readNodes(directory string) (*Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, Executable: executable}
	for _, role := range []rpc.Role{rpc.RoleRing, rpc.RolePeer} {
		for number := 1; ; number++ {
			described, err := readNode(directory, formatNodeName(role, number))
			if errors.Is(err, fs.ErrNotExist) && number > 1 {
				break
			} else if err != nil {
				return nil, err
			}
			c.Nodes = append(c.Nodes, described)
		}
	}
	return c, nil
}

func readNode(directory, name string) (*Node, error) {
	configPath := getConfigPath(directory, name)
	config, err := node.LoadAmbiguousConfig(configPath) // A node that refuses its file must not keep the others from being stopped.
	if err != nil {
		return nil, err
	}
	described := &Node{Name: name, Role: config.GetRole().String(), Address: config.Address, DataDirectory: config.DataDirectory,
		MetricsAddress: config.MetricsAddress, ConfigPath: configPath, LogPath: filepath.Join(directory, name, "node.log"), config: config}
	if config.Peer != nil {
		described.Socket, described.Mount, described.IsStorageless = config.Peer.Socket, config.Peer.Mount, config.IsStorageless()
	}
	return described, nil
}

func formatNodeName(role rpc.Role, number int) string { return role.String() + strconv.Itoa(number) }

func getConfigPath(directory, name string) string { return filepath.Join(directory, name, "node.toml") }

// GetNode returns the node with the given name, or errkind.NotFound.
func (c *Cluster) GetNode(name string) (*Node, error) {
	index := slices.IndexFunc(c.Nodes, func(candidate *Node) bool { return candidate.Name == name })
	if index < 0 {
		return nil, errkind.NotFound.Errorf("the cluster has no node named %q: it has ring1 to ring%d and peer1 to peer%d",
			name, len(c.GetRingMembers()), len(c.GetPeers()))
	}
	return c.Nodes[index], nil
}

// GetRingMembers returns ring1, ring2 and so on.
func (c *Cluster) GetRingMembers() []*Node { return c.selectNodes(rpc.RoleRing) }

// GetPeers returns peer1, peer2 and so on. The peers with mounts come first, except for those that were added later.
func (c *Cluster) GetPeers() []*Node { return c.selectNodes(rpc.RolePeer) }

// CountAlwaysOnPeers returns the number of peers that are declared always on.
func (c *Cluster) CountAlwaysOnPeers() (count int) {
	for _, peer := range c.GetPeers() {
		if setting := peer.config.Peer.AlwaysOn; setting != nil && *setting {
			count++
		}
	}
	return count
}

// GetMounts returns the mount points of peer1, peer2 and so on.
func (c *Cluster) GetMounts() (mounts []string) {
	for _, described := range c.Nodes {
		if described.Mount != "" {
			mounts = append(mounts, described.Mount)
		}
	}
	return mounts
}

func (c *Cluster) selectNodes(role rpc.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(candidate *Node) bool { return candidate.config.GetRole() != role })
}

// saveManifest rewrites cluster.json with the current process IDs. The locks make the last writer the last reader too.
func (c *Cluster) saveManifest() error {
	c.manifestMutex.Lock()
	defer c.manifestMutex.Unlock()
	lock, err := os.Open(c.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	for _, described := range c.Nodes {
		if described.PID, err = described.FindPID(); err != nil {
			return err
		}
	}
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(c.Directory, ManifestFileName), append(data, '\n'), 0o644)
}
