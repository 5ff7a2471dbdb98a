// Package policy enforces checkouts and quotas on every change of the tree. Packages checkout and quota administer them.
//
// Each peer decides from its cached Table, and each transaction is conditional on the revision of that table's head
// record. So a decision costs no round trip, and none that rests on an outdated table commits. Reads never come here.
package policy

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// tableLifetime is how long after its last confirmation a table decides about an open, which commits nothing. The
	// commands, and a move into a checkout, wait that long after their commit, so an open that follows one is refused at once.
	tableLifetime = 250 * time.Millisecond
	// earlyRefreshTimeout limits how long an open waits for a newer table.
	earlyRefreshTimeout = 2 * time.Second
)

// Enforcer is one peer's view of the checkouts and quotas. It is safe for concurrent use.
type Enforcer struct {
	tree  *tree.Tree
	table atomic.Pointer[Table]
	// confirmationTime is a time since creationTime at which the table was current.
	confirmationTime atomic.Int64
	creationTime     time.Time
	refreshLock      chan struct{}

	// repairLock guards nextRepairTime, which is a result of readClock.
	repairLock     chan struct{}
	nextRepairTime time.Duration

	accountant atomic.Pointer[Accountant]
	refusals   *prometheus.CounterVec
}

// New returns an Enforcer that assumes an empty table until the ring corrects it. metrics may be nil.
func New(source *tree.Tree, metrics prometheus.Registerer) *Enforcer {
	e := &Enforcer{tree: source, creationTime: time.Now().Add(-time.Hour)}
	e.refreshLock, e.repairLock = make(chan struct{}, 1), make(chan struct{}, 1)
	e.table.Store(&Table{})
	e.refusals = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "pumalo_policy_refusals_total", Help: "Opens, writes and changes that this peer refused for a checkout or a quota.",
	}, []string{"reason"})
	e.refusals.WithLabelValues("checkout")
	e.refusals.WithLabelValues("quota")
	return e
}

// IsInUse reports whether the cluster has ever had a checkout or a quota, as far as this peer knows.
func (e *Enforcer) IsInUse() bool { return e.table.Load().revision != 0 }

// SetAccountant connects the accounting of usage.
func (e *Enforcer) SetAccountant(accountant Accountant) { e.accountant.Store(&accountant) }

func (e *Enforcer) reportDeltas(index id.CommitIndex, deltas []Delta) {
	if accountant := e.accountant.Load(); accountant != nil {
		(*accountant).ReportDeltas(index, deltas)
	}
}

func (e *Enforcer) readUsage(ctx context.Context, query UsageQuery) (usage Usage, isKnown bool) {
	if accountant := e.accountant.Load(); accountant != nil {
		return (*accountant).ReadUsage(ctx, query)
	}
	return Usage{}, false
}

func (e *Enforcer) readClock() time.Duration { return time.Since(e.creationTime) }

// recordConfirmation notes that the table was current at a time that readClock has returned.
func (e *Enforcer) recordConfirmation(clock time.Duration) {
	if int64(clock) > e.confirmationTime.Load() {
		e.confirmationTime.Store(int64(clock))
	}
}

// Refresh returns a table that was current during the call. Concurrent calls share their reads.
func (e *Enforcer) Refresh(ctx context.Context) (*Table, error) {
	callTime := e.readClock()
	select {
	case e.refreshLock <- struct{}{}:
		defer func() { <-e.refreshLock }()
	case <-ctx.Done():
		return nil, errkind.NewContextError(ctx, "read the checkouts and quotas")
	}
	if e.confirmationTime.Load() > int64(callTime) {
		return e.table.Load(), nil
	}
	readTime := e.readClock()
	table, err := e.readTable(ctx, e.table.Load())
	if err == nil {
		e.table.Store(table)
		e.recordConfirmation(readTime)
	}
	return table, err
}

// readTable reads only the records that have changed since known, if the head lists them. Those may be newer than the
// head, which no transaction then matches.
func (e *Enforcer) readTable(ctx context.Context, known *Table) (*Table, error) {
	heads, err := e.tree.Ring.ReadRecords(ctx, []string{headKey})
	if err != nil || heads[0].Revision == known.revision {
		return known, err
	}
	head, err := decodeHead(heads[0])
	if err != nil {
		return nil, err
	}
	var records []pointer.Record
	keys, hasMove, isComplete := known.listChangedKeys(head)
	// A restore of the ring skips more commit indexes than pass between two changes, and may repeat a count.
	if isComplete && heads[0].Revision-known.revision < restoreIndexGap {
		if len(keys) > 0 {
			records, err = e.tree.Ring.ReadRecords(ctx, keys)
		}
	} else {
		records, err = e.tree.Ring.ListRecords(ctx, headKey, false)
		if err != nil {
			return nil, err
		}
		return known.replaceRecords(heads[0], slices.DeleteFunc(records, func(record pointer.Record) bool { return record.Key == headKey }))
	}
	if err != nil {
		return nil, err
	}
	return known.applyRecords(heads[0], records, hasMove)
}

