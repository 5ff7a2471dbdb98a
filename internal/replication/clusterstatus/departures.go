package clusterstatus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

// Substitutes, or the members of a recreated bucket, can leave with blocks of which no other member has heard, and every
// bucket then looks complete. The verifier therefore also checks the retained versions while CopyCount peers are absent.

// ErrBlockMissing marks the error of a check that has found a retained block on no reachable peer.
var ErrBlockMissing = errkind.Unavailable.Errorf("a retained block is on no reachable peer")

// departurePauseFactor limits those checks to a fraction of the time, because a large cluster always has new departures.
const departurePauseFactor = 24

// missingBlockReport is the result of this peer's last such check.
type missingBlockReport struct {
	mu        sync.Mutex
	isMissing bool
	resetTime time.Time
}

func (m *missingBlockReport) get() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isMissing
}

// set ignores a check that began before the last reset.
func (m *missingBlockReport) set(isMissing bool, startTime time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isMissing = isMissing && startTime.After(m.resetTime)
}

func (m *missingBlockReport) reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isMissing, m.resetTime = false, time.Now()
}

// RunDepartureLoop has the parameters of RunVerificationLoop.
func (r *Reporter) RunDepartureLoop(ctx context.Context, pollInterval time.Duration, checkBlocks func(context.Context) error, logger *slog.Logger) {
	var checkedNames []string // the peers that were absent at the last check
	var nextCheckTime time.Time
	for wasDue := false; goroutine.Sleep(ctx, goroutine.AddJitter(pollInterval)); {
		absentNames, mayCheck := r.listAbsentPeers(ctx)
		hasDeparture := slices.ContainsFunc(absentNames, func(name string) bool { return !slices.Contains(checkedNames, name) })
		if mayCheck { // A peer that returns can become a substitute again.
			checkedNames = slices.DeleteFunc(checkedNames, func(name string) bool { return !slices.Contains(absentNames, name) })
		}
		isDue := mayCheck && (hasDeparture && len(absentNames) >= bucket.CopyCount || r.missingBlocks.get())
		if !isDue || !wasDue || time.Now().Before(nextCheckTime) { // one poll may have missed some peers
			wasDue = isDue
			continue
		}
		startTime := time.Now()
		err := checkBlocks(ctx)
		if isMissing := errors.Is(err, ErrBlockMissing); err == nil || isMissing {
			r.missingBlocks.set(isMissing, startTime)
			checkedNames = absentNames
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot verify that the absent peers hide no block", "absent_count", len(absentNames), "error", err)
		}
		wasDue, nextCheckTime = false, time.Now().Add(min(departurePauseFactor*time.Since(startTime), maxVerificationInterval))
	}
}

// listAbsentPeers returns mayCheck only on the verifier or a peer with a report to renew, and only while no bucket is
// reported to lack blocks anyway.
func (r *Reporter) listAbsentPeers(ctx context.Context) (names []string, mayCheck bool) {
	if _, isVerifier := r.Overlay.GetNextHop(verifierKey); !isVerifier && !r.missingBlocks.get() {
		return nil, false
	}
	summary, err := r.collectReplies(ctx)
	if err != nil || len(summary.listLostBuckets()) > 0 {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, ringTimeout)
	defer cancel()
	names, err = r.ListPeerNames(ctx)
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(summary.status.Peers, func(present PeerStatus) bool { return present.Contact.Name == name })
	}), err == nil
}
