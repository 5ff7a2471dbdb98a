package goroutine

import "runtime"

// GrowStack gives a new goroutine a stack of 16 KiB in one step, while there are no frames to adjust. Otherwise a
// network call doubles the stack two or three times, each at full depth. See journal/save-path.md.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}
