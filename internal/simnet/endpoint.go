package simnet

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

var (
	errClosed  = errors.New("endpoint is closed")
	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
	errSilent  = errors.New("connection timed out")
)

// Traffic counts messages and their bytes, frame headers included.
type Traffic struct {
	SentBytes, ReceivedBytes, SentMessages uint64
	// DialCount is the number of connections that requests have opened since EnableLinkRates. Only GetTrafficByMethod sets it.
	DialCount uint64
}

// Endpoint is one node's rpc.Transport.
type Endpoint struct {
	rpc.Mux

	network     *Network
	address     string
	caller      *rpc.Caller
	lifetime    context.Context
	endLifetime context.CancelFunc

	// Guarded by network.mutex.
	extraDelay        time.Duration
	isIsolated        bool
	traffic           map[string]*Traffic // by method name
	links             endpointLinks
	receiveTimes      map[string]time.Time // of the last response, by address
	observedCalls     []*observedCall      // in flight, oldest first
	observedCallCount uint64
}

var _ rpc.Transport = (*Endpoint)(nil)

// Address implements rpc.Transport.
func (e *Endpoint) Address() string { return e.address }

// Close acts like a killed process: calls to and from the endpoint fail, and its handlers' contexts are canceled.
func (e *Endpoint) Close() error {
	e.endLifetime()
	return nil
}

func (e *Endpoint) isClosed() bool { return e.lifetime.Err() != nil }

// SetDelay adds extra to the delay of each message that the endpoint sends or receives.
func (e *Endpoint) SetDelay(extra time.Duration) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.extraDelay = extra
}

// SetIsolated sets whether all messages between the endpoint and others are lost.
func (e *Endpoint) SetIsolated(isIsolated bool) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.isIsolated = isIsolated
}

// GetTraffic returns the endpoint's totals over all methods.
func (e *Endpoint) GetTraffic() Traffic {
	var total Traffic
	for _, traffic := range e.GetTrafficByMethod() {
		total.SentBytes += traffic.SentBytes
		total.ReceivedBytes += traffic.ReceivedBytes
		total.SentMessages += traffic.SentMessages
	}
	return total
}

// GetTrafficByMethod returns the endpoint's totals by method name, requests and responses together.
func (e *Endpoint) GetTrafficByMethod() map[string]Traffic {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	result := make(map[string]Traffic, len(e.traffic))
	for name, traffic := range e.traffic {
		result[name] = *traffic
	}
	return result
}

// GetLastReceiveTime implements rpc.Transport.
func (e *Endpoint) GetLastReceiveTime(address string) time.Time {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	return e.receiveTimes[address]
}

func (e *Endpoint) recordArrivalLocked(from *Endpoint, incoming *message, wireBytes int) {
	e.getTrafficLocked(incoming.method.Name).ReceivedBytes += uint64(wireBytes)
	if incoming.isResponse {
		e.receiveTimes[from.address] = time.Now()
	}
}

func (e *Endpoint) getTrafficLocked(methodName string) *Traffic {
	if e.traffic[methodName] == nil {
		e.traffic[methodName] = &Traffic{}
	}
	return e.traffic[methodName]
}

