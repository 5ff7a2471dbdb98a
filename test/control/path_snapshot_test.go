package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// expiryPrelude defines expire_history, which returns once every earlier commit is past retention and has been collected.
const expiryPrelude = quotaPrelude + `expire_history() {
	touch $A/marker; local index=$(pumalo stat /marker --json | grep '"commit_index"' | tr -dc 0-9)
	while pumalo stat / --at @$index >/dev/null 2>&1; do touch $A/marker; sleep 0.2; done; pumalo gc >/dev/null; pumalo gc >/dev/null
}
`

func recountBytes(sh testshell.Shell, path string) int64 {
	return testshell.DecodeOutput[diskUsage](sh, `pumalo du --recount --json `+path).TotalBytes
}

func TestSnapshotOfAPathRetainsOnlyThatPath(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 2, Retention: 3 * time.Second})
	sh = sh.WithVariable("LOCAL", t.TempDir())
	waitForOutput(t, sh, `mkdir -p $A/ready; pumalo snapshot create ready --path /ready --expires 1s >/dev/null && echo created`, "created")
	sh.MustRun(expiryPrelude + `cd $A; mkdir -p shows/{a/shot,b}; ln -s a shows/latest
		write_mebibytes 2 >shows/a/shot/scene; write_mebibytes 3 >shows/b/scene; echo linked >shows/a/link; ln shows/a/link shows/b/link
		echo moved >shows/a/moved; cp -r shows/a $LOCAL/expected
		pumalo snapshot create review --path /shows/latest; pumalo stat /shows/b/scene --at review || true
		mv shows/a/moved shows/b/moved; rm -r shows/a shows/latest shows/b/{scene,link}; expire_history; pumalo fsck`)
	listed := testshell.DecodeOutput[[]struct{ Name, Path string }](sh, `pumalo snapshot list --json`)
	require.Equal(t, []struct{ Name, Path string }{{"review", "/shows/a"}}, listed)

	sh.MustRun(`diff -r $LOCAL/expected $B/.pumalo/at/review/shows/a; diff -r $LOCAL/expected $B/.pumalo/at/review/shows/latest/
		pumalo export /shows/a $LOCAL/export --at review; diff -r $LOCAL/expected $LOCAL/export; pumalo log /shows/a/shot/scene
		mkdir $LOCAL/pinned; pumalo mount $LOCAL/pinned --at review; diff -r $LOCAL/expected $LOCAL/pinned/shows/a; pumalo unmount $LOCAL/pinned
		cd /; pumalo run --at review -- diff -r $LOCAL/expected $A/shows/a`)
	assert.EqualValues(t, 2*mebibyte+len("linked\n"), recountBytes(sh, "/shows")-512-int64(len("a")))
	assert.EqualValues(t, 512+len("linked\n"), recountBytes(sh, "/shows/b"))
	for _, command := range []string{
		"stat /shows/b/scene", "get /shows/b/scene $LOCAL/file", "ls /shows", "cp /shows/b/scene /copy", "cp -r /shows /copy", "restore /shows/b", "restore /shows", "restore /",
		"export /shows $LOCAL/all", "snapshot create whole", "snapshot create wider --path /shows",
	} {
		sh.AssertFailure(`pumalo `+command+` --at review`, 5, "retains only one path")
	}
	sh.AssertOutput(`ls $A/shows/b; test -e $B/.pumalo/at/review/shows/b/scene || echo expired`, "moved\nexpired")

	// A file that has had a path outside is kept.
	sh.AssertOutput(`pumalo purge /shows/b --yes --accept-data-loss >/dev/null; cat $B/.pumalo/at/review/shows/a/moved`, "moved")
	sh.AssertOutput(`pumalo purge /shows/a/shot --dry-run | grep -o review`, "review")

	sh.MustRun(expiryPrelude + `pumalo snapshot create narrower --path /shows/a/shot --at review; pumalo cp -r /shows/a /copy --at review
		pumalo snapshot delete review; expire_history; pumalo restore /shows/a/shot --at narrower; pumalo snapshot delete narrower; expire_history
		pumalo fsck; diff -r $LOCAL/expected $B/copy; diff -r $LOCAL/expected/shot $B/shows/a/shot`)
}

func TestSnapshotCountsOnlyWhereItsCreatorCanRead(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 1, Retention: 3 * time.Second})
	user := sh.WithUser(testshell.OrdinaryUID)
	waitForOutput(t, sh, `mkdir -p $A/ready; pumalo snapshot create ready --path /ready >/dev/null && echo created`, "created")
	sh.MustRun(quotaPrelude + `cd $A; mkdir -p public private/inner kept/inner; chmod 700 private kept
		for name in public private/inner kept/inner; do write_mebibytes 2 >$name/file; done; pumalo snapshot create own --path /kept/inner`)
	user.MustRun(`pumalo snapshot create everything`)
	user.AssertFailure(`pumalo snapshot create denied --path /private`, 1, "permission denied")
	user.AssertOutput(`pumalo snapshot list | grep ^own | grep -o '[^ ]*$'`, "(hidden)")
	sh.MustRun(expiryPrelude + `cd $A; rm {public,private/inner,kept/inner}/file; pumalo snapshot create later; expire_history`)
	for path, expected := range map[string]int64{"/public": 2 * mebibyte, "/private": 0, "/kept": 2 * mebibyte} {
		assert.Equal(t, expected, recountBytes(sh, path), path)
	}
	sh.AssertOutput(`cat $A/.pumalo/at/everything/private/inner/file | wc -c`, "2097152")
}
