package fetch

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/taskstats"
)

// requestBlocks makes one request to a holder, and finishes the fetches whose blocks arrive intact. It returns those that must be
// requested again.
func (c *Client) requestBlocks(ctx context.Context, target fetchTarget, fetches []*fetch) (deferred []*fetch, err error) {
	request := replicationpb.NewFetchRequest(sliceutil.Map(fetches, func(f *fetch) blockslice.Request { return f.Request }), target.mode)
	if !fetches[0].isScan {
		request.Reader = c.Peers.Self.Encoded
	}
	request.IgnoresCache = fetches[0].ignoresCaches // a scan is never batched with the fetches of another call
	sent := sentRequest{target.source, c.Peers.GetUptime()}
	for _, f := range fetches {
		f.beginRequest(sent)
		defer f.endRequest(sent)
	}
	c.hedgeBudget.RecordRequests(1)
	var scope *rpc.ResponseScope
	if !fetches[0].isScan {
		scope = new(rpc.ResponseScope)
		defer scope.Close()
	}
	response, err := c.callHolder(ctx, target.source, request, scope)
	var declined []*load
	for index, f := range fetches {
		switch {
		case err != nil:
			c.recordFetchFailure(ctx, f)
		case response.Results[index].IsDeferred:
			deferred = append(deferred, f)
		case response.Results[index].IsDeclined && target.mode.MayDecline():
			f.isDeclined.Store(true)
			declined = append(declined, f.load)
		default:
			c.applyFetchResult(ctx, target, f, response.Results[index], scope.GetBuffer(), purgefence.DecodeToken(response.PurgeToken))
		}
	}
	if err == nil && request.Reader != nil {
		c.swarm.recordHolderAnswer(declined, target, request, response)
	}
	return deferred, err
}

func (c *Client) applyFetchResult(ctx context.Context, target fetchTarget, f *fetch, result *replicationpb.FetchResult,
	buffer *blockbuffer.Buffer, token purgefence.Token,
) {
	switch answer := blockslice.NewAnswer(f.Request, result.Data, result.Proof).InBuffer(buffer); {
	case result.IsBucketComplete:
		f.recordDenial(target.source, result)
	case !result.IsFound:
		f.recordDenial(target.source, result)
		c.Locator.MarkStale(c.Layout.GetBucket(f.Hash))
	case !c.verifySlice(target.source, f.Hash, answer):
		c.recordFetchFailure(ctx, f)
	default:
		c.finishFromPeers(f, newPeerSource(target.source), answer, token)
	}
}

// finishFromPeers finishes f with a verified result from other peers.
func (c *Client) finishFromPeers(f *fetch, source taskstats.Source, result blockslice.Slice, token purgefence.Token) {
	if f.isFinished.Load() {
		c.metrics.duplicateBytes.Add(float64(result.GetEncodedSize()))
	} else if !f.isScan {
		c.TaskStatistics.RecordLoad(f.Hash, source)
	}
	if !f.isScan {
		c.metrics.peerReadBytes.Add(float64(result.GetEncodedSize()))
		c.Throttle.RecordReceived(result.GetEncodedSize())
		result = c.putThroughFence(c.Cache.Put, f.Hash, result, token)
	}
	c.finishLoadInMode(f.load, result, token, nil, f.mode)
}

// putThroughFence returns the result of put, or else content, which the reader may then use but no cache may keep.
func (c *Client) putThroughFence(put func(id.Hash, blockslice.Slice) blockslice.Slice, hash id.Hash, content blockslice.Slice,
	token purgefence.Token,
) blockslice.Slice {
	write := c.Fence.BeginWrite()
	defer write.End()
	if !write.Admits(token, hash, 0) {
		return content
	}
	return put(hash, content)
}

func (c *Client) recordFetchFailure(ctx context.Context, f *fetch) {
	if ctx.Err() == nil {
		c.Locator.MarkStale(c.Layout.GetBucket(f.Hash))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failureCount++
}

// VerifyBlock reports whether data, which source has sent, matches hash.
func (c *Client) VerifyBlock(source *peers.Peer, hash id.Hash, data []byte) bool {
	return c.verifySlice(source, hash, blockslice.NewWhole(data))
}

func (c *Client) verifySlice(source *peers.Peer, hash id.Hash, answer blockslice.Slice) bool {
	isIntact := answer.Verify(hash)
	if !isIntact {
		c.metrics.corruptFetches.Inc()
		c.Logger.Warn("a peer sent a block that does not match its hash", "peer", source.Name, "block", hash)
	}
	return isIntact
}

// CallFetch returns a result for each of the request's hashes. At least one is not deferred.
func (c *Client) CallFetch(ctx context.Context, source *peers.Peer, request *replicationpb.FetchRequest,
) ([]*replicationpb.FetchResult, purgefence.Token, error) {
	response, err := c.callFetch(ctx, source, request, nil)
	if err != nil {
		return nil, 0, err
	}
	return response.Results, purgefence.DecodeToken(response.PurgeToken), nil
}

// callFetch returns a response that is valid for the duration of scope, which may be nil.
func (c *Client) callFetch(ctx context.Context, source *peers.Peer, request *replicationpb.FetchRequest, scope *rpc.ResponseScope,
) (response *replicationpb.FetchResponse, err error) {
	source.PendingReadCount.Add(1)
	defer source.PendingReadCount.Add(-1)
	response = &replicationpb.FetchResponse{}
	if source == c.Peers.Self {
		response, err = c.server.answerFetch(ctx, request, nil)
	} else {
		err = c.Peers.CallPeer(rpc.WithResponseScope(ctx, scope), source, replicationpb.FetchMethod, request, response)
	}
	if err != nil {
		return nil, err
	}
	isAnswered := func(result *replicationpb.FetchResult) bool { return !result.IsDeferred }
	if count, hashCount := len(response.Results), len(request.Hashes)/replicationpb.HashSize; count != hashCount || !slices.ContainsFunc(response.Results, isAnswered) {
		return nil, errkind.Invalid.Errorf("peer %s returned %d results for %d hashes, or deferred all", source.Name, count, hashCount)
	}
	return response, nil
}
