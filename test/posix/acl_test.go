package posix

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const (
	artistUID, vendorUID, viewerUID = 61001, 61002, 61003
	departmentGID, showGID          = 62001, 62002

	// createShow makes $A/show, which the department writes and the show reads. The vendor reads sq010.
	createShow = `mkdir -m 700 $A/show; setfacl -m g:62001:rwx,g:62002:rx,d:g:62001:rwx,d:g:62002:rx $A/show; mkdir $A/show/sq0{1,2}0
		setfacl -m u:61002:x $A/show; setfacl -m u:61002:rx,d:u:61002:rx $A/show/sq010
		echo one >$A/show/sq010/scene; echo two >$A/show/sq020/scene; `
	// defineListACLs defines a function that prints the permissions of a tree, in the order of its paths.
	defineListACLs = `list_acls() { (cd $1; find . ! -type l ! -name '.pumalo*' -print0 | sort -z | xargs -0 getfacl -n); }; `
	// defineGetIndex defines a function that prints the commit index of a path's current version.
	defineGetIndex = `get_index() { pumalo stat --json $1 | grep -o '"commit_index": *[0-9]*' | grep -o '[0-9]*$'; }; `
)

func enableACLs(t *testing.T, cluster *testcluster.Cluster) {
	cluster.Program.MustRun(t, "ring", "acl", "enable", "--config", cluster.GetNode("ring1").ConfigPath)
}

func TestACLs(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequirePrograms(t, "setfacl", "getfacl", "rsync", "tar", "setpriv")
	cluster, whole := startCluster(t, testcluster.Options{})
	// The random operations come from one process on both mounts, whose opens for writing would otherwise be refused as stale.
	whole.MustRun(`pumalo save-rules add --descriptor-only '[a-d]'`)
	checkMountsThatPredateACLs(t, cluster, whole)
	checkRootACL(whole)
	subtests := testenv.NewSubtestGroup(t)
	defer subtests.Wait()
	for name, run := range map[string]func(*testing.T, testshell.Case){
		"random operations":           compareRandomACLOperations,
		"a show":                      checkShowAccess,
		"lost access closes the past": checkLostACLAccess,
		"lost access reaches a task":  checkLostACLAccessInTask,
		"a busy directory":            checkACLOfBusyDirectory,
		"copies keep ACLs":            checkCopiedACLs,
		"restores keep ACLs":          checkRestoredACLs,
		"new files inherit":           checkInheritedACLs,
		"get keeps the local ACL":     checkACLOfReplacedLocalFile,
		"publish merges ACL entries":  checkMergedACLEntries,
		"repeated transfers":          checkRepeatedACLTransfers,
	} {
		subtests.Run(name, func(t *testing.T) {
			first, err := os.MkdirTemp(whole.A, "case")
			require.NoError(t, err)
			require.NoError(t, os.Chmod(first, 0o755))
			second := filepath.Join(whole.B, filepath.Base(first))
			shell := whole.WithTest(t).WithVariable("A", first).WithVariable("B", second).WithVariable("MOUNT", whole.B).WithVariable("CASE", filepath.Base(first))
			run(t, testshell.Case{Shell: shell.WithVariable("LOCAL", testcluster.MakeDirectory(t)), A: first, B: second})
		})
	}
}

