package node

import (
	"os"
	"runtime"
)

// minPeerProcessorCount is the least GOMAXPROCS of a peer. A mount's reader, disk calls, hashing and Go's collector each keep
// a processor for milliseconds, and Go polls the network only on a free one. With spare processors the kernel's scheduler
// shares the cores instead, and runs a woken thread at once. journal/tiles.md has the measurements.
const minPeerProcessorCount = 8

// addSpareProcessors does nothing if the environment sets GOMAXPROCS.
func addSpareProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minPeerProcessorCount {
		runtime.GOMAXPROCS(minPeerProcessorCount)
	}
}
