package simulation

import (
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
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
		{"internal/ring/ringclient/linearizable.go", "if c.waitForFollowers(", "if true || c.waitForFollowers("},
	}},
	{"reading under an expired lease", []patch{
		{"internal/ring/lease/lease.go", "Duration + Duration/10", "Duration / 10"},
	}},
	{"voting on a rolled-back disk", []patch{
		{"internal/ring/storage.go", "verifyWithMark(highWater mark) (isVerified bool, err error) {", "$0 return true, nil"},
	}},
	{"committing without the in-sync members", []patch{
		{"internal/ring/insync/gate.go", "return max(limit, commitIndex)", "return max(limit, 1<<62)"},
	}},
	{"excluding a standby before its lease has expired", []patch{
		{"internal/ring/witness/service.go", "if delay > 0 &&", "if false &&"},
	}},
	{"granting a lease to an excluded member", []patch{
		{"internal/ring/witness/service.go", "if !member.excludedSet.IsBefore(", "if false && !member.excludedSet.IsBefore("},
	}},
	{"committing under an expired lock", []patch{
		{"internal/filelock/session.go", "change.RequireGuard(s)", "_ = change"},
	}},
}

// corruptionBugs run with the scenario corrupt-peers, because the random faults seldom damage a block that is then read.
var corruptionBugs = []plantedBug{
	{"skipping the hash check", []patch{
		{"internal/blockstore/read.go", "id.HashBlock(data) != entry.Hash", "false"},
		{"internal/blockslice/slice.go", "id.HashBlock(s.Data) == hash", "len(s.Data) > 0"},
	}},
	{"skipping the slice check", []patch{
		{"internal/blockslice/outboard.go", "hash == request.Hash", "!hash.IsZero()"},
		{"internal/blockslice/slice.go", "(&treeWalker{Slice: s}).hashRoot() == hash", "true"},
	}},
}

var partialLeaseBugs = []plantedBug{
	{"keeping a revoked class of names", []patch{
		{"internal/ring/lease/cache_parts.go", "leased.classes.remove(part)", "_ = part"},
	}},
	{"leasing a class of names that is being changed", []patch{
		{"internal/ring/lease/table_parts.go", "granted.remove(class)", "_ = class"},
	}},
	{"keeping the parts of a directory whose permissions change", []patch{
		{"internal/tree/parts.go", "root.Sequence, root.ContentSequence, root.Parent, root.Replaced = 0, 0, id.Version{}, id.Version{}", "$0; root.GID = 0"},
	}},
	{"keeping the parts of a directory across a failover", []patch{
		{"internal/ring/lease/cache.go", "c.endedHoldExpiry, c.parts = c.sessionHoldExpiry, map[partPrefix]*partEntry{}",
			"c.endedHoldExpiry = c.sessionHoldExpiry; if c.parts == nil { c.parts = map[partPrefix]*partEntry{} }"},
	}},
}

var directoryOwnerBugs = []plantedBug{
	{"applying a forwarded operation twice", []patch{
		{"internal/namespace/batch.go", "hasID && !pending.needsRecall()", "hasID && false"},
	}},
	{"confirming a name that has changed", []patch{
		{"internal/ring/namechange/table.go", "nameHash)] > first.step", "nameHash)] > first.step+2"},
	}},
	{"confirming names across a change of permissions", []patch{
		{"internal/ring/namechange/table.go", "first.firstStep != last.firstStep", "last.step == 0"},
	}},
	{"dropping the changes that were logged during a merge", []patch{
		{"internal/version/directory_merge.go", "return items[index].getEntry() == merge.entries[index]", "return true"},
	}},
}

var shutdownBugs = []plantedBug{
	{"accepting a seal that was spent", []patch{
		{"internal/ring/seal/keeper.go", "return hasAnswered && !k.registrars[r.Name].hasMismatched", "return hasAnswered"},
	}},
}

var crowdBugs = []plantedBug{
	{"never asking another source after a neighbor has failed", []patch{
		{"internal/replication/fetch/swarm.go", "func (d *swarmDriver) runTransfer(transfer *swarm.Transfer[*load]) []*swarm.Transfer[*load] {",
			"$0\ndefer func() { for _, l := range transfer.Items { if transfer.Source != nil { d.client.finishLoad(l, l.result, 0, peers.ErrClosed) } } }()"},
	}},
	{"caching past the purge fence", []patch{
		{"internal/replication/fetch/request.go", "if !write.Admits(token, hash, 0) {", "if false {"},
	}},
}

// archiveBugs are listed by the scenario that their runs use.
var archiveBugs = map[string][]plantedBug{
	"destroyed-copies": {
		{"skipping the hash checks of fragments", []patch{
			{"internal/archive/fragment/fragment.go", "!bytes.Equal(checksum[:checksumSize], encoded[end:])", "bytes.Equal(checksum[:], nil)"},
			{"internal/archive/fragment/coding.go", "id.HashBlock(block) == h.Hash", "true"},
		}},
		{"collecting the fragments of a block that awaits restoration", []patch{
			{"internal/archive/comparison.go", "case !isStored && r.isGarbage(entry):", "case !isStored && (r.isForced || r.isGarbage(entry)):"},
		}},
		{"not replacing lost fragments", []patch{
			{"internal/archive/comparison.go", "(work.isNew || !r.isUrgent)", "work.isNew"},
		}},
	},
	"early-departure": {
		{"waiting for the archive delay after a holder has left", []patch{
			{"internal/archive/watch.go", "isSilent[partner] = true", "_ = partner"},
		}},
		{"taking a block that is newer than the mark for garbage", []patch{
			{"internal/archive/encoder.go", "predicate := e.garbagePredicate.Load()", "$0; entry.Epoch = 0"},
		}},
	},
	"fragment-collection": {
		{"keeping the fragments of collected blocks", []patch{
			{"internal/archive/comparison.go", "c.addRemovals(h, l.sets, false)", ""},
		}},
	},
}

// TestPlantedBugs requires that each bug breaks a promise, or a rule of the archive or of purges, on some seed. Crashes and other
// failures to converge do not count.
// Without -bug-seeds it checks only that the patches still apply and compile.
func TestPlantedBugs(t *testing.T) {
	runPlantedBugs(t, plantedBugs, "")
	runPlantedBugs(t, corruptionBugs, "corrupt-peers")
	runPlantedBugs(t, partialLeaseBugs, "busy-directory")
	runPlantedBugs(t, directoryOwnerBugs, "directory-owner")
	runPlantedBugs(t, shutdownBugs, "shutdown")
	runPlantedBugs(t, crowdBugs, "crowd")
	for scenarioName, bugs := range archiveBugs {
		runPlantedBugs(t, bugs, scenarioName)
	}
}

func runPlantedBugs(t *testing.T, bugs []plantedBug, scenarioName string) {
	brokenPromise := regexp.MustCompile(`violation: (P\d|archive|purge).*`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			compilePatchedPackages(t, bug.patches)
			if *bugSeedCount == 0 {
				testenv.SkipOptional(t, "set -bug-seeds to build and run the planted bugs")
			}
			binaryPath, detectionCount := buildSimulator(t, bug.patches), 0
			for seed := *firstSeed; seed < *firstSeed+*bugSeedCount; seed++ {
				output, err := runSimulator(newRun(t, binaryPath, seed, "-scenario", scenarioName))
				if violation := brokenPromise.FindString(output); violation != "" {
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
