package namespace_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestManyWritersReplaceASlowBatcher(t *testing.T) {
	const commitDelay = 2500 * time.Millisecond
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.batcherRing.delay.Store(int64(commitDelay))
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:5], 8), "late")
		duration := time.Since(startTime)
		testenv.ExpectFailure(t, "slow-batcher-is-not-replaced", time.Second, func(context.Context) error {
			if duration >= commitDelay {
				return fmt.Errorf("40 creates took %s on the fake clock, with a batcher whose commits take %s", duration, commitDelay)
			}
			return nil
		})
	})
}
