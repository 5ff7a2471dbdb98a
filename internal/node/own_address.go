package node

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	ownAddressCheckInterval = 30 * time.Second
	// ownAddressTimeout delays the start of a peer whose network drops its packets to its own address.
	ownAddressTimeout = 500 * time.Millisecond
)

// checkOwnAddress fails if this peer's address leads to another process of its name, whose witness has another incarnation.
// This peer is then a disk image of that one, and no other node reaches it.
func (p *peer) checkOwnAddress(ctx context.Context, incarnation uint64) error {
	ctx, cancel := context.WithTimeout(ctx, ownAddressTimeout)
	defer cancel()
	if found, err := p.probeOwnAddress(ctx); err != nil || found == incarnation {
		return nil
	}
	return errkind.Exists.Errorf("peer %q is running at %s with the same credentials: on this machine, delete them, the configuration and the data directory, "+
		"and enroll it under a name of its own", p.credentials.Name, p.endpoint.Address())
}

// probeOwnAddress returns the incarnation of the process of this peer's name that answers at its address.
func (p *peer) probeOwnAddress(ctx context.Context) (incarnation uint64, err error) {
	var found ringpb.Participant
	err = p.endpoint.Call(ctx, p.endpoint.Address(), ringpb.MethodProbeWitness, &ringpb.WitnessRequest{Name: p.credentials.Name}, &found)
	return found.Incarnation, err
}
