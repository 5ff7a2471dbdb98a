// Package archivetest adds the archive to the peers of package replicationtest.
package archivetest

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
)

// Delay is the default of archive.Config.Delay in tests.
const Delay = 10 * time.Second

// Peer is the archive of one start of a peer.
type Peer struct {
	*archive.Service
	// Stop closes the service. It also runs when the test ends.
	Stop func()
}

// Attach creates the archive of a running peer, which the caller may start. configure may be nil.
func Attach(t testing.TB, peer *replicationtest.Peer, configure func(*archive.Config)) *Peer {
	config := archive.Config{
		Transport: peer.Endpoint, Overlay: peer.Overlay, Store: peer.Store, Replicas: peer.Service, FS: peer.FS, Directory: "archive", Delay: Delay,
	}
	if configure != nil {
		configure(&config)
	}
	service, err := archive.New(config)
	require.NoError(t, err)
	peer.Service.SetArchive(service)
	attached := &Peer{service, sync.OnceFunc(func() { require.NoError(t, service.Close()) })}
	t.Cleanup(attached.Stop)
	return attached
}
