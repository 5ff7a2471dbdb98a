package churn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
)

// shortenGracePeriod keeps the short form from waiting a minute for the restoration.
func shortenGracePeriod(_ int, config *node.PeerConfig) {
	if *peerCount == 0 {
		config.RepairGracePeriod = node.Duration(3 * time.Second)
	}
}

// TestAllHoldersOfABucketAreWiped wipes the holders of a block of the largest file, while the ring has no majority.
func TestAllHoldersOfABucketAreWiped(t *testing.T) {
	runTrials(t, shortenGracePeriod, func(t *testing.T, r *trial) {
		victims := r.findHoldersOfLargeBlock()
		r.emptyCaches()
		r.Kill("ring1", "ring2")
		r.Wipe(victims...)

		survivors := r.listOtherPeers(victims)
		report := newDatasetReader(t, r.Connect(survivors[0])).readVersions(r.dataset.listVersions()).waitForReport()
		t.Log(report)
		require.Zero(t, report.getFailureCount(), "failed reads without a ring majority")

		r.Restart("ring1", "ring2")
		r.Restart(victims...)
		r.waitForThreeCopies(survivors[1])
		r.dataset.requireReadable(t, r.Connect(victims[0]))
	})
}

// TestWipedBucketIsRestoredWithoutReads checks that repair does not depend on a reader's reconstruction.
func TestWipedBucketIsRestoredWithoutReads(t *testing.T) {
	runTrials(t, shortenGracePeriod, func(t *testing.T, r *trial) {
		victims := r.findHoldersOfLargeBlock()
		r.emptyCaches()
		storedBytes := r.sumStoredBytes(r.listPeerNames())
		r.Wipe(victims...)
		r.Restart(victims...)
		r.waitForArchive(victims[0])
		t.Logf("the stores have %.3f times their former bytes", float64(r.sumStoredBytes(r.listPeerNames()))/float64(storedBytes))
		for _, block := range r.locateLargestFile(victims[0]) {
			require.NotEmpty(t, block.Holders, "holders of block %s, although the status shows no problem", block.Hash)
		}
		r.waitForThreeCopies(victims[1])
	})
}

// waitForThreeCopies waits until each block of each file has three holders, and neither fsck nor status has a problem.
func (r *trial) waitForThreeCopies(peerName string) {
	r.t.Helper()
	connection := r.Connect(peerName)
	r.waitUntil("every block has three copies", func() error {
		for _, file := range r.dataset.files {
			_, blocks, err := connection.Locate(r.t.Context(), file.path)
			if err != nil {
				return err
			}
			for _, block := range blocks {
				if len(block.Holders) < 3 {
					return fmt.Errorf("block %s of %s is only on %v", block.Hash, file.path, block.Holders)
				}
			}
		}
		report, err := connection.Check(r.t.Context(), client.CheckOptions{ReadData: true})
		if err == nil && report.ProblemCount > 0 {
			err = fmt.Errorf("fsck reports %d problems, such as %+v", report.ProblemCount, report.Problems[0])
		}
		return err
	})
	r.waitForArchive(peerName)
}
