package main

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

// simulatorProcess runs the network and the faults, and is never suspended.
const simulatorProcess = 0

var errSilent = errors.New("connection timed out")

// transport is a process's endpoint. It moves goroutines between that process and the network, so that messages in
// flight arrive when their sender is suspended, and wait when their receiver is.
type transport struct {
	*simnet.Endpoint
	cluster   *cluster
	processID int
}

func (t *transport) Register(method *rpc.Method, handler rpc.Handler) {
	t.Endpoint.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		if t.cluster.onNeighborRequest != nil && method == replicationpb.FetchMethod && isNeighborRequest(request) {
			if responseDelay := t.cluster.onNeighborRequest(t.cluster.findMachine(t.Address())); responseDelay > 0 {
				defer time.Sleep(responseDelay)
			}
		}
		defer scheduler.enterProcess(scheduler.enterProcess(t.processID))
		trace.counts["messages"]++
		trace.recordf(messageLevel, "%s -> %s %s, %d bytes, checksum %08x", caller.Name, t.Address(), method.Name, len(request), crc32.ChecksumIEEE(request))
		return handler(ctx, caller, request)
	})
}

func isNeighborRequest(encoded []byte) bool {
	var request replicationpb.FetchRequest
	return request.UnmarshalVT(encoded) == nil && replicationpb.FetchMode(request.Mode) == replicationpb.ModeNeighbor
}

func (t *transport) Send(address string, method *rpc.Method, request rpc.Message) error {
	defer scheduler.enterProcess(scheduler.enterProcess(simulatorProcess))
	return t.Endpoint.Send(address, method, request)
}

// processObserver runs an observer in the process that made the call.
type processObserver struct {
	observer  rpc.ProgressObserver
	processID int
}

func (o processObserver) RecordProgress() {
	defer scheduler.enterProcess(scheduler.enterProcess(o.processID))
	o.observer.RecordProgress()
}

func (o processObserver) RecordDelivery() {
	defer scheduler.enterProcess(scheduler.enterProcess(o.processID))
	o.observer.RecordDelivery()
}

// Call fails once its target has been paused for rpc.SilenceTimeout, as a call over TLS does.
func (t *transport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	defer scheduler.enterProcess(scheduler.enterProcess(simulatorProcess))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if observer := rpc.GetProgressObserver(ctx, method); observer != nil {
		ctx = rpc.WithProgressObserver(ctx, processObserver{observer, t.processID})
	}
	var watchdog *time.Timer
	watchdog = time.AfterFunc(rpc.SilenceTimeout, func() {
		if target := t.cluster.findMachine(address); target != nil && target.getPausedDuration() >= rpc.SilenceTimeout {
			cancel(errSilent)
		} else if ctx.Err() == nil {
			watchdog.Reset(rpc.SilenceTimeout / 4)
		}
	})
	defer watchdog.Stop()
	err := t.Endpoint.Call(ctx, address, method, request, response)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return rpc.NewCallError(method, address, true, errSilent)
	}
	return err
}
