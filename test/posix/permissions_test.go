package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestPermissions(t *testing.T) {
	const uid, projectGID = testshell.OrdinaryUID, 62000
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"supplementary groups": func(_ *testing.T, c testshell.Case) {
			member, nonMember := c.WithUser(uid, projectGID-1, projectGID), c.WithUser(uid+1, projectGID-1)
			c.MustRun(`install -d -m 2770 -g 62000 $A/project`)
			member.AssertOutput(`mkdir -p $B/project/d/e; echo text >$B/project/d/e/f; stat -c %u:%g $A/project/d/e/f`, "61001:62000")
			for _, command := range []string{`cat $B/project/d/e/f`, `ls $B/project/d`, `stat $B/project/d/e`, `cd $B/project/d`, `touch $B/project/g`} {
				member.MustRun(`cat $B/project/d/e/f`) // fills the kernel's cache
				nonMember.AssertFailure(command+` || exit 1`, 1, "Permission denied")
			}
		},
		"revocation applies to cached directories": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`chmod 777 $A`)
			user.AssertFailure(`mkdir -p $A/d/e; echo text >$A/d/e/f; cat $B/d/e/f || exit 2; chmod 0 $A/d; cat $B/d/e/f`, 1, "Permission denied")
		},
		"the mode of a FIFO": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`mkfifo -m 644 $A/fifo`)
			user.AssertOutput(`stat -c %a $B/fifo; dd if=$B/fifo iflag=nonblock status=none`, "644")
			user.AssertFailure(`true <>$B/fifo || exit 1`, 1, "Permission denied")
		},
		"files of another user": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`chmod 1777 $A; echo text >$A/f; install -m 744 /bin/true $A/private; install -m 711 /bin/true $A/true`)
			for _, command := range []string{`echo >$B/f`, `echo >>$B/f`, `touch $B/f`, `$B/private`, `cat $B/true`} {
				user.AssertFailure(command+` || exit 1`, 1, "Permission denied")
			}
			for _, command := range []string{`rm -f $B/f`, `mv $B/f $B/g`, `chmod 666 $B/f`, `chown 61001 $B/f`} {
				user.AssertFailure(command, 1, "Operation not permitted")
			}
			user.AssertOutput(`$B/true; cat $B/f`, "text")
		},
		"history": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`mkdir -m 700 $A/d; mkdir $A/d/e; echo text >$A/d/e/f`)
			script := `cat ` + getPastDirectory(c) + `/d/e/f`
			c.AssertOutput(script, "text")
			user.AssertFailure(script, 1, "Permission denied")
		},
	})
}

func TestOrdinaryUserMounts(t *testing.T) {
	t.Parallel()
	testshell.RequirePrograms(t, "fusermount3")
	root := testshell.New(t, testcluster.InstallProgram(t))
	const nobodyUID = 65534 // fusermount3 needs an entry in /etc/passwd.
	user := root.WithUser(nobodyUID)
	if user.RunScript(`: <>/dev/fuse`).ExitCode != 0 {
		t.Skip("the test needs /dev/fuse to be open to all users")
	}
	user.AssertOutput(`trap 'pumalo cluster down --dir c >/dev/null' EXIT; pumalo cluster up --dir c --ring 1 --peers 3 >/dev/null
		echo text >c/mnt/peer1/f; cat c/mnt/peer2/f`, "text")
}
