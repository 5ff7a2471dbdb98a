package fusechannel

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

// With a keeper, the kernel copies the start of each request straight into the journal, so the next process finds every request
// that this one has received. The kernel tells it which of them are still unanswered.

// interruptBit marks the ID of the INTERRUPT request for another request.
const interruptBit = 1

// UseKeeper precedes Mount or MountDetached, and creates the Journal. It ignores a nil client.
func (c *Channel) UseKeeper(client *keeper.Client) (err error) {
	if c.keeper = client; client != nil {
		c.Journal, err = journal.Create()
	}
	return err
}

func (c *Channel) addToKeeper() error {
	if c.keeper == nil {
		return nil
	}
	kept, err := c.keeper.AddConnection(c.device, c.Journal)
	if err == nil {
		c.setKept(kept)
	}
	return err
}

func (c *Channel) setKept(kept *keeper.Connection) {
	c.kept.Store(kept)
	kept.OnFreeze(func() { c.gate.setLevel(gateFrozen) })
}

// Inheritance is what an earlier process has left unanswered.
type Inheritance struct {
	// RequestIDs has every such request. A handle that one of them has opened is unknown to the kernel.
	RequestIDs map[uint64]bool
	// LostWrites are those that change content, and cannot be repeated.
	LostWrites []*LostWrite

	repeated, failed []journal.Buffer
}

// LostWrite is answered with EIO, unless the file system sets IsSkipped.
type LostWrite struct {
	HandleID uint64
	// Write is nil for another request than WRITE.
	Write *fuse.WriteIn
	// IsSkipped makes the WRITE succeed without an effect.
	IsSkipped bool
}

func getHeader(slot journal.Buffer) *fuse.InHeader {
	return (*fuse.InHeader)(unsafe.Pointer(&slot.Data[0]))
}

// Inherit takes over the connection of an earlier process, in place of Mount. The file system then restores its state from
// the Journal, and calls Resume. After an error the connection is closed.
func (c *Channel) Inherit(kept *keeper.Connection) (inheritance *Inheritance, err error) {
	c.Journal = kept.Journal
	if c.device, err = kept.OpenDevice(); err == nil {
		if err = c.repeatInit(); err == nil {
			err = c.watchdog.open()
		}
	}
	if err != nil {
		_ = unix.Close(c.device) // It may be invalid.
		kept.Close()
		return nil, err
	}
	c.setKept(kept)
	inheritance = &Inheritance{RequestIDs: map[uint64]bool{}}
	for _, record := range c.Journal.TakeRecords(journal.KindRequest) {
		slot := record.GetBuffer()
		header := getHeader(slot)
		// The reply to an interrupt has no effect, and fails with ENOENT unless the kernel waits for the request's own.
		if header.Unique == 0 || header.Opcode == opcodeInterrupt || c.writeMessage(fuse.OutHeader{Unique: header.Unique | interruptBit}) != nil {
			c.freeSlots = append(c.freeSlots, slot)
			continue
		}
		inheritance.RequestIDs[header.Unique] = true
		isComplete := header.Length <= smallMessageBytes || *slot.Counter == journal.RequestStoredWhole
		if isComplete && (*slot.Counter != journal.RequestStarted || isRepeatable(header)) {
			inheritance.repeated = append(inheritance.repeated, slot)
			continue
		}
		inheritance.failed = append(inheritance.failed, slot)
		if handleID := findWrittenHandle(header); handleID != 0 {
			lost := &LostWrite{HandleID: handleID}
			if inheritance.LostWrites = append(inheritance.LostWrites, lost); header.Opcode == opcodeWrite {
				lost.Write = (*fuse.WriteIn)(unsafe.Pointer(header))
			}
		}
	}
	return inheritance, nil
}

// repeatInit gives go-fuse the settings that the kernel has negotiated with the earlier process.
func (c *Channel) repeatInit() error {
	descriptors := []unix.PollFd{{Fd: int32(c.device)}}
	if _, _ = unix.Poll(descriptors, 0); descriptors[0].Revents&unix.POLLERR != 0 {
		return ErrUnmounted
	}
	decoder := c.Journal.PeekRecord(journal.KindInit)
	if decoder == nil {
		return errors.New("the journal has no INIT request")
	}
	var request []byte
	decoder.CodeBytes(&request)
	decoder.CodeFlags(&c.options.EnableAcl)
	reply := make([]byte, smallMessageBytes)
	if _, status := c.protocol.HandleRequest([][]byte{request}, [][]byte{reply}); !status.Ok() {
		return fmt.Errorf("repeat the INIT request: %s", status)
	}
	c.recordCapabilities(reply)
	return nil
}

// ErrUnmounted is the error of Inherit for a connection that has ended.
var ErrUnmounted = errors.New("the file system is no longer mounted")

// Resume answers the inherited requests, and serves the connection. It admits only queries and WRITEs until Unpause.
func (c *Channel) Resume(inheritance *Inheritance) {
	c.gate.setLevel(gateHoldsChanges)
	for _, lost := range inheritance.LostWrites {
		if lost.IsSkipped {
			c.logReplyError(opcodeWrite, c.writeMessage(fuse.OutHeader{Unique: lost.Write.Unique}, getBytes(&fuse.WriteOut{Size: lost.Write.Size})))
		}
	}
	for _, slot := range inheritance.failed {
		c.logReplyError(getHeader(slot).Opcode, c.writeMessage(fuse.OutHeader{Unique: getHeader(slot).Unique, Status: -int32(fuse.EIO)}))
	}
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	c.freeSlots = append(c.freeSlots, inheritance.failed...)
	c.readerCount += len(inheritance.repeated) + 1
	c.availableCount.Add(int32(len(inheritance.repeated) + 1))
	c.gate.activeCount.Add(int32(len(inheritance.repeated)))
	for _, slot := range inheritance.repeated {
		// If the caller has had a signal, the kernel sends its INTERRUPT again. Otherwise this fails.
		_ = c.writeMessage(fuse.OutHeader{Unique: getHeader(slot).Unique | interruptBit, Status: -int32(fuse.EAGAIN)})
		go c.runReader(slot, slot.Data[:getHeader(slot).Length])
	}
	go c.runReader(c.takeSlotLocked(), nil)
	go c.runWatchdog()
}
