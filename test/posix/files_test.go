package posix

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testshell"
)

func TestFiles(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"hard links": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`echo one >$A/f; mkdir $A/d; ln $A/f $A/d/g; [ $B/f -ef $B/d/g ]; echo two >>$B/d/g
				stat -c %h $A/f; rm $B/d/g; stat -c %h $A/f; cat $A/f`, "2\n1\none\ntwo")
		},
		"symlinks": func(t *testing.T, c testshell.Case) {
			c.AssertOutput(`mkdir $A/v{1,2}; echo 1 >$A/v1/f; echo 2 >$A/v2/f
				ln -s v1 $A/latest; cat $B/latest/f; ln -sfn v2 $A/latest; cat $B/latest/f`, "1\n2")
			longest := strings.Repeat("\xff", unix.PathMax-1)
			require.NoError(t, os.Symlink(longest, c.A+"/long"))
			c.AssertOutput(`readlink $B/long`, longest)
		},
		"extended attributes": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "")
			for _, name := range []string{"/f", "/."} {
				require.ErrorIs(t, unix.Setxattr(c.A+name, "user.k", nil, unix.XATTR_REPLACE), unix.ENODATA)
				require.NoError(t, unix.Setxattr(c.A+name, "user.k", []byte("a\x00b"), unix.XATTR_CREATE))
				require.ErrorIs(t, unix.Setxattr(c.B+name, "user.k", nil, unix.XATTR_CREATE), unix.EEXIST)
				require.ErrorIs(t, unix.Setxattr(c.B+name, "user.large", make([]byte, 64<<10), 0), unix.ENOSPC)
				writeFile(t, c.B+"/f", "saved in place")
				buffer := make([]byte, 100)
				size, err := unix.Getxattr(c.B+name, "user.k", buffer)
				require.NoError(t, err)
				assert.Equal(t, "a\x00b", string(buffer[:size]))
				size, err = unix.Listxattr(c.B+name, nil)
				require.NoError(t, err)
				assert.Len(t, "user.k\x00", size)
				_, err = unix.Getxattr(c.B+name, "user.k", buffer[:1])
				assert.ErrorIs(t, err, unix.ERANGE)
				require.NoError(t, unix.Removexattr(c.B+name, "user.k"))
				assert.ErrorIs(t, unix.Removexattr(c.A+name, "user.k"), unix.ENODATA)
			}
		},
		"nanosecond times": func(t *testing.T, c testshell.Case) {
			accessTime, modifyTime := time.Unix(-1000, 1), time.Unix(1<<32, 999_999_999)
			writeFile(t, c.A+"/f", "content")
			require.NoError(t, os.Chtimes(c.A+"/f", accessTime, modifyTime))
			c.MustRun(`cp -p $B/f $B/copy`)
			stat := statPath(t, c.A+"/copy")
			assert.Equal(t, []int64{accessTime.UnixNano(), modifyTime.UnixNano()}, []int64{stat.Atim.Nano(), stat.Mtim.Nano()})
		},
		// git records the result of fstat before it closes a file, and takes any later difference for a local change.
		"close keeps the times": func(t *testing.T, c testshell.Case) {
			for _, changesMode := range []bool{false, true} {
				file := openFile(t, c.A+"/f", os.O_WRONLY|os.O_CREATE)
				writeString(t, file, "content")
				if changesMode {
					require.NoError(t, file.Chmod(0o600))
				}
				before := statPath(t, c.A+"/f")
				require.NoError(t, file.Close())
				after := statPath(t, c.B+"/f")
				assert.Equal(t, []unix.Timespec{before.Mtim, before.Ctim}, []unix.Timespec{after.Mtim, after.Ctim})
				assert.Equal(t, changesMode, after.Ctim != after.Mtim)
			}
		},
		"sparse file": func(t *testing.T, c testshell.Case) {
			const dataOffset = 1 << 40
			writer := openFile(t, c.A+"/f", os.O_WRONLY|os.O_CREATE)
			_, err := writer.WriteAt([]byte(generateContent(3*blockSize)), dataOffset)
			require.NoError(t, err)
			require.NoError(t, unix.Fallocate(int(writer.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, dataOffset+blockSize, blockSize))
			require.NoError(t, writer.Close())
			assert.EqualValues(t, 2*blockSize/512, statPath(t, c.B+"/f").Blocks)
			reader := openFile(t, c.B+"/f", os.O_RDONLY)
			offset, err := reader.Seek(0, unix.SEEK_DATA)
			require.NoError(t, err)
			assert.EqualValues(t, dataOffset, offset)
			offset, err = reader.Seek(offset, unix.SEEK_HOLE)
			require.NoError(t, err)
			assert.EqualValues(t, dataOffset+blockSize, offset)
		},
		"shared mapping": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
file = open(A + "/f", "w+b")
file.truncate(1 << 20)
mapping = mmap.mmap(file.fileno(), 0)
mapping[:5] = b"msync"
assert read_file(A + "/f")[:5] == b"msync" and not os.path.exists(B + "/f")
mapping.flush()
assert read_file(B + "/f") == mapping[:]
mapping[-5:] = b"close"
file.close()
expected = mapping[:]
mapping.close()
assert read_file(B + "/f") == expected`)
		},
		"direct I/O": func(_ *testing.T, c testshell.Case) {
			c.MustRun(`head -c 3M /dev/urandom >local; dd if=local of=$A/f bs=1M oflag=direct; dd if=$B/f bs=64k iflag=direct | cmp local`)
		},
		"open after unlink": func(t *testing.T, c testshell.Case) {
			content := generateContent(4 * blockSize)
			writeFile(t, c.A+"/f", content)
			local, remote := openFile(t, c.A+"/f", os.O_RDWR|os.O_APPEND), openFile(t, c.B+"/f", os.O_RDONLY)
			require.NoError(t, os.Remove(c.A+"/f"))
			writeString(t, local, content)
			require.NoError(t, local.Chmod(0o600))
			require.NoError(t, local.Sync())
			var stat unix.Stat_t
			require.NoError(t, unix.Fstat(int(local.Fd()), &stat))
			assert.Zero(t, stat.Nlink)
			assert.True(t, readDescriptor(t, local) == content+content, "content of the local descriptor")
			assert.True(t, readDescriptor(t, remote) == content, "content of the remote descriptor")
			require.NoError(t, local.Close())
			assert.Empty(t, listNames(t, c.B))
			assert.Empty(t, c.ReadRefusedSaves(c.A))
		},
		"stable inode number": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "one")
			original := statPath(t, c.A+"/f").Ino
			c.MustRun(`echo two >$B/f; chmod 600 $B/f; mkdir $B/d; mv $B/f $B/d/g; touch $B/f`)
			assert.Equal(t, original, statPath(t, c.B+"/d/g").Ino)
			assert.NotEqual(t, original, statPath(t, c.B+"/f").Ino)
			runPython(t, c, `assert [entry.inode() == entry.stat().st_ino for entry in os.scandir(A)] == [True, True]`)
		},
		"statfs": func(t *testing.T, c testshell.Case) {
			var stat unix.Statfs_t
			require.NoError(t, unix.Statfs(c.A, &stat))
			assert.Positive(t, stat.Bavail)
			assert.GreaterOrEqual(t, stat.Blocks, stat.Bavail)
			longest := c.A + "/" + strings.Repeat("n", int(stat.Namelen))
			assert.NoError(t, os.Mkdir(longest, 0o755))
			assert.ErrorIs(t, os.Mkdir(longest+"n", 0o755), unix.ENAMETOOLONG)
		},
		"FIFO": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`mkfifo $A/fifo; echo text >$B/fifo & cat $B/fifo`, "text")
		},
	})
}
