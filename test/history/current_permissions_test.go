package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// createShow saves the readable file show/shot/script, prints its version ID, and creates the snapshot $CASE.
const createShow = `mkdir -p "$A/$CASE/show/shot"; cd "$A/$CASE"; echo secret >show/shot/script; chmod 777 . show/shot
	pumalo stat --json show/shot/script | sed -n 's/.*"version_id": *"\([0-9a-f]*\)".*/\1/p'; pumalo snapshot create "$CASE" >/dev/null`

func TestHistoryFollowsCurrentPermissions(t *testing.T) {
	_, shell := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	subtests := testenv.NewSubtestGroup(t)
	defer subtests.Wait()
	for name, example := range map[string]struct {
		change string
		// isPathOnly states that only another file at the path is protected. A version ID does not name that path.
		isPathOnly bool
	}{
		"directory-mode":          {change: `chmod 700 show`},
		"directory-group":         {change: `chgrp ` + fmt.Sprint(testshell.OrdinaryUID) + ` show; chmod 705 show`},
		"file-saved-by-rename":    {change: `for _ in $(seq 40); do sed -i s/x/y/ show/shot/script; done; chmod 600 show/shot/script`},
		"file-saved-with-backup":  {change: `cd show/shot; mv script script~; echo next >script; rm script~; mkdir -m 700 vault; mv script vault`},
		"file-saved-moved-reused": {change: `cd show/shot; sed -i s/x/y/ script; mkdir -m 700 vault; mv script vault; touch script`},
		"file-deleted":            {change: `chmod 700 show; rm show/shot/script`},
		"directory-deleted":       {change: `chmod 700 show; rm -r show`},
		"directory-replaced":      {change: `mv show old; mkdir -m 700 show`, isPathOnly: true},
		"directory-renamed":       {change: `mv show renamed; chmod 700 renamed`},
		"directory-moved":         {change: `mkdir -m 700 private; mv show private; mkdir show`},
		"file-replaced":           {change: `(umask 077; echo new >new); mv new show/shot/script`, isPathOnly: true},
		"file-moved":              {change: `mkdir -m 700 private; mv show/shot/script private`},
		"file-mode":               {change: `chmod 600 show/shot/script`},
		"file-renamed":            {change: `mv show/shot/script moved; chmod 600 moved`},
		"protected-file-deleted":  {change: `chmod 600 show/shot/script; rm show/shot/script`},
	} {
		subtests.Run(name, func(t *testing.T) {
			root := shell.WithTest(t).WithVariable("CASE", name)
			root = root.WithVariable("VERSION", root.MustRun(createShow)).WithVariable("SCRIPT", "/"+name+"/show/shot/script").WithVariable("PINS", root.Directory)
			root = root.WithVariable("WHEN", root.MustRun(`pumalo mount --at $CASE --json warm | sed -n 's/.*"commit_index": *\([0-9]*\).*/@\1/p'`))
			defer root.MustRun(`pumalo unmount warm`)
			user := root.WithUser(testshell.OrdinaryUID)
			reads := []string{`cat $B/.pumalo/at/$WHEN$SCRIPT`, `cat $B/.pumalo/at/$CASE$SCRIPT`, `pumalo get --at $WHEN $SCRIPT`, `pumalo get /.pumalo/at/$WHEN$SCRIPT`,
				`rm -rf out; pumalo export --at $WHEN /$CASE out >/dev/null; cat out/show/shot/script`}
			if !example.isPathOnly {
				reads = append(reads, `cat $B/.pumalo/versions/$VERSION`, `pumalo get --version $VERSION`)
			}
			for _, read := range append(reads, `cat $PINS/warm$SCRIPT`) { // This also fills the kernel's caches.
				user.AssertOutput(read, "secret")
			}

			root.MustRun(`cd "$A/$CASE"; ` + example.change + `; cd; pumalo mount --at $WHEN cold`)
			defer root.MustRun(`pumalo unmount cold`)
			root.AssertOutput(`ls -lR cold/$CASE >/dev/null; cat $B/.pumalo/at/$WHEN$SCRIPT cold$SCRIPT`, "secret\nsecret")
			for _, read := range append(reads, `cat $PINS/cold$SCRIPT`, `pumalo locate --at $WHEN $SCRIPT`, `pumalo restore --at $WHEN $SCRIPT`) {
				result := user.RunScript(read)
				assert.NotZero(t, result.ExitCode, read)
				assert.NotContains(t, result.Stdout, "secret", read)
				assert.Regexp(t, `(?i)(permission|access) denied`, result.Stderr, read)
			}
			if name[:4] == "file" && name != "file-deleted" || name == "protected-file-deleted" {
				return
			}
			for _, listing := range []string{`ls $B/.pumalo/at/$WHEN/$CASE/show/shot`, `ls $PINS/cold/$CASE/show/shot`, `pumalo ls --at $WHEN /$CASE/show/shot`,
				`pumalo log $SCRIPT`, `pumalo log --at $WHEN $SCRIPT`, `pumalo stat --at $WHEN $SCRIPT`, `pumalo diff /$CASE --from $WHEN | grep /$CASE/show.*script`,
				`pumalo diff $SCRIPT --from $WHEN`, `pumalo diff /$CASE/show/shot --from @1 --to $WHEN | grep script`} {
				assert.Empty(t, user.RunScript(listing).Stdout, listing)
			}
			user.AssertFailure(`sleep 1.2; cat $PINS/warm$SCRIPT`, 1, "Permission denied")
		})
	}
}

