package history

import (
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

const (
	createShot = `mkdir -p $A/shot/sub; for name in f g sub/f; do echo base >$A/shot/$name; done; `
	exportShot = createShot + `pumalo export $A/shot local >/dev/null; `
	// defineSave defines a save by temporary file and rename, as most editors make.
	defineSave = `save() { echo $1 >$2@; mv $2@ $2; }; `
)

func TestFetchedFilesNeverReplaceALaterSave(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"unedited file":      exportShot + `save colleague $B/shot/f; save edited local/g`,
		"edited file":        exportShot + `echo colleague >$B/shot/f; save edited local/f`,
		"created file":       createShot + `rm $A/shot/f; pumalo export $A/shot local; save colleague $B/shot/f; save edited local/f`,
		"older file renamed": createShot + `save colleague $A/old; pumalo export $A/shot local; rm $B/shot/f; mv $B/old $B/shot/f`,
		"directory replaced": createShot + `mkdir $A/new; save colleague $A/new/f; pumalo export $A/shot local; mv $B/shot $B/old; mv $B/new $B/shot`,
		"directory renamed":  createShot + `mv $A/shot $A/old; pumalo export $A/old local; mv $B/old $B/shot; save colleague $B/shot/f`,
		"copied export":      exportShot + `mv local first; cp -a first local; save colleague $B/shot/f`,
		"export of the past": createShot + `pumalo snapshot create ${A##*/}; save colleague $B/shot/f; pumalo export $A/shot local; pumalo export $A/shot local --at ${A##*/} --overwrite`,
		"incomplete export":  exportShot + `save colleague $B/shot/f; save edited local/f; ! pumalo export $A/shot local`,
		"after own publish":  exportShot + `save edited local/f; pumalo publish local $A/shot; save colleague $B/shot/f`,
		"get":                createShot + `mkdir local; pumalo get $A/shot/f local; save colleague $B/shot/f; save edited local/f`,
		"export over a copy": createShot + `cp -a $A/shot local; save colleague $B/shot/f; ! pumalo export $A/shot local`,
		"get of another":     exportShot + `save colleague $B/shot/f; save newer $B/shot/g; pumalo get $A/shot/g local; pumalo get $A/shot/f local/theirs`,
	} {
		cases[name] = func(_ *testing.T, c testshell.Case) {
			c.MustRun(defineSave + script)
			c.AssertFailure(`pumalo publish local $A/shot`, 3, "after the local copy was fetched")
			c.AssertFailure(`pumalo import local $A/shot --overwrite`, 1, "left out f: stale update refused")
			c.AssertOutput(`cat $B/shot/f`, "colleague")
			c.MustRun(`pumalo publish local $A/shot --base now; cmp local/f $B/shot/f`)
		}
	}
	cases["same size and time"] = func(_ *testing.T, c testshell.Case) {
		c.MustRun(exportShot + `echo late >$B/shot/sub/f; touch -r local/sub/f $B/shot/sub/f`)
		c.AssertFailure(`pumalo publish local/sub $A/shot/sub`, 3, "after the local copy was fetched")
	}
	testshell.RunCases(t, cases)
}

func TestFetchedFilesReplaceWhatTheirAuthorHasSeen(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"nothing changed":      ``,
		"other files changed":  `save colleague $B/shot/added; rm local/g; save colleague $B/shot/g`,
		"attributes changed":   `chmod 664 $B/shot/f`,
		"own publish":          `save first local/f; pumalo publish local $A/shot; save first local/g; pumalo publish local $A/shot`,
		"own publish, chmod":   `save first local/f; pumalo publish local $A/shot; chmod 664 $B/shot/f`,
		"own import":           `save first local/f; pumalo import local $A/shot --overwrite`,
		"own put":              `version=$(pumalo stat --json $A/shot/f | grep -oE '[0-9a-f]{64}'); save first local/f; pumalo put local/f $A/shot/f --replaces $version`,
		"exported again":       `save colleague $B/shot/f; pumalo export $A/shot local --overwrite`,
		"partly exported":      `save colleague $B/shot/f; rm local/f; save edited local/g; ! pumalo export $A/shot local`,
		"fetched again":        `save colleague $B/shot/f; pumalo get $A/shot/f local`,
		"deleted in the tree":  `rm -r $B/shot; pumalo publish local $A/shot`,
		"another destination":  `mkdir $B/other; save colleague $B/other/f; pumalo publish local $A/other --base now`,
		"same content renamed": `cp -a $B/shot/g $B/copy; mv $B/copy $B/shot/g`,
	} {
		cases[name] = func(_ *testing.T, c testshell.Case) {
			c.MustRun(defineSave + exportShot + script)
			c.AssertOutput(defineSave+`save edited local/f; pumalo publish local $A/shot >/dev/null; cat $B/shot/f; ls -A local/sub`, "edited\nf")
		}
	}
	testshell.RunCases(t, cases)
}

