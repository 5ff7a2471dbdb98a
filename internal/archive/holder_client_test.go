package archive

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/overlay"
)

func TestDirectHoldersAreBoundedInRateAndNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &holderClient{dialLimiter: rate.NewLimiter(rate.Every(dialInterval), 1), lastUseTimes: map[overlay.ID]time.Time{}}
		// admitHolders has large calls to 600 holders answered in each of intervalCount dial intervals.
		admitHolders := func(intervalCount int) (directCount int) {
			for range intervalCount {
				time.Sleep(dialInterval)
				directCount = 0
				for index := range 600 {
					holder := overlay.HashID(fmt.Append(nil, index))
					if !client.isDirect(holder) {
						client.admitDirectHolder(holder)
					}
					if client.isDirect(holder) {
						directCount++
					}
				}
			}
			return directCount
		}
		require.Equal(t, 10, admitHolders(10))
		require.Equal(t, maxDirectHolderCount, admitHolders(300))
		time.Sleep(directIdleTimeout)
		require.Equal(t, 1, admitHolders(1))
	})
}
