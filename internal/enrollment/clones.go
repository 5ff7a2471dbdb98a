package enrollment

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// cloneProbeTimeout leaves a check-in time to finish if the peer's previous address is silent.
const cloneProbeTimeout = 500 * time.Millisecond

// checkNotCloned fails with errkind.Exists if the caller's key is in use at another address, from which it last checked in.
// Two peers with one key have one position in the overlay. The caller is a copy that starts, or an original that was suspended meanwhile.
func (s *Server) checkNotCloned(ctx context.Context, caller *rpc.Caller, request *enrollmentpb.CheckInRequest) error {
	key := string(caller.Certificate.RawSubjectPublicKeyInfo)
	if previous, isKnown := s.peerAddresses.Load(key); isKnown && previous != request.Address {
		ctx, cancel := context.WithTimeout(ctx, cloneProbeTimeout)
		defer cancel()
		// The incarnations are equal if both addresses lead to the caller.
		var running, calling ringpb.Participant
		probe := &ringpb.WitnessRequest{Name: caller.Name}
		if s.config.Transport.Call(ctx, previous.(string), ringpb.MethodProbeWitness, probe, &running) == nil &&
			s.config.Transport.Call(ctx, request.Address, ringpb.MethodProbeWitness, probe, &calling) == nil && running.Incarnation != calling.Incarnation {
			return errkind.Exists.Errorf("peer %q is running at %s with the same credentials: on the machine that is the copy, delete them and the data directory, "+
				"and enroll it under a name of its own", caller.Name, previous)
		}
	}
	s.peerAddresses.Store(key, request.Address)
	return nil
}
