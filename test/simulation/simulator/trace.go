package main

import (
	"bytes"
	"fmt"
	"hash"
	"hash/fnv"
	"log"
	"log/slog"
	"os"
	"time"
)

type traceLevel int

const (
	faultLevel traceLevel = iota + 1 // also the nodes' logs
	operationLevel
	messageLevel
)

var traceLevelNames = []string{faultLevel: "faults", operationLevel: "operations", messageLevel: "messages"}

var trace *tracer

// tracer hashes every event, and prints those up to its level. Printing does not change the run.
type tracer struct {
	seed      uint64
	level     traceLevel
	startTime time.Time
	hash      hash.Hash64
	counts    map[string]int
}

func newTracer(seed uint64, level traceLevel) *tracer {
	return &tracer{seed: seed, level: level, startTime: time.Now(), hash: fnv.New64a(), counts: map[string]int{}}
}

func (t *tracer) recordf(level traceLevel, format string, arguments ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "%11.6f ", time.Since(t.startTime).Seconds()), format, arguments...)
	t.hash.Write(line)
	if level <= t.level {
		fmt.Printf("%s\n", line)
	}
}

// Write records one line of a node's log.
func (t *tracer) Write(line []byte) (int, error) {
	t.recordf(faultLevel, "%s", bytes.TrimSpace(line))
	return len(line), nil
}

func (t *tracer) newLogger(name string) *slog.Logger {
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(t, &slog.HandlerOptions{ReplaceAttr: removeTime})).With("node", name)
}

func (t *tracer) printReport() {
	log.Printf("seed %d: trace hash %016x after %v: %v", t.seed, t.hash.Sum64(), time.Since(t.startTime).Round(time.Second), t.counts)
}

// reportViolationf ends the run.
func reportViolationf(format string, arguments ...any) {
	scheduler.enterProcess(simulatorProcess)
	trace.printReport()
	log.Printf("violation: "+format, arguments...)
	os.Exit(1)
}

func requireNoError(err error, claim string) {
	if err != nil {
		reportViolationf("%s: %v", claim, err)
	}
}

// waitUntil repeats check until it succeeds. Failing for timeout is a violation of claim.
func waitUntil(claim string, timeout time.Duration, check func() error) {
	deadline := time.Now().Add(timeout)
	for delay := 50 * time.Millisecond; ; delay = min(2*delay, 4*time.Second) {
		err := check()
		if err == nil || time.Now().After(deadline) {
			requireNoError(err, fmt.Sprintf("%s within %v", claim, timeout))
			trace.recordf(faultLevel, "verified: %s", claim)
			return
		}
		time.Sleep(delay)
	}
}
