// Package robustness checks the guarantees on real processes, under load and random faults. See README.md.
package robustness
