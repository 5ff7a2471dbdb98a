package slowness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var voters = []uint64{1, 2, 3, 4, 5}

// driver feeds a detector one period at a time.
type driver struct {
	*Detector
	now time.Time
}

func newDriver() *driver { return &driver{NewDetector(nil), time.Unix(1, 0)} }

// runPeriods returns the last verdict. Members without an element of pauseShares send nothing.
func (d *driver) runPeriods(count int, pauseShares ...float64) (slowIDs []uint64) {
	for range count {
		d.now = d.now.Add(Period)
		for index, share := range pauseShares {
			d.HandleSample(voters[index], &Sample{PauseShare: share}, d.now)
		}
		slowIDs = d.Evaluate(voters, voters[:len(pauseShares)], d.now)
	}
	return slowIDs
}

func TestOneLongPauseMakesNoMemberSlow(t *testing.T) {
	d := newDriver()
	d.runPeriods(4, 0, 0, 0, 0, 0)
	require.Empty(t, d.runPeriods(3, 1, 0, 0, 0, 0))
	for range 20 {
		require.Empty(t, d.runPeriods(1, 0, 0, 0, 0, 0))
	}
}

func TestNoiseOfEqualMembersMakesNoneSlow(t *testing.T) {
	d, random := newDriver(), rand.New(rand.NewPCG(1, 1))
	for range 2_000 {
		shares := make([]float64, len(voters))
		for index := range shares {
			shares[index] = 0.6 * random.Float64()
		}
		require.Empty(t, d.runPeriods(1, shares...))
	}
}

func TestSlowMemberStaysSlowThroughABriefRecovery(t *testing.T) {
	d := newDriver()
	require.Equal(t, []uint64{1}, d.runPeriods(12, 0.3, 0.05, 0.01, 0.02, 0.02))
	require.EqualValues(t, 3, d.FindSuccessor(1, voters))
	require.Equal(t, []uint64{1}, d.runPeriods(8, 0, 0, 0, 0, 0))
	require.Zero(t, d.FindSuccessor(1, voters))
	require.Empty(t, d.runPeriods(10, 0, 0, 0, 0, 0))
}

func TestLeaderStaysThroughASecondOfPauses(t *testing.T) {
	d := newDriver()
	require.Equal(t, []uint64{1}, d.runPeriods(5, 0.3, 0, 0, 0, 0))
	require.Zero(t, d.FindSuccessor(1, voters))
}

func TestTwoVotersAreNeverSlow(t *testing.T) {
	require.Equal(t, []uint64{5, 4, 3}, newDriver().runPeriods(4, 0, 0.2, 0.3, 0.4, 0.5))
}

func TestTwoActiveVotersAreNeverSlow(t *testing.T) {
	require.Equal(t, []uint64{4, 3}, newDriver().runPeriods(4, 0, 0.2, 0.3, 0.4))
	require.Equal(t, []uint64{3}, newDriver().runPeriods(4, 0, 0.2, 0.3))
}

func TestMemberWithoutSamplesIsNoSuccessor(t *testing.T) {
	d := newDriver()
	d.HandleSample(5, nil, d.now)
	require.Empty(t, d.runPeriods(12, 0.5, 0.5, 0.5, 0.5))
	require.Zero(t, d.FindSuccessor(1, voters))
}

func TestSilentMemberBecomesSlow(t *testing.T) {
	d := newDriver()
	d.runPeriods(1, 0, 0, 0, 0, 0)
	require.Equal(t, []uint64{5}, d.runPeriods(8, 0, 0, 0, 0))
}

func TestHandoversThatDoNotHelpBecomeRare(t *testing.T) {
	var backoff Backoff
	count := 0
	for now := time.Unix(0, 0); now.Unix() < 3600; now = now.Add(Period) {
		if backoff.AllowsHandover(now) {
			backoff.RecordChange(now)
			count++
		}
	}
	require.InDelta(t, 60, count, 15)
}
