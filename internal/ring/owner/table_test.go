package owner

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

var directory = id.Identity{1}

func TestOwnerIsKeptWhileItRenews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "a", Load: 9}))
		for range 20 {
			time.Sleep(pointer.OwnerTimeout / 2)
			require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "b", Load: 1}))
			require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "c", Load: 2}))
			require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "a", IsRenewal: true}))
		}
		require.Len(t, table.ListOwners([]id.Identity{{2}, directory}), 1)
		time.Sleep(pointer.OwnerTimeout)
		require.Empty(t, table.ListOwners([]id.Identity{directory}))
		require.Equal(t, "b", table.Claim(directory, &ringpb.DirectoryClaim{Address: "c", Load: 2}), "the least loaded candidate")
		require.Equal(t, "b", table.Claim(directory, &ringpb.DirectoryClaim{Address: "a", IsRenewal: true}))
	})
}

func TestNewLeaderKeepsTheKnownOwner(t *testing.T) {
	var table Table
	require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "b", KnownOwner: "a"}))
	require.Equal(t, "a", table.Claim(directory, &ringpb.DirectoryClaim{Address: "c", KnownOwner: "d"}))
}

func TestSlowOwnersAreReplacedLessAndLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		owner, startTime := table.Claim(directory, &ringpb.DirectoryClaim{Address: "a"}), time.Now()
		var durations []float64
		for len(durations) < 6 {
			time.Sleep(100 * time.Millisecond)
			table.Claim(directory, &ringpb.DirectoryClaim{Address: owner, IsRenewal: true, IsSlow: true})
			if next := table.Claim(directory, &ringpb.DirectoryClaim{Address: owner + "+"}); next != owner {
				durations, owner, startTime = append(durations, time.Since(startTime).Seconds()), next, time.Now()
			}
		}
		require.Equal(t, []float64{0.5, 1, 2, 4, 8, 8}, durations)
	})
}
