package control_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// contentPrelude defines write_lines MARKER COUNT, whose output has MARKER in every 40 bytes, and so in every block, slice
// and data fragment.
const contentPrelude = `write_lines() { seq -f "$1 %.0f" "$2"; }; `

const purgeCommand = `pumalo purge --yes --accept-data-loss --json `

type purgeResult struct {
	Paths        []string
	KeptPaths    []string `json:"kept_paths"`
	OutsidePaths []string `json:"outside_paths"`
	RelatedPaths []string `json:"related_paths"`
	Snapshots    []string
	FileCount    int                     `json:"file_count"`
	Conflicts    int                     `json:"conflict_count"`
	SharingFiles []struct{ Path string } `json:"sharing_files"`
}

func (r purgeResult) listSharingPaths() (paths []string) {
	for _, file := range r.SharingFiles {
		paths = append(paths, file.Path)
	}
	return paths
}

// findMarker returns the subdirectories of the named nodes' data directories in which some file contains marker.
func findMarker(t *testing.T, cluster *testcluster.Cluster, marker string, nodeNames ...string) (subdirectories []string) {
	for _, name := range nodeNames {
		directory := cluster.GetNode(name).DataDirectory
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			var data []byte
			if err == nil && entry.Type().IsRegular() {
				data, err = os.ReadFile(path)
			}
			if bytes.Contains(data, []byte(marker)) {
				subdirectories = append(subdirectories, filepath.Base(filepath.Dir(path)))
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	slices.Sort(subdirectories)
	return slices.Compact(subdirectories)
}

func waitUntilErased(t *testing.T, cluster *testcluster.Cluster, marker string) {
	testcluster.WaitUntil(t, func() error {
		if found := findMarker(t, cluster, marker, listNodeNames(cluster)...); len(found) > 0 {
			return fmt.Errorf("%q is in %v", marker, found)
		}
		return nil
	})
}

func listNodeNames(cluster *testcluster.Cluster) (names []string) {
	for _, described := range cluster.Nodes {
		names = append(names, described.Name)
	}
	return names
}

// spreadMarker has every peer read a file, so that those which do not hold it cache it. It returns a peer without a mount
// once that has marker in a block and in a fragment, and some disk cache has it too.
func spreadMarker(t *testing.T, cluster *testcluster.Cluster, marker, treePath string) (holder string) {
	for _, peer := range cluster.GetPeers() {
		_, _, err := cluster.Connect(peer.Name).ReadFile(t.Context(), treePath)
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, func() error {
		if !slices.Contains(findMarker(t, cluster, marker, listNodeNames(cluster)...), "cache") {
			return errors.New("no disk cache has the marker")
		}
		for _, peer := range cluster.GetPeers()[len(cluster.Mounts):] {
			if found := findMarker(t, cluster, marker, peer.Name); slices.Contains(found, "archive") && slices.Contains(found, "blocks") {
				holder = peer.Name
				return nil
			}
		}
		return errors.New("no peer has the marker in a block and in a fragment")
	})
	return holder
}

func TestPurgeErasesEveryCopyAndKeepsEverythingElse(t *testing.T) {
	// The disk cache would store nothing on a nearly full file system.
	cluster, sh := startCluster(t, testcluster.Options{Peers: 7, Mounts: 2, UsesTmpfs: true, Configure: func(_ string, config *node.Config) {
		if config.Peer != nil {
			config.Peer.ArchiveDelay = node.Duration(time.Second)
		}
	}})
	// The scene is saved as Blender does, in place, by an append, as a small file, and by a refused save.
	sh.MustRun(contentPrelude + `mkdir $A/shot; cd $A/shot
		save() { write_lines $1 $2 >x.blend@; [ ! -e x.blend ] || mv x.blend x.blend1; mv x.blend@ x.blend; }
		save LEAKED-first 300000; write_lines KEPT-first 100000 >other; echo KEPT-small >small; pumalo snapshot create review
		save LEAKED-small 20; chmod 600 x.blend; save LEAKED-second 100000; echo LEAKED-appended >>x.blend
		write_lines KEPT-second 100000 >other
		exec 3<>$B/shot/x.blend; write_lines LEAKED-in-place 200000 >x.blend; python3 -c '
import os
os.write(3, b"LEAKED-refused")
try: os.fsync(3)
except OSError: pass'`)
	require.NotEmpty(t, sh.ReadRefusedSaves("/shot"))
	leakedVersion := sh.MustRun(`pumalo stat --json /shot/x.blend >stat; grep -om1 '[0-9a-f]\{64\}' stat`)
	sh = sh.WithVariable("PINNED", filepath.Join(sh.Directory, "pinned")).WithVariable("PUMALO_SOCKET", cluster.GetNode("peer2").Socket)
	sh.MustRun(`mkdir $PINNED; pumalo mount $PINNED --at review`)
	sh.Cleanup(`umount $PINNED`)
	const listPast = `for tree in $PINNED $B/.pumalo/at/review; do ls $tree/shot; cat $tree/shot/x.blend 2>&1 | tail -1 | sed 's/.*: //' || true; done
		cd $B; pumalo run --at review -- sh -c 'ls shot; cat shot/x.blend 2>&1 | tail -1 | sed "s/.*: //"'`
	sh.AssertOutput(listPast, strings.TrimSpace(strings.Repeat("other\nsmall\nx.blend\nLEAKED-first 300000\n", 3)))
	sh.MustRun(`dd if=$B/shot/x.blend1 bs=4k skip=1 count=1 status=none; dd if=$B/shot/x.blend bs=4k skip=300 count=1 status=none`)
	absentPeer := spreadMarker(t, cluster, "LEAKED", "/shot/x.blend")
	cluster.Kill(absentPeer)

	result := testshell.DecodeOutput[purgeResult](sh, purgeCommand+`$A/shot/x.blend --socket `+cluster.GetNode("peer1").Socket)
	assert.Equal(t, purgeResult{Paths: []string{"/shot/x.blend", "/shot/x.blend1"}, KeptPaths: []string{},
		OutsidePaths: []string{}, RelatedPaths: []string{}, Snapshots: []string{"review"},
		FileCount: 3, Conflicts: 1, SharingFiles: []struct{ Path string }{}}, result)
	assert.Empty(t, findMarker(t, cluster, "LEAKED", slices.DeleteFunc(listNodeNames(cluster), func(name string) bool { return name == absentPeer })...))
	sh.AssertOutput(listPast, strings.TrimSpace(strings.Repeat("other\nsmall\nNo such file or directory\n", 3)))
	sh.AssertOutput(`ls $A/shot; pumalo ls --at review /shot; pumalo conflicts --json`, "other\nsmall\nother\nsmall\n[]")
	sh.AssertFailure(`pumalo log /shot/x.blend`, 5, "no such file")
	assert.NotZero(t, sh.RunScript(`pumalo get --version `+leakedVersion).ExitCode)

	cluster.Restart(absentPeer)
	testcluster.WaitUntil(t, func() error {
		if found := findMarker(t, cluster, "LEAKED", listNodeNames(cluster)...); len(found) > 0 {
			return fmt.Errorf("the purged bytes are still in %v", found)
		}
		return nil
	})
	history := sh.ReadHistory("/shot/other")
	assert.Equal(t, sh.MustRun(contentPrelude+`write_lines KEPT-second 100000`), history[0])
	assert.Contains(t, history, sh.MustRun(contentPrelude+`write_lines KEPT-first 100000`))
	sh.AssertOutput(`pumalo export /shot exported --at review >/dev/null; pumalo restore /shot --at review >/dev/null; diff -r exported $A/shot; ls exported; cat exported/small`,
		"other\nsmall\nKEPT-small")
	waitForOutput(t, sh, `pumalo fsck --read-data >/dev/null && pumalo gc >/dev/null && echo clean`, "clean")
	sh.AssertOutput(`pumalo audit | grep -c 'root@peer1 *purge *\/shot\/x.blend '`, "1")
}

func TestPurgeScope(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(contentPrelude + `cd $A; mkdir -p out/deep out/removed elsewhere names
		for name in out/a out/deep/b out/removed/c; do write_lines DIRECTORY-$name 50000 >$name; done; rm -r out/removed; touch out/deep/DIRECTORY-name
		echo moved >out/moved; mv out/moved elsewhere; echo linked >out/linked; ln out/linked elsewhere/linked
		write_lines SHARED 100000 >names/large; cp names/large names/large-copy; cp names/large names/deleted-copy; rm names/deleted-copy
		echo SHARED-small >names/small; cp names/small names/small-copy; ln names/large elsewhere/large-link; echo unrelated >names/large1`)

	sh.AssertFailure(`pumalo purge /out --yes`, 1, "--accept-data-loss")
	sh.AssertFailure(`echo y | pumalo purge /out --accept-data-loss`, 1, "not confirmed")
	sh.AssertFailure(`pumalo purge / --yes`, 1, "root cannot be purged")
	sh.AssertFailure(`pumalo purge /out/missing/name --yes`, 5, "nothing to purge")
	sh.AssertFailure(`pumalo purge $A/.pumalo/at/now/out --yes`, 1, "read-only")
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`pumalo purge /out --dry-run`, 1, "only root")
	sh.AssertOutput(`pumalo purge /out --dry-run --json | grep is_purged; ls $B/out`, "  \"is_purged\": false,\na\ndeep\nlinked")

	result := testshell.DecodeOutput[purgeResult](sh, `echo yes | pumalo purge /out --accept-data-loss --json`)
	assert.Equal(t, []string{"/out/linked", "/out/moved"}, result.KeptPaths)
	assert.Equal(t, []string{"/elsewhere/linked", "/elsewhere/moved"}, result.OutsidePaths)
	assert.Empty(t, findMarker(t, cluster, "DIRECTORY-", listNodeNames(cluster)...), "the names below a directory are erased too")
	sh.AssertOutput(`cd $B; ls; cat elsewhere/{moved,linked}; stat -c %h elsewhere/linked`, "elsewhere\nnames\nmoved\nlinked\n1")

	result = testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/names/large`)
	assert.Equal(t, []string{"/elsewhere/large-link", "/names/large"}, result.Paths)
	assert.Equal(t, []string{"/names/deleted-copy", "/names/large-copy"}, result.listSharingPaths())
	assert.Equal(t, []string{"/names/small-copy"}, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/names/small`).listSharingPaths())
	sh.AssertOutput(contentPrelude+`cd $B/names; write_lines SHARED 100000 | cmp - large-copy; ls; pumalo fsck >/dev/null`, "large-copy\nlarge1\nsmall-copy")
}

