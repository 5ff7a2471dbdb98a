package quota

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	leaseTimeToLive = 6 * time.Second
	renewalInterval = 2 * time.Second
	publishInterval = 500 * time.Millisecond
	orphansPerRound = 1024
	// maxReportedChargeCount is the number of charges that stay in a record after they have been reported.
	maxReportedChargeCount = 16

	// A count notices expired history. It runs countsPerRetention times in a retention period, and for at most a tenth of the time.
	countsPerRetention = 48
	minCountInterval   = time.Second
	countRetryDelay    = 2 * time.Second
)

// accountant is the role of the one peer that holds the lease record accountantKey.
type accountant struct {
	*Service
	// leaseRevision belongs to the goroutine that renews the lease.
	leaseRevision id.CommitIndex
	leaseExpiry   atomic.Pointer[time.Time]
	ended         chan struct{}
	countSignal   goroutine.Signal
	// publishLock orders the rounds that read the ledger and write the records of quotas.
	publishLock *semaphore.Weighted
	// missingCharges has, by commit index, when a round first lacked each charge. publishLock guards it.
	missingCharges map[uint64]time.Time

	mu sync.Mutex
	// active answers. Until the first count has finished, its index is zero and it has only the deltas since the accountant's start.
	active *ledger
	// counting is the ledger of the running count, or nil. While its index is being read, earlyDeltas collects for it.
	counting    *ledger
	earlyDeltas []*quotapb.Delta
	isStarting  bool
	// countIndex and countTime describe the last count whose results are published. counted is closed after the next.
	countIndex id.CommitIndex
	countTime  time.Time
	countErr   error
	counted    chan struct{}
	// needsCount is set while some hard links are not recorded, or deltas are lost. A count for that may start at earliestCountTime.
	needsCount        bool
	earliestCountTime time.Time
}

func newAccountant(s *Service) *accountant {
	return &accountant{publishLock: semaphore.NewWeighted(1), Service: s, ended: make(chan struct{}), countSignal: goroutine.NewSignal(), active: newLedger(0),
		counted: make(chan struct{})}
}

func (a *accountant) renewLease(ctx context.Context) error {
	value, _ := (&quotapb.Accountant{FormatVersion: formatVersion, Address: a.Namespace.Transport.Address()}).MarshalVT() // a string always encodes
	expiryTime := time.Now().Add(leaseTimeToLive)
	commit, err := a.Namespace.Tree.CommitRecords(ctx, pointer.RecordWrite{Key: accountantKey, ExpectedRevision: a.leaseRevision, Value: value, TimeToLive: leaseTimeToLive})
	if err == nil {
		a.leaseRevision = commit.Index
		a.leaseExpiry.Store(&expiryTime)
	}
	return err
}

// hasLease reports false if another peer may have received reports, so that the ledger may be too low.
func (a *accountant) hasLease() bool { return time.Now().Before(*a.leaseExpiry.Load()) }

// run returns once the lease has lapsed, or this peer stops.
func (a *accountant) run() {
	a.Logger.Info("this peer is now the accountant of usage")
	ctx, cancel := context.WithCancel(a.lifetime)
	var loops sync.WaitGroup
	loops.Go(func() { a.runCounts(ctx) })
	loops.Go(func() {
		for goroutine.Sleep(ctx, publishInterval) {
			_ = a.publishUsage(ctx, false) // The next round repeats it.
			a.requestEarlyCount()
		}
	})
	for goroutine.Sleep(ctx, renewalInterval) {
		renewalContext, cancelRenewal := context.WithTimeout(ctx, retention.RequestTimeout)
		err := a.renewLease(renewalContext)
		if cancelRenewal(); errkind.Of(err) == errkind.Stale {
			break
		}
	}
	cancel()
	close(a.ended)
	loops.Wait()
	releaseContext, cancelRelease := context.WithTimeout(context.Background(), time.Second)
	defer cancelRelease()
	// A record that is not deleted expires.
	_, _ = a.Namespace.Tree.CommitRecords(releaseContext, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: accountantKey, ExpectedRevision: a.leaseRevision})
}

