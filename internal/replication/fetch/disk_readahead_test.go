package fetch

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

func TestDiskReadaheadIsShortWhileTheWindowsExceedTheirShareOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxUnreadCount, farDistance = 64, 8 << 20
		readahead := diskReadahead{memoryBytes: maxUnreadCount * 2 * blockslice.MaxBlockSize}
		newRequest := func(stream, index int) blockslice.Request {
			return blockslice.Request{Hash: id.HashBlock(fmt.Append(nil, stream, index)), BlockSize: blockslice.MaxBlockSize}
		}
		const windowCount = farDistance / blockslice.MaxBlockSize
		countAdmitted := func(firstStream, streamCount int) (admittedCount int) {
			for index := range 1000 + windowCount {
				for stream := firstStream; stream < firstStream+streamCount; stream++ {
					if index < 1000 && readahead.admit(newRequest(stream, index), farDistance) {
						admittedCount++
					}
					readahead.recordRead(newRequest(stream, index-windowCount))
				}
			}
			return admittedCount
		}
		require.Equal(t, 1000, countAdmitted(0, 1))
		require.Equal(t, maxUnreadCount, countAdmitted(1, 64))
		require.Equal(t, 1000, countAdmitted(100, 1), "a lone stream that follows the others at once")

		for index := range maxUnreadCount + 1 { // Nobody reads these.
			require.Equal(t, index < maxUnreadCount, readahead.admit(newRequest(200, index), farDistance))
		}
		require.True(t, readahead.admit(newRequest(0, 0), shortDiskReadaheadBytes))
		require.True(t, readahead.admit(blockslice.Request{BlockSize: 100 << 10}, farDistance))
		time.Sleep(2 * windowGenerationTime)
		require.Equal(t, 1000, countAdmitted(300, 1))
		require.False(t, readahead.admit(newRequest(0, 0), maxDiskReadaheadBytes+1))
	})
}
