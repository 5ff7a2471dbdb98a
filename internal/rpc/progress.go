package rpc

import (
	"context"
	"sync"
	"time"
)

const (
	// DeliveryReportSize is the size in bytes above which the arrival of a request is reported to its ProgressObserver.
	DeliveryReportSize = 32 << 10

	// TransferReportInterval is the least time between two reports that a request is still arriving.
	TransferReportInterval = 10 * time.Millisecond

	// queueReportInterval is the period of the reports of ReportWhileQueued.
	queueReportInterval = 300 * time.Millisecond
)

// ProgressObserver learns that a call of a Bulk method is advancing: its request is arriving at the server, its handler
// waits in a queue that is being served, or its response is arriving. Other traffic of the server is not reported,
// because the server's disk may hang. The methods must not block, and may be called after the call has returned.
type ProgressObserver interface {
	RecordProgress()
	// RecordDelivery reports that the server has read all of a request of more than DeliveryReportSize bytes. A server
	// of an earlier release does not say so.
	RecordDelivery()
}

type (
	observerKey struct{}
	reporterKey struct{}
)

// WithProgressObserver returns a context for one call, whose progress the transport reports to observer.
func WithProgressObserver(ctx context.Context, observer ProgressObserver) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

// GetProgressObserver returns the observer that a transport must notify for a call of method, or nil.
func GetProgressObserver(ctx context.Context, method *Method) ProgressObserver {
	if !method.Bulk {
		return nil
	}
	observer, _ := ctx.Value(observerKey{}).(ProgressObserver)
	return observer
}

// WithProgressReporter returns the context of a handler whose caller has an observer. report notifies that observer.
func WithProgressReporter(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, reporterKey{}, report)
}

// ReportProgress reports progress once to the caller of the handler that has ctx, if that has an observer.
func ReportProgress(ctx context.Context) {
	if report, isObserved := ctx.Value(reporterKey{}).(func()); isObserved {
		report()
	}
}

// ReportWhileQueued reports progress to the caller of the handler that has ctx, at intervals until stop is called.
// It omits a report unless isAdvancing returns true, which means that requests ahead of this one are being served.
func ReportWhileQueued(ctx context.Context, isAdvancing func() bool) (stop func()) {
	report, isObserved := ctx.Value(reporterKey{}).(func())
	if !isObserved {
		return func() {}
	}
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(queueReportInterval, func() {
		if isAdvancing() {
			report()
		}
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Reset(queueReportInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
