// Package startup postpones the program's first garbage collection until the heap has about 8 MiB. The packages' initializers allocate
// just enough to start one, which frees almost nothing and would lengthen every command by a third; see journal/backups.md.
//
// It imports almost nothing, so its initializer precedes most others.
package startup

import (
	"os"
	"runtime"
	"runtime/debug"
)

// firstGCPercent is a value that nothing else sets.
const firstGCPercent = 201

func init() {
	if os.Getenv("GOGC") == "" {
		runtime.AddCleanup(new(*byte), restoreGCPercent, debug.SetGCPercent(firstGCPercent))
	}
}

// restoreGCPercent keeps a value that a command has set meanwhile.
func restoreGCPercent(percent int) {
	if current := debug.SetGCPercent(percent); current != firstGCPercent {
		debug.SetGCPercent(current)
	}
}
