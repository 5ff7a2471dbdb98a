package seal

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestEachProvingQuorumIntersectsEachBlockingOne(t *testing.T) {
	listTallies := func(limit tally) (tallies []tally) {
		for index := range (limit.memberCount + 1) * (limit.peerCount + 1) {
			tallies = append(tallies, tally{index % (limit.memberCount + 1), index / (limit.memberCount + 1)})
		}
		return tallies
	}
	for _, all := range listTallies(tally{8, 15}) {
		for _, proving := range listTallies(all) {
			if all.memberCount == 0 || !proving.isProvingQuorum(all) {
				continue
			}
			require.True(t, proving.isBlockingQuorum(all), "%v of %v", proving, all)
			require.False(t, tally{all.memberCount - proving.memberCount, all.peerCount - proving.peerCount}.isBlockingQuorum(all))
		}
	}
}

// TestOnlyTheCurrentDiskIsProved restarts a member from its disk or from any earlier copy of it, while registrars are cut
// off or wiped and requests are lost or delayed. The mark of a seal is the number of runs that could promise something.
func TestOnlyTheCurrentDiskIsProved(t *testing.T) {
	var proofCount, refusalCount int
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, network := rand.New(rand.NewPCG(seed, 0)), simnet.New(seed)
			network.SetConditions(simnet.Conditions{MaximumDelay: time.Duration(1+random.IntN(1200)) * time.Millisecond})
			endpoint, registrarDisks := network.NewEndpoint("member", rpc.RoleRing), map[string]*vfs.MemFS{}
			defer endpoint.Close()
			var names []string
			for index := range 9 {
				name := fmt.Sprint("registrar", index)
				registrarEndpoint := network.NewEndpoint(name, rpc.RolePeer)
				defer registrarEndpoint.Close()
				names, registrarDisks[name] = append(names, name), vfs.NewMem()
				ServeRegisters(name, registrarEndpoint, registrarDisks[name], "/registers")
			}
			copies, runCount := []*vfs.MemFS{vfs.NewCrashableMem()}, byte(0)
			for range 40 {
				for _, name := range names {
					network.SetReachable("member", name, random.IntN(4) > 0)
					if random.IntN(60) == 0 {
						require.NoError(t, registrarDisks[name].RemoveAll("/registers"))
					}
				}
				source := copies[max(0, len(copies)-1-random.IntN(2)*random.IntN(4))]
				disk := source.CrashClone(vfs.CrashCloneCfg{})
				keeper, err := Open(Config{ClusterID: 1, MemberID: 1, Transport: endpoint, FS: disk, Path: "/seal"})
				require.NoError(t, err)
				if pending := keeper.GetPending(); pending != nil {
					isProved, err := keeper.Spend(t.Context(), false)
					if err != nil && random.IntN(2) == 0 {
						isProved, err = keeper.Spend(t.Context(), true)
					}
					if isCurrent := pending.Mark[0] == runCount; isProved {
						require.True(t, isCurrent, "seed %d: the seal of run %d is proved after run %d", seed, pending.Mark[0], runCount)
						proofCount++
					} else if !isCurrent {
						refusalCount++
					}
					if err != nil {
						continue
					}
				} else if runCount > 0 {
					continue // The copy from before the first run has no seal to spend.
				}
				runCount++
				var registrars []*ringpb.Registrar
				for index, name := range names[:5+random.IntN(5)] {
					registrars = append(registrars, &ringpb.Registrar{Name: name, Address: name, IsPeer: index >= 4})
				}
				if runCount == 1 || random.IntN(2) == 0 {
					keeper.Register(t.Context(), registrars)
				}
				require.NoError(t, keeper.Write([]byte{runCount}))
				copies = append(copies, disk)
				// The disk that a copy has replaced is gone.
				if source != copies[len(copies)-2] {
					copies = append(copies[:len(copies)-2], disk)
				}
			}
		})
	}
	t.Logf("%d proofs, %d refusals of an outdated copy", proofCount, refusalCount)
	require.Greater(t, min(proofCount, refusalCount), 200)
}

func FuzzDecodeFile(f *testing.F) {
	body, _ := (&ringpb.Seal{ClusterId: 1, Mark: []byte{1}, Registrars: []*ringpb.Registrar{{Name: "ring2", Value: 7}}}).MarshalVT()
	f.Add(body, uint(0))
	f.Fuzz(func(t *testing.T, body []byte, index uint) {
		data := encodeFile(body)
		require.Equal(t, new(ringpb.Seal).UnmarshalVT(body) == nil, decodeFile(data) != nil)
		data[index%uint(len(data))] ^= 1
		require.Nil(t, decodeFile(data))
	})
}
