package namespace_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	firstOwner  = &namespace.Credentials{UID: 1, GID: 1}
	secondOwner = &namespace.Credentials{UID: 2, GID: 2}
	colleague   = &namespace.Credentials{UID: 3, GID: 3}
)

// pastFixture changes the file /f.
type pastFixture struct {
	t    *testing.T
	peer *namespace.Namespace
}

// runOnPastFixture runs test at formatLevel, and returns its result.
func runOnPastFixture(t *testing.T, formatLevel int32, test func(pastFixture) error) (err error) {
	synctest.Test(t, func(t *testing.T) {
		var level atomic.Int32
		level.Store(formatLevel)
		err = test(pastFixture{t, namespacetest.Start(t, namespacetest.Options{PeerCount: 3, FormatLevel: &level}).Namespaces[0]})
	})
	return err
}

// saveByRename returns each new file.
func (f pastFixture) saveByRename(user *namespace.Credentials, mode uint32, count int) (files []tree.Node) {
	for range count {
		file, err := f.peer.Create(f.t.Context(), user, newRootEntry("temporary"), namespace.NewNode{Kind: version.KindFile, Mode: mode})
		require.NoError(f.t, err)
		_, err = f.peer.Rename(f.t.Context(), user, newRootEntry("temporary"), newRootEntry("f"), namespace.RenameReplace)
		require.NoError(f.t, err)
		files = append(files, file)
	}
	return files
}

func (f pastFixture) setOwnerAndMode(uid, mode uint32) {
	_, _, err := f.peer.Update(f.t.Context(), superuser, func(change *namespace.Change) error {
		found, err := change.LookupEntry(f.t.Context(), newRootEntry("f"))
		require.NoError(f.t, err)
		return change.Modify(f.t.Context(), found.Node, func(_ *namespace.Credentials, root *version.Root) error {
			root.UID, root.Mode = uid, mode
			return nil
		})
	})
	require.NoError(f.t, err)
}

// moveIntoPrivateDirectory returns that directory.
func (f pastFixture) moveIntoPrivateDirectory() id.Identity {
	private := createNode(f.t, f.peer, "private", namespace.NewNode{Kind: version.KindDirectory, Mode: 0o700}).Identity
	_, err := f.peer.Rename(f.t.Context(), superuser, newRootEntry("f"), namespace.Entry{Directory: private, Name: "f"}, namespace.RenameReplace)
	require.NoError(f.t, err)
	return private
}

func (f pastFixture) checkRead(user *namespace.Credentials, file tree.Node) error {
	return f.peer.CheckPastAccess(f.t.Context(), user, namespace.NewPastEntry(nil, "", file), namespace.AccessRead)
}

func (f pastFixture) checkReadIsDenied(user *namespace.Credentials, file tree.Node) error {
	if err := f.checkRead(user, file); !errors.Is(err, errkind.AccessDenied) {
		return errors.Join(fmt.Errorf("expected for user %d: %w", user.UID, errkind.AccessDenied), err)
	}
	return nil
}

// maxFollowedSaves exceeds maxReplacementSteps plus maxSharedReplacementSteps.
const maxFollowedSaves = 2100

func TestFormerOwnerLosesThePastOfAFileThatWasSavedOften(t *testing.T) {
	for _, counts := range []struct{ renames, laterVersions int }{{40, 1}, {maxFollowedSaves, 1}, {2, 1100}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runOnPastFixture(t, 3, func(f pastFixture) error {
				first := f.saveByRename(firstOwner, 0o644, counts.renames)[0]
				require.NoError(f.t, f.checkRead(firstOwner, first))
				for index := range counts.laterVersions {
					f.setOwnerAndMode(secondOwner.UID, 0o600|uint32(index%2)<<6)
				}
				f.saveByRename(secondOwner, 0o600, 1)
				return f.checkReadIsDenied(firstOwner, first)
			}))
		})
	}
}

func checkMoveAfterSaves(t *testing.T, saveCount int) error {
	return runOnPastFixture(t, 3, func(f pastFixture) error {
		first := f.saveByRename(firstOwner, 0o644, saveCount)[0]
		require.NoError(f.t, f.checkRead(colleague, first))
		f.moveIntoPrivateDirectory()
		f.saveByRename(firstOwner, 0o644, 1)
		return f.checkReadIsDenied(colleague, first)
	})
}

