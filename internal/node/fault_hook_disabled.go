//go:build !faultinjection

package node

import "time"

// installFaultHook has an effect only under the build tag faultinjection, which test/robustness sets.
func installFaultHook(string) (readWallClock func() time.Time) { return time.Now }
