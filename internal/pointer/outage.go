package pointer

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const outageRetryInterval = 100 * time.Millisecond

// OutagePolicy says whether a change waits for the end of an outage of the ring or of the holders.
type OutagePolicy uint8

// The outage policies.
const (
	// FailInOutage fails the change once the outage is known.
	FailInOutage OutagePolicy = iota
	// WaitInRecentOutage waits until the context ends, or the ring's outage is older than the peer's timeout.
	WaitInRecentOutage
	// WaitInAnyOutage waits until the context ends. It is for data that the caller cannot send again.
	WaitInAnyOutage
)

// OutagePolicyKey is the context key of an OutagePolicy. The default is FailInOutage.
type OutagePolicyKey struct{}

// GetOutagePolicy returns the policy of ctx.
func GetOutagePolicy(ctx context.Context) OutagePolicy {
	policy, _ := ctx.Value(OutagePolicyKey{}).(OutagePolicy)
	return policy
}

// WaitToRetry returns nil, after a delay, if err states that an attempt had no effect and the policy of ctx is to repeat
// it. Otherwise it returns the error of the call. err is not nil.
func WaitToRetry(ctx context.Context, err error) error {
	if kind := errkind.Of(err); kind != errkind.Unavailable && kind != errkind.Overloaded || GetOutagePolicy(ctx) == FailInOutage {
		return err
	}
	if !goroutine.Sleep(ctx, outageRetryInterval) {
		return errkind.Of(ctx.Err()).Errorf("%w (%w)", err, ctx.Err())
	}
	return nil
}