func (a *accountant) applyReport(report *quotapb.Report) error {
	const identitySize = len(id.Identity{})
	if slices.ContainsFunc(report.Deltas, func(delta *quotapb.Delta) bool {
		return len(delta.Directory) != identitySize || len(delta.Parent) != 0 && len(delta.Parent) != identitySize
	}) {
		return errkind.Invalid.Errorf("a delta has a malformed identity")
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, delta := range report.Deltas {
		a.needsCount = a.needsCount || delta.NeedsCount
		if a.active.applyDelta(delta); a.counting != nil {
			a.counting.applyDelta(delta)
		} else if a.isStarting {
			a.earlyDeltas = append(a.earlyDeltas, proto.CloneOf(delta))
		}
	}
	return nil
}

func (a *accountant) requestEarlyCount() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.needsCount && a.Namespace.Tree.RecordsLinks() && !a.isStarting && a.counting == nil && time.Now().After(a.earliestCountTime) {
		a.countSignal.Notify()
	}
}

func (a *accountant) runCounts(ctx context.Context) {
	for delay := time.Duration(0); a.countSignal.WaitWithTimeout(ctx, delay); {
		startTime := time.Now()
		index, err := a.replaceLedger(ctx)
		if err == nil {
			err = a.publishUsage(ctx, true)
		}
		period, _ := a.Namespace.GetRetention(ctx)
		if delay = max(period/countsPerRetention, 9*time.Since(startTime), minCountInterval); err != nil && ctx.Err() == nil {
			a.Logger.Warn("counting the usage failed and will be retried", "error", err)
			delay = max(countRetryDelay, time.Since(startTime))
		}
		a.mu.Lock()
		a.earliestCountTime = time.Now().Add(max(9*time.Since(startTime), minCountInterval))
		if a.countErr = err; err == nil {
			a.countIndex, a.countTime = index, startTime
		}
		close(a.counted)
		a.counted = make(chan struct{})
		a.mu.Unlock()
	}
}

