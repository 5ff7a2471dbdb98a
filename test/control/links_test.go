package control_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testshell"
)

func getTotalBytes(sh testshell.Shell, directory string) int64 {
	return testshell.DecodeOutput[diskUsage](sh, `pumalo du --json `+directory).TotalBytes
}

func assertQuotaExceeded(sh testshell.Shell, scripts ...string) {
	for _, script := range scripts {
		sh.AssertFailure(quotaPrelude+`cd $A; `+script+` || exit 1`, 1, "Disk quota exceeded")
	}
}

func TestHardLinksAndMoves(t *testing.T) {
	runUsersCases(t, map[string]func(*testing.T, usersCase){
		"no second user gets hold of a linked file": func(_ *testing.T, c usersCase) {
			c.holder.MustRun(`umask 0; cd $A; cp -al shot copy; pumalo checkout shot/scene.blend`)
			c.other.AssertFailure(`pumalo checkout $B/copy`, 3, "is checked out by")
			c.other.AssertFailure(`pumalo checkout $B/copy/scene.blend`, 3, "is checked out by")
			c.other.MustRun(`cd $B; mkdir own; pumalo checkout own; mv copy/notes own`)
			assertDenied(c.other, `mv copy own`, `mv copy/scene.blend own`, `echo x >copy/scene.blend`)
			assertDenied(c.holder, `echo x >shot/notes`)
			c.other.MustRun(`cd $B/copy; echo other >scene.blend@; mv scene.blend scene.blend1; mv scene.blend@ scene.blend
				pumalo checkout scene.blend`)
			c.holder.AssertOutput(`echo holder >>$A/shot/scene.blend; cat $A/shot/scene.blend`, "first\nholder")
		},
		"a directory brings its linked files into a checkout, and takes them out": func(_ *testing.T, c usersCase) {
			c.holder.MustRun(`umask 0; cd $A; ln shot/sub/deep link; mkdir held; pumalo checkout held; mv shot held`)
			assertDenied(c.other, `echo x >link`, `touch link`, `ln link second`)
			assertDenied(c.Shell, `chmod 600 link`)
			c.holder.MustRun(`mv $A/held/shot/sub $A`)
			c.other.MustRun(`echo other >$B/link`)
		},
		"a file counts once in each quota that has a name of it": func(t *testing.T, c usersCase) {
			c.MustRun(quotaPrelude + `umask 0; cd $A; mkdir -p limited/v1 large; pumalo quota set limited 4MiB
				write_mebibytes 3 >limited/v1/cache; write_mebibytes 2 >large/cache`)
			c.holder.MustRun(`umask 0; cd $A; cp -al limited/v1 limited/v2; cp -al limited/v1 v3; mv v3 limited
				ln limited/v1/cache outside; rm -r limited/v1`)
			assertQuotaExceeded(c.holder, `ln large/cache limited`, `mv large limited`,
				`write_mebibytes 2 | dd of=outside bs=1M seek=3 iflag=fullblock conv=notrunc`)
			assert.EqualValues(t, 3*mebibyte, getTotalBytes(c.Shell, `$A/limited`))
			assert.EqualValues(t, 3*mebibyte, getTotalBytes(c.Shell, `$A/limited --recount`))
			c.holder.MustRun(`cd $A; rm -r limited/v2 limited/v3; mv large limited`)
		},
		"only root renames a directory above a quota": func(_ *testing.T, c usersCase) {
			c.MustRun(`umask 0; mkdir $A/other; pumalo quota set $A/shot/sub 1MiB`)
			c.holder.AssertFailure(`mv $B/shot $B/old`, 1, "Operation not permitted")
			c.holder.MustRun(`mv $B/other $B/renamed`)
			c.MustRun(`mv $A/shot $A/renamed`)
			c.holder.AssertFailure(`pumalo mv $B/renamed $B/old`, 1, `/renamed/shot/sub" has a quota`)
		},
		"a restore takes its bytes from the history": func(t *testing.T, c usersCase) {
			c.MustRun(quotaPrelude + `cd $A; mkdir -p limited/scenes; pumalo quota set limited 4MiB; write_mebibytes 3 >limited/scenes/a
				pumalo snapshot create before-$(basename $A)`)
			const restore = `pumalo restore $A/limited/scenes --at before-$(basename $A)`
			for range 2 {
				c.MustRun(`rm -r $B/limited/scenes; ` + restore)
			}
			assert.EqualValues(t, 3*mebibyte, getTotalBytes(c.Shell, `$A/limited --recount`))
			c.AssertFailure(`mv $A/limited/scenes $A/limited/kept; `+restore, 1, "quota exceeded")
		},
	})
}

func TestRefusalsAndListingsHidePrivateDirectories(t *testing.T) {
	const replacesLink = ` --replaces $(pumalo stat --json link | sed -n 's/.*"version_id": "\(.*\)".*/\1/p')`
	runUsersCases(t, map[string]func(*testing.T, usersCase){
		"checkouts": func(t *testing.T, c usersCase) {
			c.holder.MustRun(`umask 0; cd $A/shot; mkdir -m 700 private; mkdir -m 711 unlisted; mkdir unlisted/sequel gone; chmod 700 gone
				touch private/sequel unlisted/sequel/file gone/sequel; ln private/sequel ../link
				pumalo checkout private/sequel unlisted/sequel/file gone/sequel --message 'the sequel'; mv gone ../elsewhere`)
			c.other.MustRun(`echo other >new`)
			for _, command := range []string{`checkout shot`, `checkout link`, `mv shot moved`, `put $HOME/new link` + replacesLink,
				`checkout shot --json`} {
				result := c.other.RunScript(`cd $B; pumalo ` + command)
				assert.Contains(t, result.Stdout+result.Stderr, "checked out by", command)
				assert.NotContains(t, result.Stdout+result.Stderr, "sequel", command)
			}
			c.other.AssertOutput(`pumalo checkouts $B --json`, "[]")
			c.other.AssertFailure(`pumalo checkin $B/shot/private/sequel`, 1, "ermission denied")
			c.AssertFailure(`pumalo checkout $B/link`, 3, `/private/sequel" is checked out`)
		},
		"quotas": func(t *testing.T, c usersCase) {
			c.MustRun(quotaPrelude + `umask 0; cd $A; mkdir -m 700 shot/private closed; mkdir -m 711 unlisted
				mkdir shot/private/sequel unlisted/sequel
				for name in shot/private/sequel unlisted/sequel closed; do pumalo quota set $name 777KiB; done
				touch shot/private/sequel/file; ln shot/private/sequel/file link; write_mebibytes 1 >large`)
			for command, expected := range map[string]string{
				`put large link` + replacesLink: "quota exceeded", `mv shot moved`: "has a quota", `quota list --json`: "[]",
			} {
				result := c.other.RunScript(`cd $B; pumalo ` + command)
				assert.Contains(t, result.Stdout+result.Stderr, expected, command)
				assert.NotRegexp(t, "sequel|777 KiB", result.Stdout+result.Stderr, command)
			}
			c.MustRun(`umask 0; cd $A; mkdir small outer; mkdir -m 700 outer/private; mv large outer/private; pumalo quota set small 1KiB`)
			c.other.AssertFailure(`pumalo mv $B/outer $B/small/outer`, 1, "history included, and the moved directory with its history does not fit")
		},
	})
}
