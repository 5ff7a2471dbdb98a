// This file is added to package runtime. It has the seeded generators, which are all SplitMix64.

package runtime

import _ "unsafe" // for go:linkname

//go:nosplit
func advanceGenerator(state *uint64) uint64 {
	*state += 0x9e3779b97f4a7c15
	value := *state
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawSimulated decides everything inside a bubble.
//
//go:nosplit
func drawSimulated() uint64 { return advanceGenerator(&simulation.random) }

// GetSimulatedState returns a number that depends on how many random choices the last bubble has made.
func GetSimulatedState() uint64 { return simulation.random }

// SeedGoroutine seeds math/rand and crypto/rand for the calling goroutine, and for those that it starts from now on.
func SeedGoroutine(seed uint64) { setSeed(getg(), seed) }

// setSeed uses two generators, so that the numbers of gp do not depend on how many goroutines it has started.
func setSeed(gp *g, seed uint64) {
	gp.randomState, gp.childSeedState = advanceGenerator(&seed), advanceGenerator(&seed)
}

func inheritSeed(child, parent *g) {
	if parent.randomState != 0 {
		setSeed(child, advanceGenerator(&parent.childSeedState))
	}
}

// drawSeeded is the source of math/rand and crypto/rand.
//
//go:linkname drawSeeded
func drawSeeded() uint64 {
	if gp := getg(); gp.bubble == nil && gp.randomState != 0 {
		return advanceGenerator(&gp.randomState)
	}
	return rand()
}