func encodeMessage(message rpc.Message, checkSize func(int) error) ([]byte, error) {
	size := message.SizeVT()
	if err := checkSize(size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err := message.MarshalToSizedBufferVT(data)
	return data, err
}

// prepareRequest encodes request and resolves address. After an error nothing was sent.
func (e *Endpoint) prepareRequest(address string, method *rpc.Method, request rpc.Message) (*Endpoint, []byte, error) {
	if e.isClosed() {
		return nil, nil, rpc.NewCallError(method, address, false, errClosed)
	}
	target, isRefused := e.network.findEndpoint(e, address)
	if isRefused {
		return nil, nil, rpc.NewCallError(method, address, false, errRefused)
	}
	data, err := encodeMessage(request, method.CheckRequestSize)
	return target, data, err
}

// serveRequest runs the handler of methodID and passes its result to respond.
func (e *Endpoint) serveRequest(ctx context.Context, caller *rpc.Caller, methodID uint16, request []byte, respond func([]byte, error)) {
	route, err := e.FindRoute(methodID, caller.Role, len(request))
	if err != nil {
		respond(nil, err)
		return
	}
	runHandler := func() {
		response, err := route.Handler(ctx, caller, request)
		if err != nil || response == nil {
			respond(nil, err)
			return
		}
		respond(encodeMessage(response, route.Method.CheckResponseSize))
	}
	if route.Method.Inline {
		runHandler()
	} else {
		go runHandler()
	}
}

// Send implements rpc.Transport.
func (e *Endpoint) Send(address string, method *rpc.Method, request rpc.Message) error {
	target, data, err := e.prepareRequest(address, method, request)
	if err != nil {
		return err
	}
	e.network.transmit(e, target, message{method: method, size: e.network.getWireSize(data), drop: func() {}, deliver: func() {
		target.serveRequest(target.lifetime, e.caller, method.ID, data, func([]byte, error) {})
	}})
	return nil
}

type callResult struct {
	data       []byte
	handlerErr error
	lossCause  error // the request or the response was lost
}

// Call implements rpc.Transport. A call whose request or response is lost fails after rpc.SilenceTimeout, as it
// does when the TLS transport detects a silent connection.
func (e *Endpoint) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if err := ctx.Err(); err != nil {
		return rpc.NewCallError(method, address, false, err)
	}
	target, data, err := e.prepareRequest(address, method, request)
	if err != nil {
		return err
	}
	results := make(chan callResult, 2) // one result of the exchange, and one of the target's Close
	reportLoss := func() { results <- callResult{lossCause: errSilent} }
	stopWatching := context.AfterFunc(target.lifetime, func() {
		if _, isRefused := e.network.findEndpoint(e, address); isRefused {
			results <- callResult{lossCause: errReset}
		} else {
			reportLoss()
		}
	})
	defer stopWatching()

	// The handler's context ends with the call, except that a cancellation is not observed across a partition.
	handlerContext, cancelHandler := context.WithCancel(target.lifetime)
	deadline, hasDeadline := ctx.Deadline()
	timeout := time.Until(deadline)
	observer, requestSize := rpc.GetProgressObserver(ctx, method), e.network.getWireSize(data)
	var recordProgress, recordResponsePart func()
	if observer != nil {
		var endCall func()
		recordResponsePart, endCall = e.beginObservedCall(target, observer)
		defer endCall()
		recordProgress = observer.RecordProgress
		handlerContext = rpc.WithProgressReporter(handlerContext, func() { target.sendPong(e, recordProgress) })
	}
	e.network.transmit(e, target, message{method: method, size: requestSize, drop: reportLoss, deliverPart: recordProgress, deliver: func() {
		if observer != nil && requestSize > rpc.DeliveryReportSize {
			target.sendPong(e, observer.RecordDelivery)
		}
		requestContext, releaseTimer := handlerContext, func() {}
		if hasDeadline {
			requestContext, releaseTimer = context.WithTimeout(handlerContext, timeout)
		}
		target.serveRequest(requestContext, e.caller, method.ID, data, func(data []byte, err error) {
			releaseTimer()
			if err != nil {
				err = errkind.Of(err).Errorf("%s", err.Error())
			}
			e.network.transmit(target, e, message{method: method, size: e.network.getWireSize(data), isResponse: true, drop: reportLoss,
				deliverPart: recordResponsePart, deliver: func() {
					results <- callResult{data: data, handlerErr: err}
				}})
		})
	}})

	var silence <-chan time.Time
	for {
		var cause error
		select {
		case result := <-results:
			if result.lossCause == nil {
				cancelHandler()
				if result.handlerErr != nil {
					return rpc.ClassifyHandlerError(ctx, method, address, result.handlerErr)
				}
				return rpc.Decode(method, result.data, response)
			}
			if errors.Is(result.lossCause, errSilent) {
				if silence == nil {
					silence = time.After(rpc.SilenceTimeout)
				}
				continue
			}
			cause = result.lossCause
		case <-silence:
			cause = errSilent
		case <-ctx.Done():
			cause = ctx.Err()
		case <-e.lifetime.Done():
			cause = errClosed
		}
		e.network.transmit(e, target, message{method: method, deliver: cancelHandler, drop: func() {
			time.AfterFunc(rpc.SilenceTimeout, cancelHandler)
		}})
		return rpc.NewCallError(method, address, true, cause)
	}
}
