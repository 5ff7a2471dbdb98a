package history

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/quantity"
)

const (
	whenNow       = "now"
	whenLastKnown = "last-known"

	// maxClockLag is the most that the ring's clock lags the present while the ring has a majority.
	maxClockLag = 2 * time.Second
)

// ResolveWhen returns the commit index that when names: "now", "last-known", "@" and a commit index, a duration ago,
// a time that parseTime accepts, or a snapshot name. Only "now" needs a ring majority or a standby.
//
// The error is errkind.Invalid if when is ambiguous or in the future, errkind.Expired if it is past retention, and
// errkind.NotFound if it names nothing.
func (h *History) ResolveWhen(ctx context.Context, when string) (index id.CommitIndex, err error) {
	switch {
	case when == whenNow:
		_, index, err = h.tree.Ring.Read(ctx, nil)
	case when == whenLastKnown:
		commit, err := h.tree.Ring.GetLastKnown(ctx)
		return commit.Index, err
	case getKeyword(when) != "":
		return h.resolveKeywordSpelling(ctx, when)
	case strings.HasPrefix(when, "@"):
		index, err = h.resolveIndex(ctx, strings.TrimSpace(when[1:]))
	case isTimeSyntax(when):
		index, err = h.resolveTime(ctx, when)
	default:
		index, err = h.resolveSnapshot(ctx, when)
	}
	if err != nil && when != whenNow {
		err = fmt.Errorf("WHEN %q: %w", when, err)
	}
	return index, err
}

// IsRelativeTime reports whether the commit index that when names depends on the present time.
func IsRelativeTime(when string) bool {
	if _, isAge := parseAge(when); isAge || getKeyword(when) != "" {
		return true
	}
	// The dates are a year apart, on different weekdays, so that only a complete date gives the same time.
	first, err := parseTime(when, time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC))
	second, _ := parseTime(when, time.Date(2028, 1, 8, 0, 0, 0, 0, time.UTC))
	return err == nil && !first.Equal(second)
}

// getKeyword returns whenNow or whenLastKnown if when is a spelling of it, and otherwise the empty string.
func getKeyword(when string) string {
	switch normalizeText(when) {
	case whenNow:
		return whenNow
	case whenLastKnown, "last known":
		return whenLastKnown
	}
	return ""
}

// resolveKeywordSpelling resolves a WHEN such as "NOW". Earlier releases accepted those as names of snapshots.
func (h *History) resolveKeywordSpelling(ctx context.Context, when string) (id.CommitIndex, error) {
	index, err := h.resolveSnapshot(ctx, when)
	if kind := errkind.Of(err); kind == errkind.NotFound || kind == errkind.Unavailable {
		return h.ResolveWhen(ctx, getKeyword(when))
	}
	return index, err
}

func (h *History) resolveIndex(ctx context.Context, digits string) (id.CommitIndex, error) {
	index, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || index == 0 {
		return 0, errkind.Invalid.Errorf("expected a commit index of at least 1 after @; `pumalo log PATH` lists them")
	}
	return id.CommitIndex(index), h.tree.CheckRetained(ctx, id.CommitIndex(index))
}

func (h *History) resolveTime(ctx context.Context, when string) (id.CommitIndex, error) {
	now, err := h.getClusterTime(ctx)
	if err != nil {
		return 0, err
	}
	age, isAge := parseAge(when)
	timestamp := now.Add(-age)
	if isAge {
		err = quantity.CheckDurationUnits(when)
	} else {
		timestamp, err = parseTime(when, now.Local())
	}
	if err != nil {
		return 0, err
	}
	if timestamp.Sub(now) > maxClockLag {
		return 0, errkind.Invalid.Errorf("%s is in the future: the cluster's time is %s", formatTime(timestamp), formatTime(now))
	}
	return h.tree.Ring.ResolveTime(ctx, timestamp)
}

// getClusterTime returns the present on the ring's clock, so that a duration ago means the same on a workstation whose
// clock is wrong. The ring's clock stops without a majority, and the workstation's is then the only one.
func (h *History) getClusterTime(ctx context.Context) (time.Time, error) {
	ringTime, err := h.tree.Ring.GetClock(ctx)
	now := h.tree.Now()
	if err != nil || now.Sub(ringTime).Abs() <= maxClockLag {
		return now, err
	}
	// Either clock may be wrong: the ring's last entry is as old as a stall that has just ended.
	hasMajority, err := tryWithMajority(ctx, func(ctx context.Context) error {
		tickTime, err := h.tree.Ring.AdvanceClock(ctx)
		if err == nil {
			ringTime = tickTime
		}
		return err
	})
	if err != nil || (!hasMajority && now.After(ringTime)) {
		return now, err
	}
	return ringTime, nil
}

func formatTime(timestamp time.Time) string { return timestamp.Local().Format(time.RFC3339) }
