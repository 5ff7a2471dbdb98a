package storage_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// lossMarker is in the content, attributes or entries of each block that a test loses.
const lossMarker = "this-block-is-lost"

// createDamaged defines the shell function that creates a file or directory with a block that has lossMarker.
const createDamaged = `create_damaged() { case $1 in
	root) echo $MARKER >$2;;
	data) { head -c 500K /dev/urandom; echo $MARKER; } >$2;;
	directory) mkdir -p $2.new/sub; echo kept >$2.new/sub/file; setfattr -n user.note -v $MARKER $2.new; mv $2.new $2;;
	entries) mkdir local; touch local/{1000..2500} local/1500-$MARKER; pumalo import local $2 >/dev/null; rm -r local;;
	esac; }
	`

// loseBlocks corrupts every copy of the blocks that contain lossMarker, and restarts the peers with empty caches.
func loseBlocks(t *testing.T, cluster *testcluster.Cluster) {
	var names []string
	for _, peer := range cluster.GetPeers() {
		names = append(names, peer.Name)
	}
	waitUntilHealthy(t, cluster)
	cluster.Stop(names...)
	for _, peer := range cluster.GetPeers() {
		require.NoError(t, os.RemoveAll(peer.DataDirectory+"/cache"))
		paths, err := filepath.Glob(peer.DataDirectory + "/blocks/*.segment")
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(lossMarker), bytes.ToUpper([]byte(lossMarker))), 0))
		}
	}
	cluster.Restart(names...)
	waitUntilHealthy(t, cluster)
	cluster.Run("peer1", "fsck", "--read-data")
	require.Zero(t, cluster.Run("peer1", "peer", "accept-loss").ExitCode)
}

// waitUntilHealthy waits until every bucket has its holders, without whose word no block counts as lost.
func waitUntilHealthy(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, func() error {
		if result := cluster.Run("peer1", "status"); result.ExitCode != 0 {
			return errors.New(result.Stdout)
		}
		return nil
	})
}

func startLossCluster(t *testing.T) (*testcluster.Cluster, testshell.Shell) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	return cluster, sh.WithVariable("MARKER", lossMarker)
}

// requireIntactCurrentTree allows only the missing blocks of retained history. Such a problem has a path if its file
// still exists.
func requireIntactCurrentTree(t *testing.T, cluster *testcluster.Cluster) {
	type versioned struct {
		Kind, Path string
		VersionID  string `json:"version_id"`
	}
	for _, problem := range decodeJSON[struct{ Problems []versioned }](t, cluster.Run("peer2", "fsck", "--json"), 1).Problems {
		if require.Equal(t, "missing_block", problem.Kind); problem.Path != "" {
			current := decodeJSON[versioned](t, cluster.Run("peer2", "stat", "--json", problem.Path), 0)
			require.NotEmpty(t, problem.VersionID)
			require.NotEmpty(t, current.VersionID)
			require.NotEqual(t, current.VersionID, problem.VersionID, "the current version of %s lacks a block", problem.Path)
			t.Logf("an earlier version of %s lacks a block", problem.Path)
		}
	}
}

func TestFileWithLostBlocksCanBeRemovedAndReplaced(t *testing.T) {
	cluster, sh := startLossCluster(t)
	// Each script runs in the directory $D of the tree, which has the damaged file f.
	scripts := map[string]string{
		"rm":             `rm f`,
		"cli-rm":         `pumalo rm $D/f`,
		"rm-r":           `cd /; rm -r $A$D; mkdir $A$D`,
		"cli-rm-r":       `cd /; pumalo rm -r $D; mkdir $A$D`,
		"move":           `mv f g; mv g ../moved; ! cat ../moved; rm ../moved`,
		"cli-move":       `pumalo mv $D/f $D/../moved; pumalo rm $D/../moved`,
		"link":           `rm f; ! cat $B$D/../link; rm ../link`,
		"rename-over":    `echo new >g; mv g f`,
		"cli-move-over":  `echo new >g; pumalo mv $D/g $D/f`,
		"overwrite":      `echo new >f`,
		"put":            `echo new | pumalo put - $D/f --replaces $(pumalo stat --json $D/f | sed -n 's/.*"version_id": *"\([^"]*\)".*/\1/p')`,
		"restore":        `pumalo restore --at before $D/f`,
		"restore-parent": `pumalo restore --at before $D`,
	}
	var directories []string
	for name := range scripts {
		directories = append(directories, "$A/{root,data,quota/root,quota/data}/"+name)
	}
	sh.MustRun(createDamaged + `directories=(` + strings.Join(directories, " ") + `); mkdir -p ${directories[@]}; pumalo quota set /quota 1G
		for directory in ${directories[@]}; do echo new >$directory/f; done; pumalo snapshot create before
		for directory in ${directories[@]}; do create_damaged $(basename $(dirname $directory)) $directory/f; done
		for parent in $A/{,quota/}{root,data}; do mv $parent/link $parent/linked; ln $parent/linked/f $parent/link; done`)
	loseBlocks(t, cluster)

	sh.AssertOutput(`ls -l $A/root/rm >/dev/null; pumalo ls /root/rm; pumalo log /root/rm/f >/dev/null`, "f")
	sh.AssertFailure(`cat $A/root/rm/f`, 1, "Input/output error")
	sh.AssertFailure(`echo more >>$A/root/rm/f`, 1, "Input/output error")
	sh.AssertFailure(`chmod 644 $A/root/rm/f`, 1, "Input/output error")
	sh.AssertFailure(`pumalo get /root/rm/f`, 4, "delete, replace or restore it")
	for _, parent := range []string{"/root/", "/data/", "/quota/root/", "/quota/data/"} {
		for name, script := range scripts {
			expected := ""
			if strings.Contains(script, "new") || strings.Contains(script, "restore") {
				expected = "new"
			}
			if name == "link" {
				name = "linked"
			}
			sh.WithVariable("D", parent+name).AssertOutput(`cd $A$D; { `+script+`; } >/dev/null; find $B$D -type f -exec cat {} +`, expected)
		}
	}
	requireIntactCurrentTree(t, cluster)
}

