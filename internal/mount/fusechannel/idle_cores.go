package fusechannel

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const loadSampleInterval = 20 * time.Millisecond

type loadSample struct {
	time        time.Time
	hasIdleCore bool
}

var lastLoadSample atomic.Pointer[loadSample]

// hasIdleCore reports whether the machine recently had fewer runnable threads than this process has cores.
func hasIdleCore() bool {
	sample := lastLoadSample.Load()
	if sample == nil || time.Since(sample.time) > loadSampleInterval {
		text, _ := os.ReadFile("/proc/loadavg") // The parser refuses an empty text.
		count, err := parseRunnableCount(string(text))
		sample = &loadSample{time.Now(), err == nil && count < runtime.NumCPU()}
		lastLoadSample.Store(sample)
	}
	return sample.hasIdleCore
}

func parseRunnableCount(loadAverages string) (count int, err error) {
	var average float64
	_, err = fmt.Sscanf(loadAverages, "%f %f %f %d/", &average, &average, &average, &count)
	return count, err
}
