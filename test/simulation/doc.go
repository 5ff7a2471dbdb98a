// Package simulation builds the simulator with a deterministic Go runtime, and runs it for many seeds.
// docs/testing.md describes the faults, the checks and the flags.
package simulation
