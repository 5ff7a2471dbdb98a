package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const buildShow = `cd $A; mkdir -p shows/a/{cache,empty,private} shows/b; cd shows/a; head -c 3M /dev/urandom >cache/large; echo small >small; ln small cache/link
	ln -s cache/large symlink; mkfifo fifo; mknod null c 1 3; truncate -s 5G sparse; echo end >>sparse; echo middle | dd of=sparse bs=1M seek=100 conv=notrunc status=none
	echo patch | dd of=cache/large bs=1 seek=300000 conv=notrunc status=none; echo odd >$'\xff\n name'; echo secret >private/file; : >../b/empty
	chown -h 1234:5678 small symlink cache; chmod 4751 small; chmod 2555 cache; chmod 700 private; chmod 751 $A
	setfattr -n user.status -v final small; setfattr -n user.status -v new empty; setfattr -n trusted.x -v y $A; touch -d 2020-01-01 small empty`

func TestLostClusterIsRestoredFromTheDestinationAndKeyAlone(t *testing.T) {
	cluster, sh := startCluster(t, smallCluster)
	sh.MustRun(buildShow + `; pumalo quota set /shows/a 10G; pumalo save-rules add '*.hip' >/dev/null
		chown 61001 $A/shows/b; pumalo snapshot create first --expires 30d; echo edited >small; mv cache ../b/; rm fifo`)
	sh.WithUser(testshell.OrdinaryUID).MustRun(`pumalo snapshot create second --path /shows/b`)
	load := sh.NewCommand(`for ((round = 0; ; round++)); do mkdir -p $A/busy/$round; cd $A/busy/$round; python3 $T/mutate.py 1 50; test ! -e $W/stop || exit 0; done`)
	require.NoError(t, load.Start())
	sh.MustRun(`until test -n "$(ls $A/busy)"; do sleep 0.05; done`)
	createBackup(sh, "")
	created := createBackup(sh, "")
	sh.MustRun(`touch stop`)
	require.NoError(t, load.Wait())
	describeAll := func(sh testshell.Shell, current string) []string {
		return []string{describe(sh, current), describe(sh, `$A/.pumalo/at/first`), describe(sh, `$A/.pumalo/at/second/shows/b --no-link-counts`),
			sh.MustRun(`pumalo save-rules list --json; pumalo quota list --json | grep -e '"path' -e '"limit'; pumalo snapshot list --json | grep -v -e commit_index -e expiry`)}
	}
	expected := describeAll(sh, fmt.Sprintf(`$A/.pumalo/at/@%d`, created.CommitIndex))

	_, sh = replaceCluster(t, cluster, sh)
	require.Contains(t, sh.MustRun(`pumalo backup restore $D /`), "2 snapshots and 1 quotas")
	require.Equal(t, expected, describeAll(sh, `$A`))
	sh.MustRun(`pumalo fsck; pumalo snapshot list --json | grep -q expiry_time; pumalo backup verify $D`)
	sh.WithUser(testshell.OrdinaryUID).MustRun(`pumalo snapshot delete second`)
	sh.MustRun(`echo x >>$A/shows/a/small; pumalo backup create $D`)
	require.NotEqual(t, expected[0], describe(sh, `$A`), "the comparison must notice a change")
}

