package replicationtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// RequestAsReader has p request a block from holder, which must send it, and may then name p to other readers. p caches nothing.
func (p *Peer) RequestAsReader(t testing.TB, holder *Peer, hash id.Hash, mode replicationpb.FetchMode) *replicationpb.FetchResponse {
	request, response, self := replicationpb.NewFetchRequest([]blockslice.Request{{Hash: hash}}, mode), &replicationpb.FetchResponse{}, p.Overlay.Self()
	request.Reader = &replicationpb.Contact{Id: self.ID[:], Name: self.Name, Address: self.Address, Zone: self.Zone, Machine: self.Machine}
	require.NoError(t, p.Endpoint.Call(t.Context(), holder.Name, replicationpb.FetchMethod, request, response))
	require.True(t, response.Results[0].IsFound, "mode %d", mode)
	return response
}
