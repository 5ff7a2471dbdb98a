package archive

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	reconstructionTimeout = 5 * time.Second
	// absentHolderTimeout is how long a reconstruction waits once only holders that the last census missed are left.
	absentHolderTimeout = 500 * time.Millisecond
	blocksPerFetch      = 16
	// maxReconstructingBlocks bounds the memory of the fragments in flight, about 64 MiB for blocks of the default size.
	maxReconstructingBlocks = 128
)

// reader reconstructs blocks. It asks every holder of a group at once, so that no absent or slow one costs time.
type reader struct {
	*peer
	budget *semaphore.Weighted // blocks
	// holderClient is nil in the reader that programs wait for, which dials every holder.
	holderClient *holderClient
}

func newReader(p *peer, client *holderClient) *reader {
	return &reader{peer: p, budget: semaphore.NewWeighted(maxReconstructingBlocks), holderClient: client}
}

func (r *reader) fetchFragments(ctx context.Context, holder overlay.ID, address string, request, response rpc.Message) error {
	if r.holderClient != nil {
		return r.holderClient.callHolder(ctx, holder, address, restoreMethod, request, response)
	}
	return r.Transport.Call(ctx, address, fetchMethod, request, response)
}

func (r *reader) reconstructBlocks(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
	ctx, cancel := context.WithTimeout(ctx, reconstructionTimeout)
	defer cancel()
	positionsByGroup := make([][]int, 1<<r.groupBits)
	for position, hash := range hashes {
		group := r.getGroup(r.getBucket(hash))
		positionsByGroup[group] = append(positionsByGroup[group], position)
	}
	var batches [][]int
	for _, positions := range positionsByGroup {
		batches = slices.AppendSeq(batches, slices.Chunk(positions, blocksPerFetch))
	}
	blocks, tokens := make([][]byte, len(hashes)), make([]purgefence.Token, len(hashes))
	goroutine.RunInParallel(batches, func(positions []int) {
		if r.budget.Acquire(ctx, int64(len(positions))) != nil {
			return
		}
		defer r.budget.Release(int64(len(positions)))
		batch := make([]id.Hash, len(positions))
		for index, position := range positions {
			batch[index] = hashes[position]
		}
		batchBlocks, batchTokens := r.reconstructBatch(ctx, batch)
		for index, position := range positions {
			blocks[position], tokens[position] = batchBlocks[index], batchTokens[index]
		}
	})
	return blocks, tokens
}

// fetchResult is the answer of one holder, or that of the overlay.
type fetchResult struct {
	address   string
	fragments []fragment.Fragment
	token     purgefence.Token
	located   []overlay.Location
	isAwaited bool
}

// reconstruction is the state of one batch of blocks, which are all in one group.
type reconstruction struct {
	*reader
	view    *view
	request archivepb.FetchRequest
	results chan fetchResult

	isAsked map[string]bool
	// pendingCount counts the requests in flight, and awaitedCount those of them that are not for an absent holder.
	pendingCount, awaitedCount int
	absentTimer                <-chan time.Time
	sources                    map[*byte]string // the address from which each fragment came, by its first byte
}

func (r *reader) reconstructBatch(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &reconstruction{reader: r, view: r.views.get(), results: make(chan fetchResult), isAsked: map[string]bool{}, sources: map[*byte]string{}}
	decoders, blocks, tokens := make([]fragment.Decoder, len(hashes)), make([][]byte, len(hashes)), make([]purgefence.Token, len(hashes))
	for index := range hashes {
		decoders[index].Hash, c.request.Hashes = hashes[index], append(c.request.Hashes, hashes[index][:])
	}
	group := r.getGroup(r.getBucket(hashes[0]))
	for _, member := range slices.Concat(c.view.plan.GetSlots(group), c.view.plan.GetMirrors(group)) {
		c.askHolder(ctx, member.ID, member.Address)
	}
	// The publications also name the holders of an earlier plan, and serve a peer that has no plan yet.
	c.startRequest(ctx, true, func() fetchResult {
		located, _ := r.Overlay.LocateAtRoots(ctx, getGroupKey(group)) // the plan's holders may suffice
		return fetchResult{located: located}
	})
	for missingCount := len(hashes); missingCount > 0 && c.pendingCount > 0; {
		result, isReceived := c.receiveResult(ctx)
		if !isReceived {
			break
		}
		for index := range decoders {
			if blocks[index] != nil {
				continue
			}
			for _, f := range result.fragments {
				if decoders[index].Add(f); f.Hash == hashes[index] {
					tokens[index] = max(tokens[index], result.token)
				}
			}
			var wrong []fragment.Fragment
			if blocks[index], wrong = decoders[index].Decode(); blocks[index] != nil {
				missingCount--
				r.metrics.reconstructedBytes.Add(float64(len(blocks[index])))
				c.rejectFragments(wrong)
			}
		}
	}
	return blocks, tokens
}

func (c *reconstruction) startRequest(ctx context.Context, isAwaited bool, run func() fetchResult) {
	if c.pendingCount++; isAwaited {
		c.awaitedCount++
	}
	go func() {
		result := run()
		result.isAwaited = isAwaited
		select {
		case c.results <- result:
		case <-ctx.Done():
		}
	}()
}

func (c *reconstruction) askHolder(ctx context.Context, holder overlay.ID, address string) {
	if address == "" || c.isAsked[address] {
		return
	}
	c.isAsked[address] = true
	c.startRequest(ctx, !c.view.isAbsent(holder), func() fetchResult {
		result := fetchResult{address: address}
		var response archivepb.FetchResponse
		if c.fetchFragments(ctx, holder, address, &c.request, &response) != nil {
			return result
		}
		result.token = purgefence.DecodeToken(response.PurgeToken)
		for _, encoded := range response.Fragments {
			if f, err := fragment.Parse(encoded); err == nil {
				result.fragments = append(result.fragments, f)
			} else {
				c.metrics.wrongFragments.Inc()
			}
		}
		return result
	})
}

func (c *reconstruction) receiveResult(ctx context.Context) (result fetchResult, isReceived bool) {
	if c.awaitedCount == 0 && c.absentTimer == nil {
		c.absentTimer = time.After(absentHolderTimeout)
	}
	select {
	case result = <-c.results:
	case <-c.absentTimer:
		return result, false
	case <-ctx.Done():
		return result, false
	}
	if c.pendingCount--; result.isAwaited {
		c.awaitedCount--
	}
	for _, location := range result.located {
		c.askHolder(ctx, location.Contact.ID, location.Contact.Address)
	}
	for _, f := range result.fragments {
		c.sources[&f.Encoded[0]] = result.address
	}
	return result, true
}

// rejectFragments has the holders remove fragments that do not match their verified block, so that they are repaired.
func (c *reconstruction) rejectFragments(wrong []fragment.Fragment) {
	for _, f := range wrong {
		address := c.sources[&f.Encoded[0]]
		c.metrics.wrongFragments.Inc()
		c.Logger.Error("a fragment does not match its block", "block", f.Hash, "index", f.Index, "address", address)
		// A lost request is repeated by the next reader.
		_ = c.Transport.Send(address, removeMethod, &archivepb.RemoveRequest{WrongHeaders: fragment.AppendHeader(nil, f.Header)})
	}
}
