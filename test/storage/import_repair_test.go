package storage_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestRepeatedImportRepairsFilesWithLostBlocks(t *testing.T) {
	cluster, sh := startLossCluster(t)
	sh.MustRun(createDamaged + `for kind in root data; do mkdir $kind; create_damaged $kind $kind/f; pumalo import $kind /$kind; done`)
	loseBlocks(t, cluster)
	for _, kind := range []string{"root", "data"} {
		t.Run(kind, func(t *testing.T) {
			sh := sh.WithTest(t).WithVariable("KIND", kind).WithVariable("SOURCE", sh.Directory+"/"+kind)
			sh.AssertFailure(`cat $B/$KIND/f >/dev/null`, 1, "Input/output error")
			sh.MustRun(`pumalo import --overwrite $SOURCE /$KIND; cmp $SOURCE/f $B/$KIND/f; cmp $SOURCE/f $A/$KIND/f`)
		})
	}
}

func TestExportContinuesAfterAFileWithALostBlock(t *testing.T) {
	cluster, sh := startLossCluster(t)
	sh.MustRun(createDamaged + `mkdir $A/shot; create_damaged data $A/shot/f`)
	loseBlocks(t, cluster)
	result := sh.RunScript(`pumalo export /shot copy`)
	testenv.ExpectFailure(t, "export-stops-at-a-damaged-file", time.Minute, func(context.Context) error {
		if result.ExitCode != 1 {
			return fmt.Errorf("export exited %d, expected 1 for an omitted file: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
}

func TestStalePublishIsRefusedIfBothRootBlocksAreLost(t *testing.T) {
	cluster, sh := startLossCluster(t)
	sh.MustRun(`mkdir $A/shot; echo $MARKER >$A/shot/f; pumalo export /shot copy; pumalo snapshot create fetched
		echo $MARKER colleague >$B/shot/f; echo edit >copy/f`)
	loseBlocks(t, cluster)
	sh.AssertFailure(`pumalo publish copy /shot`, 3, "stale update")
	sh.AssertFailure(`pumalo publish copy /shot --base fetched`, 3, "stale update")
	sh.AssertOutput(`pumalo publish copy /shot --base now >/dev/null; cat $B/shot/f`, "edit")
}
