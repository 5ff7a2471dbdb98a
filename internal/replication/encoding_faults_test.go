package replication_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/delta"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// insertIntoEveryBlock returns content with insertions that are large enough to be compressed.
func insertIntoEveryBlock(content []byte) (edited []byte) {
	for part := range slices.Chunk(content, 200_000) {
		edited = append(append(edited, part...), newText(20_000)...)
	}
	return edited
}

func TestSourceWithCorruptEncodingsIsBypassed(t *testing.T) {
	t.Parallel()
	old := newText(fileSize / 4)
	flipBit := func(data []byte) []byte { data[len(data)/16*8+7] ^= 1; return data } // In a chunk list, it keeps the sizes.
	truncate := func(data []byte) []byte { return data[:len(data)/16*8] }
	for _, fault := range []struct {
		encoding, name string
		corrupt        func([]byte) []byte
	}{
		{"chunk list", "flipped bit", flipBit},
		{"chunk list", "truncated", truncate},
		{"chunk list", "oversized", func(data []byte) []byte { return bytes.Repeat(data, 9) }},
		{"chunk list", "of another block", func([]byte) []byte { return delta.EncodeChunkList(old[:blockslice.MaxBlockSize]) }},
		{"ranges", "flipped bit", flipBit},
		{"ranges", "truncated", truncate},
		{"compressed block", "flipped bit", flipBit},
		{"compressed block", "truncated", truncate},
		{"compressed block", "oversized", func(data []byte) []byte { return bytes.Repeat(data, 2) }},
	} {
		t.Run(fault.encoding+"/"+fault.name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 3, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
				files := []storedFile{uploadFile(t, c.Peers[0], old), uploadFile(t, c.Peers[0], insertIntoEveryBlock(old))}
				var corruptCount atomic.Int64
				for _, source := range c.Peers[1:] {
					forwardFetches(source, c.Peers[0], func(encoding string, data []byte) []byte {
						if encoding != fault.encoding || len(data) < 16 {
							return data
						}
						corruptCount.Add(1)
						return fault.corrupt(slices.Clone(data))
					})
				}
				readers := []*testPeer{c.AddPeer(), c.AddPeer()}
				for _, file := range files {
					readFile(t, c, file, readers...)
				}
				require.Positive(t, corruptCount.Load())
			})
		})
	}
}

// forwardFetches makes source answer with the results of holder, after transform has replaced their payloads.
func forwardFetches(source, holder *testPeer, transform func(encoding string, data []byte) []byte) {
	rpc.Handle(source.Endpoint, replicationpb.FetchMethod, func(ctx context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest,
	) (*replicationpb.FetchResponse, error) {
		response := &replicationpb.FetchResponse{}
		err := source.Endpoint.Call(ctx, holder.Endpoint.Address(), replicationpb.FetchMethod, request, response)
		for _, result := range response.Results {
			switch {
			case len(result.ChunkList) > 0:
				result.ChunkList = transform("chunk list", result.ChunkList)
			case len(request.Ranges) > 0:
				result.Data = transform("ranges", result.Data)
			case result.IsCompressed:
				result.Data = transform("compressed block", result.Data)
			}
		}
		return response, err
	})
}

// A chunk list without a match and the whole block take two requests, which together exceed the read timeout.
func TestSlowHoldersFailNoReadAfterAChunkList(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		const size = blockslice.MaxBlockSize
		cached, unrelated := uploadFile(t, c.Peers[0], newRandomBlock(size)), uploadFile(t, c.Peers[0], newRandomBlock(size))
		holders, reader := slices.Clone(c.Peers), c.AddPeer()
		_, err := reader.Service.GetSlices(t.Context(), cached.requests) // readFile would wait until the reader is a holder.
		require.NoError(t, err)
		var listCount atomic.Int64
		for _, holder := range holders {
			rpc.Handle(holder.Endpoint, replicationpb.FetchMethod, func(_ context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest,
			) (*replicationpb.FetchResponse, error) {
				time.Sleep(5 * time.Second)
				result := &replicationpb.FetchResult{IsFound: true, Data: unrelated.content}
				if request.AcceptsChunkLists {
					listCount.Add(1)
					result.Data, result.ChunkList = nil, delta.EncodeChunkList(unrelated.content)
				}
				return &replicationpb.FetchResponse{Results: []*replicationpb.FetchResult{result}}, nil
			})
		}
		readFile(t, c, unrelated, reader)
		require.Positive(t, listCount.Load())
	})
}
