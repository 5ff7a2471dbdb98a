package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestWriteWithNoAppendFlagUsesItsOffset(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	path := cluster.Mounts[0] + "/file"
	writeFile(t, path, "aaaa")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("B")}, 0, unix.RWF_NOAPPEND)
	if errors.Is(err, unix.EOPNOTSUPP) {
		testenv.SkipOptional(t, "RWF_NOAPPEND needs Linux 6.9")
	}
	require.NoError(t, err)
	_, err = file.WriteString("c")
	require.NoError(t, errors.Join(err, file.Sync()))
	for _, mount := range cluster.Mounts {
		assertContent(t, mount+"/file", "Baaac")
	}
}
