// Package quota accounts for the space that each directory and user takes, history included, and administers the quotas
// that package policy enforces.
//
// One peer, the accountant, keeps the usage of every directory in memory. It counts the retained tree when it starts and
// periodically, and in between adds the deltas that the peers report after their commits. Peers add large changes to a
// quota's record themselves, and it rewrites one that is off by enough to matter. Accounting starts at the first quota or query.
package quota

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	accountantKey = "usage/accountant"
	formatVersion = 1

	reportInterval = 500 * time.Millisecond
	reportTimeout  = 3 * time.Second
	// maxQueuedDeltas bounds a peer's memory while no accountant answers. The next count corrects what is dropped.
	maxQueuedDeltas = 1 << 18
	deltasPerReport = 1 << 14
	queryRetryDelay = 200 * time.Millisecond
)

var (
	reportMethod = &rpc.Method{ID: 470, Name: "quota.Report", Callers: rpc.RolePeer, Bulk: true, MaxRequestSize: 16 << 20}
	queryMethod  = &rpc.Method{ID: 471, Name: "quota.Query", Callers: rpc.RolePeer, Bulk: true, MaxRequestSize: 1 << 20}
	// A peer without storage has a neighbor become the accountant in its place.
	findAccountantMethod = &rpc.Method{ID: 472, Name: "quota.FindAccountant", Callers: rpc.RolePeer}
)

var errNotAccountant = errkind.Unavailable.Errorf("the peer is no longer the accountant of usage")

// Config holds the dependencies of a Service.
type Config struct {
	Namespace *namespace.Namespace
	Fetch     retention.FetchFunc
	Logger    *slog.Logger
}

// Service is one peer's part in accounting. It is safe for concurrent use.
type Service struct {
	Config
	ring pointer.Ring

	accountant atomic.Pointer[accountant] // nil unless this peer is it
	// accountantAddress is the last known one, or nil.
	accountantAddress atomic.Pointer[string]

	recentUsages usageCache // for statfs

	// These belong to RecordOldLinks.
	hasRecordedLinks  bool
	nextRecordingTime time.Time

	queueSignal goroutine.Signal
	// sendLock is held while a report is in flight.
	sendLock chan struct{}
	mu       sync.Mutex
	queue    []*quotapb.Delta

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New returns a Service that reports the commits of the namespace, and registers its RPC handlers.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{Config: config, ring: config.Namespace.Tree.Ring, queueSignal: goroutine.NewSignal(), sendLock: make(chan struct{}, 1)}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	rpc.Handle(config.Namespace.Transport, reportMethod, s.handleReport)
	rpc.Handle(config.Namespace.Transport, queryMethod, s.handleQuery)
	rpc.Handle(config.Namespace.Transport, findAccountantMethod, func(ctx context.Context, _ *rpc.Caller, _ *quotapb.Empty) (*quotapb.Accountant, error) {
		address, err := s.findAccountant(ctx)
		return &quotapb.Accountant{Address: address}, err
	})
	config.Namespace.Policy.SetAccountant(s)
	s.background.Go(s.runReports)
	return s
}

// Close sends the last report, and lets another peer become the accountant at once.
func (s *Service) Close() error {
	s.mu.Lock() // No accountant starts afterwards.
	s.stop()
	hasDeltas := len(s.queue) > 0
	s.mu.Unlock()
	s.background.Wait()
	if hasDeltas && s.accountantAddress.Load() != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.sendReports(ctx) // The next count corrects a loss.
	}
	return nil
}

// ReportDeltas implements policy.Accountant.
func (s *Service) ReportDeltas(index id.CommitIndex, deltas []policy.Delta) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for position := 0; position < len(deltas) && len(s.queue) < maxQueuedDeltas; position++ {
		s.queue = append(s.queue, encodeDelta(index, deltas[position]))
	}
	s.queueSignal.Notify()
}

func encodeDelta(index id.CommitIndex, delta policy.Delta) *quotapb.Delta {
	encoded := &quotapb.Delta{
		CommitIndex: uint64(index), Directory: delta.Directories[0][:], OtherDirectories: packIdentities(delta.Directories[1:]),
		User: []byte(delta.User), CurrentBytes: delta.CurrentBytes, HistoryBytes: delta.HistoryBytes, NeedsCount: delta.NeedsCount,
		Origin: encodeOrigin(delta.Origin), CompletesCharge: delta.CompletesCharge,
	}
	if !delta.Parent.IsZero() {
		encoded.Parent = slices.Clone(delta.Parent[:])
	}
	return encoded
}

