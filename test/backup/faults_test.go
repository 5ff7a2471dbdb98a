package backup

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client/backup"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// flipByte defines a shell function that corrupts the byte of a file at an offset.
const flipByte = `flip_byte() { python3 -c 'import sys; f = open(sys.argv[1], "r+b"); f.seek(int(sys.argv[2])); b = f.read(1); f.seek(-1, 1); f.write(bytes([b[0] ^ 1]))' "$@"; }
`

func TestKeysAndDestinationsAreChecked(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`echo a >$A/file; pumalo backup create destination/ --key-file key; pumalo backup create other --key-file other.key`)
	for _, command := range []string{"create destination", "list destination", "verify destination", "restore destination /new", "prune destination --keep-last 1"} {
		sh.AssertFailure(`pumalo backup `+command+` --key-file other.key`, 1, `wrong key: the key in "other.key" does not decrypt`)
		sh.AssertFailure(`pumalo backup `+command+` --key-file missing.key`, 5, "read the key file")
	}
	sh.MustRun(`test ! -e missing.key; sed 's/$/\r/' key >crlf.key; tail -1 key | tr -d '\n' >bare.key; tail -1 key | cut -c1-60 >short.key
		pumalo backup list destination --key-file crlf.key; pumalo backup list ./other/../destination// --key-file bare.key`)
	sh.AssertFailure(`pumalo backup list destination --key-file short.key`, 1, "is not valid")
	sh.AssertFailure(`pumalo backup list . --key-file key`, 5, "is not a backup destination")
	sh.AssertFailure(`pumalo backup create gs://bucket --key-file key`, 1, "expected a directory or s3://BUCKET/PREFIX")
	sh.AssertFailure(`pumalo backup create $A/inside --key-file key`, 2, "is in a Pumalo mount")
	sh.AssertFailure(`pumalo backup create new --key-file $A/key`, 2, "is in a Pumalo mount")
	sh.AssertFailure(`pumalo backup create $D --path /file`, 1, "not a directory")
	sh.AssertFailure(`pumalo backup prune $D --keep-last 0`, 2, "at least 1")
	sh.AssertFailure(`rm other/pumalo-backup; pumalo backup create other --key-file key`, 1, "it is damaged, or holds another program's files")
	sh.AssertFailure(`cp destination/manifests/* destination/manifests/99999999-forged; pumalo backup restore $D /new`, 1, "authentication code is wrong")
}

