package simnet

import (
	"slices"

	"github.com/pumalo/pumalo/internal/rpc"
)

// pongMethod names the reports of progress in Traffic.
var pongMethod = &rpc.Method{Name: "rpc.Pong", Bulk: true}

// observedCall is a call that has an rpc.ProgressObserver.
type observedCall struct {
	rpc.ProgressObserver
	target   *Endpoint
	sequence uint64
}

func (e *Endpoint) sendPong(dialer *Endpoint, deliver func()) {
	e.network.transmit(e, dialer, message{method: pongMethod, isResponse: true, deliver: deliver, drop: func() {}})
}

// beginObservedCall returns the function that reports an arriving part of the response. Once the call has ended, that is
// progress of the next call to target, which is queued behind it.
func (e *Endpoint) beginObservedCall(target *Endpoint, observer rpc.ProgressObserver) (recordResponsePart, endCall func()) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.observedCallCount++
	own := &observedCall{observer, target, e.observedCallCount}
	e.observedCalls = append(e.observedCalls, own)
	recordResponsePart = func() {
		var next *observedCall
		e.network.mutex.Lock()
		if index := slices.IndexFunc(e.observedCalls, func(call *observedCall) bool { return call.target == target && call.sequence >= own.sequence }); index >= 0 {
			next = e.observedCalls[index]
		}
		e.network.mutex.Unlock()
		if next != nil {
			next.RecordProgress()
		}
	}
	return recordResponsePart, func() {
		e.network.mutex.Lock()
		defer e.network.mutex.Unlock()
		e.observedCalls = slices.DeleteFunc(e.observedCalls, func(call *observedCall) bool { return call == own })
	}
}
