package filelock

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A peer reads a file's records again after each commit that could unblock a waiter, or that queued one of its own,
// and notifies the first waiter that nothing blocks. That waiter's commit continues the chain. Of a release and a
// concurrent arrival, the later commit's reader sees both, so no wakeup is missed. A notification grants nothing, and
// a lost one costs at most checkInterval.

const notificationTimeout = 500 * time.Millisecond

var notifyMethod = &rpc.Method{ID: 450, Name: "filelock.Notify", Callers: rpc.RolePeer, MaxRequestSize: 64}

func (r *fileRecords) listAddresses(sessions []string) (addresses []string) {
	for _, session := range sessions {
		addresses = append(addresses, r.queues[session].Address)
	}
	return addresses
}

// notifyFirstWaiter calls the peers at addresses in order, until one has a waiter.
func (c *Client) notifyFirstWaiter(ctx context.Context, identity id.Identity, addresses []string) {
	for _, address := range addresses {
		var reply filelockpb.NotificationReply
		callCtx, cancel := context.WithTimeout(ctx, notificationTimeout)
		err := c.transport.Call(callCtx, address, notifyMethod, &filelockpb.Notification{Identity: identity[:]}, &reply)
		cancel()
		if (err == nil && reply.HasWaiter) || ctx.Err() != nil {
			return
		}
	}
}

func (c *Client) handleNotification(_ context.Context, _ *rpc.Caller, notification *filelockpb.Notification) (*filelockpb.NotificationReply, error) {
	identity, err := id.IdentityFromBytes(notification.Identity)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.files[identity]
	if file == nil {
		return &filelockpb.NotificationReply{}, nil
	}
	file.isNotified = true
	file.wakeup.Notify()
	return &filelockpb.NotificationReply{HasWaiter: slices.ContainsFunc(file.requests, func(waiting *request) bool { return waiting.canWait })}, nil
}
