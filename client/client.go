// Package client reads and changes a Pumalo tree through the Unix socket of the workstation's peer. It needs no mount.
//
// Paths start at the tree's root. The peer enforces the POSIX permissions of the calling process. Every read sees
// exactly one version, and a call that changes the tree returns only once the change is saved.
//
// Test errors with errors.Is against the Err variables. After any error except ErrOutcomeUnknown, a change that is
// one transaction has not been applied and never will be.
package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/maypok86/otter/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// DefaultSocketPath is the socket of a peer that runs as a system service.
	DefaultSocketPath = mounttable.DefaultSocketPath

	// DefaultTimeout is how long a request waits through a failover or a restart of the peer.
	DefaultTimeout = 30 * time.Second

	reconnectInterval = 50 * time.Millisecond
	maxLastReads      = 100_000
)

// Client is a connection to one peer. It is safe for concurrent use, and reconnects after the peer restarts.
type Client struct {
	connection *rpc.LocalClient
	timeout    time.Duration
	umask      fs.FileMode
	header     localapipb.RequestHeader
	isClosed   atomic.Bool
	// lastReads has what Open last found in the current tree, by getPathKey.
	lastReads *otter.Cache[string, *localapipb.LastRead]
}

// Option configures a Client.
type Option func(*Client)

// WithTimeout replaces DefaultTimeout. It limits each request, so a long transfer fails only if it stalls.
func WithTimeout(timeout time.Duration) Option {
	return func(c *Client) { c.timeout = timeout }
}

// WithUmask clears the bits of umask in the modes that Put and Mkdir take. As on a local disk, it does not apply in a directory
// that has a default ACL.
func WithUmask(umask fs.FileMode) Option {
	return func(c *Client) { c.umask = umask.Perm() }
}

// WithPathCondition makes each call on path, or below it, fail with ErrStale unless path names the file or directory with
// inodeNumber in the current tree. Use it for paths that derive from a working directory, whose name can be outdated.
func WithPathCondition(path string, inodeNumber uint64) Option {
	return func(c *Client) {
		c.header.PathConditions = append(c.header.PathConditions, &localapipb.PathCondition{Path: []byte(path), InodeNumber: inodeNumber})
	}
}

// Dial connects to the peer at socketPath. It fails at once with ErrNoPeer if none listens there.
func Dial(ctx context.Context, socketPath string, options ...Option) (*Client, error) {
	c := &Client{timeout: DefaultTimeout, lastReads: otter.Must(&otter.Options[string, *localapipb.LastRead]{MaximumSize: maxLastReads})}
	for _, option := range options {
		option(c)
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	var err error
	if c.connection, err = rpc.DialLocal(ctx, socketPath); err != nil {
		if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
			err = errno
		}
		return nil, errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath, err)
	}
	return c, nil
}

// Close ends the connection, and with it every open file and unfinished upload.
func (c *Client) Close() error {
	if c.isClosed.Swap(true) {
		return nil
	}
	return c.connection.Close()
}

// callOnce sends request with the client's header, and without a timeout.
func (c *Client) callOnce(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	if len(c.header.PathConditions) > 0 {
		header, _ := c.header.MarshalVT() // bytes and integers always encode
		request.(proto.Message).ProtoReflect().SetUnknown(header)
	}
	err := c.connection.Call(ctx, method, request, response)
	// A peer has all of its handlers before it listens, so repeating the request is useless. Only the text identifies that reply.
	if errkind.Of(err) == errkind.Unavailable && strings.Contains(err.Error(), "no handler is registered for method ID") {
		return errkind.Unsupported.Errorf("the peer runs an earlier release, which lacks this command or option (%s); upgrade and restart it", method.Name)
	}
	return err
}

// callRead sends a request that changes nothing. It is repeated if the connection is lost.
func (c *Client) callRead(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	return c.call(ctx, method, request, response, true)
}

