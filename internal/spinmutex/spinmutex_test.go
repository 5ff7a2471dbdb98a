package spinmutex

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludesSpinningAndParkedWaiters(t *testing.T) {
	const goroutineCount, incrementCount = 8, 10_000
	var mutex Mutex
	var tasks sync.WaitGroup
	total := 0
	for range goroutineCount {
		tasks.Go(func() {
			for index := range incrementCount {
				mutex.Lock()
				previous := total
				if index%1000 == 0 {
					time.Sleep(2 * maxSpinTime)
				}
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	tasks.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
}
