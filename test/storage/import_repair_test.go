package storage_test

import "testing"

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
