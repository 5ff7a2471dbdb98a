package state

import (
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// sessionLifetime is how long the ring remembers an idle client, in elapsed time.
	sessionLifetime      = int64(7 * 24 * time.Hour)
	sessionSweepInterval = int64(time.Hour)
)

// touchSessionLocked returns a session, which it creates if necessary, for a change.
func (s *Store) touchSessionLocked(touchedID sessionID) *ringpb.Session {
	session := s.sessions[touchedID]
	if session == nil {
		session = &ringpb.Session{}
		s.sessions[touchedID] = session
	}
	session.LastUseElapsedNanoseconds = s.metadata.ElapsedNanoseconds
	s.pending.sessionIDs[touchedID] = struct{}{}
	return session
}

// applyBatchLocked applies batch unless it was applied before, and returns its first result.
func (s *Store) applyBatchLocked(batch *ringpb.Batch) *ringpb.BatchResult {
	if batch.ElapsedNanoseconds < s.metadata.ElapsedNanoseconds-sessionLifetime {
		return nil // an expired session may have held its result
	}
	session := s.touchSessionLocked(sessionID(batch.Session))
	if session.BatchWindow.IsReleased(batch.Sequence) {
		return nil
	}
	for _, result := range session.Results {
		if result.Sequence == batch.Sequence {
			return result
		}
	}
	if batch.BatchWindow.GetNext() > session.BatchWindow.GetNext() {
		session.BatchWindow, session.OperationWindow = batch.BatchWindow, batch.OperationWindow
		session.Results = slices.DeleteFunc(session.Results, func(result *ringpb.BatchResult) bool {
			return session.BatchWindow.IsReleased(result.Sequence)
		})
		maps.DeleteFunc(session.Settlements, func(sequence uint64, _ *ringpb.Operation) bool {
			return session.OperationWindow.IsReleased(sequence)
		})
	}

	result := &ringpb.BatchResult{Sequence: batch.Sequence, FirstIndex: s.metadata.CommitIndex + 1, UnixNano: s.metadata.UnixNano}
	for i, transaction := range batch.Transactions {
		if refusal := s.checkTransactionLocked(transaction); refusal != nil {
			refusal.TransactionIndex = uint32(i)
			result.Refusals = append(result.Refusals, refusal)
		} else {
			s.commitTransactionLocked(transaction)
		}
	}
	session.Results = append(session.Results, result)
	return result
}

// findSettlementsLocked returns those of operations that are settled or released.
func (s *Store) findSettlementsLocked(operations []*ringpb.Operation) []*ringpb.Operation {
	var settlements []*ringpb.Operation
	for _, operation := range operations {
		session := s.sessions[sessionID(operation.Session)]
		if settlement := session.GetSettlements()[operation.Sequence]; settlement != nil {
			settlements = append(settlements, settlement)
		} else if session.GetOperationWindow().IsReleased(operation.Sequence) {
			settlements = append(settlements,
				&ringpb.Operation{Session: slices.Clone(operation.Session), Sequence: operation.Sequence, Outcome: uint32(errkind.Canceled)})
		}
	}
	return settlements
}

func (s *Store) settleOperationLocked(operation *ringpb.Operation) {
	session := s.touchSessionLocked(sessionID(operation.Session))
	if session.Settlements == nil {
		session.Settlements = map[uint64]*ringpb.Operation{}
	}
	session.Settlements[operation.Sequence] = &ringpb.Operation{
		Session: slices.Clone(operation.Session), Sequence: operation.Sequence, Outcome: operation.Outcome,
		CommitIndex: s.metadata.CommitIndex, CommitUnixNano: s.metadata.UnixNano,
	}
}

func (s *Store) expireSessionsLocked(previousElapsed int64) {
	elapsed := s.metadata.ElapsedNanoseconds
	if elapsed/sessionSweepInterval == previousElapsed/sessionSweepInterval {
		return
	}
	for expiredID, session := range s.sessions {
		if session.LastUseElapsedNanoseconds < elapsed-sessionLifetime {
			delete(s.sessions, expiredID)
			s.pending.sessionIDs[expiredID] = struct{}{}
		}
	}
}
