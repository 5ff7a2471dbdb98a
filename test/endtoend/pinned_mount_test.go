package endtoend

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestPinnedMountKeepsItsTreeThroughSavesAndACrash(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 1})
	sh.mustRun(`echo old >"$A/f"; pumalo mount --at now 'job 1'; echo new >"$A/f"; touch "$A/g"`)
	sh.assertOutput(`ls 'job 1'; cat 'job 1/f'; PUMALO_SOCKET= pumalo get 'job 1/f'`, "f\nold\nold")
	sh.assertFailure(`echo other >'job 1/f'`, 1, "Read-only file system")
	sh.assertFailure(`pumalo rm 'job 1/f'`, 1, "read-only")
	sh.assertFailure(`pumalo mount --at now 'job 1'`, 1, "already a FUSE mount")
	sh.assertFailure(`pumalo mount --at now .`, 1, "not empty")
	sh.assertFailure(`pumalo unmount "$A"`, 5, "not a pinned mount")

	cluster.Kill("peer1")
	cluster.Restart("peer1")
	sh.assertOutput(`cat 'job 1/f' "$A/f"`, "old\nnew")
	sh.assertOutput(`exec 3<'job 1/f'; PUMALO_SOCKET= pumalo unmount 'job 1'; ls 'job 1'; cat <&3`, "old")

	sh.mustRun(`pumalo mount --at now 'job 1'`)
	cluster.Stop("peer1")
	assert.NotContains(t, sh.mustRun(`cat /proc/self/mountinfo`), sh.directory)
}

func TestUserMountsOnlyOnTheirOwnDirectory(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 1})
	user := sh.withUser(ordinaryUID).withVariable("FOREIGN", sh.directory+"/foreign")
	sh.mustRun(`mkdir -m 777 foreign; echo public >"$A/public"; umask 077; echo secret >"$A/secret"`)
	user.assertFailure(`pumalo mount --at now "$FOREIGN"`, 1, "not a directory that uid 61001 owns")
	user.assertFailure(`ln -s "$FOREIGN" link; pumalo mount --at now link`, 1, "not a directory that uid 61001 owns")
	sh.assertOutput(`ls foreign`, "")

	user.mustRun(`pumalo mount --at now own`)
	sh.assertOutput(`cat `+user.directory+`/own/secret`, "secret") // fills the kernel's cache
	user.assertOutput(`cat own/public`, "public")
	user.assertFailure(`cat own/secret`, 1, "Permission denied")
	assert.Contains(t, user.mustRun(`grep -F "$PWD/own" /proc/self/mountinfo`), "nosuid,nodev")

	sh.mustRun(`pumalo mount --at now foreign`)
	user.assertFailure(`pumalo unmount "$FOREIGN"`, 1, "does not belong to uid 61001")
	user.assertOutput(`pumalo unmount own; ls own`, "")
}
