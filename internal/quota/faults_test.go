package quota_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/version"
)

// setReachability cuts or restores the link between two peers. Peer 0 is the accountant.
func (f *fixture) setReachability(firstIndex, secondIndex int, isReachable bool) {
	first, second := f.Namespaces[firstIndex].Transport.Address(), f.Namespaces[secondIndex].Transport.Address()
	f.Network.SetReachable(first, second, isReachable)
	f.Network.SetReachable(second, first, isReachable)
}

// createSmallFile returns the error of a commit that needs no request before it.
func (f *fixture) createSmallFile(peerIndex int, entry namespace.Entry, size int) error {
	node := namespace.NewNode{Kind: version.KindFile, Mode: 0o666, Content: version.NewInlineContent([]byte(fmt.Sprintf("%*d", size, 1)))}
	_, err := f.Namespaces[peerIndex].Create(f.t.Context(), superuser, entry, node)
	return err
}

// Twelve writers on four peers each create files for 20 s, in their own directories.
func TestConcurrentWritersFillAQuotaExactly(t *testing.T) {
	const fileSize, fittingCount = 4000, 50
	faults := map[string]func(*fixture){
		"no fault": func(*fixture) {},
		"slow links": func(f *fixture) {
			f.Network.SetConditions(simnet.Conditions{MinimumDelay: 5 * time.Millisecond, MaximumDelay: 40 * time.Millisecond})
		},
		"the accountant is killed":   func(f *fixture) { require.NoError(f.t, f.Peers[0].Endpoint.Close()) },
		"the accountant is isolated": func(f *fixture) { f.Isolate(0) },
		"two peers cannot reach the accountant": func(f *fixture) {
			f.setReachability(0, 1, false)
			f.setReachability(0, 2, false)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				f.setQuota("/show", fittingCount*fileSize)
				entries := make([]namespace.Entry, 12)
				for index := range entries {
					require.NoError(t, f.makeDirectory(fmt.Sprint("/show/", index)))
					entries[index], _ = f.locate(fmt.Sprint("/show/", index, "/file"))
				}
				injectFault(f)
				var savedCount atomic.Int64
				var writers sync.WaitGroup
				startTime := time.Now()
				for index, entry := range entries {
					writers.Go(func() {
						for attempt := 0; time.Since(startTime) < 20*time.Second; attempt++ {
							entry.Name = fmt.Sprint(attempt)
							if err := f.createSmallFile(1+index%4, entry, fileSize); err == nil {
								savedCount.Add(1)
							} else if assert.True(t, errors.Is(err, errkind.QuotaExceeded), err) {
								time.Sleep(time.Second)
							}
						}
					})
				}
				writers.Wait()
				require.EqualValues(t, fittingCount, savedCount.Load())
			})
		})
	}
}

func TestUsageOfAPeerThatCannotReportIsCounted(t *testing.T) {
	const fileSize = 10_000
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.setQuota("/show", 3*fileSize/2)
		entry, _ := f.locate("/show/unreported")
		f.setReachability(0, 3, false)
		require.NoError(t, f.createSmallFile(3, entry, fileSize))
		require.NoError(t, f.Peers[3].Endpoint.Close())
		require.ErrorIs(t, f.writeFile(4, "ana", "/show/second", 0, fileSize), errkind.QuotaExceeded)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, fileSize, f.getUsage("/show").Total.CurrentBytes)
		require.NoError(t, f.writeFile(4, "ana", "/show/second", 0, fileSize/2))
	})
}

