package ringclient

import (
	"context"
	"math"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// ReadRecords implements pointer.Ring.
func (c *Client) ReadRecords(ctx context.Context, keys []string) ([]pointer.Record, error) {
	query := &ringpb.Query{}
	for _, key := range keys {
		query.Keys = append(query.Keys, []byte(key))
	}
	answer, err := c.queryLeader(ctx, ringpb.MethodReadRecords, query)
	if err != nil {
		return nil, err
	}
	return appendRecords(nil, answer.Records)
}

// ListRecords implements pointer.Ring. A list of more than 4 MiB is read in pages, each at least as new as the last.
func (c *Client) ListRecords(ctx context.Context, prefix string, lastKnown bool) ([]pointer.Record, error) {
	sendQuery, availableIndex := c.queryLeader, uint64(math.MaxUint64)
	if lastKnown {
		header, err := c.getLastKnownHeader(ctx)
		if header == nil {
			return nil, err
		}
		sendQuery, availableIndex = c.queryAnyMember, header.CommitIndex
	}
	var records []pointer.Record
	query := &ringpb.Query{Prefix: []byte(prefix)}
	for {
		query.MinimumIndex = min(c.commitIndex.Load(), availableIndex)
		answer, err := sendQuery(ctx, ringpb.MethodListRecords, query)
		if err != nil {
			return nil, err
		}
		if records, err = appendRecords(records, answer.Records); err != nil || len(answer.NextCursor) == 0 {
			return records, err
		}
		query.Cursor, availableIndex = answer.NextCursor, max(availableIndex, answer.Header.GetCommitIndex())
	}
}

func appendRecords(records []pointer.Record, encodedRecords []*ringpb.Record) ([]pointer.Record, error) {
	for _, encoded := range encodedRecords {
		versions, err := ringpb.UnpackVersions(encoded.PinnedVersions)
		if err != nil {
			return nil, err
		}
		commit := newCommit(encoded.Revision, encoded.UnixNano)
		records = append(records, pointer.Record{
			Key: string(encoded.Key), Value: encoded.Value, Revision: commit.Index, Time: commit.Time,
			PinnedIndex: id.CommitIndex(encoded.PinnedIndex), PinnedVersions: versions,
		})
	}
	return records, nil
}
