package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

const configFormatVersion = 1

// Config is a node's configuration file, which docs/formats/configuration.md describes. Exactly one of Ring and Peer
// is set. The node's name is in its certificate. Zero values select the defaults, and are not written.
type Config struct {
	FormatVersion int `toml:"format_version"`

	Address        string `toml:"address" comment:"Where other nodes reach this one."`
	ListenAddress  string `toml:"listen_address,omitempty"`
	MetricsAddress string `toml:"metrics_address,omitempty" comment:"Plain HTTP: /metrics, /ready and, for loopback clients, /debug/pprof/."`

	DataDirectory        string     `toml:"data_directory"`
	CredentialsDirectory string     `toml:"credentials_directory"`
	LogLevel             slog.Level `toml:"log_level,omitempty"`

	RingMembers []enrollment.RingMember    `toml:"ring_members,inline,multiline" comment:"Contacted first. The node learns later changes from the ring."`
	Cluster     enrollment.ClusterSettings `toml:"cluster" comment:"Equal on every node. Do not change."`

	Ring *RingConfig `toml:"ring,omitempty"`
	Peer *PeerConfig `toml:"peer,omitempty"`
}

// RingConfig holds the settings of a ring member.
type RingConfig struct {
	RuntimeDirectory string   `toml:"runtime_directory,omitempty" comment:"On tmpfs. It lets a restarted member prove that its disk is current."`
	InitialRetention Duration `toml:"initial_retention,omitempty" comment:"Used when the ring is created. Afterwards, use: pumalo ring retention"`
}

// PeerConfig holds the settings of a peer.
type PeerConfig struct {
	Socket string `toml:"socket"`
	Mount  string `toml:"mount,omitempty"`

	Zone     string `toml:"zone,omitempty"`
	Machine  string `toml:"machine,omitempty"`
	AlwaysOn *bool  `toml:"always_on,omitempty"` // nil: the observed uptime decides

	// Storage is nil or true for a peer that stores the cluster's blocks. ExpireAfter applies to any other.
	Storage     *bool    `toml:"storage,omitempty"`
	ExpireAfter Duration `toml:"expire_after,omitempty"`

	Capacity    ByteSize `toml:"capacity,omitempty"`
	MemoryCache ByteSize `toml:"memory_cache,omitempty"`
	DiskCache   ByteSize `toml:"disk_cache,omitempty"`

	ArchiveDelay      Duration `toml:"archive_delay,omitempty"`
	RepairGracePeriod Duration `toml:"repair_grace_period,omitempty"`
	RepairRate        ByteRate `toml:"repair_rate,omitempty"`
	ServeRate         ByteRate `toml:"serve_rate,omitempty"`

	// HotBlocks and ServeLastKnown are ignored. Earlier releases had these settings, and their files must load.
	HotBlocks      string `toml:"hot_blocks,omitempty"`
	ServeLastKnown bool   `toml:"serve_last_known,omitempty"`

	Timeout Duration `toml:"timeout,omitempty"`
	// DisableReadLeases makes every lookup ask the ring, which removes the assumption that this machine's clock keeps
	// running. It is off because a warm shot load then takes several times as long; turn it on for a virtual machine
	// whose clock stops while it is paused (journal/read-leases.md).
	DisableReadLeases bool `toml:"disable_read_leases,omitempty"`
}

// LoadConfig reads and validates a configuration file. Relative paths in it start at the file's directory.
func LoadConfig(path string) (*Config, error) {
	config, err := LoadAmbiguousConfig(path)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = checkAmbiguousValues(text)
	}
	if err != nil {
		return nil, errkind.Invalid.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// LoadAmbiguousConfig is LoadConfig for a caller that only locates a node. It takes "~" literally, and 0 for the default.
func LoadAmbiguousConfig(path string) (*Config, error) {
	config, err := readConfig(path)
	if err != nil {
		return nil, err
	}
	if config, err = config.resolvePaths(path); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// resolvePaths returns a validated copy with absolute paths, for a file at configPath.
func (c *Config) resolvePaths(configPath string) (*Config, error) {
	baseDirectory, err := filepath.Abs(filepath.Dir(configPath))
	if err != nil {
		return nil, err
	}
	resolved := *c
	paths := []*string{&resolved.DataDirectory, &resolved.CredentialsDirectory}
	if c.Ring != nil {
		resolved.Ring = new(*c.Ring)
		paths = append(paths, &resolved.Ring.RuntimeDirectory)
	}
	if c.Peer != nil {
		resolved.Peer = new(*c.Peer)
		paths = append(paths, &resolved.Peer.Socket, &resolved.Peer.Mount)
	}
	for _, field := range paths {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(baseDirectory, *field)
		}
	}
	return &resolved, resolved.Validate()
}

// EditConfig changes a configuration file. Its comments are replaced by the default ones.
func EditConfig(path string, edit func(*Config)) error {
	config, err := readConfig(path)
	if err != nil {
		return err
	}
	edit(config)
	return config.Save(path)
}

func readConfig(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config, err := decodeConfig(text)
	if err != nil {
		return nil, errkind.Invalid.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func decodeConfig(text []byte) (*Config, error) {
	text, err := DecodeText(text)
	if err != nil {
		return nil, err
	}
	var config Config
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&config)
	if config.FormatVersion != configFormatVersion && (err == nil || config.FormatVersion != 0) {
		return nil, fmt.Errorf("format_version is %d, and this release reads only version %d", config.FormatVersion, configFormatVersion)
	}
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, isMalformed := errors.AsType[*toml.DecodeError](err); isMalformed {
		line, _ := malformed.Position()
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	return &config, err
}

// Save validates the configuration and writes it to path. It holds no secret, so every user may read it.
func (c *Config) Save(path string) error {
	c.FormatVersion = configFormatVersion
	if err := c.Validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	if err := makePublicDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o644)
}

// GetRole returns rpc.RoleRing or rpc.RolePeer.
func (c *Config) GetRole() rpc.Role {
	if c.Ring != nil {
		return rpc.RoleRing
	}
	return rpc.RolePeer
}

func (c *Config) getRingDirectory() string { return filepath.Join(c.DataDirectory, "ring") }

// getListenAddress defaults to every interface, because a host's own name often resolves to a loopback address.
func (c *Config) getListenAddress() string {
	return cmp.Or(c.ListenAddress, c.Address[strings.LastIndex(c.Address, ":"):])
}
