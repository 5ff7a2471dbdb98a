package verdict

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// directoryEntryLifetime bounds how long the kernel may use the entry of a replaced directory.
const directoryEntryLifetime = time.Second

// outageCodes are the errors that the manual allows for any call during a fault. The mount of a killed peer returns
// ECONNABORTED and then ENOTCONN.
var outageCodes = []string{"EIO", "ENOSPC", "ECONNABORTED", "ENOTCONN", "ErrUnavailable", "ErrOutcomeUnknown", "ErrOverloaded", "ErrNoSpace"}

// checkErrors rejects invalid content, and every error that the manual does not name for the call.
func checkErrors(operations []*history.Operation, faults timeline) (details []string) {
	removalsByKey := groupByKey(operations, history.Remove)
	usesByKey := groupByKey(operations, history.Read, history.Swap, history.Rename, history.Write)
	for _, operation := range operations {
		code := operation.ErrorCode
		switch {
		case code == "", operation.Outcome == history.Refused, slices.Contains(outageCodes, code):
		case code == "not started": // see checkTaskStarts
		case code == "never committed": // the rename of a file that was created with O_TRUNC alone, and whose close has failed
		case operation.Kind == history.Write && code == "ErrStale": // a publish or restore that overlaps another
		case operation.RetainedUntil != 0 && operation.Return >= operation.RetainedUntil && code == "ErrExpired":
		case slices.Contains(pastReadKinds, operation.Kind) && (isNotFound(operation) || code == "ErrExpired" || code == "EFAULT" || code == "not mounted"): // see checkRetainedReads
		case code == "ESTALE" && isReplacedTwice(operation, removalsByKey[operation.Key]):
		case code == "ESTALE" && operation.Method == "mount unlink" && isSavedSinceRead(operation, usesByKey[operation.Key], faults):
		default:
			details = append(details, code+": "+operation.String())
		}
	}
	return details
}

// FaultOnlyCodes are those of outageCodes that no timeout of a client explains.
var FaultOnlyCodes = []string{"EIO", "ENOSPC", "ErrNoSpace"}

// faultAftermath is how long the effects of a fault may last: the mount's timeout, which exceeds a lock's expiry.
const faultAftermath = 30 * time.Second

// checkErrorsHaveFaults rejects FaultOnlyCodes unless a fault was in progress or had just ended. It applies only to a
// history whose faults are recorded.
func checkErrorsHaveFaults(operations []*history.Operation, faults timeline) (details []string) {
	for _, operation := range operations {
		start := cmp.Or(operation.Since, operation.Call) - faultAftermath
		isNear := func(fault *history.Operation) bool { return fault.Call <= operation.Return && fault.Return >= start }
		if len(faults) > 0 && slices.Contains(FaultOnlyCodes, operation.ErrorCode) && !slices.ContainsFunc(faults, isNear) {
			details = append(details, operation.ErrorCode+": "+operation.String())
		}
	}
	return details
}

// isSavedSinceRead reports whether the client of removal has used its key through the mount, and another client may have saved
// that since it last read or saved it. uses are the reads and saves of the key.
func isSavedSinceRead(removal *history.Operation, uses []*history.Operation, faults timeline) bool {
	ownUses := slices.DeleteFunc(slices.Clone(uses), func(use *history.Operation) bool {
		foundNoFile := use.Outcome == history.Succeeded && use.Value == history.Absent
		return use.Client != removal.Client || !use.UsesMount() || use.Call > removal.Return || foundNoFile
	})
	if len(ownUses) == 0 {
		return false
	}
	var lastBaseCall time.Duration
	for _, use := range ownUses {
		setsBase := use.Outcome == history.Succeeded && (use.Method == "mount read" || use.IsChange())
		if setsBase && use.Return <= removal.Call && !faults.hasLostData(removal.Peer, use.Call, removal.Return) {
			lastBaseCall = max(lastBaseCall, use.Call)
		}
	}
	since := lastBaseCall
	for _, use := range ownUses { // Of two overlapping calls of one process, either may set its base.
		if use.Return >= lastBaseCall {
			since = min(since, use.Call)
		}
	}
	return slices.ContainsFunc(uses, func(use *history.Operation) bool {
		mayBeLater := use.Outcome == history.Unknown || (use.Outcome == history.Succeeded && use.Return >= since)
		return use.IsChange() && use.Client != removal.Client && use.Call <= removal.Return && mayBeLater
	})
}

// isReplacedTwice reports whether a directory on the path of read was renamed during it, for the second time in quick
// succession. The kernel repeats a path walk only once.
func isReplacedTwice(read *history.Operation, removals []*history.Operation) bool {
	recentCount, isConcurrent := 0, false
	for _, removal := range removals {
		mayHaveRenamed := strings.HasSuffix(removal.Method, "rename directory") && (removal.Outcome == history.Succeeded || removal.Outcome == history.Unknown)
		if mayHaveRenamed && removal.Call <= read.Return && removal.Return >= read.Call-directoryEntryLifetime {
			recentCount, isConcurrent = recentCount+1, isConcurrent || removal.Return >= read.Call
		}
	}
	return recentCount >= 2 && isConcurrent
}