// checkMountsThatPredateACLs enables ACLs, and leaves both mounts with them.
func checkMountsThatPredateACLs(t *testing.T, cluster *testcluster.Cluster, c testshell.Case) {
	c.AssertFailure(`mkdir -m 777 $A/early; echo text >$A/early/file; setfacl -m u:61002:r $A/early/file`, 1, "not supported")
	enableACLs(t, cluster)
	cluster.Restart("peer1")
	require.Contains(t, cluster.Run("peer2", "status").Stdout, "older than the cluster's use of ACLs")
	require.NotContains(t, cluster.Run("peer1", "status").Stdout, "ACLs")
	c.AssertFailure(`setfacl -m u:61002:r $B/early/file`, 1, "not supported")
	reloadSecond := `pumalo peer reload --config ` + cluster.GetNode("peer2").ConfigPath + ` >&2; `
	vendor := c.WithUser(vendorUID)
	vendor.MustRun(`cat $B/early/file; pumalo run -- cat $A/early/file`)
	c.MustRun(`cd $B; pumalo --socket ` + cluster.GetNode("peer2").Socket + ` run -- cat early/file`)
	c.MustRun(`setfacl -m u:61002:- $A/early/file; mkdir -m 777 $A/inheriting; setfacl -d -m o::- $A/inheriting`)
	for range 2 {
		for _, command := range []string{`cat $B/early/file`, `touch $B/inheriting/new`, `cat $B/.pumalo/at/now/early/file`} {
			vendor.AssertFailure(command, 1, "Permission denied")
			c.AssertFailure(command, 1, "Permission denied")
		}
		c.MustRun(reloadSecond)
	}
	c.MustRun(`grep -q "stop and start the peer" ` + cluster.GetNode("peer2").LogPath)
	c.AssertOutput(`cd $B; pumalo --socket `+cluster.GetNode("peer2").Socket+` run -- cat early/file`, "text")
	cluster.Restart("peer2")
	c.AssertOutput(reloadSecond+`getfacl -cn $B/early/file | grep 61002`, "user:61002:---")
	vendor.AssertFailure(`cat $B/early/file`, 1, "Permission denied")
}

// checkRootACL covers the one directory whose ACL the kernel never caches.
func checkRootACL(c testshell.Case) {
	const read = `ls $B/early`
	vendor := c.WithUser(vendorUID)
	vendor.MustRun(read)
	c.MustRun(`setfacl -m u:61002:- $A`)
	vendor.AssertFailure(read+` || exit 1`, 1, "Permission denied")
	c.WithUser(viewerUID).MustRun(read)
	c.MustRun(`setfacl -b $A`)
	vendor.MustRun(read)
}

// checkACLOfBusyDirectory changes only a named entry, while both peers add files and the directory is leased in parts.
func checkACLOfBusyDirectory(t *testing.T, c testshell.Case) {
	c.MustRun(createShow)
	runPython(t, c, `
import itertools, threading
is_done = False
def create_files(mount):
    for index in itertools.count():
        if is_done: return
        write_file(f"{mount}/show/sq010/{mount == A}-{index}", b"frame")
writers = [threading.Thread(target=create_files, args=[mount]) for mount in (A, B)]
for writer in writers: writer.start()
try:
    for permissions in ["rx", "-"] * 4:
        subprocess.run(["setfacl", "-n", "-m", "u:61002:" + permissions, A + "/show/sq010"], check=True)
        for _ in range(5):
            result = subprocess.run(["cat", B + "/show/sq010/scene"], user=61002, group=61002, extra_groups=[], capture_output=True)
            assert (result.returncode == 0) == (permissions == "rx"), (permissions, result)
finally:
    is_done = True
    for writer in writers: writer.join()`)
	c.AssertOutput(`echo $B/show/sq010/* | xargs getfacl -cnp | grep -c ^user:61002:r-x`, c.MustRun(`ls $A/show/sq010 | wc -l`))
}

