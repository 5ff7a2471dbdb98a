package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/node"
)

// stopTimeout is how long a process gets after SIGTERM, and again after SIGKILL.
const stopTimeout = node.ShutdownTimeout + 5*time.Second

// Down stops every node, and removes the mounts and the keys in the kernel's keyring. The data stays.
func (c *Cluster) Down(ctx context.Context) error {
	// Peers stop first, so that they can release their locks and pins in the ring.
	err := c.Stop(ctx, c.GetPeers()...)
	err = errors.Join(err, c.forEachNode(c.GetPeers(), func(peer *Node) error { return node.ReleaseMountPoints(peer.config) }))
	err = errors.Join(err, c.Stop(ctx, c.GetRingMembers()...))
	for _, peer := range c.GetPeers() {
		encryption.RemoveKeyringSecret(peer.DataDirectory)
	}
	for _, member := range c.GetRingMembers() {
		if err == nil {
			err = os.RemoveAll(member.config.Ring.RuntimeDirectory)
		}
	}
	return err
}

// Stop ends nodes gracefully, also if they are paused. Their mounts stay until Down, and fail every call.
func (c *Cluster) Stop(ctx context.Context, nodes ...*Node) error {
	return c.forEachNode(nodes, func(described *Node) error {
		err := described.endNode(ctx, syscall.SIGTERM)
		if errors.Is(err, context.DeadlineExceeded) {
			err = described.endNode(ctx, syscall.SIGKILL)
		}
		return err
	})
}

// Kill ends nodes as a crash of their machines would, so that their mounts fail every call.
func (c *Cluster) Kill(ctx context.Context, nodes ...*Node) error {
	return c.forEachNode(nodes, func(described *Node) error { return described.endNode(ctx, syscall.SIGKILL) })
}

// KillProcess ends only the process of a peer, whose mounts then wait for its next start.
func (c *Cluster) KillProcess(ctx context.Context, peer *Node) error {
	return errors.Join(peer.endProcess(ctx, syscall.SIGKILL), c.saveManifest())
}

// endNode is endProcess, and ends the keeper of a peer too.
func (n *Node) endNode(ctx context.Context, signal syscall.Signal) error {
	if err := n.endProcess(ctx, signal); err != nil || n.config.Peer == nil {
		return err
	}
	return keeper.EndMounts(n.config.Peer.Socket)
}

func (c *Cluster) forEachNode(nodes []*Node, action func(*Node) error) error {
	var group errgroup.Group
	for _, described := range nodes {
		group.Go(func() error { return action(described) })
	}
	err := group.Wait()
	return errors.Join(err, c.saveManifest())
}

// SendSignal signals the node's process, if it has one.
func (n *Node) SendSignal(signal syscall.Signal) error {
	pid, err := n.FindPID()
	if err != nil || pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal %s (process %d): %w", n.Name, pid, err)
	}
	return nil
}

func (n *Node) endProcess(ctx context.Context, signal syscall.Signal) error {
	pid, err := n.FindPID()
	if err != nil || pid == 0 {
		return err
	}
	if err := errors.Join(n.SendSignal(signal), n.SendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		holder, err := n.FindPID()
		if state := getProcessState(pid); err != nil || holder != pid && (state == stateZombie || state == stateAbsent) {
			return err
		}
		if !goroutine.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for the end of %s (process %d): %w", n.Name, pid, ctx.Err())
		}
	}
}
