// Package localapi serves the programs of one workstation on the peer's Unix socket. It takes each caller's
// credentials from the socket and enforces their POSIX permissions.
//
// Each file adds its methods by calling addMethod from its init function.
package localapi

import (
	"context"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxReplyMargin is the most that a handler's deadline precedes its caller's.
const maxReplyMargin = time.Second

// Server holds what the handlers share.
type Server struct {
	Config
	handles       handleTable
	batchBudget   batchBudget
	sourceRecords sourceRecordStore
	stager        *bulk.Stager
}

var registrations []func(*Server, rpc.Registry)

// addMethod makes every Server answer method with handle, a method expression such as (*Server).handleStat.
// It must be called from an init function.
func addMethod[Request any, RequestPointer interface {
	*Request
	rpc.Message
}, Response rpc.Message](method *rpc.Method, handle func(*Server, context.Context, *rpc.Caller, RequestPointer) (Response, error)) {
	registrations = append(registrations, func(server *Server, registry rpc.Registry) {
		rpc.Handle(registry, method, func(ctx context.Context, caller *rpc.Caller, request RequestPointer) (response Response, err error) {
			defer server.recoverPanic(&err)
			// A handler gives up before its caller does. The caller then learns the cause and whether anything
			// changed, where its own timeout could only report an unknown outcome.
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
				var cancel context.CancelFunc
				ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/5, maxReplyMargin)))
				defer cancel()
			}
			if ctx, err = addRequestHeader(ctx, request); err != nil {
				return response, err
			}
			return handle(server, ctx, caller, request)
		})
	})
}

// recoverPanic, when deferred, keeps one user's request from ending the peer and its mount.
func (s *Server) recoverPanic(err *error) {
	if cause := recover(); cause != nil {
		s.Logger.Error("a local request panicked", "panic", cause, "stack", string(debug.Stack()))
		*err = errkind.OutcomeUnknown.Errorf("internal error in the peer: %v", cause)
	}
}

// Register installs every method on registry, which the peer's rpc.LocalServer serves.
func Register(registry rpc.Registry, config Config) *Server {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	server := &Server{Config: config, sourceRecords: sourceRecordStore{directory: config.SourceRecordDirectory, clusterID: config.ClusterID}}
	server.stager = bulk.NewStager(config.Namespace)
	for _, register := range registrations {
		register(server, registry)
	}
	return server
}

// Close waits until every handle is released. The registry must be closed first, which ends its connections.
func (s *Server) Close() error {
	s.stager.Close()
	s.handles.watchers.Wait()
	return nil
}