func checkShowAccess(t *testing.T, c testshell.Case) {
	artist, viewer, vendor := c.WithUser(artistUID, departmentGID), c.WithUser(viewerUID, showGID), c.WithUser(vendorUID)
	c.MustRun(defineGetIndex + `get_index $A >$LOCAL/start; chmod 777 $LOCAL; ` + createShow)
	artist.MustRun(`umask 077; echo new >$B/show/sq010/new; echo saved >$B/show/sq020/scene; pumalo mkdir $A/show/sq010/made; echo put | pumalo put - $A/show/sq010/made/put`)
	viewer.AssertOutput(`cat $A/show/sq010/new $B/show/sq020/scene $B/show/sq010/made/put`, "new\nsaved\nput")
	viewer.AssertFailure(`touch $B/show/sq010/other`, 1, "Permission denied")
	vendor.AssertOutput(`cat $B/show/sq010/new; pumalo get $A/show/sq010/scene -; pumalo run -- cat $A/show/sq010/made/put`, "new\none\nput")
	for _, command := range []string{`ls $B/show`, `cat $B/show/sq020/scene`, `pumalo run -- cat $A/show/sq020/scene`, `cat $MOUNT/.pumalo/at/now/$CASE/show/sq020/scene`,
		`pumalo get $A/show/sq020/scene -`, `pumalo ls $A/show`, `pumalo log $A/show/sq020/scene`, `pumalo rm $A/show/sq010/scene`} {
		vendor.AssertFailure(command+` || exit 1`, 1, "ermission denied")
	}
	feed := `pumalo changes $A --since @$(cat $LOCAL/start) | grep -c sq020 || true`
	vendor.AssertOutput(feed, "0")
	require.NotEqual(t, "0", strings.TrimSpace(viewer.MustRun(feed)))
	// A local copy has no ACL, so its group must not get the mask.
	artist.AssertOutput(`umask 0; pumalo get $A/show/sq010/scene $LOCAL/copy; stat -c %a $LOCAL/copy`, "600")
}

func checkLostACLAccess(t *testing.T, c testshell.Case) {
	vendor := c.WithUser(vendorUID)
	c.MustRun(createShow + `pumalo snapshot create $CASE; mkdir $LOCAL/pinned; pumalo mount --at $CASE $LOCAL/pinned`)
	c.Cleanup(`umount $LOCAL/pinned`)
	reads := []string{`cat $MOUNT/.pumalo/at/$CASE/$CASE/show/sq010/scene`, `pumalo get --at $CASE $A/show/sq010/scene -`,
		`pumalo run --at $CASE -- cat $A/show/sq010/scene`, `cat $LOCAL/pinned/$CASE/show/sq010/scene`}
	for _, revoked := range []string{`$A/show/sq010/scene`, `$A/show/sq010`, `$A/show`} {
		for _, read := range reads {
			testcluster.WaitUntil(t, func() error { return expectExitCode(vendor, read, 0) })
		}
		c.MustRun(`stat -c %a ` + revoked + ` >$LOCAL/mode; setfacl -n -x u:61002 ` + revoked + `; stat -c %a ` + revoked + ` | diff - $LOCAL/mode`)
		for _, read := range []string{`cat $B/show/sq010/scene`, reads[0], reads[1]} {
			vendor.AssertFailure(read+` || exit 1`, 1, "ermission denied")
		}
		for _, read := range reads[2:] { // The kernel opens these files without a request, so the peer polls the permissions.
			testcluster.WaitUntil(t, func() error { return expectExitCode(vendor, read, 1) })
		}
		c.WithUser(viewerUID, showGID).AssertOutput(reads[0]+`; `+reads[3], "one\none")
		c.MustRun(`setfacl -n -m u:61002:rx ` + revoked)
	}
}

func expectExitCode(shell testshell.Shell, script string, expected int) error {
	if result := shell.RunScript(script); result.ExitCode != expected {
		return fmt.Errorf("%s: exit code %d, expected %d: %s", script, result.ExitCode, expected, result.Stderr)
	}
	return nil
}

func checkLostACLAccessInTask(_ *testing.T, c testshell.Case) {
	c.MustRun(createShow + `mkfifo -m 666 $LOCAL/started
		setpriv --reuid 61002 --regid 61002 --clear-groups pumalo run -- sh -ec '
			cat $A/show/sq010/scene; echo >$LOCAL/started; while cat $A/show/sq010/scene >/dev/null; do sleep 0.1; done' &
		read <$LOCAL/started; setfacl -n -x u:61002 $B/show/sq010; wait $!`)
}

