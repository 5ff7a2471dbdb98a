// Package receipt lets the holders of a transaction's blocks confirm their copies to the ring leader, which has the
// transaction already. That saves the way back to the writer and from there to the leader. See journal/commit-chain.md.
package receipt

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/receipt/receiptpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// waitTimeout is how long the leader waits for receipts. The writer then sends its transaction in the ordinary way.
	waitTimeout = 150 * time.Millisecond
	// ticketsPerGeneration bounds the leader's memory. It keeps two generations.
	ticketsPerGeneration = 1 << 14
)

var method = &rpc.Method{ID: 114, Name: "ring.ConfirmCopies", Callers: rpc.RolePeer, MaxRequestSize: 64, Inline: true}

// Copies has a bit for each copy of each block of a transaction.
type Copies uint64

// Ticket names one transaction, and the leader that is to receive its receipts. The zero Ticket asks for none.
type Ticket struct {
	ID            [16]byte
	LeaderAddress string
}

// Send tells the leader that copies are synced. A lost receipt costs only time.
func (t Ticket) Send(transport rpc.Transport, copies Copies) {
	_ = transport.Send(t.LeaderAddress, method, &receiptpb.Receipt{Ticket: t.ID[:], Copies: uint64(copies)})
}

// Table has the receipts that a ring member has received. It is safe for concurrent use.
type Table struct {
	mu          sync.Mutex
	generations [2]map[string]*ticketState // the newer one is first
}

type ticketState struct {
	received, required Copies
	complete           chan struct{} // of a waiting transaction
}

// NewTable returns a Table that receives receipts on transport.
func NewTable(transport rpc.Transport) *Table {
	t := new(Table)
	rpc.Handle(transport, method, t.handleReceipt)
	return t
}

func (t *Table) getStateLocked(ticket []byte) *ticketState {
	for _, generation := range t.generations {
		if state := generation[string(ticket)]; state != nil {
			return state
		}
	}
	if t.generations[0] == nil || len(t.generations[0]) >= ticketsPerGeneration {
		t.generations = [2]map[string]*ticketState{{}, t.generations[0]}
	}
	state := new(ticketState)
	t.generations[0][string(ticket)] = state
	return state
}

func (t *Table) handleReceipt(_ context.Context, _ *rpc.Caller, receipt *receiptpb.Receipt) (*receiptpb.Receipt, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.getStateLocked(receipt.Ticket)
	if state.received |= Copies(receipt.Copies); state.complete != nil && state.required&^state.received == 0 {
		close(state.complete)
		state.complete = nil
	}
	return &receiptpb.Receipt{}, nil
}

// Wait returns once the copies of required are confirmed. It fails with errkind.Unavailable.
func (t *Table) Wait(ctx context.Context, required *receiptpb.Receipt) error {
	complete := make(chan struct{})
	t.mu.Lock()
	state := t.getStateLocked(required.GetTicket())
	if state.required = Copies(required.GetCopies()); state.required&^state.received == 0 {
		close(complete)
	} else {
		state.complete = complete
	}
	t.mu.Unlock()
	select {
	case <-complete:
		return nil
	case <-time.After(waitTimeout):
	case <-ctx.Done():
	}
	return errkind.Unavailable.Errorf("the holders have not confirmed the transaction's blocks")
}
