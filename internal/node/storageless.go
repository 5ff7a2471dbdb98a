package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// A peer without storage runs the same components as any other. It is a leaf of the overlay, which keeps every role from it,
// and the ring's records tell the others that it is running. See journal/peers-without-storage.md.

// IsStorageless reports whether the configuration is that of a peer with `storage = false`.
func (c *Config) IsStorageless() bool {
	return c.Peer != nil && c.Peer.Storage != nil && !*c.Peer.Storage
}

// checkStorageSetting fails if credentials do not allow the setting of config.
func checkStorageSetting(config *Config, credentials *pki.Credentials) error {
	if config.IsStorageless() {
		return enrollment.CheckStoragelessLevel(credentials.GetFormatLevel())
	} else if credentials.ForbidsStorage() {
		return errkind.Invalid.Errorf("peer %s was enrolled without storage: set `storage = false` under [peer], or run `pumalo join` again "+
			"with a token that allows storage", credentials.Name)
	}
	return nil
}

// FindStoragelessName returns the name of the peer that was enrolled without storage at configPath, or "". config applies if
// that file does not exist.
func FindStoragelessName(configPath string, config *Config) string {
	if existing, err := LoadConfig(configPath); err == nil {
		config = existing
	}
	if credentials, err := pki.LoadCredentials(config.CredentialsDirectory); err == nil && credentials.ForbidsStorage() {
		return credentials.Name
	}
	return ""
}

// resolveOwnAddress completes an address without a host with the source address of this machine's route to a ring member.
func (p *process) resolveOwnAddress() (address string, err error) {
	host, port, _ := net.SplitHostPort(p.config.Address) // Validate has checked it.
	if host != "" {
		return p.config.Address, nil
	}
	for _, memberAddress := range p.addresses.getRingAddresses() {
		var route net.Conn
		if route, err = net.Dial("udp", memberAddress); err == nil { // It sends nothing.
			defer route.Close()
			return net.JoinHostPort(route.LocalAddr().(*net.UDPAddr).IP.String(), port), nil
		}
	}
	return "", errkind.Unavailable.Errorf("address %q has no host, and this machine has no route to a ring member: %w", p.config.Address, err)
}

// getDrainMarkPath returns the path of an empty file that exists from a drain until the next start with storage.
func (p *peer) getDrainMarkPath() string { return filepath.Join(p.config.DataDirectory, "drained") }

func (p *peer) markDrained() error { return atomicfile.Write(p.getDrainMarkPath(), nil, 0o600) }

// checkFragmentsAreDrained refuses `storage = false` on a peer that has fragments. It deletes those that a drain has left
// because the cluster had no room for them.
func (p *peer) checkFragmentsAreDrained() error {
	if !p.config.IsStorageless() {
		if err := os.Remove(p.getDrainMarkPath()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	fragmentCount := 0
	if err := p.archive.VisitFragments(func(blockstore.Entry) { fragmentCount++ }); err != nil || fragmentCount == 0 {
		return err
	}
	if _, err := os.Stat(p.getDrainMarkPath()); err != nil {
		return fmt.Errorf("peer %s holds %d fragments: %w", p.credentials.Name, fragmentCount, replication.ErrNotDrained)
	}
	return p.archive.DeleteFragments(func(blockstore.Entry) bool { return true })
}

// listLeaves is overlay.Config.ListLeaves.
func (p *peer) listLeaves(ctx context.Context) ([]overlay.Contact, error) {
	running, err := enrollment.ListRunningStoragelessPeers(ctx, p.ring)
	return sliceutil.Map(running, func(peer enrollment.Presence) overlay.Contact {
		return overlay.Contact{ID: overlay.HashID(peer.PublicKey), Name: peer.Name, Address: peer.Address, Zone: peer.Zone}
	}), err
}

// announcePresence precedes the first read of the erasure demand, so a concurrent purge either lists this peer or is seen by it.
func (p *peer) announcePresence(ctx context.Context) {
	p.addFinalCleanup(func() error {
		_ = p.agent.WithdrawPresence(context.Background()) // The record also expires.
		return nil
	})
	err := p.agent.AnnouncePresence(ctx)
	p.startTask(func(ctx context.Context) { p.agent.RunPresenceRenewals(ctx, err) })
}

func (c *PeerConfig) getStoragelessSettings() *enrollment.StoragelessSettings {
	return &enrollment.StoragelessSettings{Lifetime: time.Duration(c.ExpireAfter), Zone: c.Zone}
}

// barrierRegistry delays each request until waitUntilCurrent has returned.
type barrierRegistry struct {
	rpc.Registry
	waitUntilCurrent func(context.Context)
}

// Register implements rpc.Registry.
func (r barrierRegistry) Register(method *rpc.Method, handler rpc.Handler) {
	r.Registry.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		r.waitUntilCurrent(ctx)
		return handler(ctx, caller, request)
	})
}
