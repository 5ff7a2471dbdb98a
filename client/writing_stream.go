package client

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// runWritingStream opens a stream that changes the tree, and so is never opened again, and visits all of its events.
func (c *Client) runWritingStream(ctx context.Context, method *rpc.Method, request rpc.Message, visit func(*localapipb.StreamEvent)) (*localapipb.Stream, error) {
	stream := &localapipb.Stream{}
	opened, err := c.openHandle(ctx, method, request, stream)
	if err != nil {
		return nil, err
	}
	defer opened.close(ctx)
	for isLast := false; err == nil && !isLast; {
		var page localapipb.StreamPage
		err = opened.call(ctx, localapipb.ReadStreamMethod, stream, &page, false)
		for _, event := range page.Events {
			visit(event)
		}
		isLast = page.IsLast
	}
	// The peer works between two reads, so even one that was never delivered leaves the outcome open.
	if errors.Is(err, rpc.ErrTransport) || localapipb.IsClosedHandleError(err) || (err != nil && ctx.Err() != nil) {
		err = errkind.OutcomeUnknown.Errorf("%w", err)
	}
	return stream, err
}
