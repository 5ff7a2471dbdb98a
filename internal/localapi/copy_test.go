package localapi_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/namespace"
)

var recursiveCopy = client.CopyOptions{Recursive: true}

func listEntryNames(t *testing.T, peer *client.Client, path string) (names []string) {
	for entry, err := range peer.List(t.Context(), path) {
		require.NoError(t, err)
		names = append(names, entry.Name)
	}
	return names
}

func TestCopyNeedsReadPermissionThenAndToday(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	owner, other := cluster.connect(0, ana), cluster.connect(1, ben)
	require.NoError(t, owner.Mkdir(ctx, "/shot", 0o755))
	public := putText(t, owner, "/shot/scene", "public", client.PutOptions{Mode: 0o644})
	require.NoError(t, getError(other.Copy(ctx, "/shot", "/mine", recursiveCopy)))
	copied, err := other.Stat(ctx, "/mine/scene")
	require.NoError(t, err)
	require.Equal(t, ben.UID, copied.UID)
	require.ErrorIs(t, getError(other.Copy(ctx, "/mine/scene", "/shot/added", recursiveCopy)), client.ErrAccessDenied)

	putText(t, owner, "/shot/private", "secret", client.PutOptions{Mode: 0o600})
	require.ErrorIs(t, getError(other.Copy(ctx, "/shot", "/denied", recursiveCopy)), client.ErrAccessDenied)
	require.NoError(t, owner.Rename(ctx, "/shot/private", "/shot/scene"))
	for _, source := range []string{"/shot", "/shot/scene"} {
		require.ErrorIs(t, getError(other.Copy(ctx, source, "/denied", recursiveCopy, client.At(fmt.Sprint("@", public.CommitIndex)))), client.ErrAccessDenied)
	}
	require.Equal(t, []string{"mine", "shot"}, listEntryNames(t, other, "/"))
}

func TestInterruptedLargeCopyLeavesNothing(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	peer, n := cluster.connect(0, ana), cluster.Namespaces[0]
	require.NoError(t, peer.Mkdir(ctx, "/source", 0o755))
	putText(t, peer, "/source/file", "", client.PutOptions{})
	var source client.CommitIndex
	for index := range 13 { // Each copy doubles the source, to 16,384 entries.
		result, err := peer.Copy(ctx, "/source", fmt.Sprint("/source/", index), recursiveCopy, client.At("now"))
		require.NoError(t, err)
		source = result.CommitIndex
	}
	request := history.Request{Credentials: &namespace.Credentials{UID: ana.UID, GID: ana.GID}, Path: "/source", StepTimeout: 5 * time.Minute}
	errInterrupted := errors.New("interrupted")
	// runCopy calls interrupt after the first transaction.
	runCopy := func(interrupt func(*bulk.Stager) error) error {
		stager, isFirst := bulk.NewStager(n), true
		defer stager.Close()
		return history.New(history.Config{Namespace: n}).Copy(ctx, request, history.CopyOptions{Source: source, Current: source, Destination: "/copy",
			IsRecursive: true, Stager: stager, OnCommit: func(bulk.Result) error {
				if !isFirst {
					return nil
				}
				isFirst = false
				require.NoError(t, stager.RemoveAbandoned(ctx))
				require.Len(t, listEntryNames(t, peer, "/"), 2)
				return interrupt(stager)
			}})
	}
	requireNothingLeft := func() {
		require.Equal(t, []string{"source"}, listEntryNames(t, peer, "/"))
		records, err := n.Tree.Ring.ListRecords(ctx, "staging/", false)
		require.NoError(t, err)
		require.Empty(t, records)
	}

	require.ErrorIs(t, runCopy(func(*bulk.Stager) error { return errInterrupted }), errInterrupted)
	requireNothingLeft()

	require.ErrorContains(t, runCopy(func(*bulk.Stager) error { return n.Tree.ForgetPurged(context.Background()) }), "a purge has run")
	requireNothingLeft()

	// A sweep has taken a paused copy for abandoned.
	require.ErrorIs(t, runCopy(func(*bulk.Stager) error {
		for len(listEntryNames(t, peer, "/")) == 2 { // A sweep yields to a concurrent renewal.
			require.NoError(t, bulk.NewStager(n).RemoveAbandoned(ctx))
		}
		return nil
	}), bulk.ErrDirectoryMoved)
	requireNothingLeft()

	// The peer stops, and sweeps after its restart.
	require.ErrorIs(t, runCopy(func(stager *bulk.Stager) error {
		stager.Close()
		return errInterrupted
	}), errInterrupted)
	require.Len(t, listEntryNames(t, peer, "/"), 2)
	require.NoError(t, bulk.NewStager(n).RemoveAbandoned(ctx))
	requireNothingLeft()
}
