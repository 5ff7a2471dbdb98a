package churn

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

var previousProgram = flag.String("previous-program", "", "absolute path of an earlier release's pumalo, for TestRollingUpgrade")

// mountLoad saves files on each mount, and reads each back on the next one.
type mountLoad struct {
	mounts     []string
	mountLocks map[string]*sync.RWMutex // locked for writing while the mount's peer restarts

	mutex      sync.Mutex
	savedFiles []*datasetFile
}

func (l *mountLoad) useMount(mount string, use func() error) error {
	l.mountLocks[mount].RLock()
	defer l.mountLocks[mount].RUnlock()
	return use()
}

func (l *mountLoad) run(ctx context.Context, mountIndex int) error {
	writingMount, readingMount := l.mounts[mountIndex], l.mounts[(mountIndex+1)%len(l.mounts)]
	for index := 0; ctx.Err() == nil; index++ {
		file := &datasetFile{path: fmt.Sprintf("/load-%d-%d", mountIndex, index), size: 100 << (index % 13), seed: uint64(index*len(l.mounts) + mountIndex)}
		content := generateContent(file.seed, file.size)
		err := l.useMount(writingMount, func() error {
			temporaryPath := filepath.Join(writingMount, file.path+".new")
			if err := os.WriteFile(temporaryPath, content, 0o644); err != nil {
				return err
			}
			return os.Rename(temporaryPath, filepath.Join(writingMount, file.path))
		})
		if err != nil {
			return err
		}
		err = l.useMount(readingMount, func() error {
			actual, err := os.ReadFile(filepath.Join(readingMount, file.path))
			if err == nil && !bytes.Equal(actual, content) {
				err = fmt.Errorf("%s has the wrong content on %s", file.path, readingMount)
			}
			return err
		})
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.savedFiles = append(l.savedFiles, file)
		l.mutex.Unlock()
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

// TestRollingUpgrade upgrades one node at a time, in random order. No call may fail on another peer's mount, and what the
// earlier release stored must then survive the loss of all its whole copies.
func TestRollingUpgrade(t *testing.T) {
	if *previousProgram == "" {
		testenv.SkipOptional(t, "the test needs an earlier release: go test ./test/churn -v -run RollingUpgrade -previous-program PATH")
	}
	c := testcluster.Start(t, testcluster.Options{Ring: 5, Peers: getTrialPeerCount(), Mounts: 3, PreviousProgram: testcluster.Program(*previousProgram)})
	r := newTrial(t, c, *firstSeed)
	load, names := &mountLoad{mounts: c.Mounts, mountLocks: map[string]*sync.RWMutex{}}, []string{}
	for _, described := range c.Nodes {
		load.mountLocks[described.Mount], names = new(sync.RWMutex), append(names, described.Name)
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var group errgroup.Group
	for index := range c.Mounts {
		group.Go(func() error { return load.run(ctx, index) })
	}
	for _, name := range r.shuffleNames(names) {
		described := c.GetNode(name)
		require.NoError(t, node.EditConfig(described.ConfigPath, func(config *node.Config) {
			if config.Peer != nil {
				config.Peer.ArchiveDelay = node.Duration(*archiveDelay)
			}
		}))
		load.mountLocks[described.Mount].Lock()
		c.Upgrade(name)
		load.mountLocks[described.Mount].Unlock()
		time.Sleep(time.Second)
	}
	stopLoad()
	require.NoError(t, group.Wait())
	t.Logf("%d files were saved and read back during the upgrade", len(load.savedFiles))

	r.waitForArchive("peer1")
	victims := r.findHoldersOfLargeBlock()
	r.Stop(r.listPeerNames()...)
	for _, name := range r.listPeerNames() {
		r.removeCache(name)
	}
	r.Wipe(victims...)
	r.Restart(r.listPeerNames()...)
	reader := r.Connect(victims[0])
	r.dataset.requireReadable(t, reader)
	(&dataset{files: load.savedFiles}).requireReadable(t, reader)
}
