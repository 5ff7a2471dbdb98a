package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) countDialedLinks() (count int) {
	for range f.dialedLinks.Range {
		count++
	}
	return count
}

func TestEncodersDialOnlyAfterLargeCalls(t *testing.T) {
	runWithFixture(t, options{peerCount: 120}, func(t *testing.T, f *fixture) {
		archiveAndRestore := func(count, size int) {
			hashes := f.archiveBlocks(count, size)
			f.waitForFragmentCount(hashes, 60, time.Minute)
			f.deleteCopies(hashes)
			f.waitForWholeCopies(hashes, 5*time.Minute)
		}
		archiveAndRestore(20, largeSize)
		require.Zero(t, f.countDialedLinks())

		// The 60 large additions of one batch admit one holder, which the restoration then calls directly. That may be an
		// overlay backpointer, which is not counted.
		archiveAndRestore(1, 2<<20)
		require.LessOrEqual(t, f.countDialedLinks(), 1)
	})
}
