package ringclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// A member gets this long to answer before the next is asked. It doubles with each pass over the members.
	memberTimeout, bulkMemberTimeout = 250 * time.Millisecond, 4 * time.Second
	maxTimeoutDoubling               = 6

	passDelay = 20 * time.Millisecond

	// newerAnswerTimeout is how long GetLastKnown waits for a newer answer after the first acceptable one.
	newerAnswerTimeout = 100 * time.Millisecond
)

// queryAnyMember sends a query whose answer never changes to one member after another, until one has applied enough.
func (c *Client) queryAnyMember(ctx context.Context, method *rpc.Method, query *ringpb.Query) (*ringpb.Answer, error) {
	timeout := memberTimeout
	if method.Bulk {
		timeout = bulkMemberTimeout
	}
	var answer *ringpb.Answer
	err := c.repeatPasses(ctx, query.MinimumIndex, timeout, func(timeout time.Duration) error {
		addresses := c.discovery.getAddresses()
		position, err := c.callEachMember(ctx, addresses, timeout, func(ctx context.Context, address string) (*ringpb.Header, error) {
			answer = &ringpb.Answer{}
			err := c.config.Transport.Call(ctx, address, method, query, answer)
			return answer.Header, err
		})
		if position > 0 {
			c.discovery.mutex.Lock()
			c.discovery.preferAddressLocked(addresses[position])
			c.discovery.mutex.Unlock()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// repeatPasses calls runPass, with a growing timeout for each member, until one that has applied minimumIndex has answered.
func (c *Client) repeatPasses(ctx context.Context, minimumIndex uint64, timeout time.Duration, runPass func(timeout time.Duration) error) error {
	for pass := 0; ; pass++ {
		err := runPass(timeout << min(pass, maxTimeoutDoubling))
		if !isRetryable(err) {
			return err
		}
		if minimumIndex > c.commitIndex.Load() && !errors.Is(err, context.DeadlineExceeded) {
			if err := c.checkNotFuture(ctx, minimumIndex); err != nil {
				return err
			}
		}
		if err := c.waitForNextPass(ctx, pass, err); err != nil {
			return err
		}
	}
}

// checkNotFuture fails only if the ring shows that index is not committed yet.
func (c *Client) checkNotFuture(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, noMajorityTimeout)
	defer cancel()
	if _, newest, err := c.Read(ctx, nil); err == nil && index > uint64(newest) {
		return errkind.NotFound.Errorf("commit index %d is in the future: the newest is %d", index, newest)
	}
	return nil
}

// waitForNextPass returns an error instead if no later pass over the members is likely to succeed. While no member
// answers at all, that is after Config.OutageTimeout.
func (c *Client) waitForNextPass(ctx context.Context, pass int, passErr error) error {
	const minPassCount = 3 // lets the timeout grow for a member that is only slow
	result := c.searchLeader()
	if result.outage != nil && pass+1 >= minPassCount && (result.isTimeout || !errors.Is(passErr, rpc.ErrTransport)) {
		return errkind.Unavailable.Errorf("%w, and %w", result.outage, passErr)
	}
	if !c.sleep(ctx, passDelay) {
		return newContextError(ctx.Err(), passErr)
	}
	return nil
}

// callEachMember returns the position in addresses of the first member that answers. It prefers a member's own error to a
// transport failure.
func (c *Client) callEachMember(ctx context.Context, addresses []string, timeout time.Duration,
	call func(ctx context.Context, address string) (*ringpb.Header, error),
) (position int, err error) {
	passErr := errkind.Unavailable.Errorf("no ring member is configured: %w", rpc.ErrTransport)
	for position, address := range addresses {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		header, err := call(attemptContext, address)
		cancel()
		if ringID := cmp.Or(c.GetRingID(), c.config.KnownRing.GetClusterId()); err == nil && ringID != 0 && header.GetClusterId() != ringID {
			_, _ = c.probeMember(ctx, address) // learns whether that ring has replaced the known one
			err = errkind.Unavailable.Errorf("the member at %s belongs to ring %x, expected %x", address, header.GetClusterId(), ringID)
		}
		switch errkind.Of(err) {
		case errkind.None:
			c.observeHeader(header)
			return position, nil
		case errkind.Expired, errkind.Invalid, errkind.TooLarge:
			return 0, err
		}
		if errors.Is(passErr, rpc.ErrTransport) {
			passErr = err
		}
	}
	return 0, passErr
}

// ReadAt implements pointer.Ring.
func (c *Client) ReadAt(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]pointer.Pointer, error) {
	var pointers []pointer.Pointer
	for isFirst := true; isFirst || len(identities) > 0; isFirst = false {
		count := min(len(identities), ringpb.MaxQueryIdentities)
		query := &ringpb.Query{MinimumIndex: uint64(index), Identities: ringpb.AppendIdentities(nil, identities[:count])}
		answer, err := c.queryAnyMember(ctx, ringpb.MethodReadAt, query)
		if err != nil {
			return nil, err
		}
		page, err := unpackAnswer(answer, count)
		if err != nil {
			return nil, err
		}
		pointers, identities = append(pointers, page...), identities[count:]
	}
	return pointers, nil
}

// ReadHistory implements pointer.Ring.
func (c *Client) ReadHistory(ctx context.Context, identity id.Identity, index id.CommitIndex, limit int) ([]pointer.Pointer, error) {
	var pointers []pointer.Pointer
	for len(pointers) < limit {
		pageLimit := min(limit-len(pointers), ringpb.MaxHistoryLimit)
		query := &ringpb.Query{MinimumIndex: uint64(index), Identities: identity[:], Limit: uint32(pageLimit)}
		answer, err := c.queryAnyMember(ctx, ringpb.MethodReadHistory, query)
		if err != nil {
			return nil, err
		}
		page, err := ringpb.UnpackPointers(answer.Pointers)
		if pointers = append(pointers, page...); err != nil || len(page) < pageLimit {
			return pointers, err
		}
		index = page[len(page)-1].Index - 1
	}
	return pointers, nil
}

// ResolveTime implements pointer.Ring.
func (c *Client) ResolveTime(ctx context.Context, timestamp time.Time) (id.CommitIndex, error) {
	// Unlike UnixNano, Sub saturates.
	answer, err := c.queryAnyMember(ctx, ringpb.MethodResolveTime, &ringpb.Query{UnixNano: int64(timestamp.Sub(time.Unix(0, 0)))})
	return id.CommitIndex(answer.GetIndex()), err
}

// ScanRetained implements pointer.Ring.
func (c *Client) ScanRetained(ctx context.Context, index id.CommitIndex, partition, partitionCount int, cursor []byte) (pointer.Retained, error) {
	if partition < 0 || partition >= partitionCount || partitionCount > math.MaxInt32 {
		return pointer.Retained{}, errkind.Invalid.Errorf("there is no partition %d of %d", partition, partitionCount)
	}
	query := &ringpb.Query{MinimumIndex: uint64(index), Partition: uint32(partition), PartitionCount: uint32(partitionCount), Cursor: cursor}
	answer, err := c.queryAnyMember(ctx, ringpb.MethodScanRetained, query)
	if err != nil {
		return pointer.Retained{}, err
	}
	versions, err := ringpb.UnpackVersions(answer.Versions)
	if err != nil {
		return pointer.Retained{}, err
	}
	restoredHistory, err := ringpb.UnpackVersions(answer.RestoredHistory)
	return pointer.Retained{Versions: versions, PinnedCount: min(int(answer.PinnedCount), len(versions)), RestoredHistory: restoredHistory,
		Next: slices.Clone(answer.NextCursor)}, err
}

// ScanIdentities implements pointer.Ring.
func (c *Client) ScanIdentities(ctx context.Context, index id.CommitIndex, cursor []byte) (identities []id.Identity, next []byte, err error) {
	answer, err := c.queryAnyMember(ctx, ringpb.MethodScanIdentities, &ringpb.Query{MinimumIndex: uint64(index), Cursor: cursor})
	if err != nil {
		return nil, nil, err
	}
	identities, err = ringpb.UnpackIdentities(answer.Identities)
	return slices.Clone(identities), slices.Clone(answer.NextCursor), err
}

// GetLastKnown implements pointer.Ring.
func (c *Client) GetLastKnown(ctx context.Context) (pointer.Commit, error) {
	header, err := c.getLastKnownHeader(ctx)
	if err != nil {
		return pointer.Commit{}, err
	}
	return newCommit(header.CommitIndex, header.CommitUnixNano), nil
}

// ObserveCommit implements pointer.Ring.
func (c *Client) ObserveCommit(index id.CommitIndex) { storeMaximum(&c.commitIndex, uint64(index)) }

// GetClock implements pointer.Ring.
func (c *Client) GetClock(ctx context.Context) (time.Time, error) {
	header, err := c.getLastKnownHeader(ctx)
	if header == nil {
		return time.Time{}, err
	}
	return time.Unix(0, header.UnixNano), nil
}

// AdvanceClock implements pointer.Ring.
func (c *Client) AdvanceClock(ctx context.Context) (time.Time, error) {
	sender := &batchSender{client: c} // An empty batch takes no commit index.
	err := c.callLeader(ctx, sender.sendAttempt)
	if sender.request != nil {
		sender.withdrawRequest()
	}
	return time.Unix(0, sender.result.GetUnixNano()), err
}

// getLastKnownHeader also returns a header with a pointer.LaggingError.
func (c *Client) getLastKnownHeader(ctx context.Context) (*ringpb.Header, error) {
	earlierIndex, initialIndex := c.earlierIndex.Load(), c.commitIndex.Load()
	for pass := 0; ; pass++ {
		if earlierIndex != 0 && c.earlierIndex.Load() == 0 {
			earlierIndex, initialIndex = 0, c.commitIndex.Load()
		}
		observedIndex := max(earlierIndex, initialIndex)
		// After a reboot a minority cannot verify its disks. What it has applied is still committed, only perhaps older.
		acceptsUnverified := pass > 0 && c.searchLeader().outage != nil
		header := c.findNewestHeader(ctx, observedIndex, acceptsUnverified, memberTimeout<<min(pass, maxTimeoutDoubling))
		if header != nil && header.CommitIndex >= observedIndex {
			c.observeHeader(header)
			return header, nil
		}
		if pass == 0 { // No other call may be running to discover the outage.
			c.addSlowCalls(1)
			defer c.addSlowCalls(-1)
		}
		passErr := errkind.Unavailable.Errorf("no reachable ring member has applied commit index %d", observedIndex)
		switch err := c.waitForNextPass(ctx, pass, passErr); {
		case err != nil && !acceptsUnverified && ctx.Err() == nil && c.lifetime.Err() == nil: // the outage became known during this pass
		case err != nil && header != nil:
			return header, fmt.Errorf("%w; %w", err, &pointer.LaggingError{Index: id.CommitIndex(header.CommitIndex)})
		case err != nil:
			return nil, err
		}
	}
}

// findNewestHeader returns nil if no usable member answers within timeout. It returns early once one has applied minimumIndex.
func (c *Client) findNewestHeader(ctx context.Context, minimumIndex uint64, acceptsUnverified bool, timeout time.Duration) (newest *ringpb.Header) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses := c.discovery.getAddresses()
	headers := make(chan *ringpb.Header, len(addresses))
	for _, address := range addresses {
		go func() {
			header, _ := c.probeMember(ctx, address)
			headers <- header
		}()
	}
	var expiry <-chan time.Time
	for range addresses {
		select {
		case header := <-headers:
			isUsable := header != nil && header.ClusterId == c.GetRingID() && (header.IsCurrent || acceptsUnverified)
			if !isUsable || header.CommitIndex < newest.GetCommitIndex() || header.UnixNano < newest.GetUnixNano() {
				continue
			}
			if newest = header; expiry == nil && header.CommitIndex >= minimumIndex {
				expiry = time.After(newerAnswerTimeout)
			}
		case <-expiry:
			return newest
		}
	}
	return newest
}

func newCommit(index uint64, unixNano int64) pointer.Commit {
	if index == 0 {
		return pointer.Commit{}
	}
	return pointer.Commit{Index: id.CommitIndex(index), Time: time.Unix(0, unixNano)}
}
