package filelock

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	tableKeyPrefix = "lock/"
	formatVersion  = 1
)

// fileRecords is the ring's state of one identity: its lock table, and a queue for each session that waits. Only its
// session adds to a queue, so arriving waiters conflict neither with each other nor with a release.
type fileRecords struct {
	tableKey      string
	tableRevision id.CommitIndex
	locks         lockList
	queues        map[string]*filelockpb.Queue // by session

	// expiredSessions were removed from locks and queues, but not yet from the ring.
	expiredSessions []string
	hasExpiredLocks bool
}

func readFileRecords(ctx context.Context, ring pointer.Ring, identity id.Identity) (*fileRecords, error) {
	tableKey := tableKeyPrefix + identity.String()
	records, err := ring.ListRecords(ctx, tableKey, false)
	if err != nil {
		return nil, err
	}
	return decodeFileRecords(tableKey, records)
}

func decodeFileRecords(tableKey string, records []pointer.Record) (*fileRecords, error) {
	decoded := &fileRecords{tableKey: tableKey, queues: make(map[string]*filelockpb.Queue)}
	for _, record := range records {
		var err error
		if session, isQueue := strings.CutPrefix(record.Key, tableKey+"/"); isQueue {
			decoded.queues[session], err = decodeQueue(record, session)
		} else {
			var table filelockpb.LockTable
			err = decodeValue(record, &table)
			decoded.tableRevision, decoded.locks = record.Revision, table.Locks
		}
		if err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

func decodeValue(record pointer.Record, message interface {
	UnmarshalVT([]byte) error
	GetFormatVersion() uint32
}) error {
	if err := message.UnmarshalVT(record.Value); err != nil {
		return errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	return record.CheckFormatVersion(int(message.GetFormatVersion()), formatVersion)
}

func decodeQueue(record pointer.Record, session string) (*filelockpb.Queue, error) {
	var queue filelockpb.Queue
	if err := decodeValue(record, &queue); err != nil {
		return nil, err
	}
	for _, waiter := range queue.Waiters {
		if waiter.Lock == nil || waiter.Lock.Session != session {
			return nil, errkind.Corrupt.Errorf("ring record %q has a waiter of session %q", record.Key, waiter.Lock.GetSession())
		}
		if waiter.CommitIndex == 0 {
			waiter.CommitIndex, waiter.CommitUnixNano = uint64(record.Revision), record.Time.UnixNano()
		}
	}
	return &queue, nil
}

// removeExpiredSessions checks every session but ownSession. It returns the earliest time on the ring's clock at which
// a remaining one can expire, or zero if none remains.
func (r *fileRecords) removeExpiredSessions(ctx context.Context, ring pointer.Ring, ownSession string) (nextExpiry time.Time, err error) {
	sessions := slices.Collect(maps.Keys(r.queues))
	for _, held := range r.locks {
		sessions = append(sessions, held.Session)
	}
	slices.Sort(sessions)
	sessions = slices.DeleteFunc(slices.Compact(sessions), func(session string) bool { return session == ownSession })
	if len(sessions) == 0 {
		return nextExpiry, nil
	}
	keys := make([]string, len(sessions))
	for index, session := range sessions {
		keys[index] = sessionKeyPrefix + session
	}
	records, err := ring.ReadRecords(ctx, keys)
	for index, record := range records {
		if record.Revision == 0 {
			r.removeSession(sessions[index])
		} else if expiry := record.Time.Add(SessionTimeout); nextExpiry.IsZero() || expiry.Before(nextExpiry) {
			nextExpiry = expiry
		}
	}
	return nextExpiry, err
}

func (r *fileRecords) removeSession(session string) {
	expired, remaining := r.locks.splitBySession(session)
	r.locks, r.hasExpiredLocks = remaining, r.hasExpiredLocks || len(expired) > 0
	r.expiredSessions = append(r.expiredSessions, session)
	delete(r.queues, session)
}

func (r *fileRecords) hasSession(session string) bool {
	own, _ := r.locks.splitBySession(session)
	return len(own) > 0 || r.queues[session] != nil
}

// buildWrites returns the writes that give session exactly the locks held and the waiters of queue, and that remove
// the expired sessions.
func (r *fileRecords) buildWrites(session string, held lockList, queue *filelockpb.Queue) (writes []pointer.RecordWrite) {
	if own, others := r.locks.splitBySession(session); r.hasExpiredLocks || !own.containsAll(held) || !held.containsAll(own) {
		table := &filelockpb.LockTable{FormatVersion: formatVersion, Locks: append(others, held...)}
		writes = append(writes, newRecordWrite(r.tableKey, r.tableRevision, table, len(table.Locks) == 0))
	}
	if !slices.EqualFunc(r.queues[session].GetWaiters(), queue.Waiters, isSameWaiter) {
		writes = append(writes, newRecordWrite(r.tableKey+"/"+session, pointer.AnyRevision, queue, len(queue.Waiters) == 0))
	}
	for _, expired := range r.expiredSessions {
		// A peer of an earlier release recreates its expired session, so the commit must check that it has not.
		writes = append(writes,
			pointer.RecordWrite{Action: pointer.CheckRecord, Key: sessionKeyPrefix + expired},
			pointer.RecordWrite{Action: pointer.DeleteRecord, Key: r.tableKey + "/" + expired, ExpectedRevision: pointer.AnyRevision})
	}
	return writes
}

func isSameWaiter(first, second *filelockpb.Waiter) bool {
	return first.CommitIndex == second.CommitIndex && getLockKey(first.Lock) == getLockKey(second.Lock)
}

func newRecordWrite(key string, expected id.CommitIndex, value interface{ MarshalVT() ([]byte, error) }, isEmpty bool) pointer.RecordWrite {
	if isEmpty {
		return pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: expected}
	}
	encoded, _ := value.MarshalVT() // The generated encoder of these messages has no failure.
	return pointer.RecordWrite{Key: key, ExpectedRevision: expected, Value: encoded}
}
