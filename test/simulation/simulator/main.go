// Command simulator runs one whole cluster under faults, on a fake clock, network and disks, and checks P1-P5.
// Everything that happens follows from the seed. The tests of the parent directory build and run it.
//
// The patched runtime switches goroutines only when one blocks or calls the product, so the simulator's own state needs
// no locks.
package main

import (
	"flag"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
)

func main() {
	log.SetFlags(0)
	seed := flag.Uint64("seed", 1, "the seed")
	levelName := flag.String("trace", "", "print the trace: faults, operations or messages")
	scenarioName := flag.String("scenario", "", "run only this scenario")
	flag.Parse()
	scenarioNames := slices.Sorted(maps.Keys(scenarios))
	if scenarios[*scenarioName] != nil {
		scenarioNames = []string{*scenarioName}
	} else if *scenarioName != "" {
		log.Fatalf("-scenario is %q, expected one of %q", *scenarioName, scenarioNames)
	}
	level := slices.Index(traceLevelNames, *levelName)
	if level < 0 {
		log.Fatalf("-trace is %q, expected one of %q", *levelName, traceLevelNames)
	}
	if scheduler.runSimulation == nil {
		log.Fatal("the simulator needs the patched runtime: run it with go test ./test/simulation")
	}
	scheduler.runSimulation(*seed, func() {
		trace = newTracer(*seed, traceLevel(level))
		enablePreemption(drawElement([]float64{0, 0.01, 0.1}))
		runRounds(scenarioNames)
		trace.printReport()
	})
}

// runRounds alternates between faults and recovery. The clients check safety throughout.
func runRounds(scenarioNames []string) {
	w := startWorkload()
	for range 1 + rand.N(3) {
		w.meanInterval = drawDuration(minimumBusyInterval, maximumBusyInterval)
		w.injectFaults()
		w.meanInterval = idleInterval
		w.checkHistory()
		w.checkConvergence()
		scenarios[drawElement(scenarioNames)](w)
		w.checkConvergence()
	}
	w.checkHistory()
}