func checkCopiedACLs(_ *testing.T, c testshell.Case) {
	c.MustRun(defineListACLs + createShow + `
		echo plain >$A/show/sq010/plain; setfacl -b $A/show/sq010/plain; chmod 640 $A/show/sq010/plain
		mkdir $A/show/bare; setfacl -bk $A/show/bare; mkfifo $A/show/sq010/fifo; ln $A/show/sq020/scene $A/show/link; ln -s link $A/show/symlink
		list_acls $B/show >$LOCAL/expected
		pumalo export $A/show $LOCAL/exported; pumalo export $A/show $LOCAL/exported; pumalo import $LOCAL/exported $A/imported
		cp -a $B/show $LOCAL/copied; pumalo publish $LOCAL/copied $A/published; pumalo cp -r $A/show $A/cloned; cp -a $LOCAL/copied $B/copied
		mkdir $B/untarred; tar --acls -C $A/show -c . | tar --acls -C $B/untarred -x
		for copy in $LOCAL/{exported,copied} $B/{imported,published,cloned,copied}; do list_acls $copy | diff $LOCAL/expected - || { echo $copy; exit 1; }; done
		mkdir $LOCAL/untarred; tar --acls -C $LOCAL/copied -c . | tar --acls -C $LOCAL/untarred -x; diff <(list_acls $LOCAL/untarred) <(list_acls $B/untarred)
		rsync -aAH $LOCAL/copied/ $A/synced; list_acls $B/synced | diff $LOCAL/expected -
		pumalo backup create $LOCAL/backup --path $A/show --key-file $LOCAL/key; pumalo backup restore $LOCAL/backup $A/restored --key-file $LOCAL/key
		list_acls $B/restored | diff $LOCAL/expected -`)
}

func checkRestoredACLs(_ *testing.T, c testshell.Case) {
	c.MustRun(defineListACLs + createShow + `list_acls $B/show >$LOCAL/expected; pumalo snapshot create $CASE
		setfacl -R -m u:61003:rwx $A/show; setfacl -k $A/show/sq010; rm -r $A/show/sq020`)
	c.WithUser(artistUID, departmentGID).AssertFailure(`pumalo restore $A/show/sq010/scene --at $CASE || exit 1`, 1, "only the owner")
	c.MustRun(defineListACLs + defineGetIndex + `pumalo restore $A/show --at $CASE; list_acls $B/show | diff $LOCAL/expected -
		for changed in $A/show/sq010{/scene,}; do
			setfacl -n -x u:61002 $changed
			pumalo revert @$(get_index $changed); list_acls $B/show | diff $LOCAL/expected -
		done`)
}

func checkInheritedACLs(_ *testing.T, c testshell.Case) {
	c.MustRun(defineListACLs + createShow + `mkdir -p $LOCAL/source/directory $LOCAL/reference; echo text >$LOCAL/source/directory/file
		getfacl $A/show/sq010 | setfacl --set-file - $LOCAL/reference; cp -r $LOCAL/source $LOCAL/reference; list_acls $LOCAL/reference/source >$LOCAL/expected
		pumalo import $LOCAL/source $A/plain; pumalo cp -r $A/plain $A/show/sq010/cloned
		for round in 1 2; do
			pumalo import --overwrite $LOCAL/source $A/show/sq010/imported; pumalo publish $LOCAL/source $A/show/sq010/published
			for copy in $B/show/sq010/{imported,published,cloned}; do list_acls $copy | diff $LOCAL/expected - || { echo $copy $round; exit 1; }; done
			echo more >>$LOCAL/source/directory/file
		done`)
}

func checkRepeatedACLTransfers(_ *testing.T, c testshell.Case) {
	c.MustRun(defineListACLs + createShow + `cp -a $A/show $LOCAL/source
		for change in true 'setfacl -R -n -x u:61002' 'setfacl -R -m u:61003:rX' 'setfacl -R -k'; do
			$change $LOCAL/source; pumalo import --overwrite $LOCAL/source $A/imported; pumalo export --overwrite $A/imported $LOCAL/exported
			for copy in $B/imported $LOCAL/exported; do diff <(list_acls $LOCAL/source) <(list_acls $copy) || { echo $copy $change; exit 1; }; done
		done
		setfacl -x u:61003 $A/imported/sq010; setfacl -m u:61004:r $LOCAL/source/sq010`)
	c.AssertFailure(`pumalo import $LOCAL/source $A/imported || exit 1`, 1, "the ACL of the directory has changed")
	c.AssertOutput(`getfacl -cn $B/imported/sq010 | grep -c 6100[34] || true`, "0")
}
