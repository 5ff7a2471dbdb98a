package changefeed

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	ana = &namespace.Credentials{UID: 1000, GID: 1000, User: "ana"}
	ben = &namespace.Credentials{UID: 1001, GID: 1001, User: "ben"}
)

type fixture struct {
	*namespacetest.Cluster
	t    *testing.T
	peer *namespace.Namespace
}

func runWithCluster(t *testing.T, options namespacetest.Options, test func(fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.PeerCount = 3
		cluster := namespacetest.Start(t, options)
		test(fixture{cluster, t, cluster.Namespaces[0]})
	})
}

func (f fixture) getEntry(entryPath string) namespace.Entry {
	parent, err := f.peer.Resolve(f.t.Context(), rootUser, path.Dir(entryPath), false)
	require.NoError(f.t, err)
	return namespace.Entry{Directory: parent.Node.Identity, Name: path.Base(entryPath)}
}

// createPaths commits the files, and the directories that end in a slash, in one transaction. Their parents must exist.
func (f fixture) createPaths(user *namespace.Credentials, message string, modes map[string]uint32) {
	_, _, err := f.peer.Update(f.t.Context(), user, func(change *namespace.Change) error {
		change.SetMessage(message)
		for createdPath, mode := range modes {
			root := &version.Root{Identity: id.NewIdentity(), Kind: version.KindFile, Mode: mode}
			if strings.HasSuffix(createdPath, "/") {
				root.Kind = version.KindDirectory
			}
			target, err := change.LookupEntry(f.t.Context(), f.getEntry(path.Clean(createdPath)))
			if err == nil {
				_, err = change.Create(f.t.Context(), target, root, nil)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(f.t, err)
}

func (f fixture) renamePath(user *namespace.Credentials, oldPath, newPath string) {
	_, err := f.peer.Rename(f.t.Context(), user, f.getEntry(oldPath), f.getEntry(newPath), namespace.RenameReplace)
	require.NoError(f.t, err)
}

func (f fixture) setMode(changedPath string, mode uint32) {
	found, err := f.peer.Resolve(f.t.Context(), rootUser, changedPath, false)
	require.NoError(f.t, err)
	_, err = f.peer.EditAttributes(f.t.Context(), rootUser, found.Node.Identity, namespace.Attributes{Mode: &mode}.Apply)
	require.NoError(f.t, err)
}

func describeChanges(changes []Change) (lines []string) {
	for _, change := range changes {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprint(change.Kind, " ", change.OldPath, " ", change.Path, " ", change.Author.User, " ", change.Message)), " "))
	}
	return lines
}

func (f fixture) describeSince(user *namespace.Credentials, path string, index id.CommitIndex) []string {
	changes, err := readChanges(f.t, f.Namespaces[1], user, path, Cursor{Index: index})
	require.NoError(f.t, err)
	return describeChanges(changes)
}

func TestChangesShowOnlyWhatTheCallerMayRead(t *testing.T) {
	runWithCluster(t, namespacetest.Options{}, func(f fixture) {
		f.createPaths(ana, "", map[string]uint32{"/open/": 0o755, "/private/": 0o700, "/unlisted/": 0o711, "/closed-later/": 0o755, "/opened-later/": 0o700})
		start := getCurrentIndex(f.t, f.peer)
		f.createPaths(ana, "publish", map[string]uint32{"/open/public": 0o644, "/open/secret": 0o600, "/open/sub/": 0o700, "/private/a": 0o644,
			"/unlisted/known": 0o644, "/closed-later/b": 0o644, "/opened-later/c": 0o644})
		f.renamePath(ana, "/open/public", "/private/hidden-name")
		f.renamePath(ana, "/private/a", "/open/a")
		_, err := f.peer.Unlink(f.t.Context(), ana, f.getEntry("/unlisted/known"))
		require.NoError(f.t, err)
		f.setMode("/closed-later", 0o700)
		f.setMode("/opened-later", 0o755)

		// The message of /open/public is hidden, because that file is now in a private directory.
		require.Equal(f.t, []string{"added /open/public ana", "added /open/secret ana", "added /open/sub", "removed /open/public ana", "added /open/a ana",
			"attributes /closed-later", "attributes /opened-later root"}, f.describeSince(ben, "/", start))
		require.Equal(f.t, []string{"added /unlisted/known ana publish", "removed /unlisted/known"}, f.describeSince(ben, "/unlisted/known", start))
		require.Empty(f.t, f.describeSince(ben, "/private/a", start))
		require.Equal(f.t, []string{"added /private/a ana publish", "renamed /open/public /private/hidden-name ana", "renamed /private/a /open/a ana"},
			f.describeSince(ana, "/private", start))
		for _, deniedPath := range []string{"/private", "/private/a", "/unlisted"} {
			_, _, err = ResolvePath(f.t.Context(), f.peer, ben, getCurrentIndex(f.t, f.peer), deniedPath)
			require.ErrorIs(f.t, err, errkind.AccessDenied)
		}
		_, _, err = ResolvePath(f.t.Context(), f.peer, ben, start, "/closed-later/b")
		require.ErrorIs(f.t, err, errkind.AccessDenied)
	})
}

func TestFollowerLosesAccessWithAChmod(t *testing.T) {
	runWithCluster(t, namespacetest.Options{}, func(f fixture) {
		f.createPaths(ana, "", map[string]uint32{"/show/": 0o755})
		f.createPaths(ana, "", map[string]uint32{"/show/shot/": 0o755})
		following := startFollower(f.t, f.Namespaces[1], ben, "/show/shot")
		for step, mode := range []uint32{0o755, 0o700, 0o755} {
			f.setMode("/show", mode)
			f.createPaths(ana, "note", map[string]uint32{fmt.Sprint("/show/shot/", step): 0o644})
			time.Sleep(time.Second)
		}
		require.Equal(f.t, []string{"added /show/shot/0 ana note", "added /show/shot/2 ana note"}, describeChanges(following.getChanges()))
	})
}

func TestBatchOfRemovalsNamesEachAuthor(t *testing.T) {
	runWithCluster(t, namespacetest.Options{}, func(f fixture) {
		const userCount = 24
		f.createPaths(rootUser, "", map[string]uint32{"/frames/": 0o777})
		for number := range userCount {
			f.createPaths(rootUser, "", map[string]uint32{fmt.Sprint("/frames/user", number): 0o644})
		}
		start, directory := getCurrentIndex(f.t, f.peer), f.getEntry("/frames/any").Directory
		var group sync.WaitGroup
		for number := range userCount {
			user := &namespace.Credentials{UID: uint32(2000 + number), User: fmt.Sprint("user", number)}
			group.Go(func() {
				if _, err := f.Namespaces[number%3].Unlink(f.t.Context(), user, namespace.Entry{Directory: directory, Name: user.User}); err != nil {
					f.t.Error(err)
				}
			})
		}
		group.Wait()
		require.Less(f.t, int(getCurrentIndex(f.t, f.peer)-start), userCount, "some removals share a commit")
		changes, err := readChanges(f.t, f.peer, rootUser, "/frames", Cursor{Index: start})
		require.NoError(f.t, err)
		require.Len(f.t, changes, userCount)
		for _, change := range changes {
			require.Equal(f.t, path.Base(change.Path), change.Author.User)
		}

		start = getCurrentIndex(f.t, f.peer)
		f.createPaths(ana, "first", map[string]uint32{"/frames/next": 0o644})
		f.setMode("/frames/next", 0o600)
		f.setMode("/frames", 0o755)
		require.Equal(f.t, []string{"added /frames/next ana first", "attributes /frames/next root", "attributes /frames root"}, f.describeSince(rootUser, "/", start))
	})
}

func TestExpiredCursorIsAnError(t *testing.T) {
	runWithCluster(t, namespacetest.Options{Retention: 10 * time.Second}, func(f fixture) {
		f.createPaths(ana, "", map[string]uint32{"/a": 0o644})
		following, start := startFollower(f.t, f.peer, ana, "/c"), getCurrentIndex(f.t, f.peer)
		f.createPaths(ana, "", map[string]uint32{"/b": 0o644})
		time.Sleep(30 * time.Second)
		_, err := readChanges(f.t, f.peer, ana, "/", Cursor{Index: start})
		require.ErrorIs(f.t, err, errkind.Expired)
		_, err = readChanges(f.t, f.peer, ana, "/", Cursor{Index: start + 100})
		require.ErrorIs(f.t, err, errkind.NotFound)
		f.createPaths(ana, "", map[string]uint32{"/c": 0o644})
		time.Sleep(100 * time.Millisecond)
		require.Equal(f.t, []string{"added /c ana"}, describeChanges(following.getChanges()), "an idle follower outlasts the retention period")
	})
}

func TestParseCursorRefusesMalformedText(t *testing.T) {
	for _, text := range []string{"@", "@-1", "@1:", "@1:!", "@0:L2E", "@1:YQ", "@99999999999999999999"} {
		_, err := ParseCursor(text)
		require.ErrorIs(t, err, errkind.Invalid, text)
	}
}
