// Package storage is the interface to the cluster's blocks, as package pointer is the interface to the ring.
// Package replication implements it.
package storage

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/receipt"
)

// ErrLateHolder reports that a block would be durable sooner with a new result of Blocks.FindNonce.
var ErrLateHolder = errkind.Unavailable.Errorf("a holder of the steered block is late")

// Blocks stores and locates blocks. It is safe for concurrent use. Reads go through a version.Store.
type Blocks interface {
	// NewUpload returns an upload whose blocks are stamped with epoch. It performs no I/O. The caller closes it.
	NewUpload(epoch id.Epoch) Upload
	// FindNonce returns a nonce for id.FindNonce with which block goes to the holders that this peer is using for its frequent
	// saves, or zero. It performs no I/O.
	FindNonce(block []byte) uint32
	// UncorkAll is Upload.Uncork without a ticket, for results of NewUpload. Each holder gets its share of all in one request.
	UncorkAll(uploads []Upload)
	// CacheBlock takes ownership of a durable block that another peer has stored for this one, and keeps it in memory as an upload would.
	CacheBlock(data []byte)
	// FindHolders returns, for each hash, the peers that confirm a stored copy.
	FindHolders(ctx context.Context, hashes []id.Hash) ([][]overlay.Contact, error)
	// FindLost reports, for each hash, whether the holders of its bucket confirm that no peer has the block.
	FindLost(ctx context.Context, hashes []id.Hash) ([]bool, error)
	// Warm brings the blocks into this peer's cache.
	Warm(ctx context.Context, hashes []id.Hash) error
}

// Upload stores the blocks of one save. It is safe for concurrent use.
type Upload interface {
	// Put takes ownership of data and sends it in the background, independently of ctx. It waits only while the peer
	// has too many bytes in flight. This peer can read the block as soon as Put returns. Put fails once any block has
	// failed.
	Put(ctx context.Context, data []byte) (id.Hash, error)
	// Cork holds back the blocks of later Puts until Uncork, so that each holder gets its share in one request. The caller
	// does not wait for the upload meanwhile.
	Cork()
	// Uncork sends them. Unless ticket is zero, it asks their holders for receipts, and returns the copies whose receipts
	// prove all blocks of the upload durable, or zero if there are none such.
	Uncork(ticket receipt.Ticket) receipt.Copies
	// IsDurable reports whether Wait would succeed at once.
	IsDurable() bool
	// Wait returns once every block that was put before the call is synced on three distinct peers. If a block cannot
	// be stored, this and every later call fail with errkind.NoSpace or errkind.Unavailable. The end of ctx fails only
	// this call.
	Wait(ctx context.Context) error
	// GetEpoch returns the stamp that every block has at least, once Wait has succeeded.
	GetEpoch() id.Epoch
	// Reconfirm stamps three copies of every block with epoch, and stores again the blocks that have fewer.
	Reconfirm(ctx context.Context, epoch id.Epoch) error
	// UseReserve admits the blocks of later Puts to the stores' reserves. It is for operations that release space.
	UseReserve()
	// RetryUntilClose keeps a block that too few peers accept readable and in flight until Close, unless they are full. It
	// is for blocks that the caller cannot make again.
	RetryUntilClose()
	// AllowRedraft lets Wait fail with ErrLateHolder, if the only block is one whose nonce the caller can choose again.
	AllowRedraft()
	// Close abandons the blocks that are not yet durable: they are not retried. Later calls of Put and Wait fail.
	Close()
}
