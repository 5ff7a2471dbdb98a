package rpc

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/blockbuffer"
)

// ResponseScope is the memory of the response to one call of a Bulk method.
type ResponseScope struct {
	blockbuffer.Scope
	buffer *blockbuffer.Buffer
}

// GetBuffer returns the Buffer that the response's bytes and string fields alias. It is nil unless that is pooled.
func (s *ResponseScope) GetBuffer() *blockbuffer.Buffer {
	if s == nil {
		return nil
	}
	return s.buffer
}

type (
	responseScopeKey struct{}
	handlerStateKey  struct{}
)

// handlerState is in the context of a handler of a Bulk method.
type handlerState struct {
	scope           blockbuffer.Scope
	isInlineAttempt bool
}

// ErrWouldBlock ends an attempt to run a handler inline. See Method.TriesInline.
var ErrWouldBlock = errors.New("the handler would block")

// IsInlineAttempt reports whether the handler that has ctx runs on the connection's reader because of Method.TriesInline.
func IsInlineAttempt(ctx context.Context) bool {
	state, _ := ctx.Value(handlerStateKey{}).(*handlerState)
	return state != nil && state.isInlineAttempt
}

// WithResponseScope returns a context for one call of a Bulk method, whose response is valid until scope is closed.
// With a nil scope it is valid forever.
func WithResponseScope(ctx context.Context, scope *ResponseScope) context.Context {
	return context.WithValue(ctx, responseScopeKey{}, scope)
}

// getResponseScope returns nil if the response must be valid forever.
func getResponseScope(ctx context.Context, method *Method) *ResponseScope {
	if !method.Bulk {
		return nil
	}
	scope, _ := ctx.Value(responseScopeKey{}).(*ResponseScope)
	return scope
}

// GetHandlerScope returns a scope that ends once the transport has encoded the response of the Bulk handler that has ctx.
// It is nil if the transport has none.
func GetHandlerScope(ctx context.Context) *blockbuffer.Scope {
	if state, isSet := ctx.Value(handlerStateKey{}).(*handlerState); isSet {
		return &state.scope
	}
	return nil
}
