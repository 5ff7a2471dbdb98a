package ringclient

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// ownerCache has the owners of directories that the leader has reported.
type ownerCache struct {
	mutex     sync.Mutex
	reports   map[id.Identity]ownerReport
	sweepTime time.Time
}

type ownerReport struct {
	address string
	time    time.Time
}

func (c *ownerCache) recordOwners(owners ...*ringpb.DirectoryOwner) {
	if len(owners) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.reports == nil {
		c.reports = map[id.Identity]ownerReport{}
	}
	if now.Sub(c.sweepTime) > pointer.OwnerTimeout {
		c.sweepTime = now
		maps.DeleteFunc(c.reports, func(_ id.Identity, report ownerReport) bool { return now.Sub(report.time) > pointer.OwnerTimeout })
	}
	for _, owner := range owners {
		if directory, err := id.IdentityFromBytes(owner.Directory); err == nil {
			c.reports[directory] = ownerReport{owner.Address, now}
		}
	}
}

// GetOwner implements pointer.Ring.
func (c *Client) GetOwner(directory id.Identity) string {
	c.owners.mutex.Lock()
	defer c.owners.mutex.Unlock()
	if report := c.owners.reports[directory]; time.Since(report.time) <= pointer.OwnerTimeout {
		return report.address
	}
	return ""
}

// ClaimDirectory implements pointer.Ring. It makes one attempt, because a leader of an earlier release refuses the method.
func (c *Client) ClaimDirectory(ctx context.Context, claim pointer.DirectoryClaim) (string, error) {
	target, err := c.waitForLeader(ctx, false)
	if err != nil {
		return "", err
	}
	request := &ringpb.DirectoryClaim{
		Directory: claim.Directory[:], Address: cmp.Or(claim.Nominee, c.config.Transport.Address()), Load: claim.Load, IsRenewal: claim.IsRenewal, IsSlow: claim.IsSlow,
		KnownOwner: c.GetOwner(claim.Directory), SlowerOwner: claim.SlowerOwner,
	}
	var owner ringpb.DirectoryOwner
	if err := c.runAttempt(ctx, target, func(ctx context.Context, target *leader) error {
		return c.config.Transport.Call(ctx, target.address, ringpb.MethodClaimDirectory, request, &owner)
	}); err != nil {
		return "", err
	}
	owner.Directory = request.Directory
	c.owners.recordOwners(&owner)
	return owner.Address, nil
}
