package endtoend

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestCurrentTreeStaysReadableWithoutARingMajority(t *testing.T) {
	for name, includesLeader := range map[string]bool{"the leader is killed": true, "the leader survives": false} {
		t.Run(name, func(t *testing.T) {
			cluster, writer := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 6, Mounts: 3})
			writer = writer.WithVariable("C", cluster.Mounts[2])
			writer.MustRun(`mkdir $A/shot; echo old >$A/shot/f; touch $A/shot/deleted; cat $B/shot/f $B/shot/deleted; echo new >$A/shot/f; rm $A/shot/deleted`)
			victims := cluster.KillMajority(includesLeader)

			// peer2 has read the old tree, and peer3 nothing.
			for peerName, mount := range map[string]string{"peer2": "$B", "peer3": "$C"} {
				sh := writer.WithSocket(cluster.GetNode(peerName).Socket)
				sh.AssertOutput(`cd `+mount+`; stat -c %s shot/f; cat shot/f; ls shot; pumalo get shot/f; pumalo get shot/f --at now; cat .pumalo/at/now/shot/f`, "4\nnew\nf\nnew\nnew\nnew")
				sh.AssertFailure(`stat `+mount+`/shot/deleted`, 1, "No such file")
				if os.Geteuid() == 0 {
					sh.AssertOutput(`pumalo run -- cat `+mount+`/shot/f`, "new")
				}
			}
			writer.AssertFailure(`pumalo mkdir /refused`, 4, "majority")
			writer.AssertFailure(`echo refused >$A/shot/f`, 1, "Input/output error")
			writer.AssertFailure(`echo refused >$A/shot/new`, 1, "Input/output error")
			assert.Contains(t, writer.MustRun(`pumalo status`), "Writes fail, and reads continue.")

			cluster.Restart(victims[0])
			writer.AssertOutput(`until echo newest | pumalo put - /shot/g; do sleep 0.1; done >/dev/null; cat $B/shot/{f,g}; ls $C/shot`, "new\nnewest\nf\ng")
		})
	}
}

func TestCallsWaitThroughAnOutageShorterThanTheTimeout(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, Configure: func(_ string, config *node.Config) {
		if config.Peer != nil {
			config.Peer.Timeout = node.Duration(testcluster.Timeout)
		}
	}})
	sh.MustRun(`echo saved >$A/f`)
	cluster.Pause("ring1", "ring2", "ring3")
	var calls sync.WaitGroup
	calls.Go(func() { sh.AssertOutput(`cat $B/f`, "saved") })
	calls.Go(func() { sh.AssertOutput(`echo later >$B/g; cat $A/g`, "later") })
	testcluster.WaitUntil(t, func() error {
		if cluster.GetMetrics("peer2")["pumalo_ring_client_outage"] == 0 {
			return errors.New("peer2 does not know of the outage yet")
		}
		return nil
	})
	cluster.Resume("ring1", "ring2", "ring3")
	calls.Wait()
}

func TestSnapshotsAreReadableFromARebootedMinority(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 3})
	sh.MustRun(`echo saved | pumalo put - /f; pumalo snapshot create review`)
	testcluster.WaitUntil(t, func() error { return checkMembersAreCurrent(t, cluster) })
	require.NoError(t, cluster.Down(t.Context()))
	cluster.Restart("ring4", "ring5", "peer1", "peer2", "peer3")
	require.Equal(t, "verifying", cluster.GetRingStatus().Members[3].State)
	sh.AssertOutput(`pumalo get /f --at last-known; pumalo get /f --at review`, "saved\nsaved")
}

func TestOperatorResumesWritesAfterAMemberAndItsWitnessesFail(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Peers: 3})
	sh = sh.WithVariable("CONFIG", cluster.GetNode("ring1").ConfigPath)
	sh.AssertFailure(`pumalo ring confirm-stopped ring3 --config $CONFIG`, 1, "is running")
	cluster.WaitUntilInSync()
	cluster.Kill("ring3", "peer1", "peer2", "peer3")
	sh.MustRun(`until pumalo ring confirm-stopped ring3 --config $CONFIG; do sleep 0.1; done; pumalo ring retention 3d --config $CONFIG`)
}

// TestCommittedVersionsStayReadableWithoutARingMajority has no standby, because the survivors have restarted.
func TestCommittedVersionsStayReadableWithoutARingMajority(t *testing.T) {
	cluster, writer := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 6, Mounts: 2})
	saved := testshell.DecodeOutput[versionJSON](writer, `head -c 3000000 /dev/urandom >local; mkdir "$A/d"; cp local "$A/d/f"
		pumalo snapshot create approved >/dev/null; pumalo stat /d/f --json`)
	testcluster.WaitUntil(t, func() error { return checkMembersAreCurrent(t, cluster) })
	cluster.Kill("ring1", "ring2", "ring3")
	cluster.Restart("ring4", "ring5")

	// peer2 has read nothing, so its caches are empty.
	sh := writer.WithSocket(cluster.GetNode("peer2").Socket).WithVariable("VERSION", saved.VersionID)
	sh.MustRun(`pumalo get --version $VERSION | cmp local; cmp local "$B/.pumalo/versions/$VERSION"`)
	sh.AssertFailure(`pumalo get /d/f`, 4, "--at last-known")
	assert.Contains(t, sh.MustRun(`pumalo status`), "ring4 is not in the in-sync set")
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
