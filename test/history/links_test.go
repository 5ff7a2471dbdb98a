package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestAbsoluteSymlinkStaysInThePastTree(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`cd $A; mkdir -p library shots/010; echo approved >library/asset; ln -s $A/library/asset link; ln -s $A//library/ shots/010/library
		ln -s $A shots/top; ln -s $A/shots/010/library/asset shots/010/chained; ln -s /dev/null outside; ln -s ${A}0/library sibling
		pumalo snapshot create review; echo later >library/asset; cd; pumalo mount --at review pinned`)
	defer sh.MustRun(`pumalo unmount pinned`)
	for _, path := range []string{"link", "shots/010/library/asset", "shots/top/library/asset", "shots/010/chained"} {
		sh.WithVariable("FILE", path).AssertOutput(`cat $A/.pumalo/at/review/$FILE pinned/$FILE $A/$FILE; pumalo get --at review /$FILE; pumalo get pinned/$FILE; pumalo get $A/$FILE`,
			"approved\napproved\nlater\napproved\napproved\nlater")
	}
	sh.AssertOutput(`cd pinned; readlink shots/010/{library,chained} outside; stat -c %s shots/010/chained; test $(readlink sibling) = ${A}0/library`,
		"../../library/\nlibrary/asset\n/dev/null\n13")
	sh.AssertFailure(`pumalo get --at review /outside`, 1, "not in the tree")

	sh.AssertOutput(`pumalo log --json $A/shots/010/library/asset | grep -c '"version_id"'`, sh.MustRun(`pumalo log --json /library/asset | grep -c '"version_id"'`))
	sh.AssertOutput(`pumalo restore $A/shots/010/library/asset --at review >/dev/null; cat $A/library/asset`, "approved")
}

func TestRelativeTimeIsALinkAndSnapshotsAreListed(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.AssertOutput(`ls $A/.pumalo/at; echo old >$A/f; pumalo snapshot create review >/dev/null; pumalo snapshot create final >/dev/null; ls -F $A/.pumalo/at`, "final/\nreview/")
	for _, when := range []string{"now", "NOW", "last-known", "0s"} {
		sh.WithVariable("WHEN", when).AssertOutput(`echo old >$A/f; past=$(realpath $A/.pumalo/at/$WHEN); echo new >$A/f
			[[ $past =~ /at/@[0-9]+$ ]]; cat $past/f $A/.pumalo/at/$WHEN/f`, "old\nnew")
	}
}

func TestRelativePathOutsideAMountIsRefused(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`mkdir assets $A/assets; echo local >assets/f; echo shared >$A/assets/f`)
	for _, arguments := range []string{"rm -r ./assets", "rm -rf assets/f", "mv assets moved", "mv /assets moved", "mkdir new", "put assets/f new", "get assets/f",
		"publish assets assets", "import assets assets --overwrite", "export assets out", "restore assets --at now", "ls assets", "stat .", "log assets",
		"diff assets --from now", "locate assets/f", "warm assets", "conflicts assets"} {
		sh.AssertFailure("pumalo "+arguments, 2, "not inside a mount")
	}
	sh.AssertOutput(`pumalo ls; pumalo snapshot list >/dev/null; cd $A/assets; pumalo ls; pumalo get f`, "assets\nf\nshared")
	sh.AssertFailure(`mkdir $A/removed; cd $A/removed; rmdir $A/removed; pumalo mkdir -p new`, 2, "was removed")
	sh.AssertFailure(`mkdir $A/other $A/all; echo other >$A/other/f; pumalo mv /assets/f /other/f /all`, 2, "the same name")
}

func TestCommandsFollowASymlinkIntoAPastTree(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1, UsesTmpfs: true})
	sh.MustRun(`cd $A; mkdir shot links; echo old >shot/scene; pumalo snapshot create review; ln -s .pumalo/at/review/shot/scene approved
		ln -s ../.pumalo/at/review/shot links/relative; ln -s $A/.pumalo/at/review/shot links/absolute; ln -s .pumalo/at/review/missing dangling
		ln -s .pumalo/versions/$(pumalo stat --json shot/scene | grep -oE '[0-9a-f]{64}') version; echo new >shot/scene; touch shot/added`)
	for _, path := range []string{"approved", "version", "links/relative/scene", "links/absolute/scene"} {
		sh.WithVariable("FILE", path).AssertOutput(`cat $A/$FILE; pumalo get /$FILE; pumalo get $A/$FILE; pumalo locate /$FILE >/dev/null`, "old\nold\nold")
	}
	sh.AssertOutput(`pumalo ls /links/relative/; pumalo warm /links/relative >/dev/null; pumalo export /links/relative out >/dev/null; cat out/*`, "scene\nold")
	require.Equal(t, sh.ReadHistory("/.pumalo/at/review/shot/scene"), sh.ReadHistory("/links/relative/scene"))
	sh.AssertFailure(`pumalo get /dangling`, 5, "no such file")
	sh.AssertOutput(`! pumalo rm /links/relative/scene 2>/dev/null; pumalo rm /approved; cat $A/shot/scene`, "new")
	sh.MustRun(`chmod 700 $A/shot`)
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`pumalo get /links/relative/scene`, 1, "permission denied")
}
