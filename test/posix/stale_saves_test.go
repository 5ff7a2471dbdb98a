package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// outdateBase makes this process read name on B, and then saves "winner" there from A.
func outdateBase(t *testing.T, c testshell.Case, name string) {
	t.Helper()
	writeFile(t, c.A+name, "original")
	require.Equal(t, "original", readFile(t, c.B+name))
	writeFile(t, c.A+name, "winner")
}

func saveByRename(path, content string) error {
	temporary := path + ".temporary"
	if err := os.WriteFile(temporary, []byte(content), 0o644); err != nil {
		return err
	}
	defer os.Remove(temporary)
	return os.Rename(temporary, path)
}

func TestStaleSavesAreRefused(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"at close": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "original")
			file := openFile(t, c.B+"/f", os.O_WRONLY|os.O_TRUNC)
			writeString(t, file, "refused")
			writeFile(t, c.A+"/f", "winner")
			require.ErrorIs(t, file.Close(), unix.ESTALE)
			assert.Equal(t, "winner", readFile(t, c.B+"/f"))
			assert.Equal(t, []string{"refused"}, c.ReadRefusedSaves(c.A+"/f"))
			assert.Regexp(t, `Winner: .* on peer1`, c.MustRun(`pumalo conflicts $B`))
		},
		"after deletion": func(t *testing.T, c testshell.Case) {
			file := openFile(t, c.B+"/f", os.O_WRONLY|os.O_CREATE)
			writeString(t, file, "refused")
			require.NoError(t, os.Remove(c.A+"/f"))
			require.ErrorIs(t, file.Sync(), unix.ESTALE)
			require.ErrorIs(t, file.Close(), unix.ESTALE)
			assert.Equal(t, []string{"refused"}, c.ReadRefusedSaves(c.A))
		},
		"at open until the process reads again": func(t *testing.T, c testshell.Case) {
			outdateBase(t, c, "/f")
			for _, flags := range []int{os.O_WRONLY, os.O_WRONLY | os.O_CREATE | os.O_TRUNC, os.O_RDWR | os.O_TRUNC} {
				_, err := os.OpenFile(c.B+"/f", flags, 0o644)
				require.ErrorIs(t, err, unix.ESTALE)
				c.AssertOutput(`cat $B/f`, "winner") // The read of another process does not count.
			}
			require.ErrorIs(t, os.Truncate(c.B+"/f", 1), unix.ESTALE)
			require.Equal(t, "winner", readFile(t, c.B+"/f"))
			writeFile(t, c.B+"/f", "merged")
		},
		"at rename": func(t *testing.T, c testshell.Case) {
			outdateBase(t, c, "/f")
			require.ErrorIs(t, saveByRename(c.B+"/f", "first"), unix.ESTALE)
			require.NoError(t, saveByRename(c.A+"/f", "renamed winner"))
			require.ErrorIs(t, saveByRename(c.B+"/f", "second"), unix.ESTALE)
			assert.ElementsMatch(t, []string{"first", "second"}, c.ReadRefusedSaves(c.A+"/f"))
			require.Equal(t, "renamed winner", readFile(t, c.B+"/f"))
			require.NoError(t, saveByRename(c.B+"/f", "merged"))
			assert.Equal(t, []string{"merged", "renamed winner", "winner", "original"}, c.ReadHistory(c.A+"/f"))
		},
		"in a renamed directory": func(t *testing.T, c testshell.Case) {
			require.NoError(t, os.Mkdir(c.A+"/old", 0o755))
			outdateBase(t, c, "/old/f")
			require.NoError(t, os.Rename(c.A+"/old", c.A+"/new"))
			assert.ErrorIs(t, saveByRename(c.B+"/new/f", "refused"), unix.ESTALE)
		},
		"after a read by another thread": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
