package node

import (
	"errors"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
)

const (
	minArchiveDelay = 10 * time.Millisecond
	minByteSize     = 1 << 20
	// Lower values come from a number without a unit, which TOML decodes as bytes or nanoseconds.
	minByteRate    = 1 << 10
	minGracePeriod = time.Millisecond
	maxLabelLength = 63
	// minStoragelessLifetime keeps a short outage of the ring from ending a running peer's enrollment.
	minStoragelessLifetime = time.Minute
)

// Validate returns errkind.Invalid with every problem in the configuration.
func (c *Config) Validate() error {
	isAutomatic := c.IsStorageless() && strings.HasPrefix(c.Address, ":") // see resolveOwnAddress
	problems := []error{validateAddress("address", c.Address, !isAutomatic)}
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, errkind.Invalid.Errorf(format, arguments...))
		}
	}
	if c.ListenAddress != "" {
		problems = append(problems, validateAddress("listen_address", c.ListenAddress, false))
	}
	if c.MetricsAddress != "" {
		problems = append(problems, validateAddress("metrics_address", c.MetricsAddress, false))
	}
	require(c.DataDirectory != "", "data_directory is missing")
	require(c.CredentialsDirectory != "", "credentials_directory is missing")
	require(len(c.RingMembers) > 0, "ring_members is empty")
	for _, member := range c.RingMembers {
		problems = append(problems, pki.ValidateName(member.Name), validateAddress("ring_members.address", member.Address, true))
	}
	require(c.Cluster.BucketBits >= 1 && c.Cluster.BucketBits <= replication.MaxBucketBits,
		"cluster.bucket_bits is %d, expected 1 to %d", c.Cluster.BucketBits, replication.MaxBucketBits)
	require((c.Ring == nil) != (c.Peer == nil), "expected exactly one of the tables [ring] and [peer]")

	if ring := c.Ring; ring != nil {
		require(!isWithin(ring.RuntimeDirectory, c.DataDirectory), "ring.runtime_directory %q must be outside data_directory", ring.RuntimeDirectory)
		if ring.InitialRetention != 0 {
			problems = append(problems, c.ValidateRetention(time.Duration(ring.InitialRetention)))
		}
	}
	if peer := c.Peer; peer != nil {
		require(peer.Socket != "", "peer.socket is missing")
		for _, path := range []string{c.DataDirectory, c.CredentialsDirectory, peer.Socket} {
			require(!isWithin(path, peer.Mount), "peer.mount %q would hide %q, which the peer itself uses", peer.Mount, path)
		}
		require(len(peer.Zone) <= maxLabelLength, "peer.zone has %d bytes, expected at most %d", len(peer.Zone), maxLabelLength)
		require(len(peer.Machine) <= maxLabelLength, "peer.machine has %d bytes, expected at most %d", len(peer.Machine), maxLabelLength)
		for key, size := range map[string]ByteSize{"capacity": peer.Capacity, "memory_cache": peer.MemoryCache, "disk_cache": peer.DiskCache} {
			require(size == 0 || size >= minByteSize, "peer.%s is %s, expected at least %s", key, size, ByteSize(minByteSize))
		}
		for key, rate := range map[string]ByteRate{"repair_rate": peer.RepairRate, "serve_rate": peer.ServeRate} {
			require(rate == 0 || rate >= minByteRate, "peer.%s is %s, expected at least %s per second", key, ByteSize(rate), ByteSize(minByteRate))
		}
		lifetime := time.Duration(peer.ExpireAfter)
		require(lifetime == 0 || lifetime >= minStoragelessLifetime && lifetime <= enrollment.MaxStoragelessLifetime,
			"peer.expire_after is %s, expected %s to %s", lifetime, minStoragelessLifetime, enrollment.MaxStoragelessLifetime)
		gracePeriod := time.Duration(peer.RepairGracePeriod)
		require(gracePeriod == 0 || gracePeriod >= minGracePeriod, "peer.repair_grace_period is %s, expected at least %s", gracePeriod, minGracePeriod)
		require(peer.ArchiveDelay == 0 || time.Duration(peer.ArchiveDelay) >= minArchiveDelay, "peer.archive_delay is %s, expected at least %s", time.Duration(peer.ArchiveDelay), minArchiveDelay)
		require(peer.Timeout == 0 || time.Duration(peer.Timeout) >= time.Second, "peer.timeout is %s, expected at least 1s", time.Duration(peer.Timeout))
	}
	return errors.Join(problems...)
}

// ValidateRetention enforces the 24 hours of P4, except in a cluster on one machine.
func (c *Config) ValidateRetention(retention time.Duration) error {
	minimum := 24 * time.Hour
	if c.Cluster.AllowSameMachine {
		minimum = time.Second
	}
	if retention < minimum {
		return errkind.Invalid.Errorf("retention is %s, expected at least %s", retention, minimum)
	}
	return nil
}

func validateAddress(key, address string, isDialed bool) error {
	host, portText, err := net.SplitHostPort(address)
	if port, portErr := strconv.ParseUint(portText, 10, 16); err != nil || portErr != nil || port == 0 || strings.ContainsAny(host, ", \t\n/") {
		return errkind.Invalid.Errorf("%s is %q, expected HOST:PORT with a port from 1 to 65535", key, address)
	}
	if ip, _ := netip.ParseAddr(host); isDialed && (host == "" || ip.IsUnspecified()) {
		return errkind.Invalid.Errorf("%s is %q, expected a host that other machines can connect to", key, address)
	}
	return nil
}

// isWithin reports whether path is directory or lies below it. An empty argument names nothing.
func isWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return path != "" && directory != "" && err == nil && filepath.IsLocal(relative)
}