func TestDamageNamesItsFilesAndIsRepaired(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir $A/show; head -c 1M /dev/urandom >$A/show/intact; pumalo backup create $D --path /show; ls destination/packs >old-packs
		head -c 3M /dev/urandom >$A/show/victim; pumalo backup create $D --path /show; cp -r destination original`)
	sh = sh.WithVariable("PACK", "destination/packs/"+sh.MustRun(`ls -S destination/packs | grep -vFf old-packs | sed -n 1p`))
	for index, damage := range []string{`flip_byte $PACK 2000000`, `truncate -s 1M $PACK`, `rm $PACK`} {
		sh.MustRun(flipByte + `cp original/packs/* destination/packs; pumalo backup verify $D; ` + damage)
		for _, command := range []string{`verify $D`, fmt.Sprintf(`restore $D /copy%d`, index)} {
			result := sh.RunScript(`pumalo backup ` + command)
			require.Equal(t, 1, result.ExitCode, damage)
			require.Contains(t, result.Stderr, `"/show/victim"`, damage)
			require.Contains(t, result.Stderr, sh.MustRun(`echo $PACK`), damage)
			require.NotContains(t, result.Stderr, "/show/intact", damage)
		}
		sh.AssertOutput(fmt.Sprintf(`cmp $A/{show,copy%[1]d}/intact; ls $A/copy%[1]d`, index), "intact")
	}
	sh.AssertFailure(`pumalo backup prune $D --keep-last 1`, 1, "nothing was removed")
	sh.MustRun(`pumalo backup create $D --path /show; pumalo backup prune $D --keep-last 1; pumalo backup verify $D`)

	// The packs' trailers replace a lost index. Only a rescan notices a pack that is lost with it.
	sh.MustRun(`rm destination/indexes/*; pumalo backup verify $D; rm destination/packs/$(ls -S destination/packs | sed -n 1p)`)
	sh.AssertFailure(`pumalo backup verify $D`, 1, `"/show/victim"`)
	sh.MustRun(`pumalo backup create $D --path /show --rescan; pumalo backup verify $D; pumalo backup restore $D /repaired`)
	require.Equal(t, describe(sh, `$A/show`), describe(sh, `$A/repaired`))
}

func TestFullDestinationKeepsEarlierBackupsAndResumes(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir destination; mount -t tmpfs -o size=80M tmpfs destination`)
	sh.Cleanup(`umount destination`)
	sh.MustRun(`echo small >$A/small; pumalo backup create $D; head -c 130M /dev/urandom >$A/large`)
	sh.AssertFailure(`pumalo backup create $D`, 1, "the destination is full")
	sh.AssertOutput(`pumalo backup verify $D >/dev/null; ls destination/manifests | wc -l; find destination -name '*.tmp' -o -path '*/locks/*'`, "1")
	var storedBytes int
	_, err := fmt.Sscan(sh.MustRun(`find destination/packs -size +1M -exec cat {} + | wc -c; mount -o remount,size=200M destination`), &storedBytes)
	require.NoError(t, err)
	require.Less(t, createBackup(sh, "").AddedBytes+storedBytes, 131<<20)
	sh.MustRun(`pumalo backup verify $D; pumalo backup restore $D /copy; cmp $A/large $A/copy/large; rm -r $A/large $A/copy; pumalo backup create $D
		pumalo backup prune $D --keep-last 1; test $(du -sm destination | cut -f1) -le 1; pumalo backup verify $D`)
}

func TestPruneMakesSpaceOnAFullDisk(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`mkdir destination; mount -t tmpfs -o size=8M tmpfs destination`)
	sh.Cleanup(`umount destination`)
	sh.MustRun(`for round in 1 2; do head -c 1M /dev/urandom >$A/file; pumalo backup create $D; done`)
	sh.AssertFailure(`cat /dev/zero >destination/filler`, 1, "No space left")
	sh.MustRun(`pumalo backup prune $D --keep-last 1; pumalo backup verify $D; test -s destination/reserve`)
}

// Every change of a destination is a rename or a deletion, so the states after each prefix of them are all that a crash can leave.
func TestEveryInterruptionOfABackupOrPruneDamagesNothing(t *testing.T) {
	testenv.RequirePrograms(t, "strace")
	_, sh := startCluster(t, smallCluster)
	sh.MustRun(`cd $A; for name in a b c d; do head -c 300K /dev/urandom >$name; done; pumalo backup create $D; head -c 300K /dev/urandom >e; pumalo backup create $D
		rm a e; echo f >f`)
	for _, command := range []string{`create`, `prune --keep-last 1`} {
		states := strings.Fields(sh.MustRun(`rm -rf states; python3 $T/list_crash_states.py destination states pumalo backup ` + command + ` $D`))
		require.Greater(t, len(states), 4, command)
		for _, state := range states {
			sh.WithVariable("D", state+" --key-file key").MustRun(`pumalo backup verify $D; pumalo backup ` + command + ` $D; pumalo backup verify $D`)
		}
	}
	sh.MustRun(`for state in states/*; do test $(cat $state/packs/* | wc -c) -lt 1000000; done
		pumalo backup restore $D /copy; cd $A; for name in b c d f; do cmp $name copy/$name; done`)
}

func TestInterruptedRestoreStaysClosedAndResumes(t *testing.T) {
	cluster, sh := startCluster(t, smallCluster)
	sh.MustRun(buildShow + `; pumalo snapshot create first; pumalo backup create $D; mv cache ../b; head -c 1M /dev/urandom >new; pumalo backup create $D`)
	expected, expectedSnapshot := describe(sh, `$A`), describe(sh, `$A/.pumalo/at/first`)
	backups := testshell.DecodeOutput[[]backupResult](sh, `pumalo backup list $D --json`)
	_, sh = replaceCluster(t, cluster, sh)
	// The quota stops the restore at the last file, after the snapshot.
	sh.MustRun(`pumalo quota set / 3700KiB`)
	sh.AssertFailure(`pumalo backup restore $D /`, 1, "is unfinished, and the same command resumes it")
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`cat $A/.pumalo/at/first/shows/a/cache/large`, 1, "Permission denied")
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`ls $A/shows`, 2, "Permission denied")
	sh.AssertFailure(`pumalo backup restore $D / --backup `+backups[0].ID, 1, "unfinished restore of backup "+backups[1].ID)
	sh.AssertFailure(`pumalo quota remove /; echo mine >$A/shows/a/new; pumalo backup restore $D /`, 1, "has saved it during the restore")
	sh.AssertOutput(`cat $A/shows/a/new; rm $A/shows/a/new; pumalo backup restore $D / >/dev/null`, "mine")
	require.Equal(t, expectedSnapshot, describe(sh, `$A/.pumalo/at/first`))
	require.Equal(t, expected, describe(sh, `$A`))
}

func TestPurgeNamesBackupsAndLaterOnesLackTheContent(t *testing.T) {
	_, sh := startCluster(t, smallCluster)
	user := sh.WithUser(testshell.OrdinaryUID)
	require.Contains(t, sh.MustRun(`pumalo status`), "none of the whole tree")
	sh.MustRun(`cd $A; mkdir -p show/old; head -c 100K /dev/urandom >show/old/leak; head -c 2M /dev/urandom >show/old/kept; pumalo snapshot create review; rm show/old/leak`)
	first := createBackup(sh, "")
	require.Regexp(t, `Backup: +(now|\d+ \w+ ago), at .*\n +/ to .*/destination`, sh.MustRun(`pumalo status`))
	user.MustRun(`pumalo status --json | grep -q last_backup_time; ! pumalo status --json | grep destination`)
	require.Contains(t, sh.MustRun(`pumalo purge /show/old/leak --accept-data-loss --yes 2>&1`), first.ID)
	second := createBackup(sh, "")
	sh.MustRun(`pumalo backup prune $D --keep-last 1; test $(cat destination/packs/* | wc -c) -lt $((2 * 1024 * 1024 + 60000))`)
	plan := sh.MustRun(`pumalo purge /show/old/kept --dry-run --json`)
	require.Contains(t, plan, second.ID)
	require.NotContains(t, plan, first.ID)
	sh.AssertOutput(`pumalo snapshot delete review; pumalo backup restore $D /copy >/dev/null; ls $A/.pumalo/at/review/copy/show/old`, "kept")
}

func TestPurgeDuringABackupIsNotReportedAsLoss(t *testing.T) {
	cluster, sh := startCluster(t, smallCluster)
	// The file has more data than the concurrent transfers, so some of its blocks are read after the first report of progress.
	sh.MustRun(`echo kept >$A/kept; head -c 64M /dev/urandom >$A/leak`)
	purge := sync.OnceValue(sh.NewCommand(`pumalo purge /leak --accept-data-loss --yes`).Run)
	info, err := backup.Create(t.Context(), cluster.Connect("peer1"), backup.Destination{Name: sh.Directory + "/destination", KeyFile: sh.Directory + "/key"},
		backup.CreateOptions{OnProgress: func(_, _ int64) { _ = purge() }})
	require.NoError(t, purge())
	require.NoError(t, err)
	require.EqualValues(t, 1, info.FileCount)
	sh.AssertOutput(`pumalo backup verify $D >/dev/null; ls destination/manifests | wc -l`, "1")
}