import concurrent.futures
write_file(A + "/f", b"original")
concurrent.futures.ThreadPoolExecutor().submit(read_file, A + "/f").result()
os.system("echo winner >$B/f")
assert_errno(errno.ESTALE, write_file, A + "/f", b"refused")`)
		},
		"scene that the process only saved": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.B+"/in-place.ma", "original")
			require.NoError(t, saveByRename(c.B+"/RENAMED.HIP", "original"))
			for _, name := range []string{"/in-place.ma", "/RENAMED.HIP"} {
				writeFile(t, c.A+name, "winner")
				_, err := os.OpenFile(c.B+name, os.O_RDWR, 0)
				assert.ErrorIs(t, err, unix.ESTALE)
			}
		},
		"scene that is renamed away or unlinked": func(t *testing.T, c testshell.Case) {
			outdateBase(t, c, "/x.blend")
			writeFile(t, c.B+"/x.blend@", "refused")
			assert.ErrorIs(t, os.Rename(c.B+"/x.blend", c.B+"/x.blend1"), unix.ESTALE)
			assert.ErrorIs(t, unix.Unlink(c.B+"/x.blend"), unix.ESTALE)
			assert.Equal(t, []string{"refused"}, c.ReadRefusedSaves(c.A+"/x.blend"))
			assert.Equal(t, "winner", readFile(t, c.B+"/x.blend"))
		},
		"scene that is saved between two renames": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.B+"/x.blend", "original")
			writeFile(t, c.B+"/x.blend@", "refused")
			require.NoError(t, os.Rename(c.B+"/x.blend", c.B+"/x.blend1"))
			require.NoError(t, saveByRename(c.A+"/x.blend", "winner"))
			assert.ErrorIs(t, unix.Unlink(c.B+"/x.blend"), unix.ESTALE)
			assert.ErrorIs(t, os.Rename(c.B+"/x.blend@", c.B+"/x.blend"), unix.ESTALE)
			assert.Equal(t, []string{"refused"}, c.ReadRefusedSaves(c.A+"/x.blend"))
		},
	})
}

func TestCurrentSavesAreAccepted(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"repeated saves": func(t *testing.T, c testshell.Case) {
			for _, path := range []string{c.A + "/f", c.A + "/x.blend"} {
				writeFile(t, path, "original")
				readFile(t, path)
				for range 3 {
					writeFile(t, path, "in place")
					require.NoError(t, saveByRename(path, "renamed"))
					require.NoError(t, os.Truncate(path, 1))
					writeFile(t, path+"@", "after a backup")
					require.NoError(t, os.Rename(path, path+"1"))
					require.NoError(t, os.Rename(path+"@", path))
					require.NoError(t, os.Remove(path))
				}
			}
			assert.Empty(t, c.ReadRefusedSaves(c.A))
		},
		"own save under another name": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "original")
			readFile(t, c.A+"/f")
			file := openFile(t, c.A+"/temporary", os.O_WRONLY|os.O_CREATE)
			require.NoError(t, os.Rename(c.A+"/temporary", c.A+"/f"))
			writeString(t, file, "written after the rename")
			require.NoError(t, file.Close())
			writeFile(t, c.A+"/f", "second")
			require.NoError(t, os.Link(c.A+"/f", c.A+"/link"))
			writeFile(t, c.A+"/link", "third")
			writeFile(t, c.A+"/f", "fourth")
		},
		"frame that two renderers claimed": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/0001.png", "")
			require.NoError(t, openFile(t, c.B+"/0001.png", os.O_RDWR).Close())
			writeFile(t, c.A+"/0001.png", "first")
			writeFile(t, c.B+"/0001.png", "second")
		},
		"saves through two descriptors": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "original")
			for _, file := range []*os.File{openFile(t, c.A+"/f", os.O_RDWR), openFile(t, c.A+"/f", os.O_RDWR)} {
				writeString(t, file, "changed")
				require.NoError(t, file.Close())
			}
			writeFile(t, c.A+"/f", "last")
		},
		"process that never read": func(t *testing.T, c testshell.Case) {
			for _, directory := range []string{c.A, c.B, c.A, c.B} {
				writeFile(t, directory+"/f", directory)
			}
			assert.Equal(t, []string{c.B, c.A, c.B, c.A}, c.ReadHistory(c.A+"/f"))
		},
		"attribute changes": func(t *testing.T, c testshell.Case) {
			file := openFile(t, c.B+"/f", os.O_RDWR|os.O_CREATE)
			writeString(t, file, "saved")
			c.MustRun(`chmod 600 $A/f; mv $A/f $A/g`)
			require.NoError(t, file.Close())
			c.AssertOutput(`stat -c %a $A/g; cat $A/g`, "600\nsaved")
			file = openFile(t, c.B+"/g", os.O_RDONLY)
			writeFile(t, c.A+"/g", "newer")
			require.NoError(t, file.Chmod(0o640))
			c.AssertOutput(`stat -c %a $A/g; cat $A/g`, "640\nnewer")
		},
		"append and removal with an outdated base": func(t *testing.T, c testshell.Case) {
			outdateBase(t, c, "/f")
			file := openFile(t, c.B+"/f", os.O_WRONLY|os.O_APPEND)
			writeString(t, file, " and more")
			require.NoError(t, file.Close())
			assert.Equal(t, "winner and more", readFile(t, c.A+"/f"))
			assert.ErrorIs(t, os.Truncate(c.B+"/f", 0), unix.ESTALE, "an append is not a read")
			assert.ErrorIs(t, unix.Unlink(c.B+"/f"), unix.ESTALE)
			readFile(t, c.B+"/f")
			assert.NoError(t, os.Remove(c.B+"/f"))
			outdateBase(t, c, "/job.log")
			assert.NoError(t, os.Remove(c.B+"/job.log"))
		},
	})
}

func TestSaveRulesSelectTheCheck(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	c.MustRun(`pumalo save-rules add '*.scene'; pumalo save-rules add --descriptor-only '*.state'`)
	outdateBase(t, c, "/x.scene")
	assert.ErrorIs(t, unix.Unlink(c.B+"/x.scene"), unix.ESTALE)
	outdateBase(t, c, "/x.state")
	require.NoError(t, saveByRename(c.B+"/x.state", "accepted"))
	file := openFile(t, c.B+"/x.state", os.O_WRONLY|os.O_TRUNC)
	writeFile(t, c.A+"/x.state", "winner")
	assert.ErrorIs(t, file.Close(), unix.ESTALE)
}
