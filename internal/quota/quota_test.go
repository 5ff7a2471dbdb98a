package quota_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var superuser = &namespace.Credentials{User: "root"}

type fixture struct {
	*namespacetest.Cluster
	t        *testing.T
	services []*quota.Service
	random   *rand.ChaCha8
}

func runWithFixture(t *testing.T, retention time.Duration, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: namespacetest.Start(t, namespacetest.Options{PeerCount: 5, Retention: retention}), t: t, random: rand.NewChaCha8([32]byte{})}
		f.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		for index, peer := range f.Peers {
			service := quota.New(quota.Config{Namespace: f.Namespaces[index], Fetch: peer.Service.FetchUncached})
			t.Cleanup(func() { require.NoError(t, service.Close()) })
			f.services = append(f.services, service)
		}
		test(t, f)
	})
}

func (f *fixture) locate(treePath string) (namespace.Entry, tree.Node) {
	location, _ := f.Namespaces[1].Resolve(f.t.Context(), superuser, treePath, false)
	return namespace.Entry{Directory: location.Parent.Identity, Name: location.Name}, location.Node
}

func (f *fixture) makeDirectory(treePath string) error {
	entry, _ := f.locate(treePath)
	_, err := f.Namespaces[1].Create(f.t.Context(), superuser, entry, namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777})
	return err
}

// writeFile writes size new bytes, none of them zero, at offset of a file that it creates if necessary.
func (f *fixture) writeFile(peerIndex int, user, treePath string, offset, size int) error {
	ctx, peer, credentials := f.t.Context(), f.Namespaces[peerIndex], &namespace.Credentials{User: user}
	entry, node := f.locate(treePath)
	if entry.Directory.IsZero() || node.IsDirectory() {
		return errkind.NotFound
	}
	var content version.Content
	if node.Exists() {
		content = node.Root.Content
	}
	data, upload := make([]byte, size), peer.Tree.NewUpload()
	defer upload.Close()
	_, _ = f.random.Read(data)
	for index := range data {
		data[index] |= 1
	}
	editor := peer.Tree.Versions.NewFileEditor(content, upload)
	defer editor.Close()
	require.NoError(f.t, editor.WriteAt(ctx, data, int64(offset)))
	content, err := editor.Flush(ctx)
	require.NoError(f.t, err)
	if node.Exists() {
		_, err = peer.Save(ctx, credentials, namespace.SaveRequest{Replaces: node, Content: content, Upload: upload})
	} else {
		_, err = peer.Create(ctx, credentials, entry, namespace.NewNode{Kind: version.KindFile, Mode: 0o666, Content: content, Upload: upload})
	}
	return err
}

func (f *fixture) getUsage(treePath string) *quotapb.DiskUsage {
	usage, err := f.services[2].GetDiskUsage(f.t.Context(), superuser, treePath)
	require.NoError(f.t, err)
	usage.CountUnixNano = 0
	return usage
}

func (f *fixture) setQuota(treePath string, limitBytes int64) {
	require.NoError(f.t, f.makeDirectory(treePath))
	_, err := f.services[0].SetQuota(f.t.Context(), superuser, treePath, limitBytes)
	require.NoError(f.t, err)
}

// The reports and the count are independent computations of one figure. Counts also run while reports arrive.
func TestReportsAddUpToACount(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				drawPath := func() (drawn string) {
					for range 1 + random.IntN(3) {
						drawn += fmt.Sprint("/", random.IntN(3))
					}
					return drawn
				}
				f.getUsage("/")
				for step := range 400 {
					peerIndex, user, treePath := random.IntN(len(f.Peers)), fmt.Sprint("user", random.IntN(3)), drawPath()
					peer, credentials := f.Namespaces[peerIndex], &namespace.Credentials{User: user}
					entry, _ := f.locate(treePath)
					target, _ := f.locate(drawPath())
					switch random.IntN(8) { // An operation that does not fit the tree fails, and counts nothing.
					case 0, 1:
						_ = f.makeDirectory(treePath)
					case 2, 3:
						_, _ = peer.Rename(t.Context(), credentials, entry, target, namespace.RenameMode(random.IntN(3)))
					case 4:
						_, _ = peer.Unlink(t.Context(), credentials, entry)
						_, _ = peer.RemoveDirectory(t.Context(), credentials, entry)
					default:
						_ = f.writeFile(peerIndex, user, treePath, random.IntN(1<<random.IntN(28)), 1+random.IntN(1<<random.IntN(19)))
					}
					if step == 150 {
						go func() { _ = f.services[3].Recount(t.Context()) }()
					}
				}
				time.Sleep(5 * time.Second)
				reported := f.getUsage("/")
				require.Positive(t, reported.Total.HistoryBytes)
				require.NoError(t, f.services[3].Recount(t.Context()))
				require.Equal(t, f.getUsage("/").String(), reported.String())
			})
		})
	}
}

