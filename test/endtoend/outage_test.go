package endtoend

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestCommittedVersionsStayReadableWithoutARingMajority(t *testing.T) {
	cluster, writer := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 6, Mounts: 2})
	saved := testshell.DecodeOutput[versionJSON](writer, `head -c 3000000 /dev/urandom >local; mkdir "$A/d"; cp local "$A/d/f"
		pumalo snapshot create approved >/dev/null; pumalo stat /d/f --json`)
	testcluster.WaitUntil(t, func() error { return checkMembersAreCurrent(t, cluster) })
	cluster.Kill("ring1", "ring2", "ring3")

	// peer2 has read nothing, so its caches are empty.
	sh := writer.WithSocket(cluster.GetNode("peer2").Socket).WithVariable("VERSION", saved.VersionID)
	sh.MustRun(`pumalo get --version $VERSION | cmp local; cmp local "$B/.pumalo/versions/$VERSION"`)
	sh.AssertFailure(`pumalo get /d/f`, 4, "--at last-known")
	sh.AssertFailure(`pumalo put /dev/null /d/f --replaces $VERSION`, 4, "majority")
	sh.AssertFailure(`pumalo rm /d/f`, 4, "majority")
	sh.AssertFailure(`cat "$B/d/f"`, 1, "Input/output error")
	sh.AssertFailure(`cp local "$B/d/g"`, 1, "Input/output error")
	for _, when := range []string{"last-known", "approved", fmt.Sprint("@", saved.CommitIndex)} {
		sh.WithVariable("WHEN", when).MustRun(`pumalo get /d/f --at $WHEN | cmp local; cmp local "$B/.pumalo/at/$WHEN/d/f"
			pumalo mount --at $WHEN pinned; cmp local pinned/d/f; pumalo unmount pinned`)
	}

	sh.MustRun(`pumalo cluster start ring2 --dir ` + cluster.Directory)
	require.NoError(t, cluster.WaitForRing(t.Context()))
	sh.MustRun(`until pumalo stat /; do sleep 0.1; done; pumalo put local /d/new`)
	sh.AssertOutput(`cmp local "$B/d/f"; ls "$B/d"`, "f\nnew")

	cluster.Kill("ring2", "ring4", "ring5")
	sh.WithSocket(cluster.GetNode("peer3").Socket).MustRun(`pumalo get --version $VERSION | cmp local`)
}

// checkMembersAreCurrent fails while a ring member has not applied a commit that preceded the call.
func checkMembersAreCurrent(t *testing.T, cluster *testcluster.Cluster) error {
	status, err := cluster.Connect("peer1").GetStatus(t.Context())
	if err != nil {
		return err
	}
	for _, member := range status.Ring.Members {
		if member.CommitIndex < status.Ring.CommitIndex {
			return fmt.Errorf("%s has applied %d of %d commits", member.Name, member.CommitIndex, status.Ring.CommitIndex)
		}
	}
	return nil
}

func TestClientContinuesAfterItsPeerRestarts(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{})
	peer, content := cluster.Connect("peer1"), strings.Repeat("pixel", 1<<20)
	_, err := peer.Put(t.Context(), "/f", strings.NewReader(content), client.PutOptions{})
	require.NoError(t, err)
	file, err := peer.Open(t.Context(), "/f")
	require.NoError(t, err)
	defer file.Close()
	reader, writer := io.Pipe()
	putErr := make(chan error, 1)
	go func() {
		_, err := peer.Put(t.Context(), "/interrupted", reader, client.PutOptions{})
		reader.Close()
		putErr <- err
	}()
	_, err = io.WriteString(writer, content)
	require.NoError(t, err)

	cluster.Kill("peer1")
	cluster.Restart("peer1")
	require.NoError(t, writer.Close())
	assert.ErrorIs(t, <-putErr, client.ErrUnavailable)
	sh.AssertOutput(`pumalo ls`, "f")
	var actual strings.Builder
	_, err = io.Copy(&actual, file)
	require.NoError(t, err)
	assert.True(t, content == actual.String(), "the open file has its content")
}
