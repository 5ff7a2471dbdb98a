package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
)

const (
	leaveTimeout            = 3 * time.Second
	maxNeighborSaveInterval = time.Minute
)

func (p *peer) createOverlayNode() {
	p.agent = enrollment.NewAgent(p.identity, p.endpoint, p.ring, p.addresses.getRingAddresses)
	p.agent.RequireBucketBits(p.config.Cluster.BucketBits, p.abort)
	if p.config.IsStorageless() {
		p.agent.SetStorageless(p.config.Peer.getStoragelessSettings())
	}
	p.overlay = overlay.New(overlay.Config{
		Self: overlay.Contact{ID: overlay.HashID(p.credentials.GetPublicKey()), Name: p.credentials.Name, Address: p.endpoint.Address(),
			Zone: p.config.Peer.Zone, Machine: cmp.Or(p.config.Peer.Machine, getMachineID())},
		Transport:    p.endpoint,
		Seeds:        func() []string { return mergeAddresses(p.agent.GetSeedAddresses(), p.addresses.getPeerAddresses()) },
		MayBootstrap: p.agent.RequestBootstrap,
		IsLeaf:       p.config.IsStorageless(), ListLeaves: p.listLeaves,
		Logger: p.logger, Metrics: p.metrics,
	})
	p.addCleanup(p.overlay.Close)
	p.serveKnownRing()
}

// getMachineID includes the host name, because machines cloned from one disk image share /etc/machine-id.
func getMachineID() string {
	machineID, _ := os.ReadFile("/etc/machine-id")
	hostName, _ := os.Hostname()
	digest := sha256.Sum256(append(machineID, hostName...))
	return hex.EncodeToString(digest[:6])
}

func (p *peer) joinOverlay(ctx context.Context) error {
	p.setPhase("joining the overlay")
	if p.agent.FindSeeds(ctx); ctx.Err() != nil {
		return ctx.Err()
	}
	if err := p.waitForDiskKey(ctx); err != nil { // The check-in may have brought the setting.
		return err
	}
	if err := p.overlay.Join(ctx); err != nil {
		return err
	}
	p.addFinalCleanup(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancel()
		if err := p.overlay.Leave(ctx); err != nil {
			p.logger.Info("some neighbors did not acknowledge the leave", "error", err)
		}
		return nil
	})
	p.startTask(p.agent.Run)
	p.startTask(p.saveNeighbors)
	p.startCheck(ringCheckInterval, p.checkRingIsCurrent)
	return cmp.Or(p.checkRingIsCurrent(ctx), ctx.Err())
}

func (p *peer) saveNeighbors(ctx context.Context) {
	for interval := 250 * time.Millisecond; ; interval = min(2*interval, maxNeighborSaveInterval) {
		var addresses []string
		for _, neighbor := range p.overlay.GetNeighbors() {
			addresses = append(addresses, neighbor.Address)
		}
		p.addresses.updatePeerAddresses(addresses)
		if !goroutine.Sleep(ctx, interval) {
			return
		}
	}
}

// startCheck repeats check at about every interval, and stops the peer with its first error.
func (p *peer) startCheck(interval time.Duration, check func(context.Context) error) {
	p.startTask(func(ctx context.Context) {
		for goroutine.Sleep(ctx, goroutine.AddJitter(interval)) {
			if err := check(ctx); err != nil {
				p.abort(err)
			}
		}
	})
}