func TestOwnerAccessToReplacedFile(t *testing.T) {
	_, root := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	const saveRepeatedly = `for _ in $(seq 40); do sed -i s/x/y/ scene.blend1; done`
	for name, example := range map[string]struct {
		ownerScript, colleagueScript, rootScript string
		isDenied                                 bool
	}{
		"private-replacement": {colleagueScript: `umask 077; echo other >new; mv -f new scene.blend1; rm scene.blend1`},
		"private-trash":       {ownerScript: `sed -i s/x/y/ scene.blend1`, colleagueScript: `sed -i s/x/y/ scene.blend1; mkdir -m 700 trash; mv scene.blend1 trash`},
		"private-original":    {colleagueScript: `umask 077; echo other >scene.blend`, rootScript: `rm scene.blend1`},
		"chown":               {ownerScript: `sed -i s/x/y/ scene.blend1`, rootScript: `chown 0 scene.blend1; chmod 600 scene.blend1; rm scene.blend1`, isDenied: true},
		"chown-after-40":      {ownerScript: saveRepeatedly, rootScript: `chown 0 scene.blend1; chmod 600 scene.blend1`, isDenied: true},
		"own-file-moved":      {ownerScript: `sed -i s/x/y/ scene.blend1`, rootScript: `mkdir -m 700 vault; mv scene.blend1 vault`, isDenied: true},
	} {
		t.Run(name, func(t *testing.T) {
			root := root.WithTest(t).WithVariable("CASE", name)
			root.MustRun(`mkdir -m 777 $A/$CASE`)
			root = root.WithVariable("VERSION", root.WithUser(testshell.OrdinaryUID).MustRun(`cd $A/$CASE; umask 022; echo mine >scene.blend1
				pumalo snapshot create $CASE >/dev/null; pumalo stat --json scene.blend1 | grep -oE '[0-9a-f]{64}'`))
			owner, outsider := root.WithUser(testshell.OrdinaryUID), root.WithUser(testshell.OrdinaryUID+2)
			owner.MustRun(`cd $A/$CASE; ` + example.ownerScript)
			root.WithUser(testshell.OrdinaryUID + 1).MustRun(`cd $A/$CASE; ` + example.colleagueScript)
			root.MustRun(`cd $A/$CASE; ` + example.rootScript)
			root.MustRun(`pumalo mount --at $CASE pinned`)
			defer root.MustRun(`pumalo unmount pinned`)
			for _, path := range []string{`$B/.pumalo/versions/$VERSION`, `$B/.pumalo/at/$CASE/$CASE/scene.blend1`, root.Directory + `/pinned/$CASE/scene.blend1`} {
				if example.isDenied {
					owner.AssertFailure(`cat `+path, 1, "Permission denied")
				} else {
					owner.AssertOutput(`cat `+path, "mine")
				}
				outsider.AssertFailure(`cat `+path, 1, "Permission denied") // The owner's lookup must not stay in the kernel's cache.
			}
		})
	}
}

func TestHistoryStaysReadableForPermittedUsers(t *testing.T) {
	cluster, root := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	root = root.WithVariable("CASE", "review").WithVariable("SCRIPT", "/review/show/shot/script")
	root = root.WithVariable("VERSION", root.MustRun(createShow))
	member, outsider := root.WithUser(testshell.OrdinaryUID, 5000), root.WithUser(testshell.OrdinaryUID+1)
	root.MustRun(`cd $A/review; echo public >deleted; pumalo snapshot create later; rm deleted; chgrp -R 5000 show; chmod 750 show; chmod 640 show/shot/script`)
	// With ring1 down, a commit proves that ring3 has every earlier one.
	cluster.Kill("ring1")
	root.MustRun(`pumalo mkdir /marker1 /marker2`)
	checkVersion := func() {
		member.AssertOutput(`cat $A/.pumalo/versions/$VERSION; pumalo get --version $VERSION`, "secret\nsecret")
		outsider.AssertFailure(`cat $A/.pumalo/versions/$VERSION`, 1, "Permission denied")
	}

	cluster.Kill("ring2")
	member.AssertOutput(`cat $B/.pumalo/at/review$SCRIPT; pumalo get --at review $SCRIPT`, "secret\nsecret")
	outsider.AssertFailure(`cat $B/.pumalo/at/review$SCRIPT`, 1, "Permission denied")
	outsider.AssertOutput(`cat $B/.pumalo/at/later/review/deleted`, "public")
	checkVersion()
	cluster.Kill("ring3")
	checkVersion()
}

func TestVersionIsReadableThroughAnyNameOfItsFile(t *testing.T) {
	_, root := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	user := root.WithUser(testshell.OrdinaryUID)
	root.MustRun(`cd $A; mkdir -m 700 private; for name in private/moved private/linked public; do echo text >$name; done
		mv private/moved .; ln private/linked .; ln public private`)
	for _, name := range []string{"moved", "linked", "public"} {
		user.AssertOutput(`pumalo get --version $(pumalo stat --json /`+name+` | grep -oE '[0-9a-f]{64}')`, "text")
	}
}
