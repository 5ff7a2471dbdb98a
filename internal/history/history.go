// Package history reads and restores earlier states of the tree. It resolves a WHEN to a commit index, keeps named
// snapshots, and lists, compares and restores the versions of a path. docs/history.md describes the behavior.
package history

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// majorityTimeout is how long a read that can also be answered without a ring majority waits for one.
const majorityTimeout = 2 * time.Second

// Config holds the dependencies of a History.
type Config struct {
	Namespace *namespace.Namespace
}

// History has no state of its own, and is safe for concurrent use.
type History struct {
	namespace *namespace.Namespace
	tree      *tree.Tree
}

// New returns the History of a namespace.
func New(config Config) *History {
	return &History{namespace: config.Namespace, tree: config.Namespace.Tree}
}

// tryWithMajority runs a linearizable read, and reports false if the ring has no reachable majority. It leaves half
// of the time until the deadline of ctx for a fallback.
func tryWithMajority(ctx context.Context, read func(context.Context) error) (hasMajority bool, err error) {
	timeout := majorityTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = read(ctx); errkind.Of(err) == errkind.Unavailable {
		return false, nil
	}
	return true, err
}