// Each backup builds on the previous one, and each restored snapshot on the previous snapshot.
func TestRandomHistoriesAreRestored(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir -p $A/show/part`)
	var backups []backupResult
	const stepCount = 10
	for step := range stepCount {
		snapshotPath := []string{"/", "/show/part", "/show"}[step%3]
		sh.MustRun(fmt.Sprintf(`cd $A/show; python3 $T/mutate.py %[1]d 50; test -d part || { rm -f part; mkdir part; }; cd part; python3 $T/mutate.py %[1]d 10
			pumalo snapshot create s%[1]d --path %[2]s`, step, snapshotPath))
		backups = append(backups, createBackup(sh, "--path /show"))
	}
	expectedSnapshots := make([]string, stepCount)
	describeSnapshot := func(step int, top string) string {
		if step%3 == 1 {
			top += "/part --no-link-counts"
		}
		return describe(sh, fmt.Sprintf(`$A/.pumalo/at/s%d/%s`, step, top))
	}
	for step := range stepCount {
		expectedSnapshots[step] = describeSnapshot(step, "show")
		sh.MustRun(fmt.Sprintf(`pumalo snapshot delete s%d; pumalo backup restore $D /copy%[1]d --backup %s --no-snapshots`, step, backups[step].ID))
		require.Equal(t, describe(sh, fmt.Sprintf(`$A/.pumalo/at/@%d/show`, backups[step].CommitIndex)), describe(sh, fmt.Sprintf(`$A/copy%d`, step)), step)
	}
	sh.MustRun(`pumalo backup prune $D --keep-last 1; pumalo backup verify $D; pumalo backup restore $D /restored; pumalo fsck`)
	require.Equal(t, describe(sh, `$A/show`), describe(sh, `$A/restored`))
	for step := range stepCount {
		require.Equal(t, expectedSnapshots[step], describeSnapshot(step, "restored"), step)
	}
}

func TestRestoreOverwritesNothing(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(buildShow + `; chmod 750 $A/shows; pumalo snapshot create review; pumalo backup create $D --path $A/shows/a/; mkdir $A/empty`)
	expected := describe(sh, `$A`)
	for _, target := range []string{"/", "/shows/a", "/shows/a/small", "/shows/a/symlink"} {
		sh.AssertFailure(`pumalo backup restore $D `+target, 1, "overwrites nothing")
	}
	sh.AssertFailure(`pumalo backup restore $D /new --include /shows/a/missing`, 5, `does not have "/shows/a/missing"`)
	sh.AssertFailure(`pumalo backup restore $D /new --backup 123`, 5, `no backup with the ID "123"`)
	require.Equal(t, expected, describe(sh, `$A`))

	require.Contains(t, sh.MustRun(`cd $A; pumalo backup restore $D empty/`), "Skipped snapshot review: the cluster has a snapshot with this name")
	require.Equal(t, describe(sh, `$A/shows/a`), describe(sh, `$A/empty`))
	sh.MustRun(`pumalo backup restore $D /old/a --include $A/shows/a/private/file --include cache/ --include /shows/a/cache/large --include small`)
	sh.AssertOutput(`cd $A; find old -printf '%p %m\n' | sort; stat -c %h old/a/small`, strings.Join([]string{"old 750", "old/a 755", "old/a/cache 2555", "old/a/cache/large 644",
		"old/a/cache/link 4751", "old/a/private 700", "old/a/private/file 644", "old/a/small 4751", "2"}, "\n"))
}

func TestOrdinaryUsersGainNoAccess(t *testing.T) {
	cluster, sh := startCluster(t, smallCluster)
	user := sh.WithUser(testshell.OrdinaryUID)
	sh.MustRun(`cd $A; mkdir public private; chmod 700 private; echo moved-secret >public/moved; echo open >public/open; pumalo snapshot create old
		mv public/moved private/; pumalo backup create $D`)
	sh.AssertOutput(`stat -c %a key destination; grep -rl -e moved-secret -e private destination || true`, "600\n700")
	user.AssertFailure(`pumalo backup create own --key-file own.key`, 1, "may not administer")
	user.AssertOutput(`ls`, "")
	sh.MustRun(fmt.Sprintf(`cp -r destination key %[1]s; chown -R %[2]d %[1]s`, user.Directory, testshell.OrdinaryUID))
	user.AssertFailure(`pumalo backup restore destination /public/forged --key-file key`, 1, "may not administer")

	_, sh = replaceCluster(t, cluster, sh)
	sh.MustRun(`pumalo backup restore $D /`)
	user = sh.WithUser(testshell.OrdinaryUID)
	user.AssertOutput(`cat $A/.pumalo/at/old/public/open`, "open")
	user.AssertFailure(`cat $A/.pumalo/at/old/public/moved`, 1, "Permission denied")
}

func TestACLsAreRestoredOnlyWhereTheyAreEnforced(t *testing.T) {
	testenv.RequirePrograms(t, "setfacl")
	cluster, sh := startCluster(t, smallCluster)
	enableACLs := func(cluster *testcluster.Cluster) {
		cluster.Program.MustRun(t, "ring", "acl", "enable", "--config", cluster.GetNode("ring1").ConfigPath)
		cluster.Restart("peer1")
	}
	enableACLs(cluster)
	sh.MustRun(`cd $A; mkdir show; echo plain >show/plain; setfacl -d -m u:61001:rwx show; mkdir show/inheriting; echo secret >show/denied
		setfacl -m u:61001:-,g:77:rw show/denied; pumalo snapshot create first; setfacl -m g:78:rx . show; pumalo backup create $D`)
	expected := []string{describe(sh, `$A`), describe(sh, `$A/.pumalo/at/first`)}
	require.Contains(t, expected[0], "system.posix_acl_default")

	replacement, sh := replaceCluster(t, cluster, sh)
	sh.AssertFailure(`pumalo backup restore $D /`, 1, "the backup is of a cluster with ACLs")
	sh.AssertFailure(`pumalo backup restore $D /part --include /show/denied`, 1, "`pumalo ring acl enable`")
	enableACLs(replacement)
	sh.MustRun(`rm -r $A/part; pumalo backup restore $D /`)
	require.Equal(t, expected, []string{describe(sh, `$A`), describe(sh, `$A/.pumalo/at/first`)})
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`cat $A/show/denied`, 1, "Permission denied")
}

func TestLargeDirectoryIsStoredInPagesThatLaterBackupsShare(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir local; cd local; seq 12000 | split -l 1 -a 4; mkdir xafaa.d; ln xaaaa zlink; pumalo import . /flat; pumalo snapshot create before --path /flat`)
	first := createBackup(sh, "--path /flat")
	sh.MustRun(`cd $A/flat; echo edited >xaaab; mv xaaac xaaac.moved; rm xaaad`)
	second := createBackup(sh, "--path /flat")
	require.Equal(t, []int{12001, 12000}, []int{first.FileCount, second.FileCount})
	require.Less(t, second.AddedBytes, first.AddedBytes/2)
	sh.MustRun(`pumalo snapshot delete before; pumalo backup restore $D /copy; pumalo export /copy old --at before; diff -r local old
		pumalo export /flat expected; pumalo export /copy actual; diff -r expected actual; test actual/zlink -ef actual/xaaaa`)
}
