package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestChangesAreVisibleOnAnotherMount(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"size": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`echo a >$A/f; cat $B/f; echo b >>$A/f; cat $B/f; truncate -s 1 $A/f; stat -c %s $B/f`, "a\na\nb\n1")
		},
		"names": func(t *testing.T, c testshell.Case) {
			c.AssertOutput(`echo old >$A/f; cat $B/f; echo new >$A/temporary; mv $A/temporary $A/f; cat $B/f`, "old\nnew")
			for range 20 {
				require.NoFileExists(t, c.B+"/g")
				writeFile(t, c.A+"/g", "created")
				require.Equal(t, "created", readFile(t, c.B+"/g"))
				require.NoError(t, os.Remove(c.A+"/g"))
			}
		},
		"replaced ancestor": func(t *testing.T, c testshell.Case) {
			for _, generation := range []string{"1", "2", "3", "4"} {
				require.NoError(t, os.MkdirAll(c.A+"/shot/anim", 0o755))
				writeFile(t, c.A+"/shot/anim/f", generation)
				require.Equal(t, generation, readFile(t, c.B+"/shot/anim/f"))
				require.NoError(t, os.Rename(c.A+"/shot", c.A+"/"+generation))
			}
			assert.NoDirExists(t, c.B+"/shot/anim")
		},
		"directory replaced by a file": func(t *testing.T, c testshell.Case) {
			for name, use := range map[string]func(path string) error{
				"read":   func(path string) error { _, err := os.ReadFile(path); return err },
				"chmod":  func(path string) error { return unix.Chmod(path, 0o600) },
				"access": func(path string) error { return unix.Access(path, unix.R_OK) },
				"rename": func(path string) error { return unix.Rename(path, path+".moved") },
			} {
				require.NoError(t, os.Mkdir(c.A+"/"+name, 0o755))
				require.DirExists(t, c.B+"/"+name)
				require.NoError(t, os.Remove(c.A+"/"+name))
				writeFile(t, c.A+"/"+name, "file")
				assert.NoError(t, use(c.B+"/"+name), name)
			}
			assert.Equal(t, "file", readFile(t, c.B+"/rename.moved"))
		},
		"removed directory is created again": func(t *testing.T, c testshell.Case) {
			for range 5 {
				require.NoError(t, os.Mkdir(c.B+"/lock", 0o755))
				require.DirExists(t, c.B+"/lock")
				require.NoError(t, unix.Rmdir(c.A+"/lock"))
			}
		},
		"working directory is moved": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`mkdir -p $A/old/d; cd $B/old/d; mv $A/old $A/new; echo text >f; ls; cat $A/new/d/f`, "f\ntext")
		},
		"directory modification time": func(t *testing.T, c testshell.Case) {
			before := statPath(t, c.B)
			writeFile(t, c.A+"/f", "")
			assert.NotEqual(t, before.Mtim, statPath(t, c.B).Mtim)
		},
		"mapping keeps its version": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
for by_rename in False, True:
    old, new = os.urandom(8 << 20), os.urandom(3 << 20)
    write_file(A + "/lib", old)
    with open(B + "/lib", "rb") as file: mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    assert mapping[:10] == old[:10]
    write_file(A + ("/temporary" if by_rename else "/lib"), new)
    if by_rename: os.rename(A + "/temporary", A + "/lib")
    assert read_file(B + "/lib") == new
    assert mapping[:] == old`)
		},
		"running executable is replaced": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`cp "$BASH" $A/program; printf '#!/bin/sh\necho new\n' >script
				$B/program -c 'cp script $A/program; $B/program; printf "%.1f\n" 1.5'`, "new\n1.5")
			c.AssertFailure(`chmod -x $A/program; $B/program`, 126, "Permission denied")
		},
		"concurrent appends": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`for log in $A/log $B/log; do for line in {1..500}; do echo $log $line >>$log; done & done; wait
				cmp $A/log $B/log; wc -l <$A/log; sort -u $B/log | wc -l`, "1000\n1000")
		},
		"concurrent appends by many processes": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`for log in {$A,$B}/log{,,,}; do for line in {1..50}; do echo $BASHPID $line >>$log; done & done; wait
				cmp $A/log $B/log; wc -l <$A/log; sort -u $B/log | wc -l`, "400\n400")
		},
		"appends through open descriptors": func(t *testing.T, c testshell.Case) {
			const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND | os.O_SYNC
			first, second := openFile(t, c.A+"/log", flags), openFile(t, c.B+"/log", flags)
			for range 3 {
				writeString(t, first, "a")
				writeString(t, second, "bb")
			}
			c.AssertOutput(`cat $A/log; echo; cat $B/log`, "abbabbabb\nabbabbabb")
		},
		"names are bytes": func(t *testing.T, c testshell.Case) {
			names := []string{"\x1b[2J", "a\nb", "\xfe", "\xff"}
			for _, name := range names {
				writeFile(t, c.A+"/"+name, name)
			}
			c.MustRun(`pumalo export $B exported; diff -r $B exported`)
			assert.Equal(t, names, listNames(t, c.B))
			for _, name := range names {
				assert.Equal(t, name, c.ReadHistory(c.B + "/" + name)[0])
			}
			assert.NotContains(t, c.MustRun(`pumalo ls $B; pumalo ls --json $B; for path in $B/*; do pumalo log "$path"; done`), "\x1b")
		},
	})
}

// Without read leases a rename does not wait until other kernels forget the directory, so each call starts with an
// outdated entry.
func TestCallsReachADirectoryThatWasJustReplaced(t *testing.T) {
	_, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.DisableReadLeases = true }))
	runPython(t, c, `
write_file(B + "/source", b"")
calls = [
    os.mkdir, os.mkfifo, lambda path: os.symlink("source", path), lambda path: os.link(B + "/source", path),
    lambda path: write_file(path, b""), lambda path: (os.link(B + "/source", B + "/link"), os.rename(B + "/link", path)),
]
for index, create in enumerate(calls):
    for form in "unused name", "used name", "working directory":
        name = f"/{index} {form}"
        for suffix in "", ".new": os.mkdir(A + name + suffix)
        if form == "used name": write_file(B + name + "/entry", b"")
        os.chdir(B + name)
        os.rename(A + name, A + name + ".old")
        os.rename(A + name + ".new", A + name)
        create("entry" if form == "working directory" else B + name + "/entry")
        assert os.listdir(A + name + (".old" if form == "working directory" else "")) == ["entry"], name`)
}
