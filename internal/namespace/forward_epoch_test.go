package namespace_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/version"
)

func TestContendedOperationsSucceedWhileTheEpochAdvances(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", namespace.NewNode{Kind: version.KindDirectory})
		var writers, advancer errgroup.Group
		ctx, cancel := context.WithCancel(t.Context())
		advancer.Go(func() error { // A purge advances the epoch twice in a row.
			for ring := cluster.Namespaces[0].Tree.Ring; goroutine.Sleep(ctx, 20*time.Millisecond); {
				for range 2 {
					if _, err := ring.AdvanceEpoch(t.Context(), ring.GetEpoch()); err != nil {
						return err
					}
				}
			}
			return nil
		})
		for writer := range 8 {
			writers.Go(func() (err error) {
				for index := 0; index < 40 && err == nil; index++ {
					entry := namespace.Entry{Directory: directory.Identity, Name: fmt.Sprint(writer, ".", index)}
					_, err = cluster.Namespaces[writer%4].Create(ctx, &namespace.Credentials{}, entry, namespace.NewNode{Kind: version.KindDirectory})
				}
				return err
			})
		}
		err := writers.Wait()
		cancel()
		require.NoError(t, advancer.Wait())
		require.NoError(t, err)
	})
}
