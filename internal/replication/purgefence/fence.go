// Package purgefence keeps purged blocks that are in flight, or on a peer that missed the purge, off the disks of the
// peers that have swept.
//
// A receiver cannot tell a purged block from a retained one, because it has the marks of only some buckets. So each
// transfer carries a fencing token, which the sender takes before it reads the data, and which names the last purge
// whose garbage the sender has deleted. A peer raises its fence before it deletes. From then on it writes a block or
// fragment that is stamped before the purge only if the token is current, or its own mark lists the block.
package purgefence

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Token names a purge by the first epoch after it: every purged block has a lower stamp. Zero precedes all purges.
type Token uint32

// ErrRefused is the result of a write whose token is too old.
var ErrRefused = errkind.Unavailable.Errorf("the blocks were read from a peer that had not swept for the last purge")

// DecodeToken returns the token of a message. That of a release without tokens passes every fence.
func DecodeToken(field *uint32) Token {
	if field == nil {
		return math.MaxUint32
	}
	return Token(*field)
}

// Encode returns the field of a message.
func (t Token) Encode() *uint32 { return new(uint32(t)) }

// Fence is one peer's state. The zero value admits everything. It is safe for concurrent use.
type Fence struct {
	sweptToken  atomic.Uint32
	readBarrier atomic.Pointer[func(context.Context)]

	mu            sync.Mutex
	requiredToken Token
	writes        *sync.WaitGroup // those that began since the last SetRequiredToken
	isMarked      MarkPredicate
}

// MarkPredicate reports whether a mark from after the purge lists the block. It must not block.
type MarkPredicate func(hash id.Hash, purge Token) bool

// SetMarkPredicate lets retained blocks pass with any token.
func (f *Fence) SetMarkPredicate(isMarked MarkPredicate) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isMarked = isMarked
}

// SetReadBarrier makes WaitUntilCurrent call wait.
func (f *Fence) SetReadBarrier(wait func(context.Context)) { f.readBarrier.Store(&wait) }

// HasReadBarrier reports whether WaitUntilCurrent can wait.
func (f *Fence) HasReadBarrier() bool { return f.readBarrier.Load() != nil }

// WaitUntilCurrent precedes a read of the cache. On a peer without storage it waits while that applies the purges that it
// may have missed during a pause.
func (f *Fence) WaitUntilCurrent(ctx context.Context) {
	if wait := f.readBarrier.Load(); wait != nil {
		(*wait)(ctx)
	}
}

// GetToken returns the token for data that the caller then reads from this peer's stores or caches.
func (f *Fence) GetToken() Token { return Token(f.sweptToken.Load()) }

// SetToken states that this peer's stores and caches have no garbage of the purge.
func (f *Fence) SetToken(purge Token) { f.sweptToken.Store(uint32(purge)) }

// GetRequiredToken returns the lowest token that passes.
func (f *Fence) GetRequiredToken() Token {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.requiredToken
}

// SetRequiredToken returns once the writes that began under the former requirement have ended.
func (f *Fence) SetRequiredToken(purge Token) {
	f.mu.Lock()
	writes := f.writes
	f.requiredToken, f.writes = purge, nil
	f.mu.Unlock()
	if writes != nil {
		writes.Wait()
	}
}

// Write is a write in progress, for which SetRequiredToken waits.
type Write struct {
	RequiredToken Token
	isMarked      MarkPredicate
	writes        *sync.WaitGroup
}

// BeginWrite never waits. The caller must call End.
func (f *Fence) BeginWrite() Write {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writes == nil {
		f.writes = new(sync.WaitGroup)
	}
	f.writes.Add(1)
	return Write{f.requiredToken, f.isMarked, f.writes}
}

// End follows the last change of a store or cache.
func (w Write) End() { w.writes.Done() }

// Admits reports whether a block, or a fragment of it, may be written. stamp is zero if it is unknown.
func (w Write) Admits(token Token, hash id.Hash, stamp id.Epoch) bool {
	return token >= w.RequiredToken || Token(stamp) >= w.RequiredToken || w.isMarked != nil && w.isMarked(hash, w.RequiredToken)
}
