package ringclient

import (
	"context"
	"crypto/rand"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/receipt/receiptpb"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// NewTicket returns a ticket for a transaction whose blocks are about to be stored. It is zero unless the client and the leader
// are idle, because a busy client gains more by sharing requests, and receipts multiply the leader's messages. A directory's batch
// shares no request, and its receipts serve many writers.
func (c *Client) NewTicket(isDirectoryBatch bool) (ticket receipt.Ticket) {
	c.commits.mutex.Lock()
	isIdle := c.commits.activeCount == 0 && c.commits.requestInterval.Load() == 0 && !c.relays.HasManyClients()
	c.commits.mutex.Unlock()
	if target := c.discovery.getTrustedLeader(); (isIdle || isDirectoryBatch) && target != nil {
		rand.Read(ticket.ID[:])
		ticket.LeaderAddress = target.address
	}
	return ticket
}

// sendBeforeBlocksAreSynced makes the first attempt of a batch. Unless that settles the batch, it returns once the blocks
// are synced, or with their error.
func (s *batchSender) sendBeforeBlocksAreSynced(ctx context.Context, blocks *pointer.UnsyncedBlocks) (isSettled bool, err error) {
	c := s.client
	if target := c.discovery.getTrustedLeader(); target != nil && target.address == blocks.Ticket.LeaderAddress {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() { // This covers substitutes, and holders that cannot reach the leader.
			if blocks.Wait(ctx) == nil {
				blocks.Ticket.Send(c.config.Transport, blocks.Copies)
			}
		}()
		s.required = &receiptpb.Receipt{Ticket: blocks.Ticket.ID[:], Copies: uint64(blocks.Copies)}
		err = c.runAttempt(ctx, target, s.sendAttempt)
		if s.required = nil; !isRetryable(err) {
			return true, err
		}
	}
	err = blocks.Wait(ctx)
	return err != nil, err
}

// callAfterReceipts sends the batch with the receipts that the leader must have first.
func (s *batchSender) callAfterReceipts(ctx context.Context, target *leader, response *ringpb.CommitResponse) error {
	encoded, _ := s.request.MarshalVT() // generated marshalers do not fail
	return s.client.config.Transport.Call(ctx, target.address, ringpb.MethodCommitAfterReceipts, &receiptpb.WaitingBatch{Required: s.required, Batch: encoded}, response)
}
