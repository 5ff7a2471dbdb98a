package simulation

import (
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var bugSeedCount = flag.Int("bug-seeds", 0, "the number of seeds that TestPlantedBugs runs for each bug")

// plantedBug is a change to the product that some seed must expose. Paths are relative to the module's root.
type plantedBug struct {
	name    string
	patches []patch
}

var plantedBugs = []plantedBug{
	{"acknowledging with two copies", []patch{
		{"internal/replication/upload/block.go", "syncedCount >= bucket.CopyCount", "syncedCount >= bucket.CopyCount-1"},
	}},
	{"skipping the sync of a block", []patch{
		{"internal/blockstore/commit.go", "segment.file.SyncData()", "segment.file.Prefetch(0, 0)"},
	}},
	{"skipping the sync of the Raft log", []patch{
		{"internal/ring/raftlog/log.go", "return l.file.SyncData()", "if l.GetLast().Index > 20 { return nil }\n$0"},
	}},
	{"reading from a deposed leader", []patch{
		{"internal/ring/ringclient/linearizable.go", "if c.waitForWitnesses(", "if true || c.waitForWitnesses("},
	}},
	{"reading under an expired lease", []patch{
		{"internal/ring/lease/lease.go", "Duration + Duration/10", "Duration / 10"},
	}},
	{"voting on a rolled-back disk", []patch{
		{"internal/ring/storage.go", "verifyWithMark(highWater mark) (isVerified bool, err error) {", "$0 return true, nil"},
	}},
	{"committing under an expired lock", []patch{
		{"internal/filelock/session.go", "change.RequireGuard(s)", "_ = change"},
	}},
	{"skipping the hash check", []patch{
		{"internal/blockstore/read.go", "id.HashBlock(data) == hash", "true"},
		{"internal/replication/fetch/request.go", "id.HashBlock(data) == hash", "len(data) > 0"},
	}},
}

// TestPlantedBugs requires that each bug breaks a promise on some seed. Crashes and failures to converge do not count.
// Without -bug-seeds it checks only that the patches still apply.
func TestPlantedBugs(t *testing.T) {
	brokenPromise := regexp.MustCompile(`violation: P\d.*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			applyPatches(t, map[string]string{}, "../..", bug.patches)
			if *bugSeedCount == 0 {
				t.Skip("set -bug-seeds to build and run the planted bugs")
			}
			binaryPath, detectionCount := buildSimulator(t, bug.patches), 0
			for seed := *firstSeed; seed < *firstSeed+*bugSeedCount; seed++ {
				output, err := newRun(t, binaryPath, seed).CombinedOutput()
				if violation := brokenPromise.Find(output); violation != nil {
					detectionCount++
					t.Logf("seed %d: %s", seed, violation)
				} else if err != nil {
					t.Logf("seed %d failed otherwise: %.400s", seed, output)
				}
			}
			t.Logf("%d of %d seeds broke a promise after %s", detectionCount, *bugSeedCount, bug.name)
			require.Positive(t, detectionCount)
		})
	}
}
