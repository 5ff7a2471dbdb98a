package namespace_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	mountUser     = &namespace.Credentials{User: "root", IsMount: true}
	exclusiveFile = namespace.NewNode{Kind: version.KindFile, Mode: 0o644, IsExclusive: true}
)

// reservedFile stands for an open file whose name is reserved.
type reservedFile struct {
	node        tree.Node
	commit      func(context.Context) error
	result      error
	isCommitted bool
}

// createDelegatedDirectory returns an empty directory, /unpacked, that is delegated to holder.
func createDelegatedDirectory(t *testing.T, holder *namespace.Namespace) id.Identity {
	for index := range 2 {
		_, err := holder.Create(t.Context(), mountUser, newRootEntry(fmt.Sprint("earlier", index)), exclusiveFile)
		require.NoError(t, err)
	}
	directory, err := holder.Create(t.Context(), mountUser, newRootEntry("unpacked"), newDirectory)
	require.NoError(t, err)
	require.NotNil(t, directory.Root.Delegation)
	return directory.Identity
}

// reserveFile returns nil if the name cannot be reserved.
func reserveFile(t *testing.T, holder *namespace.Namespace, entry namespace.Entry) *reservedFile {
	var reservation *namespace.Reservation
	file, opened, running := new(reservedFile), make(chan struct{}), make(chan struct{}, 1)
	defer close(opened)
	file.commit = func(ctx context.Context) error {
		<-opened
		running <- struct{}{}
		defer func() { <-running }()
		if reservation == nil || file.isCommitted {
			return nil
		}
		_, err := holder.CommitFile(ctx, mountUser, entry, namespace.DeferredFile{Root: *file.node.Root, IsReserved: true})
		if err != nil && errkind.Of(err) != errkind.Exists {
			return err
		}
		file.isCommitted, file.result = true, err
		reservation.End()
		return nil
	}
	reservation, directory := holder.ReserveName(t.Context(), entry, file.commit)
	if reservation == nil {
		return nil
	}
	file.node = holder.PrepareFile(mountUser, directory, entry.Name, 0o644)
	return file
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
			_, err := peer.Rename(t.Context(), superuser, newRootEntry("earlier0"), entry, namespace.RenameNoReplace)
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
		for peerIndex, user := range []string{"the holder's socket", "another peer"} {
			t.Run(name+" by "+user, func(t *testing.T) {
				runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
					holder := cluster.Namespaces[0]
					entry := namespace.Entry{Directory: createDelegatedDirectory(t, holder), Name: "lock"}
					file, start := reserveFile(t, holder, entry), time.Now()
					use(t, cluster.Namespaces[peerIndex], entry)
					require.Less(t, time.Since(start), 500*time.Millisecond, "on the fake clock, the reservation's own timer has not fired")
					require.Equal(t, file.node.Identity, resolveNode(t, holder, "/unpacked/lock").Identity)
					require.Nil(t, reserveFile(t, holder, namespace.Entry{Directory: entry.Directory, Name: "later"}))
				})
			})
		}
	}
}

func TestIdleDelegationIsReturnedAndChangesNoTime(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
		holder := cluster.Namespaces[0]
		entry := namespace.Entry{Directory: createDelegatedDirectory(t, holder), Name: "file"}
		require.NoError(t, reserveFile(t, holder, entry).commit(t.Context()))
		require.Nil(t, reserveFile(t, holder, entry), "the name is in use")
		before := resolveNode(t, holder, "/unpacked").Root
		time.Sleep(2 * time.Second)
		after := resolveNode(t, holder, "/unpacked").Root
		require.NotNil(t, before.Delegation)
		require.Nil(t, after.Delegation)
		require.Equal(t, []any{before.ChangeTime, before.ModifyTime, before.ContentSequence}, []any{after.ChangeTime, after.ModifyTime, after.ContentSequence})
	})
}

func TestHolderThatOnlyTheRingReachesKeepsItsReservation(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		holder, other := cluster.Namespaces[0], cluster.Namespaces[1]
		entry := namespace.Entry{Directory: createDelegatedDirectory(t, holder), Name: "lock"}
		cluster.Network.SetReachable(other.Transport.Address(), holder.Transport.Address(), false)
		require.NotNil(t, reserveFile(t, holder, entry))
		_, err := other.Create(t.Context(), superuser, entry, newFile)
		require.ErrorIs(t, err, errkind.Exists)
	})
}

func TestHolderThatIsCutOffLosesItsReservation(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		holder, other := cluster.Namespaces[0], cluster.Namespaces[1]
		entry := namespace.Entry{Directory: createDelegatedDirectory(t, holder), Name: "lock"}
		file := reserveFile(t, holder, entry)
		cluster.Isolate(0)

		start := time.Now()
		for range 10 {
			require.False(t, resolveNode(t, other, "/unpacked/lock").Exists())
		}
		require.Less(t, time.Since(start), 3*time.Second, "on the fake clock, lookups do not wait for the grace period")
		created, err := other.Create(t.Context(), superuser, entry, newFile)
		require.NoError(t, err)
		require.Greater(t, time.Since(start), 3*time.Second)

		cluster.Network.Heal()
		for file.commit(t.Context()) != nil {
			time.Sleep(time.Second)
		}
		require.ErrorIs(t, file.result, errkind.Exists)
		require.Equal(t, created.Identity, resolveNode(t, holder, "/unpacked/lock").Identity)
	})
}
