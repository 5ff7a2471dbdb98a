package tasks

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A name such as a.err has the log rule, and its writer may still seek.
func TestOneWriterOfALogNameGetsWhatALocalDiskGives(t *testing.T) {
	cluster, sh := startCluster(t)
	random := rand.New(rand.NewPCG(*seed, 0))
	for round := range 24 {
		name, flags := fmt.Sprintf("/%d.err", round%8), []int{os.O_WRONLY, os.O_RDWR}[round%2]|os.O_CREATE|os.O_TRUNC
		mounted, mountedErr := os.OpenFile(cluster.Mounts[0]+name, flags, 0o644)
		local, localErr := os.OpenFile(sh.Directory+name, flags, 0o644)
		require.NoError(t, errors.Join(mountedErr, localErr))
		for step := range 20 {
			action, offset := random.IntN(6), 1000*random.Int64N(8)
			var results [2][]byte
			for index, file := range []*os.File{mounted, local} {
				var err error
				switch data := bytes.Repeat([]byte{'a' + byte(step)}, 1000); {
				case action == 0:
					_, err = file.WriteAt(data, offset)
				case action == 1:
					err = file.Truncate(offset)
				case action == 2:
					err = file.Sync()
				case action == 3 && flags&os.O_RDWR != 0:
					results[index], err = io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
				default:
					_, err = file.Write(data)
				}
				require.NoError(t, err)
			}
			require.True(t, bytes.Equal(results[0], results[1]), "the read of round %d, step %d differs", round, step)
		}
		require.NoError(t, errors.Join(mounted.Close(), local.Close()))
		sh.MustRun(`cmp $B` + name + ` ~` + name)
	}
}
