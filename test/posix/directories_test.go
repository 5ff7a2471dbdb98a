package posix

import (
	"fmt"
	"io"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testshell"
)

func listNames(t *testing.T, directory string) []string {
	t.Helper()
	names, err := openFile(t, directory, os.O_RDONLY).Readdirnames(0)
	require.NoError(t, err)
	return names
}

// readEntries returns the names from one getdents call, and the offset at which it started.
func readEntries(t *testing.T, directory *os.File) (names []string, offset int64) {
	t.Helper()
	offset, err := directory.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	buffer := make([]byte, 4096)
	length, err := unix.Getdents(int(directory.Fd()), buffer)
	require.NoError(t, err)
	_, _, names = unix.ParseDirent(buffer[:length], -1, nil)
	return names, offset
}

func TestDirectories(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"rename flags": func(t *testing.T, c testshell.Case) {
			rename := func(source, target string, flags uint) error {
				return unix.Renameat2(unix.AT_FDCWD, c.A+source, unix.AT_FDCWD, c.A+target, flags)
			}
			c.MustRun(`echo outer >$B/x; mkdir $B/y; echo inner >$B/y/f`)
			assert.ErrorIs(t, rename("/x", "/y/f", unix.RENAME_NOREPLACE), unix.EEXIST)
			assert.ErrorIs(t, rename("/x", "/z", unix.RENAME_EXCHANGE), unix.ENOENT)
			assert.ErrorIs(t, rename("/x", "/z", unix.RENAME_WHITEOUT), unix.EINVAL)
			require.NoError(t, rename("/x", "/y", unix.RENAME_EXCHANGE))
			require.NoError(t, rename("/y", "/z", unix.RENAME_NOREPLACE))
			c.AssertOutput(`cat {$A,$B}/{x/f,z}`, "inner\nouter\ninner\nouter")
		},
		"exclusive creation has one winner": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/source", "")
			for kind, create := range map[string]func(directory, name string) error{
				"mkdir":   func(directory, name string) error { return os.Mkdir(directory+name, 0o755) },
				"link":    func(directory, name string) error { return os.Link(directory+"/source", directory+name) },
				"symlink": func(directory, name string) error { return os.Symlink("source", directory+name) },
				"open": func(directory, name string) error {
					file, err := os.OpenFile(directory+name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
					if err != nil {
						return err
					}
					return file.Close()
				},
			} {
				for round := range 20 {
					var group sync.WaitGroup
					var results [4]error
					for index, directory := range []string{c.A, c.B, c.A, c.B} {
						group.Go(func() { results[index] = create(directory, fmt.Sprint("/", kind, round)) })
					}
					group.Wait()
					winnerCount := 0
					for _, err := range results {
						if err == nil {
							winnerCount++
						} else {
							require.ErrorIs(t, err, unix.EEXIST)
						}
					}
					require.Equal(t, 1, winnerCount, kind)
				}
			}
		},
		"seekdir stays in one version and rewinddir takes the current one": func(t *testing.T, c testshell.Case) {
			c.MustRun(`mkdir local; touch local/{1..2500}; pumalo import local $A/d`)
			directory, namesByOffset, nameCount := openFile(t, c.B+"/d", os.O_RDONLY), map[int64][]string{}, 0
			for names, offset := readEntries(t, directory); len(names) > 0; names, offset = readEntries(t, directory) {
				namesByOffset[offset], nameCount = names, nameCount+len(names)
				require.NoError(t, os.Remove(c.A+"/d/"+names[0]))
			}
			require.Equal(t, 2500, nameCount)
			remainingCount := nameCount - len(namesByOffset)
			delete(namesByOffset, 0)
			for offset, expected := range namesByOffset {
				_, err := directory.Seek(offset, io.SeekStart)
				require.NoError(t, err)
				names, _ := readEntries(t, directory)
				require.Equal(t, expected, names)
			}
			_, err := directory.Seek(0, io.SeekStart)
			require.NoError(t, err)
			names, err := directory.Readdirnames(0)
			require.NoError(t, err)
			assert.Len(t, names, remainingCount)
		},
		"crossing renames form no cycle": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`for round in {1..10}; do mkdir -p $A/$round/{x,y}
				mv -T $A/$round/{x,y/x} & mv -T $B/$round/{y,x/y} & wait; done; find $A -mindepth 3 | wc -l`, "10")
		},
		"fsync": func(t *testing.T, c testshell.Case) {
			assert.NoError(t, openFile(t, c.A, os.O_RDONLY).Sync())
		},
	})
}
