package testenv

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	queueOffset     = 0
	firstSlotOffset = 1
	pollInterval    = 20 * time.Millisecond
)

// fileSemaphore is a weighted semaphore between processes. Each slot is the lock on one byte of a file, so the kernel
// releases the slots of a process that is killed.
type fileSemaphore struct {
	path      string
	slotCount int
	// getCapacity returns how many of the slots may be held now.
	getCapacity func() int
}

// acquire waits until weight slots fit into the capacity, or none is held. It holds them until the returned file is closed.
// Only the holder of the queue lock collects slots, so waiters cannot deadlock and small weights cannot starve a large one.
func (s fileSemaphore) acquire(weight int) (*os.File, error) {
	file, err := os.OpenFile(s.path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err = lockByte(file, unix.F_OFD_SETLKW, unix.F_WRLCK, queueOffset); err == nil {
		err = errors.Join(s.collectSlots(file, weight), lockByte(file, unix.F_OFD_SETLK, unix.F_UNLCK, queueOffset))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s fileSemaphore) collectSlots(file *os.File, weight int) error {
	for ; ; time.Sleep(pollInterval) {
		capacity := s.getCapacity()
		var freeSlots []int
		for slot := range s.slotCount {
			if err := lockByte(file, unix.F_OFD_SETLK, unix.F_WRLCK, firstSlotOffset+slot); err == nil {
				freeSlots = append(freeSlots, slot)
			} else if !errors.Is(err, unix.EAGAIN) {
				return err
			}
		}
		if s.slotCount-len(freeSlots)+min(weight, capacity) <= capacity {
			var err error
			for _, slot := range freeSlots[min(weight, len(freeSlots)):] {
				err = errors.Join(err, lockByte(file, unix.F_OFD_SETLK, unix.F_UNLCK, firstSlotOffset+slot))
			}
			return err
		}
	}
}

func lockByte(file *os.File, command int, lockType int16, offset int) error {
	for {
		err := unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: int64(offset), Len: 1})
		if !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fcntl", err)
		}
	}
}