func TestPurgeNamesEditorsFilesAndKeepsWhatWasOutside(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(`cd $A; mkdir drafts final; echo SECRET >drafts/plot.txt
		for name in .plot.txt.swp '#plot.txt#' plot_bak1.txt .goutputstream-A1B2C3; do echo header SECRET >drafts/$name; rm drafts/$name; done
		echo other >drafts/subplot.txt; echo other >drafts/plot.md; echo other >drafts/x.tmp; mv drafts/x.tmp drafts/x
		mv drafts/plot.txt final; echo header SECRET >final/plot.txt.bak`)
	related := []string{"/drafts/#plot.txt#", "/drafts/.goutputstream-A1B2C3", "/drafts/.plot.txt.swp", "/drafts/plot_bak1.txt", "/final/plot.txt.bak"}
	sh.AssertOutput(`pumalo purge /final/plot.txt --dry-run | grep -c /drafts/.plot.txt.swp`, "1")
	assert.Equal(t, related, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/final/plot.txt`).RelatedPaths)

	sh.MustRun(`cd $A; echo DELIVERED >final/f; pumalo snapshot create delivery; cp -al final scratch; echo new >final/t; mv final/t final/f`)
	assert.Equal(t, []string{"/final/f", "/final/plot.txt.bak"}, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/scratch`).OutsidePaths)
	sh.AssertOutput(`cat $B/.pumalo/at/delivery/final/f; ls $B`, "DELIVERED\ndrafts\nfinal")
	assert.Empty(t, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/final`).KeptPaths)
	assert.Empty(t, findMarker(t, cluster, "DELIVERED", listNodeNames(cluster)...))
}

// A purged file that is still open neither returns as a conflict, nor stops later collections.
func TestPurgeOfOpenFiles(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(contentPrelude + `write_lines OPEN 200000 >$A/leak; write_lines UNSAVED 200000 >unsaved; cp unsaved $A/shared`)
	sh.AssertOutput(`python3 - <<'END'
import os, subprocess
a, b = os.environ["A"], os.environ["B"]
def run(command): return subprocess.run(command, shell=True, capture_output=True).returncode
def fails(call):
    try: call()
    except OSError: return True
    return False
reader, writer, past = os.open(b + "/leak", os.O_RDONLY), os.open(b + "/leak", os.O_RDWR), os.open(b + "/.pumalo/at/now/leak", os.O_RDONLY)
os.pread(reader, 1 << 22, 0)
os.pwrite(writer, b"edit", 10)
copies = [os.open(b + "/copy", os.O_WRONLY | os.O_CREAT), os.open(b + "/deferred-copy", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)]
for copy in copies: os.copy_file_range(past, copy, 1 << 22, 0)
print(run("`+purgeCommand+`/leak"), fails(lambda: os.pread(past, 100, 1 << 20)), fails(lambda: os.close(writer)), [fails(lambda: os.close(copy)) for copy in copies])
print(run("pumalo gc"))

# An unsaved file with the same blocks survives, and the purge says that those remain.
same = os.open(b + "/same", os.O_WRONLY | os.O_CREAT)
os.write(same, open("unsaved", "rb").read())
print(run("`+purgeCommand+`/shared"))
os.close(same)
END
		cmp unsaved $A/same; pumalo conflicts --json; pumalo fsck >/dev/null`, "0 True True [True, True]\n0\n1\n[]")
	assert.Empty(t, findMarker(t, cluster, "OPEN 1", listNodeNames(cluster)...))
}

// The closes upload the edited blocks, which have purged bytes, after the purge has returned.
func TestPurgeReachesSavesThatFailLater(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.AssertOutput(contentPrelude+`mkdir $A/shot; write_lines LEAKED 200000 >$A/shot/old; python3 - <<'END'
import os, subprocess
files = [os.open(os.environ["B"] + "/shot/" + name, os.O_RDWR | os.O_CREAT) for name in ("old", "new")]
for file in files: os.pwrite(file, b"LEAKED edit", 10)
subprocess.run("`+purgeCommand+`/shot", shell=True, capture_output=True, check=True)
for file in files:
    try: os.close(file)
    except OSError: print("failed")
END
		pumalo conflicts --json`, "failed\nfailed\n[]")
	waitUntilErased(t, cluster, "LEAKED")
}

// The saves fail in an outage, and their peer returns with them after the purges.
func TestPurgeReachesSpooledSaves(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Peers: 4, Mounts: 2, Configure: func(name string, config *node.Config) {
		if name == "peer1" {
			config.Peer.Timeout = node.Duration(5 * time.Second)
		}
	}})
	sh.MustRun(`mkdir $A/shot; for name in shot/old leak kept; do echo old >$A/$name; done`)
	var files []*os.File
	for name, content := range map[string]string{"shot/old": strings.Repeat("LEAKED", 200_000), "shot/new": "LEAKED", "leak": "LEAKED", "kept": "KEPT"} {
		file, err := os.Create(filepath.Join(cluster.GetNode("peer1").Mount, name))
		require.NoError(t, err)
		_, err = file.WriteString(content)
		require.NoError(t, err)
		files = append(files, file)
	}
	members := cluster.KillMajority(true)
	var closes sync.WaitGroup
	for _, file := range files {
		closes.Go(func() { assert.Error(t, file.Close()) })
	}
	closes.Wait()
	cluster.Kill("peer1")
	require.Contains(t, findMarker(t, cluster, "LEAKED", "peer1"), "unsaved")
	cluster.Restart(members...)
	cluster.WaitUntilLeaderIsKnown("peer2", "peer3", "peer4")
	sh = sh.WithVariable("PUMALO_SOCKET", cluster.GetNode("peer2").Socket)
	sh.MustRun(purgeCommand + `/shot; ` + purgeCommand + `/leak`)

	cluster.Restart("peer1")
	waitForOutput(t, sh, `ls `+cluster.GetNode("peer1").DataDirectory+`/unsaved; pumalo conflicts --json | grep -o '"/[^"]*"'`, `"/kept"`)
	waitUntilErased(t, cluster, "LEAKED")
}

// Every copy that is acknowledged while its source is being purged is whole, and other saves do not fail.
func TestCopiesAndSavesDuringPurges(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.AssertOutput(contentPrelude+`mkdir $A/copies $A/saves
		for round in 1 2 3; do
			write_lines ROUND-$round 100000 >expected-$round; cp expected-$round $A/source; rm -f stop
			for ((i = 0; i < 200; i++)); do
				[ ! -e stop ] || break
				if cp $B/source $B/copies/$round-$i 2>/dev/null; then echo $round $round-$i >>acknowledged; fi
				cp expected-$round $B/saves/$round-$i; echo $round ../saves/$round-$i >>acknowledged
			done &
			until grep -qs "^$round " acknowledged; do sleep 0.05; done
			`+purgeCommand+`/source >/dev/null || true; touch stop; wait $!
		done
		while read round name; do pumalo get /copies/$name | cmp - expected-$round; done <acknowledged
		pumalo fsck >/dev/null; pumalo audit | grep -c purge`, "3")
}
