package rpc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCanceledResponseLeavesTheQueue(t *testing.T) {
	var queue frameQueue // without a stream, it writes nothing
	payload := errorText(strings.Repeat("x", 2*largePayloadSize))
	for callID := range uint32(3) {
		require.NoError(t, queue.send(t.Context(), frameHeader{frameType: frameResponse, callID: callID, size: len(payload)}, payload, sendOptions{}))
	}
	queue.removeResponse(1)
	queue.removeResponse(7)
	require.Equal(t, 2*(FrameHeaderSize+len(payload)), queue.queuedBytes)
	for _, expectedID := range []uint32{0, 2} {
		header, err := decodeFrameHeader((*[FrameHeaderSize]byte)(queue.takeBatch(maxWriteSize, true).data))
		require.NoError(t, err)
		require.Equal(t, expectedID, header.callID)
	}
}
