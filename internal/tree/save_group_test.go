package tree_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestFrequentOverwritesShareRequests(t *testing.T) {
	const fileCount, roundCount, interval = 6, 30, 30 * time.Millisecond
	for formatLevel, isSteered := range map[int32]bool{3: false, 4: true} {
		t.Run(fmt.Sprint("level ", formatLevel), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var level atomic.Int32
				level.Store(formatLevel)
				c := namespacetest.Start(t, namespacetest.Options{PeerCount: 12, FormatLevel: &level})
				ctx, writer, credentials := t.Context(), c.Namespaces[0], &namespace.Credentials{}
				time.Sleep(time.Minute) // The buckets settle.
				writer.Tree.GetGroupInterval = func() time.Duration { return interval }
				files := make([]tree.Node, fileCount)
				overwriteAll := func(round int) {
					var saves sync.WaitGroup
					for index, file := range files {
						saves.Go(func() {
							time.Sleep(time.Duration(index) * time.Millisecond)
							var err error
							files[index], err = writer.Save(ctx, credentials, namespace.SaveRequest{Replaces: file, Content: version.NewInlineContent(fmt.Append(nil, index, round))})
							assert.NoError(t, err)
						})
					}
					saves.Wait()
				}
				for index := range files {
					var err error
					files[index], err = writer.Create(ctx, credentials, namespace.Entry{Directory: id.RootIdentity, Name: fmt.Sprint(index)}, namespace.NewNode{Kind: version.KindFile})
					require.NoError(t, err)
				}
				for round := range roundCount {
					overwriteAll(-round)
				}

				countRequests := func(method string) uint64 {
					return writer.Transport.(*simnet.Endpoint).GetTrafficByMethod()[method].SentMessages
				}
				storeCount, commitCount := countRequests("replication.Store"), countRequests("ring.Commit")
				for round := range roundCount {
					overwriteAll(round)
				}
				storeCount, commitCount = countRequests("replication.Store")-storeCount, countRequests("ring.Commit")-commitCount
				assert.Equal(t, isSteered, storeCount < fileCount*roundCount, "%d stores", storeCount)
				if isSteered {
					assert.Less(t, commitCount, uint64(fileCount*roundCount/3))
				}
				for index, file := range files {
					require.NoError(t, c.Namespaces[1].Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
						node, err := snapshot.Load(ctx, file.Identity)
						if err == nil && node.Pointer.Version == file.Pointer.Version {
							assert.True(t, node.Root.Content.Equal(version.NewInlineContent(fmt.Append(nil, index, roundCount-1))))
						}
						files[index] = node
						return err
					}))
					require.Equal(t, file.Pointer.Version, files[index].Pointer.Version)
					require.True(t, isSteered || file.Root.Nonce == 0, "an earlier release cannot read a nonce")
				}
			})
		})
	}
}

func TestOnlyConcurrentOverwritesThatQueueAreGrouped(t *testing.T) {
	const saveCount, fileCount, saveInterval = 240, 24, 16 * time.Millisecond
	for name, test := range map[string]struct {
		initialDelay, laterDelay time.Duration
		isSequential, isGrouped  bool
	}{
		"queue":       {initialDelay: time.Millisecond, laterDelay: 15 * time.Millisecond, isGrouped: true},
		"long path":   {initialDelay: 15 * time.Millisecond, laterDelay: 15 * time.Millisecond},
		"lone writer": {initialDelay: time.Millisecond, laterDelay: 15 * time.Millisecond, isSequential: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := namespacetest.Start(t, namespacetest.Options{PeerCount: 12})
				ctx, writer, credentials := t.Context(), c.Namespaces[0], &namespace.Credentials{}
				time.Sleep(time.Minute) // The buckets settle.
				files := make(chan tree.Node, fileCount)
				for index := range fileCount {
					file, err := writer.Create(ctx, credentials, namespace.Entry{Directory: id.RootIdentity, Name: fmt.Sprint(index)}, namespace.NewNode{Kind: version.KindFile})
					require.NoError(t, err)
					files <- file
				}
				// runSaves returns the store requests for each save.
				runSaves := func(delay time.Duration) float64 {
					c.Network.SetConditions(simnet.Conditions{MinimumDelay: delay, MaximumDelay: delay})
					endpoint := writer.Transport.(*simnet.Endpoint)
					storeCount := endpoint.GetTrafficByMethod()["replication.Store"].SentMessages
					var saves sync.WaitGroup
					for index := range saveCount {
						saves.Go(func() {
							file, err := writer.Save(ctx, credentials, namespace.SaveRequest{Replaces: <-files, Content: version.NewInlineContent(fmt.Append(nil, delay, index))})
							assert.NoError(t, err)
							files <- file
						})
						if time.Sleep(saveInterval); test.isSequential {
							saves.Wait()
						}
					}
					saves.Wait()
					return float64(endpoint.GetTrafficByMethod()["replication.Store"].SentMessages-storeCount) / saveCount
				}
				runSaves(test.initialDelay)
				storesPerSave := runSaves(test.laterDelay)
				t.Logf("%.2f stores for each save", storesPerSave)
				assert.Equal(t, test.isGrouped, storesPerSave < 1.6)
			})
		})
	}
}
