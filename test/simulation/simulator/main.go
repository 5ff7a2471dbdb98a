// Command simulator runs one whole cluster under faults, on a fake clock, network and disks, and checks P1-P5.
// Everything that happens follows from the seed. The tests of the parent directory build and run it.
//
// The patched runtime switches goroutines only when one blocks, so the simulator's own state needs no locks.
package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"flag"
	"log"
	"math/rand/v2"
	"slices"
)

// scheduler has the functions that the patched runtime adds; see ../testdata/runtime_scheduler.go.
var scheduler struct {
	runSimulation   func(seed uint64, main func())
	enterProcess    func(process int) (previous int)
	suspendProcess  func(process int, isSuspended bool)
	setPanicHandler func(process int, handler func(value any))
}

func main() {
	log.SetFlags(0)
	seed := flag.Uint64("seed", 1, "the seed")
	levelName := flag.String("trace", "", "print the trace: faults, operations or messages")
	flag.Parse()
	level := slices.Index(traceLevelNames, *levelName)
	if level < 0 {
		log.Fatalf("-trace is %q, expected one of %q", *levelName, traceLevelNames)
	}
	if scheduler.runSimulation == nil {
		log.Fatal("the simulator needs the patched runtime: run it with go test ./test/simulation")
	}
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], *seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	scheduler.runSimulation(*seed, func() {
		trace = newTracer(*seed, traceLevel(level))
		runRounds()
		trace.printReport()
	})
}

// runRounds alternates between faults and recovery. The clients check safety throughout.
func runRounds() {
	w := startWorkload()
	for range 1 + rand.N(3) {
		w.meanInterval = drawDuration(minimumBusyInterval, maximumBusyInterval)
		w.injectFaults()
		w.meanInterval = idleInterval
		w.checkHistory()
		w.checkConvergence()
		drawElement(scenarios)(w)
		w.checkConvergence()
	}
	w.checkHistory()
}