// Four peers each add a twentieth of the quota a second, on the fake clock.
func TestWritersStopWithinTenSecondsOfTheLimit(t *testing.T) {
	const limitBytes, fileSize = 2 << 20, 10 << 10
	for name, stopsAccountant := range map[string]bool{"steady": false, "the accountant is killed just before": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				f.setQuota("/show", limitBytes)
				var limitTime, lastSaveTime time.Time
				for savedBytes, startTime, isKilled := 0, time.Now(), false; time.Since(startTime) < 40*time.Second; time.Sleep(100 * time.Millisecond) {
					for peerIndex := 1; peerIndex < len(f.Peers); peerIndex++ {
						if err := f.writeFile(peerIndex, "runaway", fmt.Sprint("/show/", peerIndex), 0, fileSize); err == nil {
							savedBytes, lastSaveTime = savedBytes+fileSize, time.Now()
						} else {
							require.ErrorIs(t, err, errkind.QuotaExceeded)
						}
					}
					if stopsAccountant && savedBytes > limitBytes*3/4 && !isKilled {
						require.NoError(t, f.Peers[0].Endpoint.Close())
						isKilled = true
					}
					if savedBytes > limitBytes-fileSize && limitTime.IsZero() {
						limitTime = time.Now()
					}
				}
				require.False(t, limitTime.IsZero(), "the writers were stopped early")
				t.Logf("the last save was %s after the limit", lastSaveTime.Sub(limitTime))
				require.Less(t, lastSaveTime.Sub(limitTime), 10*time.Second)
				require.NoError(t, f.writeFile(1, "other", "/elsewhere", 0, fileSize))
			})
		})
	}
}

func TestExpiredHistoryIsReleasedUnlessASnapshotKeepsIt(t *testing.T) {
	const retention, fileSize = time.Minute, 10_000
	runWithFixture(t, retention, func(t *testing.T, f *fixture) {
		f.setQuota("/show", 3*fileSize)
		require.NoError(t, f.writeFile(1, "ana", "/show/file", 0, fileSize))
		_, node := f.locate("/show/file")
		_, err := history.New(history.Config{Namespace: f.Namespaces[1]}).CreateSnapshot(t.Context(), superuser, "review", node.Pointer.Index)
		require.NoError(t, err)
		require.NoError(t, f.writeFile(1, "ana", "/show/file", 0, fileSize))
		require.NoError(t, f.writeFile(1, "ana", "/show/file", 0, fileSize))
		require.ErrorIs(t, f.writeFile(1, "ana", "/show/file", 0, fileSize), errkind.QuotaExceeded)

		time.Sleep(retention + 10*time.Second)
		total := f.getUsage("/show").Total
		require.Equal(t, []int64{fileSize, 0, fileSize}, []int64{total.CurrentBytes, total.HistoryBytes, total.SnapshotBytes})
		require.NoError(t, f.writeFile(1, "ana", "/show/file", 0, fileSize))
	})
}

// Each operation goes to another peer as soon as the previous one has returned, so no periodic report comes between them.
func TestSequenceAcrossPeersFillsAQuotaExactly(t *testing.T) {
	const fileSize, fittingCount = 50_000, 7
	for _, operation := range []string{"link", "move", "save"} {
		t.Run(operation, func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				f.setQuota("/show", fittingCount*fileSize)
				addFile := func(index int) (err error) {
					peerIndex, name := index%len(f.Peers), fmt.Sprint("/", index)
					if operation == "save" {
						return f.writeFile(peerIndex, "ana", "/show"+name, 0, fileSize)
					}
					require.NoError(t, f.writeFile(peerIndex, "ana", name, 0, fileSize))
					source, file := f.locate(name)
					if target, _ := f.locate("/show" + name); operation == "link" {
						_, err = f.Namespaces[peerIndex].Link(t.Context(), superuser, target, file.Identity)
					} else {
						_, err = f.Namespaces[peerIndex].Rename(t.Context(), superuser, source, target, namespace.RenameReplace)
					}
					return err
				}
				for index := range fittingCount {
					require.NoError(t, addFile(index))
				}
				require.ErrorIs(t, addFile(fittingCount), errkind.QuotaExceeded)
				source, _ := f.locate("/show/0")
				target, _ := f.locate("/released")
				_, err := f.Namespaces[0].Rename(t.Context(), superuser, source, target, namespace.RenameReplace)
				require.NoError(t, err)
				require.NoError(t, addFile(fittingCount+1))
			})
		})
	}
}
