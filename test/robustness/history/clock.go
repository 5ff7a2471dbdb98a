package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sampleInterval = 100 * time.Millisecond
	sampleTimeout  = time.Second
	// driftDivisor bounds the drift between two machines' clocks at 200 parts per million.
	driftDivisor = 5000
	// A time request is the sender's time. The response appends the server's.
	timestampSize = 8
)

// Clock bounds the time of a reference clock, which no step of a wall clock affects. The zero value uses this machine's
// monotonic clock as the reference, which all of its processes share.
type Clock struct{ sample atomic.Pointer[clockSample] }

// clockSample states that the reference clock showed referenceTime between the local times sendTime and receiveTime.
type clockSample struct{ sendTime, referenceTime, receiveTime time.Duration }

func (s *clockSample) getBounds(localTime time.Duration) (earliest, latest time.Duration) {
	drift := (localTime - s.sendTime) / driftDivisor
	return s.referenceTime + localTime - s.receiveTime - drift, s.referenceTime + localTime - s.sendTime + drift
}

func readLocalTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// GetBounds returns an interval that contains the present reference time.
func (c *Clock) GetBounds() (earliest, latest time.Duration) {
	sample := c.sample.Load()
	localTime := readLocalTime()
	if sample == nil {
		return localTime, localTime
	}
	return sample.getBounds(localTime)
}

// ServeClock makes this machine's clock the reference for DialClock, until connection is closed.
func ServeClock(connection net.PacketConn) error {
	request := make([]byte, timestampSize)
	for {
		_, sender, err := connection.ReadFrom(request)
		if err != nil {
			return err
		}
		_, _ = connection.WriteTo(binary.BigEndian.AppendUint64(request, uint64(readLocalTime())), sender) // the sender repeats its request
	}
}

// DialClock returns a clock that follows the ServeClock at a UDP address until ctx ends. Its bounds widen while the
// server is unreachable.
func DialClock(ctx context.Context, address string) (*Clock, error) {
	connection, err := net.Dial("udp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	clock := new(Clock)
	if err := clock.takeSample(connection); err != nil {
		return nil, fmt.Errorf("read the reference clock at %s: %w", address, err)
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
			_ = clock.takeSample(connection) // the previous sample stays valid
		}
	}()
	return clock, nil
}

func (c *Clock) takeSample(connection net.Conn) error {
	if err := connection.SetDeadline(time.Now().Add(sampleTimeout)); err != nil {
		return err
	}
	sendTime := readLocalTime()
	if err := binary.Write(connection, binary.BigEndian, sendTime); err != nil {
		return err
	}
	var response struct{ SendTime, ReferenceTime time.Duration }
	for response.SendTime != sendTime {
		if err := binary.Read(connection, binary.BigEndian, &response); err != nil {
			return err
		}
	}
	sample := &clockSample{sendTime: sendTime, referenceTime: response.ReferenceTime, receiveTime: readLocalTime()}
	if earliest, latest := c.GetBounds(); c.sample.Load() == nil || sample.receiveTime-sendTime < latest-earliest {
		c.sample.Store(sample)
	}
	return nil
}
