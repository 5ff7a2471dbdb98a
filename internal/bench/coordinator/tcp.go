package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	// TCPSourceCount is the number of successors from which MeasureTCP receives.
	TCPSourceCount = 8
	tcpBufferSize  = 256 << 10
)

// getTCPPayload returns random bytes, in case a tunnel compresses.
var getTCPPayload = sync.OnceValue(func() []byte {
	payload := make([]byte, tcpBufferSize)
	rand.Read(payload)
	return payload
})

// serveBytes reads a byte count, and sends as many bytes.
func serveBytes(c *connection) {
	var remaining int64
	for err := c.decoder.Decode(&remaining); remaining > 0 && err == nil; remaining -= tcpBufferSize {
		_, err = c.Write(getTCPPayload()[:min(remaining, tcpBufferSize)])
	}
}

// MeasureTCP returns the time in which this member receives byteCount bytes, in equal parts from its successors, while
// all other members do the same. Connecting is not timed. The caller must reach another barrier before it ends ctx.
func (g *Group) MeasureTCP(ctx context.Context, byteCount int64, timeout time.Duration) (time.Duration, error) {
	var sources [TCPSourceCount]*connection
	var errs [TCPSourceCount]error
	runForSources := func(call func(sourceIndex int) error) {
		var calls sync.WaitGroup
		for sourceIndex := range sources {
			if errs[sourceIndex] == nil {
				calls.Go(func() { errs[sourceIndex] = call(sourceIndex) })
			}
		}
		calls.Wait()
	}
	runForSources(func(sourceIndex int) (err error) {
		sources[sourceIndex], err = g.dialMember(ctx, g.GetSuccessor(1+sourceIndex%max(1, len(g.MemberIndexes)-1)), bytesRequest)
		return err
	})
	if err := g.WaitForMembers(ctx); err != nil {
		return 0, err
	}
	if err := bench.SleepUntil(ctx, g.StartTime); err != nil {
		return 0, err
	}
	runForSources(func(sourceIndex int) error {
		c, remaining := sources[sourceIndex], (byteCount+int64(sourceIndex))/TCPSourceCount
		defer c.Close()
		err := errors.Join(c.SetDeadline(g.StartTime.Add(timeout)), c.send(remaining))
		for buffer := make([]byte, tcpBufferSize); remaining > 0 && err == nil; remaining -= tcpBufferSize {
			_, err = io.ReadFull(c, buffer[:min(remaining, tcpBufferSize)])
		}
		if err != nil {
			return fmt.Errorf("receive from %s: %w", c.RemoteAddr(), err)
		}
		return nil
	})
	return time.Since(g.StartTime), errors.Join(errs[:]...)
}

// GetRoundTrip returns the kernel's minimum round-trip time to the coordinator, or zero if there is none.
func (g *Group) GetRoundTrip() (roundTrip time.Duration) {
	if c := g.connections[0]; c != nil {
		if socket, err := c.Conn.(*net.TCPConn).SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed connection.
				if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
				}
			})
		}
	}
	return roundTrip
}
