package version

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"weak"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// maxWriteMemory limits the buffers of all editors of a Store.
	maxWriteMemory = 128 << 20
	// maxSpills limits the editors whose buffers are being stored in the background.
	maxSpills = 64
)

// writeMemory limits the memory of unsaved writes. Above the limit writers wait, while it spills the least recently
// used editors: it stores their buffers. A waiting writer holds no editor's lock, and a spill reserves no memory, so
// only the Putters can delay progress.
//
// The buffers of an editor whose spill failed count against a second limit of the same size, so that files that can no
// longer be saved do not block the others. Above that one, buffers that a full cluster has refused are dropped, and for
// other failures writes fail.
type writeMemory struct {
	limit int64

	mu          sync.Mutex
	usedBytes   int64     // reservations, and all buffers except failedBytes
	candidates  list.List // of *FileEditor with buffers, neither spilling nor failed; least recently used first
	spillCount  int
	progress    chan struct{} // closed when a waiter may be able to proceed; nil without waiters
	failedBytes int64
	// failed has the bytes of each editor whose spill failed. It does not retain one that was dropped without Close.
	failed      map[weak.Pointer[FileEditor]]int64
	lastFailure error
}

// memoryAccount is the state of one editor in writeMemory.
type memoryAccount struct {
	bytes       int64
	element     *list.Element      // set while the editor is a candidate
	cancelSpill context.CancelFunc // set while it is spilling
	hasFailed   bool
}

// reserve waits until the buffers are within the limit, and adds byteCount to them until the call of release.
func (m *writeMemory) reserve(ctx context.Context, byteCount int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for hasRetried := false; m.usedBytes > m.limit || m.failedBytes > m.limit; {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("wait for %d bytes of unsaved writes to be stored: %w", m.usedBytes, err)
		}
		if m.failedBytes > m.limit {
			if hasRetried {
				return fmt.Errorf("open files have %d bytes of writes that cannot be stored, above the limit %d: %w", m.failedBytes, m.limit, m.lastFailure)
			}
			hasRetried = true
			m.retryFailedLocked()
			continue
		}
		m.waitForSpillsLocked(ctx)
	}
	m.usedBytes += byteCount
	return nil
}

// waitForSpillsLocked starts spills, and releases mu until the next progress or the end of ctx.
func (m *writeMemory) waitForSpillsLocked(ctx context.Context) {
	for m.spillCount < maxSpills && m.candidates.Len() > 0 {
		e := m.candidates.Remove(m.candidates.Front()).(*FileEditor)
		spillContext, cancel := context.WithTimeout(context.Background(), backgroundTimeout)
		e.account.element, e.account.cancelSpill = nil, cancel
		m.spillCount++
		go m.spillEditor(spillContext, e)
	}
	if m.progress == nil {
		m.progress = make(chan struct{})
	}
	progress := m.progress
	m.mu.Unlock()
	defer m.mu.Lock()
	select {
	case <-progress:
	case <-ctx.Done():
	}
}

func (m *writeMemory) release(byteCount int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.usedBytes -= byteCount
	m.notifyLocked()
}

func (m *writeMemory) notifyLocked() {
	if m.progress != nil {
		close(m.progress)
		m.progress = nil
	}
}

// setUsage records that e, which was just used, has buffers of byteCount bytes.
func (m *writeMemory) setUsage(e *FileEditor, byteCount int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setUsageLocked(e, byteCount)
}

func (m *writeMemory) setUsageLocked(e *FileEditor, byteCount int64) {
	account := &e.account
	if account.hasFailed {
		delete(m.failed, weak.Make(e))
		m.failedBytes -= account.bytes
	} else {
		m.usedBytes -= account.bytes
	}
	m.usedBytes += byteCount
	account.bytes, account.hasFailed = byteCount, false
	switch isCandidate := byteCount > 0 && account.cancelSpill == nil; {
	case isCandidate && account.element != nil:
		m.candidates.MoveToBack(account.element)
	case isCandidate:
		account.element = m.candidates.PushBack(e)
	case account.element != nil:
		m.candidates.Remove(account.element)
		account.element = nil
	}
	m.notifyLocked()
}

func (m *writeMemory) spillEditor(ctx context.Context, e *FileEditor) {
	err := e.runLocked(ctx, func() error {
		err := e.storeBuffers(ctx)
		if errkind.Of(err) == errkind.NoSpace && !m.admitsFailedBytes(e.dirtyBytes+e.storedBytes) {
			e.dropBuffers(err)
		}
		return err
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	account := &e.account
	account.cancelSpill()
	account.cancelSpill = nil
	m.spillCount--
	if errkind.Of(err) == errkind.Canceled { // the Putter is closed, so the editor is about to be closed or is garbage
		m.setUsageLocked(e, 0)
		return
	} else if err == nil || account.bytes == 0 {
		m.setUsageLocked(e, account.bytes)
		return
	}
	account.hasFailed, m.failed[weak.Make(e)], m.lastFailure = true, account.bytes, err
	m.usedBytes, m.failedBytes = m.usedBytes-account.bytes, m.failedBytes+account.bytes
	m.notifyLocked()
}

// admitsFailedBytes reports whether byteCount more bytes fit into the limit of failed editors.
func (m *writeMemory) admitsFailedBytes(byteCount int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failedBytes+byteCount <= m.limit
}

// retryFailedLocked makes the editors whose spill failed candidates again.
func (m *writeMemory) retryFailedLocked() {
	for pointer, byteCount := range m.failed {
		if e := pointer.Value(); e != nil {
			m.setUsageLocked(e, byteCount)
		} else {
			delete(m.failed, pointer)
			m.failedBytes -= byteCount
		}
	}
}

// cancelSpill ends the spill of e early, if one is in progress.
func (m *writeMemory) cancelSpill(e *FileEditor) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e.account.cancelSpill != nil {
		e.account.cancelSpill()
	}
}
