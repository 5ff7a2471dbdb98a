package ringtest

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/ring/seal"
	"github.com/pumalo/pumalo/internal/ring/witness"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Witness is a peer that does nothing but offer itself as a witness. Its methods are not safe for concurrent use.
type Witness struct {
	Name string // also its address: witness1, witness2, ...

	// These take effect at its next start.
	Zone       string
	IsAlwaysOn bool

	Disk *vfs.MemFS

	cluster *Cluster
	service *witness.Service
	stop    func()
}

// AddWitness adds a stopped peer.
func (c *Cluster) AddWitness() *Witness {
	added := &Witness{Name: fmt.Sprintf("witness%d", len(c.Witnesses)+1), Disk: vfs.NewMem(), cluster: c}
	c.Witnesses = append(c.Witnesses, added)
	c.t.Cleanup(added.Kill)
	return added
}

// Start starts the peer, unless it is running.
func (w *Witness) Start() {
	if w.stop != nil {
		return
	}
	endpoint, isAlwaysOn, addresses := w.cluster.Network.NewEndpoint(w.Name, rpc.RolePeer), w.IsAlwaysOn, w.cluster.GetAddresses()
	ctx, cancel := context.WithCancel(context.Background())
	w.service = witness.NewService(w.Name, endpoint)
	seal.ServeRegisters(w.Name, endpoint, w.Disk, "/registers")
	go w.service.RunAnnouncements(ctx, witness.Candidacy{
		Zone: w.Zone, IsAlwaysOn: func() bool { return isAlwaysOn }, GetRingAddresses: func() []string { return addresses },
	})
	w.stop = func() {
		cancel()
		_ = endpoint.Close()
	}
}

// Stop stops the peer gracefully, if it is running.
func (w *Witness) Stop() {
	if w.stop != nil {
		w.service.Withdraw(w.cluster.GetAddresses())
	}
	w.Kill()
}

// Kill stops the peer like SIGKILL.
func (w *Witness) Kill() {
	if w.stop != nil {
		w.stop()
		w.stop = nil
	}
}
