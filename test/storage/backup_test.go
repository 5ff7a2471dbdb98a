package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestBackupContinuesAfterLostBlocksAndKeepsTheLastCompleteOne(t *testing.T) {
	testenv.RequireRoot(t)
	cluster, sh := startLossCluster(t)
	cluster.WaitForFormatLevel()
	sh = sh.WithVariable("D", "destination --key-file key")
	sh.MustRun(createDamaged + `echo old >$A/intact; pumalo backup create $D; echo new >$A/intact
		for kind in root data directory; do create_damaged $kind $A/$kind; done; create_damaged entries /entries`)
	loseBlocks(t, cluster)

	for _, command := range []string{`create $D`, `create $D`, `verify $D`, `restore $D /copy`} {
		result := sh.RunScript(`pumalo backup ` + command)
		require.Equal(t, 1, result.ExitCode, result.Stderr)
		for _, name := range []string{"root", "data", "directory", "entries"} {
			require.Contains(t, result.Stderr, `"/`+name+`"`, command)
		}
	}
	sh.AssertOutput(`cat $A/copy/intact; find $A/copy -type f | wc -l`, "new\n1")
	require.Contains(t, sh.MustRun(`pumalo backup prune $D --keep-last 1`), "2 backups remain")
	sh.MustRun(`for name in root data directory entries; do pumalo rm -r /$name; done; pumalo backup create $D; pumalo backup prune $D --keep-last 1; pumalo backup verify $D`)
}