func TestFilesWithoutARecordReplaceOnlyTheirOwnSaves(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"copy from the mount":    createShot + `cp -r $A/shot local; save colleague $B/shot/f`,
		"copy after the save":    exportShot + `mv local first; save colleague $B/shot/f; cp -r first local; save edited local/f`,
		"build after a save":     `mkdir local; save built local/f; pumalo publish local $A/shot; save colleague $B/shot/f; save rebuilt local/f`,
		"equal size and time":    createShot + `cp -a $A/shot local; echo late >$B/shot/f; touch -r local/f $B/shot/f`,
		"export to another path": createShot + `mkdir $A/other; save other $A/other/f; pumalo export $A/other local`,
	} {
		cases[name] = func(_ *testing.T, c testshell.Case) {
			c.MustRun(defineSave + script + `; cp $B/shot/f expected`)
			c.AssertFailure(`pumalo publish local $A/shot`, 3, "has no record of that version")
			c.AssertFailure(`pumalo import local $A/shot --overwrite`, 1, "left out f: stale update refused")
			c.MustRun(defineSave + `cmp expected $B/shot/f; pumalo publish local $A/shot --base now; save again local/f; pumalo publish local $A/shot; cmp local/f $B/shot/f`)
		}
	}
	cases["repeated build"] = func(_ *testing.T, c testshell.Case) {
		c.AssertOutput(defineSave+`mkdir local; save 1 local/f; save 1 local/g; save 1 local/h; pumalo publish local $A/shot >/dev/null; rm $B/shot/h
			for name in f g; do save 2 local/$name; pumalo publish local $A/shot >/dev/null; done; cat $B/shot/{f,g,h}`, "2\n2\n1")
	}
	testshell.RunCases(t, cases)
}

func TestFetchedFilesStayDeleted(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"renamed":            exportShot + `mv $B/shot/f $B/shot/renamed`,
		"directory":          exportShot + `rm -r $B/shot/sub`,
		"exported again":     exportShot + `rm $B/shot/f; pumalo export $A/shot local --overwrite`,
		"get":                createShot + `mkdir local; pumalo get $A/shot/f local; rm $B/shot/f`,
		"after own publish":  exportShot + `echo own >local/added; pumalo publish local $A/shot; rm $B/shot/added`,
		"replaced directory": exportShot + `mv $B/shot $B/old; mkdir $B/shot`,
	} {
		cases[name] = func(_ *testing.T, c testshell.Case) {
			c.MustRun(script)
			c.AssertFailure(`pumalo publish local $A/shot`, 3, "deleted or renamed in the tree")
			c.MustRun(`pumalo publish local $A/shot --base now; pumalo publish local $A/shot`)
		}
	}
	testshell.RunCases(t, cases)
}

func TestPublishChangesOnlyTheAttributesThatItsAuthorChanged(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, example := range map[string]struct{ script, expected string }{
		"later chmod":   {`pumalo export $A/shot local; chmod 600 $B/shot/f`, "600"},
		"local chmod":   {`pumalo export $A/shot local; chmod 700 local/f`, "700"},
		"umask":         {`mkdir local; (umask 077; pumalo get $A/shot/f local); echo first >>local/f; pumalo publish local $A/shot`, "664"},
		"existing copy": {`mkdir local; install -m 666 /dev/null local/f; pumalo get $A/shot/f local`, "664"},
	} {
		cases[name] = func(_ *testing.T, c testshell.Case) {
			c.MustRun(createShot + `chmod 664 $A/shot/f; ` + example.script + `; echo edited >>local/f; pumalo publish local $A/shot`)
			c.AssertOutput(`stat -c %a $B/shot/f`, example.expected)
		}
	}
	cases["missing parents"] = func(_ *testing.T, c testshell.Case) {
		c.AssertOutput(`mkdir local; (umask 077; pumalo publish local $A/new/shot >/dev/null); stat -c %a $B/new`, "700")
	}
	testshell.RunCases(t, cases)
}

func TestExportIsCheckedAfterItsCommitHasExpired(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1, Retention: 3 * time.Second})
	sh.MustRun(createShot + `index=$(pumalo export $A/shot local | grep -o '@[0-9]*'); echo colleague >$A/shot/f; echo edited >local/g
		while pumalo stat / --at $index; do touch $A/marker; sleep 0.2; done`)
	sh.AssertFailure(`pumalo publish local $A/shot`, 3, "/shot/f")
	sh.AssertOutput(`rm local/f; pumalo publish local $A/shot >/dev/null; cat $A/shot/{f,g}`, "colleague\nedited")
	sh.AssertFailure(`index=$(pumalo export $A/shot second | grep -o '@[0-9]*'); rm $A/shot/f
		while pumalo stat / --at $index; do touch $A/marker; sleep 0.2; done; pumalo publish second $A/shot`, 3, "deleted or renamed in the tree")
}

func TestSparseFilesStaySparse(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	// Reading or writing the holes of these files would exceed the timeout and the disk.
	sh.MustRun(`mkdir local; truncate -s 500G local/{empty,sparse}; printf middle | dd of=local/sparse bs=1 seek=$((100 << 30 | 5)) conv=notrunc status=none
		pumalo put local/sparse /sparse; pumalo put local/empty /empty; pumalo import local /imported; pumalo publish local /published
		pumalo get /sparse put; pumalo get /empty empty; pumalo get /imported/sparse imported; pumalo export /published exported`)
	for _, path := range []string{"put", "imported", "exported/sparse", "$A/sparse", "$A/imported/sparse"} {
		sh.AssertOutput(`test $(stat -c %b `+path+`) -le 1024; stat -c %s `+path+`; dd if=`+path+` bs=1 skip=$((100 << 30 | 5)) count=6 status=none`, "536870912000\nmiddle")
	}
	sh.AssertOutput(`stat -c '%s %b' empty exported/empty`, "536870912000 0\n536870912000 0")
}
