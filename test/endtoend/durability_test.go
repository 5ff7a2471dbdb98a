package endtoend

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

var isFullSize = flag.Bool("full-size", false, "use a 2 GB file and all of GOROOT, which needs about 8 GB of disk")

func getLargeFileSize() int64 {
	if *isFullSize {
		return 2_000_000_000
	}
	return 64_000_000
}

func limitDiskCache(_ string, config *node.Config) {
	if config.Peer != nil {
		config.Peer.DiskCache = 128 << 20
	}
}

func TestCopiesCompareEqualAfterEveryProcessIsKilled(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 6, Mounts: 3, Configure: limitDiskCache})
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	source := strings.TrimSpace(string(goRoot))
	if *isFullSize {
		sh.Timeout = time.Hour
	} else {
		source += "/src/net"
	}
	sh = sh.WithVariable("SOURCE", source).WithVariable("SIZE", fmt.Sprint(getLargeFileSize()))
	runStep := func(script string) {
		startTime := time.Now()
		output := sh.MustRun(script)
		t.Logf("%v: %s\n%s", time.Since(startTime).Round(time.Millisecond), script, output)
	}
	runStep(`find "$SOURCE/" -type f | wc -l`)
	runStep(`head -c $SIZE /dev/urandom | tee >(sha256sum >large.sum) | dd of="$A/large" bs=1M iflag=fullblock status=none`)
	runStep(`cp -RL "$SOURCE" "$A/tree"`)
	runStep(`sha256sum --check large.sum <"$B/large"`)
	runStep(`diff -r "$SOURCE" "$B/tree"`)

	require.NoError(t, cluster.Cluster.Kill(t.Context(), cluster.Nodes...))
	runStep(`pumalo cluster up --dir ` + cluster.Directory)
	// $C has read nothing yet, so its answers come from the stores and not from a cache.
	runStep(`sha256sum --check large.sum <"$C/large"`)
	runStep(`diff -r "$SOURCE" "$C/tree"`)
}

func TestRingTrafficIsIndependentOfFileSize(t *testing.T) {
	cluster, _ := testshell.StartCluster(t, testcluster.Options{Ring: 5, Configure: limitDiskCache})
	peer := cluster.Connect("peer1")
	// measureTraffic returns the bytes that the members sent and received during action, and the length of that window.
	measureTraffic := func(action func()) (byteCount, seconds float64) {
		sumTraffic := func() (total float64) {
			for _, member := range cluster.GetRingMembers() {
				metrics := cluster.GetMetrics(member.Name)
				total += metrics["pumalo_rpc_sent_bytes_total"] + metrics["pumalo_rpc_received_bytes_total"]
			}
			return total
		}
		before := sumTraffic()
		startTime := time.Now()
		action()
		return sumTraffic() - before, time.Since(startTime).Seconds()
	}
	saveCount := 0
	measureSave := func(size int64) (byteCount, seconds float64) {
		saveCount++
		return measureTraffic(func() {
			_, err := peer.Put(t.Context(), fmt.Sprint("/", saveCount), io.LimitReader(rand.Reader, size), client.PutOptions{})
			require.NoError(t, err)
		})
	}
	// The first saves also pay for TLS handshakes.
	smallBytes := math.Inf(1)
	for range 20 {
		byteCount, _ := measureSave(4096)
		smallBytes = min(smallBytes, byteCount)
	}
	idleBytes, idleSeconds := measureTraffic(func() { time.Sleep(2 * time.Second) })
	largeBytes, largeSeconds := measureSave(getLargeFileSize())
	heartbeatBytes := idleBytes / idleSeconds * largeSeconds
	t.Logf("ring bytes for 4 KB: %.0f; for %d bytes: %.0f in %.2f s, of which an idle ring sends %.0f",
		smallBytes, getLargeFileSize(), largeBytes, largeSeconds, heartbeatBytes)
	require.Positive(t, smallBytes)
	assert.Less(t, largeBytes, 2*(smallBytes+heartbeatBytes))
}