// replaceLedger counts the current tree, and returns its commit index.
func (a *accountant) replaceLedger(ctx context.Context) (id.CommitIndex, error) {
	a.mu.Lock()
	a.isStarting, a.needsCount = true, false
	a.mu.Unlock()
	readContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	_, index, err := a.ring.Read(readContext, nil)
	cancel()
	counting := newLedger(index)
	a.mu.Lock()
	for _, delta := range a.earlyDeltas {
		counting.applyDelta(delta)
	}
	a.counting, a.earlyDeltas, a.isStarting = counting, nil, false
	a.mu.Unlock()
	var hasFoundLinks bool
	if err == nil {
		hasFoundLinks, err = a.countTree(ctx, counting)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.needsCount = a.needsCount || hasFoundLinks
	if a.counting = nil; err == nil {
		a.active = counting
	}
	return index, err
}

// findParents reads the parents of the directories that no count or report has placed.
func (a *accountant) findParents(ctx context.Context, target *ledger) error {
	if err := target.resolveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer target.resolveLock.Release(1)
	for range 64 { // Each round climbs one level.
		orphans := target.takeOrphans(orphansPerRound)
		if len(orphans) == 0 {
			break
		}
		reader, err := a.newCurrentReader(ctx)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(countConcurrency)
		for _, directory := range orphans {
			group.Go(func() error {
				root, err := reader.ReadNewestRoot(ctx, directory)
				if root != nil {
					target.setParent(directory, root.ParentDirectory, reader.Index)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// publishUsage rewrites the record of each quota whose usage has changed by a quarter of what remains, or with isExact
// at all. Each rewrite costs every saving peer one refused commit, and they become frequent only near the limit.
func (a *accountant) publishUsage(ctx context.Context, isExact bool) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	if err := a.publishLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.publishLock.Release(1)
	a.mu.Lock()
	active := a.active
	a.mu.Unlock()
	if active.index == 0 { // The peers' charges keep the records current.
		return nil
	}
	var readErr error
	missingCharges := map[uint64]time.Time{}
	err := a.Namespace.Policy.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		if !a.hasLease() {
			return errNotAccountant
		}
		quotas, missing := table.ListQuotas(), map[id.Identity][]*policypb.Charge{}
		for directory, quota := range quotas {
			missing[directory] = sliceutil.Filter(quota.Charges, func(c *policypb.Charge) bool { return active.lacksCharge(c.CommitIndex) })
		}
		readErr = errors.Join(a.resolveOrigins(ctx, active), a.findParents(ctx, active))
		for directory, quota := range quotas {
			usedBytes := sumUsage(active.getTotal(directory).encode(""))
			for _, charge := range missing[directory] {
				usedBytes += charge.ByteCount
				missingCharges[charge.CommitIndex] = cmp.Or(a.missingCharges[charge.CommitIndex], time.Now())
			}
			change := max(usedBytes-quota.UsedBytes, quota.UsedBytes-usedBytes)
			hasManyCharges := len(quota.Charges)-len(missing[directory]) > maxReportedChargeCount
			if hasManyCharges || change > 0 && (isExact || change > policy.GetTolerance(quota)) {
				quota = proto.CloneOf(quota)
				quota.UsedBytes, quota.Charges = usedBytes, missing[directory]
				edit.SetQuota(directory, quota)
			}
		}
		return nil
	})
	a.missingCharges = missingCharges
	a.mu.Lock()
	defer a.mu.Unlock()
	a.needsCount = a.needsCount || active.hasOverdueMeasurement()
	for _, startTime := range missingCharges { // Its peer has failed, or cannot reach this one.
		a.needsCount = a.needsCount || time.Since(startTime) > reportTimeout
	}
	return errors.Join(readErr, err)
}

func sumUsage(usage *quotapb.Usage) int64 {
	return usage.CurrentBytes + usage.HistoryBytes + usage.SnapshotBytes
}

// waitForCount returns the active ledger once it rests on a count at minIndex or later.
func (a *accountant) waitForCount(ctx context.Context, minIndex id.CommitIndex) (*ledger, time.Time, error) {
	for hasWaited := false; ; hasWaited = true {
		a.mu.Lock()
		active, countIndex, countTime, countErr, counted := a.active, a.countIndex, a.countTime, a.countErr, a.counted
		isCovered := a.counting != nil && a.counting.index >= minIndex
		a.mu.Unlock()
		switch {
		case countIndex >= minIndex:
			return active, countTime, nil
		case countErr != nil && hasWaited:
			return nil, countTime, errkind.Unavailable.Errorf("count the usage: %v", countErr) // The cause must not pass for a transport error.
		case !isCovered && (countIndex != 0 || hasWaited):
			a.countSignal.Notify()
		}
		select {
		case <-counted:
		case <-a.ended:
			return nil, countTime, errNotAccountant
		case <-ctx.Done():
			return nil, countTime, ctx.Err()
		}
	}
}

func (a *accountant) answerQuery(ctx context.Context, query *quotapb.Query) (*quotapb.Answer, error) {
	active, countTime, err := a.waitForCount(ctx, id.CommitIndex(query.MinCountIndex))
	if err != nil {
		return nil, err
	}
	if query.UpdatesRecords {
		_ = a.publishUsage(ctx, false) // The next round repeats it.
	}
	missingIndexes := sliceutil.Filter(query.ChargeIndexes, active.lacksCharge)
	_ = a.findParents(ctx, active)    // The report of a new directory may come after that of a file in it.
	_ = a.resolveOrigins(ctx, active) // Until a later attempt succeeds, the answer is too high.
	originBytes, err := a.countOriginBytes(ctx, active, query)
	if err != nil {
		return nil, errkind.Unavailable.Errorf("read the history of a restored file: %v", err) // as in waitForCount
	}
	answer := &quotapb.Answer{OriginBytes: originBytes, IsForReader: query.Reader != nil, MissingChargeIndexes: missingIndexes}
	if query.Reader != nil {
		if active, err = a.selectVisible(ctx, active, query.Reader); err != nil {
			return nil, errkind.Unavailable.Errorf("read the permissions of the directories: %v", err) // as in waitForCount
		}
	}
	if !countTime.IsZero() {
		answer.CountUnixNano = countTime.UnixNano()
	}
	for position, field := range query.Directories {
		directory, err := id.IdentityFromBytes(field)
		if err != nil {
			return nil, err
		}
		total := active.getTotal(directory)
		total.add(active.sumSharedUsage(directory, unpackIdentities(query.ExcludedDirectories)), -1)
		if answer.Directories = append(answer.Directories, total.encode("")); position > 0 || !query.ListsUsers {
			continue
		}
		for _, usage := range active.listUsers(directory) {
			if encoded := usage.encode(usage.user.Value()); sumUsage(encoded) > 0 {
				answer.Users = append(answer.Users, encoded)
			}
		}
	}
	return answer, nil
}
