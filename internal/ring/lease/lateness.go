package lease

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// A holder that keeps answering revocations late gets no new leases on what is being changed. It still gets the others:
// they delay nobody, and without them an overloaded peer would add a ring read to each of its calls.

const (
	// lateAnswerDelay is the time from which the answer to a revocation is late.
	lateAnswerDelay = 100 * time.Millisecond
	// A second late answer within lateAnswerWindow starts a penalty of penaltyDuration.
	lateAnswerWindow = 30 * time.Second
	penaltyDuration  = 10 * time.Second
	// With maxRefusedKeys keys, a penalty applies to every key.
	maxRefusedKeys = 1024
)

// lateness is the record of one session's answers to revocations.
type lateness struct {
	lastLateTime, penaltyEnd time.Time
	// holdExpiry is until when the holder may delay its answers by design, for a hold on a revoked name.
	holdExpiry time.Time
	// refusedKeys are those that were revoked late, or within lateAnswerWindow of a late answer.
	refusedKeys map[id.Identity]bool
}

func (l *lateness) recordRevocation(key id.Identity, mayBeHeld bool, now time.Time) {
	if mayBeHeld {
		l.holdExpiry = now.Add(MaxHold)
	}
	if now.Sub(l.lastLateTime) > lateAnswerWindow {
		l.refusedKeys = nil
	} else {
		l.addRefusedKey(key)
	}
}

func (l *lateness) addRefusedKey(key id.Identity) {
	if l.refusedKeys == nil {
		l.refusedKeys = map[id.Identity]bool{}
	}
	if len(l.refusedKeys) < maxRefusedKeys {
		l.refusedKeys[key] = true
	}
}

// recordAnswer takes the result of a call that revoked packedKeys, and reports whether it was late.
func (l *lateness) recordAnswer(packedKeys []byte, startTime time.Time, err error) bool {
	now := time.Now()
	if err == nil && min(now.Sub(startTime), now.Sub(l.holdExpiry)) < lateAnswerDelay {
		return false
	}
	if now.Sub(l.lastLateTime) <= lateAnswerWindow {
		l.penaltyEnd = now.Add(penaltyDuration)
	}
	l.lastLateTime = now
	for key := range slices.Chunk(packedKeys, ringpb.IdentitySize) {
		l.addRefusedKey(id.Identity(key))
	}
	return true
}

func (l *lateness) isRefused(key id.Identity) bool {
	return (l.refusedKeys[key] || len(l.refusedKeys) == maxRefusedKeys) && time.Until(l.penaltyEnd) > 0
}
