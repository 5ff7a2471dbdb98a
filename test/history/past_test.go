package history

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestEditedShotReadsAsItWas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	shot := writeFiles(t, cluster.Mounts[0]+"/shots/010", map[string]string{
		"scene.blend": generateBytes(600 << 10), "notes.txt": "first", "textures/wood.tx": generateBytes(3 << 20), "cache/sim/0001.vdb": generateBytes(20 << 10)})
	require.NoError(t, errors.Join(os.Symlink("textures/wood.tx", shot+"/latest"), os.Link(shot+"/notes.txt", shot+"/cache/notes.txt")))
	expected, when := describeTree(t, shot), time.Now().Format(time.RFC3339Nano)
	// The edits start once the ring's clock has passed that time too.
	require.Equal(t, expected, describeTree(t, cluster.Mounts[0]+"/.pumalo/at/"+when+"/shots/010"))

	writeFiles(t, shot, map[string]string{"notes.txt": "second", "scene.blend@": "new scene", "added": "x"})
	require.NoError(t, errors.Join(os.Rename(shot+"/scene.blend", shot+"/scene.blend1"), os.Rename(shot+"/scene.blend@", shot+"/scene.blend"),
		os.Truncate(shot+"/textures/wood.tx", 1<<20), os.RemoveAll(shot+"/cache"), os.Rename(shot, shot+"-renamed")))

	require.Equal(t, expected, describeTree(t, cluster.Mounts[1]+"/.pumalo/at/"+when+"/shots/010"))
	require.Equal(t, expected, describeExport(t, cluster.Connect("peer3"), "/shots/010", when))
	cluster.Program.MustRun(t, "restore", shot+"-renamed", "--at", when)
	require.Equal(t, removeDirectoryTimes(expected), removeDirectoryTimes(describeTree(t, cluster.Mounts[1]+"/shots/010-renamed")))
}

func TestPinnedTreeNeverShowsPartOfAPublish(t *testing.T) {
	t.Parallel()
	const fileCount, generationCount = 30, 12
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 1})
	publisher, published := cluster.Connect("peer2"), make(chan client.CommitIndex, generationCount)
	getName := func(index int) string { return fmt.Sprintf("%d/%d", index%5, index) }
	var sources []string
	for generation := range generationCount {
		files := map[string]string{}
		for index := range fileCount {
			files[getName(index)] = fmt.Sprint(generation, ":", generateBytes(index*1000))
		}
		sources = append(sources, writeFiles(t, t.TempDir(), files))
	}
	var publishErr error
	go func() {
		defer close(published)
		for _, source := range sources {
			result, err := publisher.Publish(t.Context(), source, "/shot", client.PublishOptions{Base: "now"})
			publishErr = errors.Join(publishErr, err)
			published <- result.CommitIndex
		}
	}()

	// A pinned tree is a commit index, so every index is checked, while later publishes are under way.
	index, seenGenerations := client.CommitIndex(1), map[string]bool{}
	for lastIndex := range published {
		for ; index <= lastIndex; index++ {
			generations := map[string]bool{}
			for fileIndex := range fileCount {
				content, err := os.ReadFile(fmt.Sprintf("%s/.pumalo/at/@%d/shot/%s", cluster.Mounts[0], index, getName(fileIndex)))
				require.True(t, err == nil || os.IsNotExist(err), err)
				generation, _, _ := strings.Cut(string(content), ":")
				generations[generation], seenGenerations[generation] = true, true
			}
			require.Len(t, generations, 1, "generations at @%d", index)
		}
	}
	require.NoError(t, publishErr)
	delete(seenGenerations, "")
	require.Len(t, seenGenerations, generationCount)
}

func TestSnapshotOutlivesRetention(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Retention: 5 * time.Second})
	peer, content := cluster.Connect("peer1"), generateBytes(100<<10)
	saveFile(t, peer, "/shot/scene", content)
	runJSON[any](t, cluster, "snapshot", "create", "review")
	requireFailure(t, cluster.Run("peer1", "snapshot", "create", "review"), 1, "exists already")
	requireFailure(t, cluster.Run("peer1", "snapshot", "create", "3d"), 1, "would be read as a time")
	expiring := saveFile(t, peer, "/shot/scene", "expires")
	current := saveFile(t, peer, "/shot/scene", "current")
	// A version is retained until the last index at which it was current has expired.
	testcluster.WaitUntil(t, func() error {
		if _, err := peer.Stat(t.Context(), "/", client.At(formatIndex(current.CommitIndex-1))); !errors.Is(err, client.ErrExpired) {
			return errors.Join(errors.New("the commit index has not expired"), err)
		}
		return nil
	})

	requireFailure(t, cluster.Run("peer1", "restore", "/shot", "--at", expiring.CommitTime.Format(time.RFC3339Nano)), 5, "retention")
	require.Equal(t, []string{"current", content}, readLog(t, peer, "/shot/scene"))
	runJSON[any](t, cluster, "restore", "/shot", "--at", "review")
	require.Len(t, runJSON[[]any](t, cluster, "snapshot", "list"), 1)
	require.NoError(t, peer.DeleteSnapshot(t.Context(), "review"))
	requireFailure(t, cluster.Run("peer3", "ls", "/", "--at", "review"), 5, "no snapshot has this name")
	require.Equal(t, content, readFile(t, peer, "/shot/scene", ""))
}

func TestHistoryNeedsNoMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	writer, reader := cluster.Connect("peer1"), cluster.Connect("peer4")
	saved := saveFile(t, writer, "/shot/scene", "saved")
	timestamp := saved.CommitTime.Format(time.RFC3339Nano)
	_, err := writer.CreateSnapshot(t.Context(), "review", timestamp)
	require.NoError(t, err)
	requireFailure(t, cluster.Run("peer1", "ls", "--at", "2200-01-01"), 1, "in the future")
	// With ring1 down, a commit proves that ring3 has every earlier one.
	cluster.Kill("ring1")
	saveFile(t, writer, "/marker", "1")
	saveFile(t, writer, "/marker", "2")
	cluster.Kill("ring2")

	for _, when := range []string{formatIndex(saved.CommitIndex), timestamp, "review", "last-known"} {
		require.Equal(t, "saved", readFile(t, reader, "/shot/scene", when))
	}
	require.Contains(t, describeExport(t, reader, "/shot", "review"), "/scene")
	require.Len(t, runJSON[[]any](t, cluster, "log", "/shot/scene", "--at", "last-known"), 1)
	require.Empty(t, runJSON[[]any](t, cluster, "diff", "/shot", "--from", timestamp, "--to", "last-known"))
	require.Equal(t, 4, cluster.Run("peer4", "restore", "/shot", "--at", timestamp, "--timeout", "5s").ExitCode)
}
