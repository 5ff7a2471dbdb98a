package ring

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// relayMember is the relay.Member of a replica.
type relayMember struct{ r *replica }

func (m relayMember) GetHeader() *ringpb.Header         { return m.r.newHeader() }
func (m relayMember) GetMembership() *ringpb.Membership { return m.r.store.GetMembership() }
func (m relayMember) GetLeaderID() uint64               { return m.r.role.Load().leaderID }

func (m relayMember) Execute(ctx context.Context, request *ringpb.RelayRequest) (rpc.Message, error) {
	switch request.MethodId {
	case uint32(ringpb.MethodCommit.ID):
		// Each relay's commits get half of the budget of a leader, which leaves the rest to its reads.
		relayCount := len(m.GetMembership().Members) - 1 - len(m.r.getSlowMemberIDs())
		return m.r.commitWeightedBatch(ctx, request.Payload, 2/float64(max(relayCount, 2)))
	case uint32(ringpb.MethodRead.ID):
		return m.executeQuery(ctx, ringpb.MethodRead, (*replica).readCurrent, request.Payload)
	case uint32(ringpb.MethodReadRecords.ID):
		return m.executeQuery(ctx, ringpb.MethodReadRecords, (*replica).readRecords, request.Payload)
	}
	return nil, errkind.Unavailable.Errorf("ring member %s takes no relayed calls of method %d", m.r.config.Name, request.MethodId)
}

func (m relayMember) executeQuery(ctx context.Context, method *rpc.Method, handle queryHandler, payload []byte) (rpc.Message, error) {
	var query ringpb.Query
	if err := rpc.Decode(method, payload, &query); err != nil {
		return nil, err
	}
	m.r.pacer.otherCount.Add(-1) // answerQuery counts a packet, which a relayed query is not.
	return handle.answerQuery(m.r, ctx, &query)
}

func (r *replica) relayRequest(ctx context.Context, request *ringpb.RelayRequest) (*ringpb.RelayResult, error) {
	if request.MethodId == uint32(ringpb.MethodCommit.ID) {
		defer prometheus.NewTimer(r.metrics.commitPhases.relay).ObserveDuration()
	}
	return r.relay.HandleRequest(ctx, request)
}

func (r *replica) receiveRelayBatch(ctx context.Context, batch *ringpb.RelayBatch) (*ringpb.Empty, error) {
	return r.relay.HandleBatch(ctx, batch)
}