func TestDirectoryWithLostBlocksCanBeRemoved(t *testing.T) {
	cluster, sh := startLossCluster(t)
	sh.MustRun(createDamaged + `mkdir -p $A/{mount,cli,client,quota}; pumalo quota set /quota 1G
		for parent in mount cli client quota; do create_damaged directory $A/$parent/directory; create_damaged entries /$parent/entries; done
		ln $A/cli/directory/sub/file $A/link; create_damaged root $A/cli/directory/sub/lost
		mkdir many; for name in {1..500}; do create_damaged root many/$name; done; pumalo import many /cli/many`)
	loseBlocks(t, cluster)

	sh.AssertFailure(`ls $A/mount/directory`, 2, "Input/output error")
	sh.MustRun(`mv $A/mount/directory $A/mount/renamed; rm -r $A/mount; pumalo rm -r /cli`)
	require.NoError(t, cluster.Connect("peer3").RemoveAll(t.Context(), "/client", nil))
	sh.MustRun(`pumalo rm -r /quota/directory; pumalo rm -r /quota/entries`)
	requireIntactCurrentTree(t, cluster)
	sh.AssertOutput(`ls $B; stat -c %h $B/link; cat $B/link`, "link\nquota\n1\nkept")
}

func TestPermissionsApplyToLostFiles(t *testing.T) {
	cluster, sh := startLossCluster(t)
	user := sh.WithUser(testshell.OrdinaryUID)
	sh.MustRun(createDamaged + `mkdir -m 755 $A/closed; mkdir -m 1777 $A/sticky; mkdir -m 777 $A/open
		for path in $A/{closed,sticky,open}/f $A/open/g; do create_damaged root $path; done; create_damaged directory $A/open/directory`)
	loseBlocks(t, cluster)

	for _, script := range []string{`rm -f $A/%/f`, `pumalo rm /%/f`, `mv $A/%/f $A/open/moved`, `echo new >$A/%/f`} {
		for _, directory := range []string{"closed", "sticky"} {
			require.Regexp(t, `(?i)denied|not permitted`, user.RunScript(strings.ReplaceAll(script, "%", directory)).Stderr, script)
		}
	}
	user.AssertFailure(`rmdir $A/open/directory`, 1, "Operation not permitted")
	require.Contains(t, user.RunScript(`pumalo rm -r /open/directory`).Stderr, "only root may remove it")
	user.AssertOutput(`rm $A/open/f; echo new >$A/open/g; cat $B/open/g; cd $B; echo */*`, "new\nclosed/f open/directory open/g sticky/f")
}

func TestPurgeOfLostBlocksLeavesACleanCluster(t *testing.T) {
	cluster, sh := startLossCluster(t)
	sh.MustRun(createDamaged + `mkdir $A/shot; for path in $A/{,shot/}{root,data}; do create_damaged $(basename $path) $path; done
		create_damaged root $A/removed`)
	loseBlocks(t, cluster)
	for _, path := range []string{"/root", "/shot"} { // No block is erased while another retained root is missing.
		sh.AssertFailure(`pumalo purge --accept-data-loss --yes `+path, 6, "the versions are removed")
	}
	sh.AssertOutput(`rm $A/removed; for path in /removed /data; do pumalo purge --accept-data-loss --yes $path >/dev/null; done
		pumalo gc >/dev/null; pumalo fsck >&2; ls $B`, "")
}

func TestFileIsNotLostWhileAPeerIsAbsentUnlessTheLossIsAccepted(t *testing.T) {
	cluster, sh := startLossCluster(t)
	absent := cluster.AddPeer()
	sh.MustRun(createDamaged + `mkdir $A/d; create_damaged root $A/d/f`)
	loseBlocks(t, cluster)
	require.NoError(t, cluster.Connect(absent.Name).Drain(t.Context())) // so that every bucket has its three members
	cluster.Stop(absent.Name)

	sh.AssertFailure(`pumalo rm -r /d`, 4, "may be on an absent one (1 in all, including "+absent.Name+")")
	sh.AssertFailure(`pumalo get --version $(printf %064d 1)`, 4, "this version is mistyped, past retention or unreachable")
	sh.MustRun(`pumalo peer accept-loss`)
	sh.AssertOutput(`ls $B/d; pumalo rm -r /d >/dev/null; ls $B`, "f")
}