// The first accountant loses the ring, but peer 3 still reaches it and has its address.
func TestDeposedAccountantReleasesNoSpace(t *testing.T) {
	const fileSize, fittingCount = 4000, 20
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.setQuota("/show", fittingCount*fileSize)
		entry, _ := f.locate("/show/first")
		require.NoError(t, f.createSmallFile(3, entry, fileSize))
		f.Isolate(0)
		f.setReachability(0, 3, true)
		time.Sleep(20 * time.Second)
		for index := 1; index < fittingCount; index++ {
			entry.Name = fmt.Sprint(index)
			require.NoError(t, f.createSmallFile(2, entry, fileSize))
			time.Sleep(time.Second)
		}
		require.NoError(t, f.services[2].Recount(t.Context()))
		entry.Name = "last"
		require.ErrorIs(t, f.createSmallFile(3, entry, fileSize), errkind.QuotaExceeded)
	})
}

func (f *fixture) removeFile(treePath string) {
	entry, _ := f.locate(treePath)
	_, err := f.Namespaces[1].Unlink(f.t.Context(), superuser, entry)
	require.NoError(f.t, err)
}

func TestRestoreAtTheLimitWaitsForTheAccountant(t *testing.T) {
	const fileSize = 10_000
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.setQuota("/show", fileSize)
		require.NoError(t, f.writeFile(1, "ana", "/show/file", 0, fileSize))
		_, file := f.locate("/show/file")
		f.removeFile("/show/file")
		f.setReachability(0, 2, false)
		time.AfterFunc(15*time.Second, f.Network.Heal)
		require.NoError(t, f.restorePath(2, "/show/file", file.Pointer.Index))
	})
}

// The quota is full of the history of another file, and the restored files are too many to ask the accountant about each.
func TestRestoreOfManyFilesTakesOverOnlyTheirOwnHistory(t *testing.T) {
	const fileSize, fileCount, deletedCount = 1000, 300, 20
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.setQuota("/show", (fileCount+deletedCount)*fileSize)
		require.NoError(t, f.makeDirectory("/show/a"))
		require.NoError(t, f.makeDirectory("/show/moved"))
		for index := range deletedCount {
			require.NoError(t, f.writeFile(1, "ana", fmt.Sprint("/show/a/", index), 0, fileSize))
		}
		for index := range fileCount {
			require.NoError(t, f.writeFile(1, "ana", fmt.Sprint("/show/moved/", index), 0, fileSize))
		}
		source, err := f.Namespaces[1].Tree.Pin(t.Context())
		require.NoError(t, err)
		for index := range deletedCount {
			f.removeFile(fmt.Sprint("/show/a/", index))
		}
		from, _ := f.locate("/show/moved")
		to, _ := f.locate("/moved")
		_, err = f.Namespaces[1].Rename(t.Context(), superuser, from, to, namespace.RenameReplace)
		require.NoError(t, err)
		require.NoError(t, f.writeFile(1, "ana", "/show/other", 0, fileCount*fileSize))
		f.removeFile("/show/other")
		require.ErrorIs(t, f.restorePath(2, "/show", source.GetIndex()), errkind.QuotaExceeded)
		require.NoError(t, f.restorePath(2, "/show/a", source.GetIndex()))
	})
}

// Peer 3 fills each directory and cannot report that. Peer 2 moves it, as the owner of a busy directory does.
func TestMovedDirectoriesWithUnreportedFilesFillAQuotaExactly(t *testing.T) {
	const fileSize, fittingCount = 4000, 5
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.setQuota("/show", fittingCount*fileSize)
		f.setReachability(0, 3, false)
		moveNewDirectory := func(index int) error {
			name := fmt.Sprint("/", index)
			require.NoError(t, f.makeDirectory(name))
			file, _ := f.locate(name + "/file")
			require.NoError(t, f.createSmallFile(3, file, fileSize))
			source, _ := f.locate(name)
			target, _ := f.locate("/show" + name)
			_, err := f.Namespaces[2].Rename(t.Context(), superuser, source, target, namespace.RenameReplace)
			return err
		}
		for index := range fittingCount {
			require.NoError(t, moveNewDirectory(index))
		}
		require.ErrorIs(t, moveNewDirectory(fittingCount), errkind.QuotaExceeded)
		f.Network.Heal()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, fittingCount*fileSize, f.getUsage("/show").Total.CurrentBytes)
	})
}