const restoreIndexGap = 1 << 32

// getRecentTable returns a table that is at most tableLifetime old or, if the ring does not answer, the last one.
func (e *Enforcer) getRecentTable(ctx context.Context) *Table {
	if e.readClock()-time.Duration(e.confirmationTime.Load()) > tableLifetime {
		ctx, cancel := goroutine.WithLazyTimeout(ctx, earlyRefreshTimeout)
		defer cancel()
		_, _ = e.Refresh(ctx) // The commit decides.
	}
	return e.table.Load()
}

// Update commits what build adds to the edit, and repeats both while the table changes.
func (e *Enforcer) Update(ctx context.Context, build func(*Table, *Edit) error) error {
	for attempt := 0; ; attempt++ {
		var edit Edit
		table, err := e.Refresh(ctx)
		if err == nil {
			err = build(table, &edit)
		}
		if err != nil || edit.isEmpty() {
			return err
		}
		_, err = e.tree.CommitRecords(ctx, edit.appendWrites(nil, table)...)
		if conflict, isConflict := errors.AsType[*pointer.ConflictError](err); !isConflict || !slices.Contains(conflict.RecordKeys, headKey) {
			return err
		}
		if err := tree.WaitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

// WaitForPeers returns once every peer's next open applies the updates that have returned.
func WaitForPeers(ctx context.Context) { goroutine.Sleep(ctx, tableLifetime) }

// isRefusal reports whether err follows from the table, so that a newer one may not give it.
func isRefusal(err error) bool {
	kind := errkind.Of(err)
	return kind == errkind.CheckedOut || kind == errkind.QuotaExceeded || kind == errkind.NotPermitted
}

// confirmRefusal runs check on the current table, after it has refused on an older one.
func (e *Enforcer) confirmRefusal(ctx context.Context, caller Caller, check func(*Table) error) error {
	table, err := e.Refresh(ctx)
	if err == nil {
		err = check(table)
	}
	e.countRefusal(err)
	return e.DescribeRefusal(ctx, caller, err)
}

func (e *Enforcer) countRefusal(err error) {
	if kind := errkind.Of(err); kind == errkind.CheckedOut {
		e.refusals.WithLabelValues("checkout").Inc()
	} else if kind == errkind.QuotaExceeded {
		e.refusals.WithLabelValues("quota").Inc()
		e.reportDeltas(0, nil) // That restarts the accountant, which notices when history expires.
	}
}

// CheckOpen fails if a commit by caller to file would be refused for a checkout or, if file is not committed yet, for a quota.
func (e *Enforcer) CheckOpen(ctx context.Context, caller Caller, entry Entry, file tree.Node) error {
	uid := caller.GetUID()
	check := func(table *Table) error {
		if len(table.checkouts)+len(table.quotas) == 0 || entry.Directory.IsZero() {
			return nil
		}
		parent, err := table.layout.findScope(ctx, e.tree, entry.Directory)
		if err == nil {
			err = checkHolder(uid, parent.enter(entry.Name).checkout)
		}
		if err == nil && len(table.checkouts) > 0 && !file.Pointer.Version.IsZero() && file.Exists() && file.Root.ParentDirectory.IsZero() {
			err = e.RepairCheckouts(ctx, table).layout.checkFile(ctx, e.tree, uid, file)
		}
		if err == nil && file.Pointer.Version.IsZero() {
			err = e.checkSpace(ctx, table, uid, parent, 1)
		}
		return err
	}
	if err := check(e.getRecentTable(ctx)); !isRefusal(err) {
		return err
	}
	return e.confirmRefusal(ctx, caller, check)
}

// PrepareWrites makes CheckWrite apply the updates that have returned, as CheckOpen does.
func (e *Enforcer) PrepareWrites(ctx context.Context) { e.getRecentTable(ctx) }

// CheckWrite fails with errkind.QuotaExceeded if a commit of byteCount new bytes in directory would. It stops a
// writer before its blocks fill the cluster. Unless it refuses, it sends no request about a known directory, so the
// writer calls CheckOpen or PrepareWrites first.
func (e *Enforcer) CheckWrite(ctx context.Context, caller Caller, directory id.Identity, byteCount int64) error {
	table := e.table.Load()
	if len(table.quotas) == 0 || directory.IsZero() {
		return nil
	}
	var found scope
	check := func(current *Table) (err error) {
		if table = current; len(table.quotas) == 0 {
			return nil
		}
		if found, err = table.layout.findScope(ctx, e.tree, directory); err != nil {
			return err
		}
		return e.checkSpace(ctx, table, caller.GetUID(), found, byteCount)
	}
	err := check(table)
	if isRefusal(err) {
		err = e.confirmRefusal(ctx, caller, check)
	}
	if errkind.Of(err) != errkind.QuotaExceeded {
		return nil // The commit reports an outage.
	}
	table.recordRefusal(caller.GetUID(), found.quotas, byteCount)
	return err
}
