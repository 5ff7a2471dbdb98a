package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
)

func TestBatchNeverRemovesWhatItCreates(t *testing.T) {
	newPending := func(kind namespacepb.Operation_Kind, name, sourceName string) *pendingOperation {
		return &pendingOperation{operation: &namespacepb.Operation{Kind: kind, Name: []byte(name), SourceName: []byte(sourceName)}}
	}
	create, secondCreate := newPending(namespacepb.Operation_KIND_CREATE, "a", ""), newPending(namespacepb.Operation_KIND_CREATE, "a", "")
	unlink, otherUnlink := newPending(namespacepb.Operation_KIND_UNLINK, "a", ""), newPending(namespacepb.Operation_KIND_UNLINK, "b", "")
	renameOnto, renameAway := newPending(namespacepb.Operation_KIND_RENAME, "a", "c"), newPending(namespacepb.Operation_KIND_RENAME, "d", "a")

	batch, deferred := splitBatch([]*pendingOperation{create, unlink, secondCreate, renameOnto, renameAway, otherUnlink})
	require.Equal(t, []*pendingOperation{create, secondCreate, otherUnlink}, batch)
	require.Equal(t, []*pendingOperation{unlink, renameOnto, renameAway}, deferred)
}

func TestBatchEndsBeforeARepeatedRequest(t *testing.T) {
	var queue []*pendingOperation
	for _, sequence := range []uint64{1, 2, 1, 3} {
		queue = append(queue, &pendingOperation{operation: &namespacepb.Operation{RequestSession: make([]byte, 16), RequestSequence: sequence}})
	}
	require.Equal(t, 2, countDistinctRequests(queue))
	require.Equal(t, 3, countDistinctRequests(queue[1:]))
}
