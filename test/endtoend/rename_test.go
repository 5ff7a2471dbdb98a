package endtoend

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestRenameRefusesATargetThatWasSavedSinceItsRead(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	editor := cluster.Connect("peer1") // at the workstation of $A
	for name, example := range map[string]struct {
		before, after string // the editor's read
		isStale       bool
	}{
		"in-place":                  {`echo base >$B/$F`, `echo colleague >$B/$F`, true},
		"by-rename":                 {`echo base >$B/$F`, `sed -i s/base/colleague/ $B/$F`, true},
		"then-own-chmod":            {`echo base >$B/$F`, `echo colleague >$B/$F; chmod 600 $A/$F`, true},
		"then-own-append":           {`echo base >$B/$F`, `printf colleague >$B/$F; echo >>$A/$F`, true},
		"own-file-moved-in":         {`echo base >$B/$F; echo colleague >$A/$F.own`, `rm $B/$F; mv $B/$F.own $B/$F`, true},
		"own-file-linked-in":        {`echo base >$B/$F; echo colleague >$A/$F.own`, `rm $B/$F; ln $B/$F.own $B/$F; rm $B/$F.own`, true},
		"then-own-backup":           {`echo base >$B/$F`, `echo colleague >$B/$F; mv $A/$F $A/$F~; cat $A/$F~ >$A/$F; rm $A/$F~`, true},
		"created-then-own-backup":   {`:`, `echo colleague >$B/$F; mv $A/$F $A/$F~; cat $A/$F~ >$A/$F`, true},
		"own-backup":                {`echo base >$B/$F`, `chmod 600 $B/$F; mv $A/$F $A/$F~; echo own >$A/$F; ln $B/$F $B/$F.link`, false},
		"own-create-after-deletion": {`echo old >$B/$F; rm $B/$F`, `echo own >$A/$F`, false},
		"deleted-then-own-create":   {`echo base >$B/$F`, `rm $B/$F; echo own >$A/$F`, false},
		"own-by-rename":             {`echo base >$B/$F`, `sed -i s/base/own/ $A/$F; rm $A/$F; echo own >$A/$F; sed -i s/own/again/ $A/$F`, false},
		"own-create-then-chmod":     {`echo base >$B/$F`, `rm $A/$F; echo own >$A/$F; chmod 600 $B/$F`, false},
		"many-own-appends":          {`echo base >$B/$F`, `for count in {1..300}; do echo $count >>$A/$F; done`, false},
		"created":                   {`:`, `echo colleague >$B/$F`, true},
		"unchanged":                 {`echo base >$B/$F`, `:`, false},
		"unused":                    {`:`, `:`, false},
		"chmod":                     {`echo base >$B/$F`, `chmod 600 $B/$F`, false},
		"deleted":                   {`echo base >$B/$F`, `rm $B/$F`, false},
		"own-then-chmod":            {`echo base >$B/$F`, `echo own >$A/$F; chmod 600 $B/$F`, false},
		"symlink-to-file":           {`echo base >$B/$F.real; ln -s $F.real $B/$F`, `echo colleague >$B/$F.real`, false},
	} {
		t.Run(name, func(t *testing.T) {
			sh, target := sh.WithTest(t).WithVariable("F", name), "/"+name
			putTemporaryFile := func() {
				_, err := editor.Put(t.Context(), target+".tmp", strings.NewReader("edit"), client.PutOptions{})
				require.NoError(t, err)
			}
			sh.MustRun(example.before)
			if _, _, err := editor.ReadFile(t.Context(), target); err != nil {
				require.ErrorIs(t, err, client.ErrNotFound)
			}
			sh.MustRun(example.after)
			putTemporaryFile()
			if example.isStale {
				require.ErrorIs(t, editor.Rename(t.Context(), target+".tmp", target), client.ErrStale)
				content, _, err := editor.ReadFile(t.Context(), target)
				require.NoError(t, err)
				require.Equal(t, "colleague\n", string(content))
			}
			require.NoError(t, editor.Rename(t.Context(), target+".tmp", target))
			putTemporaryFile()
			require.NoError(t, editor.Rename(t.Context(), target+".tmp", target), "a save after the editor's own")
			sh.AssertOutput(`cat $B/$F; echo colleague >$B/$F`, "edit")
			putTemporaryFile()
			require.ErrorIs(t, editor.Rename(t.Context(), target+".tmp", target), client.ErrStale)
		})
	}
}

