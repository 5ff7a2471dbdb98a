package fusechannel

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSpinTime covers a caller's wake-up on a virtual machine, its wait behind another thread, and its next system call.
	maxSpinTime = 400 * time.Microsecond
	// surplusSpinTime keeps an additional reader through short gaps, because starting one costs a wake-up.
	surplusSpinTime = 30 * time.Microsecond

	// A wait of up to maxSpinTime adds one to the credit of its opcode, and a longer one subtracts longWaitPenalty.
	maxSpinCredit, longWaitPenalty = 16, 2
	// minSpinCredit keeps an occasional short wait among long ones from starting a spin.
	minSpinCredit = 2

	// opcodeNone precedes the first wait of a reader, which has usually replaced one whose handler is blocked.
	opcodeNone = 0
)

// waitPredictor predicts from the last request's opcode whether the next request arrives soon. A save is a burst of requests with
// a long wait during its FLUSH and after its RELEASE, and a spin at each of those was a third of its CPU time (journal/peak-cpu.md).
type waitPredictor struct {
	// credits is a heuristic, so concurrent readers may lose an update.
	credits [opcodeStatx + 1]atomic.Int32
}

func (p *waitPredictor) getCredit(opcode uint32) *atomic.Int32 {
	return &p.credits[min(opcode, opcodeStatx)]
}

// expectsShortWait reports whether a request has mostly followed opcode within maxSpinTime.
func (p *waitPredictor) expectsShortWait(opcode uint32) bool {
	return p.getCredit(opcode).Load() >= minSpinCredit
}

// recordWait records that the queue was empty for duration after a request with opcode.
func (p *waitPredictor) recordWait(opcode uint32, duration time.Duration) {
	if credit := p.getCredit(opcode); duration <= maxSpinTime {
		credit.Store(min(credit.Load()+1, maxSpinCredit))
	} else {
		credit.Store(max(credit.Load()-longWaitPenalty, 0))
	}
}

// readRepeatedly reads a non-blocking device until it has data or timeout has passed.
func readRepeatedly(readOnce func() (int, error), timeout time.Duration) (int, error) {
	for start := time.Now(); time.Since(start) < timeout; {
		if length, err := readOnce(); !errors.Is(err, unix.EAGAIN) {
			return length, err
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The caller is often queued on this core although others are idle.
	}
	return 0, unix.EAGAIN
}
