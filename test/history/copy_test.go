package history

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestCopyFollowsTheConventionsOfCp(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	const prepare = `mkdir -p $1/src/sub $1/dir $1/full/sub; cd $1; echo a >src/a; echo b >src/sub/b; echo c >full/sub/c; echo f >file
		ln -s src srclink; ln -s file filelink; ln -s dir dirlink`
	for index, arguments := range []string{
		"-r src new", "-r src new/", "-r src/ new", "-r src dir", "-r src/ dir/", "-r src/. dir", "-r src/. new", "-r src/. full", "-rT src full",
		"-r srclink new", "-r srclink/ new", "-r src dirlink", "-r src/. dirlink", "filelink new", "-r filelink new", "file new", "file dir", "file src/a dir",
		"file new/", "src new", "file src/a new", "-r src file", "file file", "missing new", "file missing/new", "-T file dir",
	} {
		sh := sh.WithVariable("LOCAL", t.TempDir())
		run := func(directory, program string) string {
			return sh.MustRun(fmt.Sprintf(`set -- %s/%d; %s; %s %s >/dev/null || echo failed; find . -printf '%%p %%y %%l\n' | sort; grep -r . | sort`,
				directory, index, prepare, program, arguments))
		}
		require.Equal(t, run("$LOCAL", "cp"), run("$A", "pumalo cp"), arguments)
	}
}

func TestCopyKeepsAttributesAndOutlivesItsSource(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1, Retention: 3 * time.Second})
	peer := cluster.Connect("peer2")
	sh.MustRun(`cd $A; mkdir -p shot/cache shot/empty; cd shot; head -c 3M /dev/urandom >cache/large; echo small >small; ln small cache/link
		ln -s cache/large symlink; mkfifo fifo; truncate -s 64M sparse; echo end >>sparse; chmod 751 small; chmod 555 cache
		python3 -c 'import os; os.setxattr("small", "user.status", b"final"); os.setxattr("empty", "user.status", b"new")'; touch -d 2020-01-01 small empty`)
	expected := describeExport(t, peer, "/shot", "")
	copied := runJSON[struct {
		SourceIndex  client.CommitIndex `json:"source_index"`
		WrittenCount int                `json:"written_count"`
	}](t, cluster, "cp", "-r", "/shot", "/copy")
	require.Equal(t, 6, copied.WrittenCount)
	require.Equal(t, expected, describeExport(t, peer, "/copy", ""))
	require.Equal(t, sh.MustRun(`stat -c %b $A/shot/sparse`), sh.MustRun(`stat -c %b $A/copy/sparse`))

	sh = sh.WithVariable("WHEN", formatIndex(copied.SourceIndex))
	sh.MustRun(`cd $A; pumalo snapshot create old --at $WHEN; echo edited >shot/small; chmod 755 shot/cache; rm -r shot/cache
		while pumalo stat / --at @1; do touch marker; sleep 0.2; done; pumalo cp -r shot shot/old --at old; pumalo snapshot delete old
		while pumalo stat / --at $WHEN; do touch marker; sleep 0.2; done; pumalo gc; pumalo gc; pumalo fsck`)
	require.Equal(t, expected, describeExport(t, cluster.Connect("peer3"), "/copy", ""))
	require.Equal(t, expected, describeExport(t, cluster.Connect("peer3"), "/shot/old", ""))
	requireFailure(t, cluster.Run("peer2", "cp", "-r", "/shot", "/expired", "--at", formatIndex(copied.SourceIndex)), 5, "past the retention period")
}

func TestCopyReplacesFilesOnlyWithOverwrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	saveFile(t, peer, "/source/added", "added")
	saveFile(t, peer, "/source/scene", "new")
	saveFile(t, peer, "/target/scene", "old")
	before := describeExport(t, peer, "/target", "")
	for _, arguments := range [][]string{{"/source/scene", "/target"}, {"-r", "/source/.", "/target"}} {
		requireFailure(t, cluster.Run("peer2", append([]string{"cp"}, arguments...)...), 1, "--overwrite")
	}
	requireFailure(t, cluster.Run("peer2", "cp", "-r", "/source", "/source/inner"), 1, "is inside it")
	require.Equal(t, before, describeExport(t, peer, "/target", ""))

	runJSON[any](t, cluster, "cp", "-r", "/source/.", "/target", "--overwrite")
	require.Equal(t, "new added", readFile(t, peer, "/target/scene", "")+" "+readFile(t, peer, "/target/added", ""))
	runJSON[any](t, cluster, "cp", "/source/added", "/target/scene", "--overwrite")
	require.Equal(t, "added", readFile(t, peer, "/target/scene", ""))
}

// createLargeSource makes /source with 1,000 files in each of directoryCount directories, and two names of a file at its ends.
func createLargeSource(t *testing.T, peer *client.Client, directoryCount int) (fileCount int64) {
	files := map[string]string{"a": "linked"}
	for index := range 1000 {
		files[fmt.Sprint("d0/", index)] = fmt.Sprint(index)
	}
	local := writeFiles(t, t.TempDir(), files)
	require.NoError(t, os.Link(local+"/a", local+"/z"))
	_, err := peer.Import(t.Context(), local, "/source", client.TransferOptions{})
	for index := 1; err == nil && index < directoryCount; index++ {
		_, err = peer.Copy(t.Context(), "/source/d0", fmt.Sprint("/source/d", index), client.CopyOptions{Recursive: true})
	}
	require.NoError(t, err)
	return int64(directoryCount)*1000 + 2
}

func listRootNames(t *testing.T, peer *client.Client, when string) string {
	var names []string
	for entry, err := range peer.List(t.Context(), "/", client.At(when)) {
		require.NoError(t, err)
		names = append(names, entry.Name)
	}
	return strings.Join(names, " ")
}

func TestLargeCopyAppearsInOneCommitOrIsRefusedBeforeItStarts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	fileCount := createLargeSource(t, peer, 11)
	result, err := peer.Copy(t.Context(), "/source", "/copy", client.CopyOptions{Recursive: true})
	require.NoError(t, err)
	require.Equal(t, fileCount, result.WrittenCount)
	require.Regexp(t, `^\.pumalo-partial-copy-\w+ source$`, listRootNames(t, peer, formatIndex(result.CommitIndex-1)))
	require.Equal(t, "copy source", listRootNames(t, peer, ""))
	require.Equal(t, describeExport(t, peer, "/source", ""), describeExport(t, peer, "/copy", formatIndex(result.CommitIndex)))

	// The first transaction would fit.
	cluster.WaitForFormatLevel()
	require.NoError(t, peer.Mkdir(t.Context(), "/limited", 0o755))
	runJSON[any](t, cluster, "quota", "set", "/limited", fmt.Sprint(10_500*512, "B"))
	before, err := peer.Stat(t.Context(), "/limited")
	require.NoError(t, err)
	_, err = peer.Copy(t.Context(), "/source", "/limited/copy", client.CopyOptions{Recursive: true})
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	_, err = peer.Copy(t.Context(), "/source", "/limited", client.CopyOptions{Recursive: true})
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	after, err := peer.Stat(t.Context(), "/limited")
	require.NoError(t, err)
	require.Equal(t, before.VersionID, after.VersionID)
}