func TestRenameRefusesAnUnreadFileOfAnotherDirectory(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	editor := cluster.Connect("peer1") // at the workstation of $A, whose user has written $D.other/f
	for name, example := range map[string]struct {
		before, after string // the editor's read of $D/f
		isStale       bool
	}{
		"swapped":                {`mkdir $D; echo base >$D/f`, `mv $D $D.old; mv $D.other $D`, true},
		"swapped-then-own-chmod": {`mkdir $D; echo base >$D/f`, `mv $D $D.old; mv $D.other $D; chmod 600 $A/$D/f`, true},
		"replaced":               {`mkdir $D; echo base >$D/f`, `rm $D/f; mv -T $D.other $D`, true},
		"moved-to-unused-path":   {`:`, `mv $D.other $D`, true},
		"retargeted":             {`mkdir $D.old; echo base >$D.old/f; ln -s $D.old $D`, `ln -sfn $D.other $D`, true},
		"moved-back":             {`mkdir $D; echo base >$D/f`, `mv $D $D.old; mv $D.old $D; rm $A/$D/f; echo own >$A/$D/f`, false},
		"own-recreation":         {`mkdir $D; echo base >$D/f`, `rm -r $A/$D; mkdir $A/$D; echo own >$A/$D/f`, false},
		"own-create":             {`:`, `mkdir $D; echo own >$A/$D/f`, false},
		"own-move":               {`mkdir $D; echo base >$D/f`, `rm $D/f; mv $A/$D.other/f $A/$D/f`, false},
		"own-file-for-a-symlink": {`mkdir $D; ln -s ../$D.other/f $D/f`, `rm $A/$D/f; echo own >$A/$D/f`, false},
	} {
		t.Run(name, func(t *testing.T) {
			sh, target, temporary := sh.WithTest(t).WithVariable("D", name), "/"+name+"/f", "/"+name+".tmp"
			sh.MustRun(`mkdir $A/$D.other; echo unread >$A/$D.other/f; cd $B; ` + example.before)
			if _, _, err := editor.ReadFile(t.Context(), target); err != nil {
				require.ErrorIs(t, err, client.ErrNotFound)
			}
			sh.MustRun(`cd $B; ` + example.after + `; echo edit >$A/$D.tmp`)
			if example.isStale {
				require.ErrorIs(t, editor.Rename(t.Context(), temporary, target), client.ErrStale)
				content, _, err := editor.ReadFile(t.Context(), target)
				require.NoError(t, err)
				require.Equal(t, "unread\n", string(content))
			}
			require.NoError(t, editor.Rename(t.Context(), temporary, target))
		})
	}
}

func TestRenameRefusesASaveThatHasExpired(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, Retention: 3 * time.Second})
	editor := cluster.Connect("peer1")
	sh.MustRun(`echo base >$B/f; echo edit >$A/f.tmp`)
	_, _, err := editor.ReadFile(t.Context(), "/f")
	require.NoError(t, err)
	sh.MustRun(`echo colleague >$B/f; mv $A/f $A/f~; cat $A/f~ >$A/f; rm $A/f~; touch $A/marker
		index=$(pumalo stat /marker --json | grep '"commit_index"' | tr -dc 0-9)
		while pumalo stat / --at @$index; do touch $A/marker; sleep 0.2; done`)
	require.ErrorIs(t, editor.Rename(t.Context(), "/f.tmp", "/f"), client.ErrStale)
	_, _, err = editor.ReadFile(t.Context(), "/f")
	require.NoError(t, err)
	require.NoError(t, editor.Rename(t.Context(), "/f.tmp", "/f"))
}

func TestRenameReplacesWhatTheSameClientPutAtThePath(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	editor := cluster.Connect("peer1")
	sh.MustRun(`cd $B; for name in latest 1 2 3; do echo $name >$name; done`)
	_, _, err := editor.ReadFile(t.Context(), "/latest")
	require.NoError(t, err)
	require.NoError(t, editor.Rename(t.Context(), "/latest", "/previous"))
	require.NoError(t, editor.Rename(t.Context(), "/1", "/latest"))
	require.NoError(t, editor.Rename(t.Context(), "/2", "/latest"))

	sh.MustRun(`echo colleague >$B/latest`)
	info, err := editor.Stat(t.Context(), "/latest")
	require.NoError(t, err)
	require.NoError(t, editor.Rename(t.Context(), "/latest", "/latest"))
	require.ErrorIs(t, editor.Rename(t.Context(), "/3", "/latest"), client.ErrStale)
	_, err = editor.Put(t.Context(), "/latest", strings.NewReader("own"), client.PutOptions{Replaces: info.VersionID})
	require.NoError(t, err)
	require.NoError(t, editor.Rename(t.Context(), "/3", "/latest"))
}
