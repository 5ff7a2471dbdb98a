package faults

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localcluster"
)

// wipeAllHolders suspends the clients until everything is archived, and wipes the three holders of the root directory.
// Only the archive then has that directory and the other blocks of their buckets, and the clients continue at once.
func wipeAllHolders(i *Injector, peers []*localcluster.Node) (heal func() error, err error) {
	if err := i.signalClients(peers, syscall.SIGSTOP); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, i.signalClients(peers, syscall.SIGCONT)) }()
	var holders []string
	err = i.waitUntil(func() (err error) {
		holders, err = i.findArchivedHolders(peers[len(peers)-1])
		return err
	})
	if err != nil {
		return nil, err
	}
	i.Logf("wiping %v", holders)
	return wipeDisks(i, slices.DeleteFunc(slices.Clone(peers), func(peer *localcluster.Node) bool { return !slices.Contains(holders, peer.Name) }))
}

// findArchivedHolders returns the holders of the root directory, or an error while any block is not archived.
func (i *Injector) findArchivedHolders(peer *localcluster.Node) ([]string, error) {
	connection, err := client.Dial(i.ctx, peer.Socket)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	_, blocks, err := connection.Locate(i.ctx, "/")
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, errors.New("the root directory has never been saved")
	}
	status, err := connection.GetStatus(i.ctx)
	if err != nil {
		return nil, err
	}
	if status.UnarchivedBytes > 0 || status.PeerCount < len(i.Cluster.GetPeers()) || len(blocks[0].Holders) != status.CopyCount {
		return nil, fmt.Errorf("%d bytes are not archived, %d peers answer, and the root directory is on %v", status.UnarchivedBytes, status.PeerCount, blocks[0].Holders)
	}
	return blocks[0].Holders, nil
}
