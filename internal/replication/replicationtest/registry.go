package replicationtest

import (
	"context"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
)

// peerRegistry is one peer's replication.PeerRegistry.
type peerRegistry struct {
	peer *Peer
}

// runLocked calls access with the cluster's peers that are not marked as lost, unless the registry is unreachable.
func (r peerRegistry) runLocked(access func(registeredNames map[string]bool)) error {
	if r.peer.IsRegistryUnreachable.Load() {
		return errkind.Unavailable.Errorf("the peer registry is unreachable from %s", r.peer.Name)
	}
	c := r.peer.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	access(c.registeredNames)
	return nil
}

func (r peerRegistry) ListPeerNames(context.Context) (names []string, err error) {
	err = r.runLocked(func(registeredNames map[string]bool) { names = slices.Sorted(maps.Keys(registeredNames)) })
	return names, err
}

func (r peerRegistry) MarkLost(_ context.Context, names []string) error {
	return r.runLocked(func(registeredNames map[string]bool) {
		maps.DeleteFunc(registeredNames, func(name string, _ bool) bool { return slices.Contains(names, name) })
	})
}

func (r peerRegistry) UnmarkLost(_ context.Context, name string) error {
	return r.runLocked(func(registeredNames map[string]bool) { registeredNames[name] = true })
}
