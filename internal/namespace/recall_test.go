package namespace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// releasedRecallMethod is the method as release 0.2.0 defines it.
var releasedRecallMethod = &rpc.Method{ID: 404, Name: "namespace.RecallDelegation", Callers: rpc.RolePeer, MaxRequestSize: 64}

const delegationToken = 7

// createDelegatedDirectory returns the entry /unpacked/lock, in an empty directory that is delegated to holder.
func createDelegatedDirectory(t *testing.T, holder *namespace.Namespace) namespace.Entry {
	directory, err := holder.Create(t.Context(), superuser, newRootEntry("unpacked"), newDirectory)
	require.NoError(t, err)
	_, _, err = holder.Tree.Update(t.Context(), func(drafts *tree.Change) error {
		drafts.SetDelegation(directory, &version.Delegation{Address: holder.Transport.Address(), Token: delegationToken})
		return nil
	})
	require.NoError(t, err)
	return namespace.Entry{Directory: directory.Identity, Name: "lock"}
}

// reserveName makes holder answer a recall as release 0.2.0 does if it has reserved entry. It returns the reserved file.
func reserveName(holder *namespace.Namespace, entry namespace.Entry) id.Identity {
	file := version.Root{Identity: id.NewIdentity(), Kind: version.KindFile, LinkCount: 1}
	handleRecall := func(ctx context.Context, _ *rpc.Caller, _ *namespacepb.RecallRequest) (*namespacepb.RecallReply, error) {
		_, _, err := holder.Tree.Update(ctx, func(drafts *tree.Change) error {
			directory, err := drafts.Load(ctx, entry.Directory)
			if err == nil && directory.Root.Delegation != nil {
				drafts.SetDelegation(directory, nil)
				drafts.SetEntry(directory, version.Entry{Name: entry.Name, Identity: drafts.Create(new(file)).Identity, Kind: file.Kind})
			}
			return err
		})
		return &namespacepb.RecallReply{}, err
	}
	rpc.Handle(holder.Transport, releasedRecallMethod, handleRecall)
	return file.Identity
}

func TestReservedNameIsCommittedBeforeAnyoneFindsItUnused(t *testing.T) {
	uses := map[string]func(*testing.T, *namespace.Namespace, namespace.Entry){
		"lookup": func(t *testing.T, peer *namespace.Namespace, _ namespace.Entry) {
			require.True(t, resolveNode(t, peer, "/unpacked/lock").Exists())
		},
		"create": func(t *testing.T, peer *namespace.Namespace, entry namespace.Entry) {
			_, err := peer.Create(t.Context(), superuser, entry, newFile)
			require.ErrorIs(t, err, errkind.Exists)
		},
		"rename": func(t *testing.T, peer *namespace.Namespace, entry namespace.Entry) {
			_, err := peer.Create(t.Context(), superuser, newRootEntry("source"), newFile)
			require.NoError(t, err)
			_, err = peer.Rename(t.Context(), superuser, newRootEntry("source"), entry, namespace.RenameNoReplace)
			require.ErrorIs(t, err, errkind.Exists)
		},
		"rmdir": func(t *testing.T, peer *namespace.Namespace, _ namespace.Entry) {
			_, err := peer.RemoveDirectory(t.Context(), superuser, newRootEntry("unpacked"))
			require.ErrorIs(t, err, errkind.NotEmpty)
		},
		"bulk change": func(t *testing.T, peer *namespace.Namespace, entry namespace.Entry) {
			var location namespace.Location
			_, _, err := peer.Update(t.Context(), superuser, func(change *namespace.Change) (err error) {
				location, err = change.LookupEntry(t.Context(), entry)
				return err
			})
			require.NoError(t, err)
			require.True(t, location.Node.Exists())
		},
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
				holder := cluster.Namespaces[0]
				entry := createDelegatedDirectory(t, holder)
				reserved := reserveName(holder, entry)
				use(t, cluster.Namespaces[1], entry)
				require.Equal(t, reserved, resolveNode(t, holder, "/unpacked/lock").Identity)
			})
		})
	}
}

func TestDelegationOfAnUpgradedPeerIsRemovedAtOnceAndChangesNoTime(t *testing.T) {
	for peerIndex, user := range []string{"the holder", "another peer"} {
		t.Run(user, func(t *testing.T) {
			runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
				createDelegatedDirectory(t, cluster.Namespaces[0])
				peer := cluster.Namespaces[peerIndex]
				before := resolveNode(t, peer, "/unpacked").Root
				require.False(t, resolveNode(t, peer, "/unpacked/lock").Exists())
				after := resolveNode(t, peer, "/unpacked").Root
				require.NotNil(t, before.Delegation)
				require.Nil(t, after.Delegation)
				require.Equal(t, []any{before.ChangeTime, before.ModifyTime, before.ContentSequence},
					[]any{after.ChangeTime, after.ModifyTime, after.ContentSequence})
			})
		})
	}
}

func TestDelegationOfASilentHolderIsRemovedAfterTheGracePeriod(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		other, entry := cluster.Namespaces[1], createDelegatedDirectory(t, cluster.Namespaces[0])
		cluster.Isolate(0)

		start := time.Now()
		for range 10 {
			require.False(t, resolveNode(t, other, "/unpacked/lock").Exists())
		}
		require.Less(t, time.Since(start), 3*time.Second, "on the fake clock, lookups do not wait for the grace period")
		_, err := other.Create(t.Context(), superuser, entry, newFile)
		require.NoError(t, err)
		require.Greater(t, time.Since(start), 3*time.Second)
		require.Nil(t, resolveNode(t, other, "/unpacked").Root.Delegation)
	})
}
