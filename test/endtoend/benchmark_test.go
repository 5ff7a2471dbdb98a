package endtoend

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// BenchmarkTransfer times a put of new data, and its first get on another peer, with the Go client and the command.
func BenchmarkTransfer(b *testing.B) {
	for _, size := range []uint64{4 << 10, 256 << 20} {
		for _, method := range []string{"client-put", "client-get", "command-put", "command-get"} {
			b.Run(humanize.IBytes(size)+"/"+method, func(b *testing.B) { measureTransfer(b, method, size) })
		}
	}
}

func measureTransfer(b *testing.B, method string, size uint64) {
	cluster := testcluster.Start(b, testcluster.Options{Ring: 5, Peers: 8})
	writer, reader := cluster.Connect("peer1"), cluster.Connect("peer2")
	content, localPath := make([]byte, size), filepath.Join(b.TempDir(), "local")
	received := bytes.NewBuffer(bytes.Repeat([]byte{1}, int(size)))
	runStep := func(name string, step func()) {
		if name == method {
			b.StartTimer()
			defer b.StopTimer()
		}
		step()
	}
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		path := fmt.Sprint("/", index)
		rand.Read(content)
		if method == "command-put" {
			require.NoError(b, os.WriteFile(localPath, content, 0o644))
			runStep(method, func() { require.Zero(b, cluster.Run("peer1", "put", localPath, path).ExitCode) })
		} else {
			runStep("client-put", func() {
				_, err := writer.Put(b.Context(), path, bytes.NewReader(content), client.PutOptions{})
				require.NoError(b, err)
			})
		}
		if received.Reset(); method == "command-get" {
			runStep(method, func() { require.Zero(b, cluster.Run("peer2", "get", path, localPath).ExitCode) })
			copied, err := os.ReadFile(localPath)
			require.NoError(b, err)
			require.NoError(b, os.Remove(localPath))
			received.Write(copied)
		} else {
			runStep("client-get", func() {
				file, err := reader.Open(b.Context(), path)
				require.NoError(b, err)
				defer file.Close()
				_, err = file.WriteTo(received)
				require.NoError(b, err)
			})
		}
		require.True(b, bytes.Equal(content, received.Bytes()), "the content of %s", path)
		b.StartTimer()
	}
}
