package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testshell"
)

func TestReplayOfSnapshotsGrantsNoRevokedAccess(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	user := sh.WithUser(testshell.OrdinaryUID)
	sh.MustRun(`mkdir $A/show; cd $A/show; chown 61002 .; echo secret >revoked; echo open >open
		for number in $(seq 12); do pumalo snapshot create s$number; done; chmod 600 revoked; pumalo backup create $D --path /show
		for number in $(seq 12); do pumalo snapshot delete s$number; done`)
	var output bytes.Buffer
	reader := user.NewCommand(`touch started; until test -e stop; do read line <$A/copy/revoked && echo $line; done 2>/dev/null; true`)
	reader.Stdout = &output
	require.NoError(t, reader.Start())
	user.MustRun(`until test -e started; do sleep 0.05; done`)
	sh.MustRun(`pumalo backup restore $D /copy`)
	user.MustRun(`touch stop`)
	require.NoError(t, reader.Wait())
	require.Empty(t, output.String())

	// Each way to read a snapshot shows its own mode and owner.
	user.AssertOutput(`stat -c '%a %u' $A/.pumalo/at/s1/copy; cat $A/.pumalo/at/s1/copy/open; pumalo get /copy/open - --at s2
		pumalo run --at s4 -- cat $A/copy/open`, "755 61002\nopen\nopen\nopen")
	user.AssertFailure(`pumalo export /copy exported --at s3`, 1, "left out revoked")
	user.AssertOutput(`cat exported/open`, "open")
	user.AssertFailure(`cat $A/.pumalo/at/s1/copy/revoked`, 1, "Permission denied")
	sh.AssertOutput(`pumalo diff / --from s1 --to s2; pumalo cp -r /copy /duplicate --at s5 >/dev/null; stat -c %a $A/duplicate`, "755")

	expected := describe(sh, `$A/.pumalo/at/s1/copy`)
	sh.MustRun(`pumalo backup create $D --path /copy; pumalo snapshot delete s1; pumalo backup restore $D /second`)
	require.Equal(t, expected, describe(sh, `$A/.pumalo/at/s1/second`))
}

func TestUsersReadDeletedFilesInRestoredSnapshots(t *testing.T) {
	cluster, sh := startCluster(t, smallCluster)
	sh.MustRun(`cd $A; mkdir -p public/directory private; chmod 700 private; cd public
		for name in deleted saved linked directory/file moved restricted; do echo $name >$name; done; ln linked directory/link; pumalo snapshot create old
		mv moved ../private; chmod 600 restricted; pumalo snapshot create newer
		rm -r deleted linked directory ../private/moved restricted; echo new >temporary; mv temporary saved; pumalo backup create $D`)
	checkAccess := func(sh testshell.Shell) {
		user := sh.WithUser(testshell.OrdinaryUID)
		user.AssertOutput(`cd $A/.pumalo/at/old/public; cat deleted saved linked directory/file`, "deleted\nsaved\nlinked\ndirectory/file")
		user.AssertFailure(`cat $A/.pumalo/at/old/public/moved`, 1, "Permission denied")
		user.AssertFailure(`cat $A/.pumalo/at/old/public/restricted`, 1, "Permission denied")
	}
	checkAccess(sh)
	_, sh = replaceCluster(t, cluster, sh)
	sh.MustRun(`pumalo backup restore $D /`)
	checkAccess(sh)
}

func TestOnlyStagingDirectoriesAreOmitted(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir -p $A/show/.pumalo-partial-copy-{notes,ABCDEFGHIJKLMNOPQRSTUVWXYZ{,-removed},0123456789abcdef0123456789abcdef}
		pumalo backup create $D --path /show; pumalo backup restore $D /copy`)
	sh.AssertOutput(`ls -A $A/copy`, ".pumalo-partial-copy-notes")
}
