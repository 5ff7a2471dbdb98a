package repair

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// All members decide on the same survey, for each set of continuous members.
func TestSimultaneousResignationsLeaveAContinuousMember(t *testing.T) {
	const memberCount = 6
	members := make([]memberView, memberCount)
	for index := range members {
		name := fmt.Sprint("peer", index)
		members[index] = memberView{Peer: &peers.Peer{Contact: overlay.Contact{ID: overlay.HashID([]byte(name)), Name: name}}, state: bucket.Complete}
	}
	for continuousMask := 1; continuousMask < 1<<memberCount; continuousMask++ {
		for index := range members {
			members[index].isContinuous = continuousMask>>index&1 == 1
		}
		stayingMask := 0
		for index, member := range members {
			plan := roundPlan{Config: &Config{Peers: &peers.Table{Self: member.Peer}}}
			if !plan.shouldResign(&bucketView{self: member, members: members}, 0) {
				stayingMask |= 1 << index
			}
		}
		oldestContinuousMask := 1 << bits.TrailingZeros(uint(continuousMask))
		require.Equal(t, 1<<bucket.CopyCount-1|oldestContinuousMask, stayingMask, "continuous members %06b", continuousMask)
	}
}
