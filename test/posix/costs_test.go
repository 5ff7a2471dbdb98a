package posix

import (
	"cmp"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// measureIncrease returns how much a metric of a node grows during action.
func measureIncrease(t *testing.T, cluster *testcluster.Cluster, nodeName, metric string, action func()) int {
	t.Helper()
	before := cluster.GetMetrics(nodeName)
	require.Contains(t, before, metric)
	action()
	return int(cluster.GetMetrics(nodeName)[metric] - before[metric])
}

// The kernel asks for the attribute security.capability before each write.
func TestWritesMakeNoNetworkCall(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	const writeCount, writeSize = 10000, 4096
	file := openFile(t, c.A+"/f", os.O_WRONLY|os.O_CREATE)
	otherNodes := []string{"ring1", "ring2", "ring3", "peer2", "peer3", "peer4"}
	cluster.Pause(otherNodes...)
	for index := range writeCount {
		// The offsets stay within one block, because a full block streams to its holders.
		_, err := file.WriteAt([]byte(generateContent(writeSize)), int64(index%10*writeSize))
		require.NoError(t, err)
	}
	cluster.Resume(otherNodes...)
	testcluster.WaitUntil(t, func() error { return os.WriteFile(c.A+"/probe", nil, 0o644) })
	require.NoError(t, file.Close())
	assert.EqualValues(t, 10*writeSize, statPath(t, c.B+"/f").Size)
}

func TestSparseReadsFetchOnlyTheirPages(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	const readCount, readSize, stride = 8, 16 << 10, 16 * blockSize
	content := generateContent(readCount * stride)
	writeFile(t, c.A+"/texture", content)
	cachedBytes := measureIncrease(t, cluster, "peer2", "pumalo_blockcache_memory_bytes", func() {
		file, buffer := openFile(t, c.B+"/texture", os.O_RDONLY), make([]byte, readSize)
		for offset := blockSize / 4; offset < len(content); offset += stride {
			_, err := file.ReadAt(buffer, int64(offset))
			require.NoError(t, err)
			require.True(t, content[offset:offset+readSize] == string(buffer), "content at offset %d", offset)
		}
	})
	assert.GreaterOrEqual(t, cachedBytes, readCount*readSize)
	assert.Less(t, cachedBytes, readCount*readSize*3/2)
}

func TestCopyFileRangeSharesBlocks(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	content := generateContent(64*blockSize + 1000)
	writeFile(t, c.A+"/source", content)
	for index, metric := range []string{"pumalo_replication_read_bytes_total", "pumalo_replication_uploaded_bytes_total"} {
		name := "/copy" + strconv.Itoa(index)
		assert.Less(t, measureIncrease(t, cluster, "peer2", metric, func() {
			source, target := openFile(t, c.B+"/source", os.O_RDONLY), openFile(t, c.B+name, os.O_WRONLY|os.O_CREATE)
			_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, len(content), 0)
			require.NoError(t, cmp.Or(err, target.Close()))
		}), blockSize, metric)
		assert.True(t, content == readFile(t, c.A+name), "content of the copy")
	}
}

// PUMALO_DIRECTORY_SIZE=500000 gives the full size.
func TestHugeDirectoryStreamsInBoundedMemory(t *testing.T) {
	fileCount := cmp.Or(os.Getenv("PUMALO_DIRECTORY_SIZE"), "2500")
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.MemoryCache = 64 << 20 }))
	c.Timeout *= 100
	c.MustRun(`mkdir local; seq -f local/frame.%07g.exr ` + fileCount + ` | xargs touch; pumalo import local $A/d`)
	measureReads := func(action func()) int {
		return measureIncrease(t, cluster, "peer2", "pumalo_replication_read_bytes_total", action)
	}
	firstPageBytes := measureReads(func() {
		names, _ := readEntries(t, openFile(t, c.B+"/d", os.O_RDONLY))
		assert.Equal(t, "frame.0000001.exr", names[0])
	})
	assert.Less(t, firstPageBytes, measureReads(func() { c.AssertOutput(`ls -U $B/d | wc -l`, fileCount) }))
	c.AssertOutput(`rm -r $B/d; ls $A`, "")
	assert.Less(t, cluster.GetMetrics("peer2")["process_resident_memory_bytes"], float64(1<<30))
}
