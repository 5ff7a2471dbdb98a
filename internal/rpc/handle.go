package rpc

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
)

// ErrTransport marks an error of the network or connection, as opposed to one that a handler returned.
var ErrTransport = errors.New("transport failure")

// Registry is the serving half of a Transport.
type Registry interface {
	Register(method *Method, handler Handler)
}

// Handle registers a typed handler for method.
func Handle[Request any, RequestPointer interface {
	*Request
	Message
}, Response Message](registry Registry, method *Method, handle func(context.Context, *Caller, RequestPointer) (Response, error)) {
	registry.Register(method, func(ctx context.Context, caller *Caller, data []byte) (Message, error) {
		request := RequestPointer(new(Request))
		if err := Decode(method, data, request); err != nil {
			return nil, err
		}
		return handle(ctx, caller, request)
	})
}

// Decode decodes a request or response of method. A bulk message takes ownership of data.
func Decode(method *Method, data []byte, message Message) error {
	var err error
	if method.Bulk {
		err = message.UnmarshalVTUnsafe(data)
	} else {
		err = message.UnmarshalVT(data)
	}
	if err != nil {
		return errkind.Invalid.Errorf("decode %s message: %w", method.Name, err)
	}
	return nil
}
