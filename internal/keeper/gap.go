package keeper

import (
	"errors"
	"log/slog"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	processes "github.com/pumalo/pumalo/internal/process"
)

// A process that has a descriptor on the live mount cannot start a program while no peer runs, not even the next peer: its child
// closes the inherited descriptor, and waits for that FLUSH. So during a longer gap the keeper answers the closes of processes that
// have neither written nor locked anything. To reach those it moves the other requests from the kernel's queue to the journal.

const (
	// gapDelay is longer than the gap of most reloads.
	gapDelay = 400 * time.Millisecond
	// gapPollTimeout is the longest time for which the next peer waits for serveGap.
	gapPollTimeout = 5 * time.Millisecond
	// killCheckInterval is that of the search for killed callers, who cannot leave a request that has been read.
	killCheckInterval = 200 * time.Millisecond

	opcodeForget, opcodeFlush, opcodeInterrupt, opcodeBatchForget = 2, 25, 36, 42
)

// startGap returns a function that ends the keeper's use of the journals.
func (p *process) startGap() (stop func()) {
	isStopped, isDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isDone)
		select {
		case <-isStopped:
			return
		case <-time.After(gapDelay):
		}
		for _, held := range p.listConnections() {
			isLive := false
			err := journal.VisitRecords(held.journal, journal.KindLiveMount, func([]byte) { isLive = true })
			if isLive {
				err = held.serveGap(isStopped)
			}
			if err != nil {
				slog.Warn("closes wait for the next peer", "error", err)
			}
		}
	}()
	return func() {
		close(isStopped)
		<-isDone
	}
}

func (h *heldConnection) serveGap(isStopped <-chan struct{}) error {
	descriptor, err := duplicateDescriptor(int(h.journal.Fd()))
	if err != nil {
		return err
	}
	state, err := journal.Open(wrapDescriptor(descriptor))
	if err != nil {
		return err
	}
	defer state.Close()
	isWriter := map[uint32]bool{}
	for _, record := range state.TakeRecords(journal.KindWriterProcess) {
		var processID uint32
		journal.CodeIntegers(&record.Codec, &processID)
		isWriter[processID] = true
	}
	var waiting [][]byte
	buffer, checkTime := make([]byte, maxRequestSize), time.Now()
	header := (*fuse.InHeader)(unsafe.Pointer(&buffer[0]))
	for !isClosed(isStopped) {
		if time.Since(checkTime) > killCheckInterval {
			waiting, checkTime = slices.DeleteFunc(waiting, h.failKilledCaller), time.Now()
		}
		length, err := unix.Read(h.device, buffer)
		switch {
		case errors.Is(err, unix.ENODEV):
			return nil
		case err != nil:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(h.device), Events: unix.POLLIN}}, int(gapPollTimeout.Milliseconds())) // The read reports any error.
		case header.Opcode == opcodeForget, header.Opcode == opcodeBatchForget, header.Opcode == opcodeInterrupt:
			// The first two cost only memory, and the next peer has the kernel repeat the third.
		case header.Opcode == opcodeFlush && isBystander(header.Pid, isWriter):
			h.answerRequest(buffer, matchAny, 0)
		default:
			slot := state.AddBuffer(journal.KindRequest, max(length, journal.RequestSlotSize))
			copy(slot.Data, buffer[:length])
			if *slot.Counter = journal.RequestStoredWhole; header.Opcode != opcodeFlush {
				waiting = append(waiting, slot.Data)
			}
		}
	}
	return nil
}

func isBystander(threadID uint32, isWriter map[uint32]bool) bool {
	status, err := processes.ReadStatus(threadID)
	return err == nil && !isWriter[status.ProcessID]
}

// failKilledCaller reports whether it has answered request.
func (h *heldConnection) failKilledCaller(request []byte) bool {
	status, err := processes.ReadStatus((*fuse.InHeader)(unsafe.Pointer(&request[0])).Pid)
	isKilled := err == nil && (status.IsKilled || status.IsTerminating)
	if isKilled {
		h.answerRequest(request, matchAny, unix.EINTR)
	}
	return isKilled
}