func TestMoveIntoAPrivateDirectoryCoversManySavesByRename(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkMoveAfterSaves(t, 300))
}

func TestMoveIntoAPrivateDirectoryCoversThousandsOfSavesByRename(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkMoveAfterSaves(t, maxFollowedSaves))
}

func TestLineageIsFollowedThroughARenameAndLaterSaves(t *testing.T) {
	t.Parallel()
	require.NoError(t, runOnPastFixture(t, 3, func(f pastFixture) error {
		ctx, renamed := f.t.Context(), newRootEntry("renamed")
		first := f.saveByRename(firstOwner, 0o644, maxFollowedSaves)[0]
		_, err := f.peer.Rename(ctx, superuser, newRootEntry("f"), renamed, namespace.RenameReplace)
		require.NoError(f.t, err)
		f.saveByRename(firstOwner, 0o600, 50)
		require.NoError(f.t, f.checkRead(colleague, first), "the files that have taken the old name are unrelated")
		for range 50 {
			_, err = f.peer.Rename(ctx, superuser, newRootEntry("f"), renamed, namespace.RenameReplace)
			require.NoError(f.t, err)
			f.saveByRename(firstOwner, 0o600, 1)
		}
		f.setOwnerAndMode(firstOwner.UID, 0o644)
		return f.checkReadIsDenied(colleague, first)
	}))
}

// TestVersionOfALinkFromFormatLevel2NeedsAReachableNameAfterTheUpgrade in package quota has the links of earlier levels.
func TestVersionOfALinkNeedsAReachableName(t *testing.T) {
	t.Parallel()
	require.NoError(t, runOnPastFixture(t, 3, func(f pastFixture) error {
		file := f.saveByRename(firstOwner, 0o644, 1)[0]
		_, err := f.peer.Link(f.t.Context(), superuser, namespace.Entry{Directory: f.moveIntoPrivateDirectory(), Name: "link"}, file.Identity)
		require.NoError(f.t, err)
		return f.checkReadIsDenied(colleague, file)
	}))
}

// historyCountingRing counts the calls of ReadHistory.
type historyCountingRing struct {
	pointer.Ring
	callCount atomic.Int64
}

func (r *historyCountingRing) ReadHistory(ctx context.Context, identity id.Identity, index id.CommitIndex, limit int) ([]pointer.Pointer, error) {
	r.callCount.Add(1)
	return r.Ring.ReadHistory(ctx, identity, index, limit)
}

// `log` checks each version by itself.
func TestChecksOfAllReplacedFilesReadEachReplacementOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, runOnPastFixture(t, 3, func(f pastFixture) error {
		files, ring := f.saveByRename(firstOwner, 0o644, 100), &historyCountingRing{Ring: f.peer.Tree.Ring}
		synctest.Wait()
		f.peer.Tree.Ring = ring
		for _, file := range files {
			require.NoError(f.t, f.checkRead(colleague, file))
		}
		require.Less(f.t, ring.callCount.Load(), int64(5*len(files)))
		f.setOwnerAndMode(firstOwner.UID, 0o600)
		return f.checkReadIsDenied(colleague, files[0])
	}))
}

func TestResolvePastChecksEachDirectoryOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, runOnPastFixture(t, 3, func(f pastFixture) error {
		const depth = 50
		var entries []namespace.Entry
		for parent := id.RootIdentity; len(entries) < depth; {
			entries = append(entries, namespace.Entry{Directory: parent, Name: "d"})
			created, err := f.peer.Create(f.t.Context(), superuser, entries[len(entries)-1], newDirectory)
			require.NoError(f.t, err)
			parent = created.Identity
		}
		past, ring := f.peer.Tree.At(f.peer.Tree.Ring.GetObservedIndex()), &historyCountingRing{Ring: f.peer.Tree.Ring}
		for _, entry := range slices.Backward(entries) { // Each check of a removed directory reads its history.
			_, err := f.peer.RemoveDirectory(f.t.Context(), superuser, entry)
			require.NoError(f.t, err)
		}
		synctest.Wait()
		f.peer.Tree.Ring = ring
		_, err := f.peer.ResolvePast(f.t.Context(), past, colleague, strings.Repeat("/d", depth), true, namespace.AccessRead)
		require.EqualValues(f.t, depth, ring.callCount.Load())
		return err
	}))
}
