package filelock

import (
	"slices"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

// The journal names each file on which the ring may have locks or waiters of this peer. It has no lock that the ring lacks, so
// the next process can go on with the same session.

// lockedFileRecord is a journal.KindLockedFile.
type lockedFileRecord struct {
	identity id.Identity
	session  string
	revision id.CommitIndex
	held     []Lock
}

func (r *lockedFileRecord) codeFields(c *journal.Codec) {
	c.CodeArray(r.identity[:])
	c.CodeStrings(&r.session)
	journal.CodeIntegers(c, &r.revision)
	journal.CodeSlice(c, &r.held, func(lock *Lock) {
		journal.CodeIntegers(c, &lock.Owner, &lock.Start, &lock.End, &lock.CacheID)
		journal.CodeIntegers(c, &lock.PID, &lock.UID)
		journal.CodeIntegers(c, &lock.Type)
		c.CodeFlags(&lock.IsFlock)
	})
}

func decodeLock(held *filelockpb.Lock) Lock {
	lock := Lock{Owner: held.Owner, IsFlock: held.IsFlock, Type: Shared, Start: held.Start, End: held.End, PID: held.Pid, UID: held.GetUid(), CacheID: held.CacheId}
	if held.IsExclusive {
		lock.Type = Exclusive
	}
	return lock
}

// saveRecordLocked follows each change of the file's session, and of the locks of its owners.
func (f *lockedFile) saveRecordLocked() {
	state := f.client.journal
	if state == nil || f.session == nil {
		state.Delete(&f.record)
		return
	}
	saved := lockedFileRecord{identity: f.identity}
	saved.session, saved.revision = f.session.GetReference()
	for _, held := range f.held {
		if held.Owner != retainedOwner {
			saved.held = append(saved.held, decodeLock(held))
		}
	}
	state.Save(&f.record, journal.KindLockedFile, 0, saved.codeFields)
}

// UseJournal precedes the first request. It takes over the locks that an earlier process has left in state, as far as isKept
// accepts them, and releases the others. It returns the session of each file's locks, and does not wait for the ring.
func (c *Client) UseJournal(state *journal.Journal, isKept func(id.Identity, Lock) bool) map[id.Identity]*Session {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.journal = state
	byName, byFile := map[string]*Session{}, map[id.Identity]*Session{}
	for _, inherited := range state.TakeRecords(journal.KindLockedFile) {
		var saved lockedFileRecord
		saved.codeFields(&inherited.Codec)
		session := byName[saved.session]
		if session == nil {
			// The renewal that precedes the next change of a lock fences the earlier process's commits.
			session = &Session{ring: c.ring, name: saved.session, revision: saved.revision, unknownCount: 1}
			byName[saved.session] = session
			c.background.Go(func() { c.keepSession(session) })
		}
		file := &lockedFile{client: c, identity: saved.identity, wakeup: goroutine.NewSignal(), record: inherited.Record, session: session,
			hasSentCommit: true, mustNotify: true}
		for _, lock := range slices.DeleteFunc(saved.held, func(lock Lock) bool { return !isKept(saved.identity, lock) }) {
			file.held = append(file.held, lock.encode(session.name))
		}
		file.saveRecordLocked()
		c.session, c.files[file.identity], byFile[file.identity] = session, file, session
		file.wakeup.Notify()
		c.background.Go(file.serveRequests)
	}
	return byFile
}