// ReadUsage implements policy.Accountant.
func (s *Service) ReadUsage(ctx context.Context, query policy.UsageQuery) (usage policy.Usage, isKnown bool) {
	timeout, minCountIndex := reportTimeout, uint64(0)
	if query.WaitsForCount {
		timeout, minCountIndex = namespace.DefaultTimeout, anyCountIndex
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, _ := s.sendQuery(ctx, &quotapb.Query{
		Directories: [][]byte{query.Directory[:]}, Origin: encodeOrigin(query.Origin), ExcludedDirectories: packIdentities(query.Excluded),
		UpdatesRecords: query.UpdatesRecords, ChargeIndexes: sliceutil.Map(query.Charges, (*policypb.Charge).GetCommitIndex),
		MinCountIndex: minCountIndex,
	})
	if answer.GetCountUnixNano() == 0 {
		return usage, false
	}
	total := answer.Directories[0]
	for _, charge := range query.Charges {
		if slices.Contains(answer.MissingChargeIndexes, charge.CommitIndex) {
			total.CurrentBytes += charge.ByteCount
		}
	}
	historyBytes := total.HistoryBytes + total.SnapshotBytes
	return policy.Usage{CurrentBytes: total.CurrentBytes, HistoryBytes: historyBytes, OriginBytes: answer.OriginBytes}, true
}

func (s *Service) runReports() {
	for s.queueSignal.Wait(s.lifetime) && goroutine.Sleep(s.lifetime, goroutine.AddJitter(reportInterval)) {
		if err := s.sendReports(s.lifetime); err != nil {
			s.Logger.Debug("reporting usage failed", "error", err)
			s.queueSignal.Notify()
		}
	}
}

// sendReports empties the queue, with at least one report. It repeats no delta that the accountant may have received.
func (s *Service) sendReports(ctx context.Context) error {
	select {
	case s.sendLock <- struct{}{}:
		defer func() { <-s.sendLock }()
	case <-ctx.Done():
		return errkind.NewContextError(ctx, "report usage")
	}
	s.mu.Lock()
	deltas := s.queue
	s.queue = nil
	s.mu.Unlock()
	for isFirst := true; isFirst || len(deltas) > 0; isFirst = false {
		count := min(len(deltas), deltasPerReport)
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		wasSent, err := s.callAccountant(callContext, reportMethod, &quotapb.Report{Deltas: deltas[:count]}, &quotapb.Empty{})
		if cancel(); wasSent {
			if deltas = deltas[count:]; err != nil && count > 0 {
				deltas = append(slices.Clip(deltas), encodeDelta(0, policy.NewCountRequest()))
			}
		}
		if err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.queue = append(slices.Clip(deltas), s.queue...)
			return err
		}
	}
	return nil
}

// callAccountant makes this peer the accountant if there is none. mayBeDelivered is false if the call had no effect.
func (s *Service) callAccountant(ctx context.Context, method *rpc.Method, request, response rpc.Message) (mayBeDelivered bool, err error) {
	address := s.accountantAddress.Load()
	if address == nil {
		found, err := s.findAccountant(ctx)
		if err != nil {
			return false, err
		}
		address = &found
		s.accountantAddress.Store(address)
	}
	if err = s.Namespace.Transport.Call(ctx, *address, method, request, response); err != nil {
		s.accountantAddress.Store(nil)
	}
	return errkind.Of(err) != errkind.Unavailable, err
}

func (s *Service) findAccountant(ctx context.Context) (address string, err error) {
	records, err := s.ring.ReadRecords(ctx, []string{accountantKey})
	if err != nil {
		return "", err
	}
	address = s.Namespace.Transport.Address()
	if record := records[0]; record.Revision != 0 {
		var value quotapb.Accountant
		if err := value.UnmarshalVT(record.Value); err != nil {
			return "", errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
		}
		return value.Address, record.CheckFormatVersion(int(value.FormatVersion), formatVersion)
	}
	if s.Namespace.Overlay.IsLeaf() {
		nominee := s.Namespace.ChooseNominee(id.RootIdentity)
		var found quotapb.Accountant
		if err = s.Namespace.Transport.Call(ctx, nominee, findAccountantMethod, &quotapb.Empty{}, &found); err != nil {
			s.Namespace.Overlay.ReportFailure(nominee)
		}
		return found.Address, err
	}
	a := newAccountant(s)
	if err := a.renewLease(ctx); err != nil {
		return "", errkind.Unavailable.Errorf("become the accountant of usage: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lifetime.Err() == nil {
		s.accountant.Store(a)
		s.background.Go(func() {
			a.run()
			s.accountant.CompareAndSwap(a, nil)
		})
	}
	return address, nil
}

func (s *Service) handleReport(_ context.Context, _ *rpc.Caller, report *quotapb.Report) (*quotapb.Empty, error) {
	a := s.accountant.Load()
	if a == nil || !a.hasLease() {
		return nil, errNotAccountant
	}
	return &quotapb.Empty{}, a.applyReport(report)
}

func (s *Service) handleQuery(ctx context.Context, _ *rpc.Caller, query *quotapb.Query) (*quotapb.Answer, error) {
	a := s.accountant.Load()
	if a == nil || !a.hasLease() {
		return nil, errNotAccountant
	}
	return a.answerQuery(ctx, query)
}

// sendQuery reports this peer's own commits first. It waits through a change of the accountant for up to
// namespace.DefaultTimeout, and for a count as long as ctx lasts.
func (s *Service) sendQuery(ctx context.Context, query *quotapb.Query) (*quotapb.Answer, error) {
	for deadline := time.Now().Add(namespace.DefaultTimeout); ; {
		answer, err := &quotapb.Answer{}, s.sendReports(ctx)
		if err == nil {
			startTime := time.Now()
			if _, err = s.callAccountant(ctx, queryMethod, query, answer); errors.Is(err, rpc.ErrTransport) {
				deadline = deadline.Add(time.Since(startTime)) // The accountant may have stopped during a long count.
			}
		}
		if err == nil && len(answer.Directories) == len(query.Directories) {
			return answer, nil
		}
		if time.Now().After(deadline) || !goroutine.Sleep(ctx, queryRetryDelay) {
			return nil, errkind.Unavailable.Errorf("read the usage: %w", cmp.Or(err, ctx.Err(), errNotAccountant))
		}
	}
}
