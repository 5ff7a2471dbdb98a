package endtoend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestPinnedMountKeepsItsTreeThroughSavesAndACrash(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`echo old >"$A/f"; pumalo mount --at now 'job 1'; echo new >"$A/f"; touch "$A/g"`)
	sh.AssertOutput(`ls 'job 1'; cat 'job 1/f'; PUMALO_SOCKET= pumalo get 'job 1/f'`, "f\nold\nold")
	sh.AssertFailure(`echo other >'job 1/f'`, 1, "Read-only file system")
	sh.AssertFailure(`pumalo rm 'job 1/f'`, 1, "read-only")
	sh.AssertFailure(`pumalo mount --at now 'job 1'`, 1, "already a FUSE mount")
	sh.AssertFailure(`pumalo mount --at now .`, 1, "not empty")
	sh.AssertFailure(`pumalo unmount "$A"`, 5, "not a pinned mount")

	cluster.Kill("peer1")
	cluster.Restart("peer1")
	sh.AssertOutput(`cat 'job 1/f' "$A/f"`, "old\nnew")
	sh.AssertOutput(`exec 3<'job 1/f'; PUMALO_SOCKET= pumalo unmount 'job 1'; ls 'job 1'; cat <&3`, "old")

	sh.MustRun(`pumalo mount --at now 'job 1'`)
	require.NoError(t, cluster.Down(t.Context()))
	assert.NotContains(t, sh.MustRun(`cat /proc/self/mountinfo`), sh.Directory)
}

func TestExpiredPinnedMountReportsNoFileAsMissing(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, Retention: 4 * time.Second})
	sh.MustRun(`echo old >"$A/f"; pumalo mount --at now --json job | tr -dc 0-9 >commit_index`)
	cluster.Pause("peer1")
	sh.WithSocket(cluster.GetNode("peer2").Socket).MustRun(`while pumalo stat /f --at @$(cat commit_index); do echo new >"$B/f"; sleep 0.2; done`)
	cluster.Resume("peer1")
	sh.AssertFailure(`cat job/f`, 1, "Input/output error")
}

func TestUserMountsOnlyOnTheirOwnDirectory(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	user := sh.WithUser(testshell.OrdinaryUID).WithVariable("FOREIGN", sh.Directory+"/foreign")
	sh.MustRun(`mkdir -m 777 foreign; echo public >"$A/public"; umask 077; echo secret >"$A/secret"`)
	user.AssertFailure(`pumalo mount --at now "$FOREIGN"`, 1, "not a directory that uid 61001 owns")
	user.AssertFailure(`ln -s "$FOREIGN" link; pumalo mount --at now link`, 1, "not a directory that uid 61001 owns")
	sh.AssertOutput(`ls foreign`, "")

	user.MustRun(`pumalo mount --at now own`)
	sh.AssertOutput(`cat `+user.Directory+`/own/secret`, "secret") // fills the kernel's cache
	user.AssertOutput(`cat own/public`, "public")
	user.AssertFailure(`cat own/secret`, 1, "Permission denied")
	assert.Contains(t, user.MustRun(`grep -F "$PWD/own" /proc/self/mountinfo`), "nosuid,nodev")

	sh.MustRun(`pumalo mount --at now foreign`)
	cluster.Restart("peer1") // The restored mounts keep their owners.
	user.AssertFailure(`pumalo unmount "$FOREIGN"`, 1, "does not belong to uid 61001")
	user.AssertOutput(`pumalo unmount own; ls own`, "")
}
