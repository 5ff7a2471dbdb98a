package readahead

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequentialReaderIsCoveredWithoutGaps(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		n := f.addFile("/pack", 600*miB+12345)
		f.readRange(n, 0, miB/2)
		missedBytes := f.missedBytes
		f.readRange(n, miB/2, 500*miB-miB/2)
		require.InDelta(t, maxStreamWindow-maxStreamStep/2, f.unreadBytes, maxStreamStep/2)
		f.readRange(n, 500*miB, n.getSize())
		require.Equal(t, missedBytes, f.missedBytes)
		require.Zero(t, f.unreadBytes)
	})
}

func TestReorderedRequestsAreOneStream(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		n := f.addFile("/pack", 200*miB)
		for index := range n.getSize() / requestLength {
			f.readRange(n, (index^1)*requestLength, requestLength)
		}
		f.requireShares(0, 0.01)
	})
}

func TestSparseReaderProposesNearlyNothing(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		n := f.addFile("/pack", 2000*miB)
		for range 4000 {
			f.readRange(n, f.random.Int64N(n.getSize()/pageLength)*pageLength, 16*kiB)
		}
		f.requireShares(0.01, 1)
	})
}

func TestStridedReaderProposesNearlyNothing(t *testing.T) {
	for _, stride := range []int64{64 * kiB, 256 * kiB, miB} {
		t.Run(fmt.Sprint(stride), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				n := f.addFile("/pack", 500*miB)
				for offset := int64(0); offset < n.getSize(); offset += stride {
					f.readRange(n, offset, 16*kiB)
				}
				f.requireShares(0.01, 1)
			})
		})
	}
}

func TestThreadsInOneFileAreEachCovered(t *testing.T) {
	for _, threadCount := range []int64{2, 8, maxStreamCount} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				n := f.addFile("/pack", 512*miB)
				partLength := n.getSize() / threadCount
				for offset := int64(0); offset < partLength; offset += requestLength {
					for thread := range threadCount {
						f.readRangeAs(Caller{ThreadID: uint32(thread)}, n, thread*partLength+offset, requestLength)
					}
				}
				f.requireShares(0, 0.005+float64(threadCount)/1000)
			})
		})
	}
}

func TestHalfOfAPacksTexturesInRandomOrder(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		n := f.addFile("/pack", 2000*miB)
		var textures []Range
		for offset := int64(0); offset < n.getSize(); offset = textures[len(textures)-1].getEnd() {
			textures = append(textures, Range{offset, miB + f.random.Int64N(7*miB/pageLength)*pageLength})
		}
		for _, index := range f.random.Perm(len(textures))[:len(textures)/2] {
			f.readRange(n, textures[index].Offset, textures[index].Length)
		}
		f.requireShares(maxWastedShare, 0.15)
	})
}

func TestOneFrameOfEachCache(t *testing.T) {
	for _, offset := range []int64{0, 8 * miB} {
		for _, threadCount := range []int{1, 4, 64} {
			t.Run(fmt.Sprintf("offset %d, %d threads", offset, threadCount), func(t *testing.T) {
				runWithFixture(t, func(_ *testing.T, f *fixture) {
					files := f.addFiles("/caches", ".abc", max(16, threadCount), 32*miB)
					f.visitFiles(files, threadCount, func(caller Caller, n *fakeNode) { f.readRangeAs(caller, n, offset, 4*miB) })
					f.requireShares(maxWastedShare, 0.25)
				})
			})
		}
	}
}
