package rpc

import (
	"context"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// Trace splits the latency of one call. It is temporary instrumentation.
type Trace struct {
	// ServerWake is from the server's kernel to its reader, and ServerHandle from there to the response.
	ServerWake, ServerHandle, ServerQueue time.Duration
	// ClientWake is from the client's kernel to the end of the payload, and ClientHandOff from there to the caller.
	ClientSend, ClientQueue, ClientWake, ClientHandOff, Network time.Duration
}

type traceKey struct{}

// WithTrace returns a context whose call fills trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

func encodeTraceTime(d time.Duration) uint32 {
	return uint32(min(max(d/(16*time.Microsecond), 0), 65535))
}
func decodeTraceTime(value uint32) time.Duration {
	return time.Duration(value&65535) * 16 * time.Microsecond
}

type timestampMessage struct {
	header syscall.Cmsghdr
	time   syscall.Timespec
}

func (t *transfer) receiveWithTimestamp(descriptor uintptr) (size uintptr, errno syscall.Errno) {
	t.vector = syscall.Iovec{Base: unsafe.SliceData(t.data), Len: uint64(len(t.data))}
	t.message = syscall.Msghdr{Iov: &t.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&t.control)), Controllen: uint64(unsafe.Sizeof(t.control))}
	size, _, errno = syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&t.message)), 0)
	if t.vector.Base = nil; errno == 0 && t.message.Controllen > 0 {
		t.kernelTime = t.control.time.Nano()
	}
	return size, errno
}

// linkQueue models the uplink as one FIFO.
type linkQueue struct {
	mutex   sync.Mutex
	endTime time.Time
	turn    sync.Mutex
}

var uplink linkQueue

var paceRate, _ = strconv.ParseFloat(os.Getenv("PUMALO_PACE_RATE"), 64)

func (l *linkQueue) addBytes(size int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, rate := time.Now(), 62.5e6
	if paceRate > 0 {
		rate = paceRate
	}
	backlog := max(l.endTime.Sub(now), 0)
	l.endTime = now.Add(backlog + time.Duration(float64(size)/rate*1e9))
	return backlog
}

func (s *stream) writePaced(data []byte) error {
	for len(data) > 0 {
		uplink.turn.Lock()
		if backlog := uplink.addBytes(0); backlog > 1500*time.Microsecond {
			time.Sleep(backlog - 1000*time.Microsecond)
		}
		size := min(len(data), 59000)
		uplink.addBytes(size)
		uplink.turn.Unlock()
		if err := s.writeWireBytes(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}