// callWrite sends a request that must take effect at most once. It is repeated only if it was not delivered.
func (c *Client) callWrite(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	return c.call(ctx, method, request, response, false)
}

// callWithoutTimeout sends a request that changes nothing in the tree and whose duration depends on the tree's size.
func (c *Client) callWithoutTimeout(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	return classifyCallError(ctx, c.callOnce(ctx, method, request, response), true)
}

// call sends a request within the timeout, and waits through a restart of the peer.
func (c *Client) call(ctx context.Context, method *rpc.Method, request, response rpc.Message, isReadOnly bool) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for !c.isClosed.Load() {
		err := classifyCallError(ctx, c.callOnce(ctx, method, request, response), isReadOnly)
		if !errors.Is(err, rpc.ErrTransport) || errkind.Of(err) != errkind.Unavailable {
			return err
		}
		if !goroutine.Sleep(ctx, reconnectInterval) {
			return err
		}
	}
	return fmt.Errorf("the client is closed: %w", fs.ErrClosed)
}

// classifyCallError gives an unanswered request the kind that states its effect.
func classifyCallError(ctx context.Context, err error, isReadOnly bool) error {
	kind := errkind.Of(err)
	switch {
	case isReadOnly && kind == errkind.OutcomeUnknown && errors.Is(ctx.Err(), context.Canceled):
		return errkind.Canceled.Errorf("%w", context.Canceled)
	case isReadOnly && kind == errkind.OutcomeUnknown:
		return errkind.Unavailable.Errorf("the peer did not answer: %w", err)
	case kind == errkind.Canceled && ctx.Err() == nil:
		return errkind.Unavailable.Errorf("the peer canceled the request: %w", err)
	case err != nil:
		return peerError{err}
	}
	return nil
}

// handle is state in the peer that lasts until it is closed or its connection ends.
type handle struct {
	number uint64
	client *Client
}

// openHandle sends a request that changes nothing in the tree and whose response names a handle. After an error the
// caller must not read response.
func (c *Client) openHandle(ctx context.Context, method *rpc.Method, request rpc.Message, response interface {
	rpc.Message
	GetHandle() uint64
}) (*handle, error) {
	// A canceled request would drop the reply, and leave its handle open until the connection ends.
	if ctx.Err() != nil {
		return nil, errkind.NewContextError(ctx, "send the request")
	}
	result := make(chan error)
	go func() {
		err := c.callRead(context.WithoutCancel(ctx), method, request, response)
		select {
		case result <- err:
		case <-ctx.Done():
			(&handle{number: response.GetHandle(), client: c}).close(ctx)
		}
	}()
	select {
	case err := <-result:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, errkind.NewContextError(ctx, "wait for the peer")
	}
	return &handle{number: response.GetHandle(), client: c}, nil
}

// call sends a request once, since a lost connection ends the handle. isReadOnly states that it changes nothing in
// the tree.
func (h *handle) call(ctx context.Context, method *rpc.Method, request, response rpc.Message, isReadOnly bool) error {
	ctx, cancel := context.WithTimeout(ctx, h.client.timeout)
	defer cancel()
	return classifyCallError(ctx, h.client.callOnce(ctx, method, request, response), isReadOnly)
}

// close releases the handle, also after ctx is canceled. On a failure the end of the connection releases it.
func (h *handle) close(ctx context.Context) {
	if h.number == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = h.client.callOnce(ctx, localapipb.CloseMethod, &localapipb.CloseRequest{Handle: h.number}, &localapipb.Empty{})
}

// maxReopenCount bounds how often an operation without progress starts again on a new handle.
const maxReopenCount = 3

// isHandleLost reports whether a request has had no effect because the connection of its handle has ended.
func isHandleLost(err error) bool {
	return errors.Is(err, rpc.ErrTransport) && errors.Is(err, errkind.Unavailable) && !errors.Is(err, context.DeadlineExceeded) ||
		localapipb.IsClosedHandleError(err)
}
