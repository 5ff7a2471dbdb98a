package crowd

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/replication"
)

const (
	// A thread consumes a block in blockReadDuration, which is about 1 GB/s.
	blockReadDuration = 250 * time.Microsecond

	// These are the limits of the mount's readahead, in blocks.
	minSequentialBlocks = 4
	maxReadaheadBlocks  = 128

	// subtreeRefillBytes is how much of the subtree's window must be free before more is prefetched.
	subtreeRefillBytes = 1 << 20
)

// task is one load of files by one peer.
type task struct {
	*settings
	service        *replication.Service
	tiles          []tile  // read before the files
	files          []*file // in the order of the reads
	predictedFiles []*file // in the order of the subtree's prefetches

	mu          sync.Mutex
	openedCount int
	isOpened    map[*file]bool
	// prefetchedCounts has the number of leading blocks of each file that prefetchSubtree has requested.
	prefetchedCounts       map[*file]int
	predictedIndex         int
	readBytes, unreadBytes int64
}

// prefetchBlocks requests the blocks of f from start to end. The task reads bytesAhead bytes before it needs the first.
func (k *task) prefetchBlocks(f *file, start, end int, bytesAhead int64) {
	k.service.Prefetch(f.requests[start:end:end], bytesAhead)
}

// readFiles reads and checks every block.
func (k *task) readFiles(ctx context.Context) error {
	if err := k.readTiles(ctx); err != nil {
		return err
	}
	k.isOpened, k.prefetchedCounts = map[*file]bool{}, map[*file]int{}
	var threads errgroup.Group
	for range k.threadCount {
		threads.Go(func() error {
			for f := k.openNextFile(); f != nil; f = k.openNextFile() {
				if err := k.readFile(ctx, f); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return threads.Wait()
}

func (k *task) openNextFile() *file {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.openedCount == len(k.files) {
		return nil
	}
	f := k.files[k.openedCount]
	k.openedCount++
	k.isOpened[f] = true
	return f
}

// readFile prefetches as the mount's readahead does for a sequential reader.
func (k *task) readFile(ctx context.Context, f *file) error {
	prefetchedEnd := 0
	for index, request := range f.requests {
		next, window := index+1, index
		if next >= minSequentialBlocks {
			window = min(2*next, maxReadaheadBlocks)
		}
		if start := max(prefetchedEnd, index); 4*(prefetchedEnd-next) <= 3*window && start < len(f.requests) {
			if prefetchedEnd = min(next+window, len(f.requests)); start < prefetchedEnd {
				k.prefetchBlocks(f, start, prefetchedEnd, int64(start-index)*blockSize)
			}
		}
		results, err := k.service.GetSlices(ctx, f.requests[index:next:next], nil)
		if err != nil {
			return err
		}
		if !bytes.Equal(results[0].Data, f.blocks[index]) {
			return fmt.Errorf("block %s differs from the uploaded data", request.Hash)
		}
		if k.readerName == "subtree" {
			k.prefetchSubtree(f, index)
		}
		if request.BlockSize >= blockSize/2 { // Rounding to whole blocks keeps wake-ups on the network's resolution.
			time.Sleep(blockReadDuration)
		}
	}
	return nil
}

// prefetchSubtree records the read of a block of readFile, and fills the window with files that are not yet open.
func (k *task) prefetchSubtree(readFile *file, blockIndex int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	size := int64(readFile.requests[blockIndex].BlockSize)
	if k.readBytes += size; blockIndex < k.prefetchedCounts[readFile] {
		k.unreadBytes -= size
	}
	windowBytes := min(k.initialWindowMiB<<20+int64(float64(k.readBytes)*k.windowGrowth), k.maxWindowMiB<<20)
	if k.unreadBytes+subtreeRefillBytes > windowBytes {
		return
	}
	for ; k.predictedIndex < len(k.predictedFiles); k.predictedIndex++ {
		f := k.predictedFiles[k.predictedIndex]
		if k.isOpened[f] {
			continue
		}
		start, bytesAhead := k.prefetchedCounts[f], k.unreadBytes
		end := start
		for ; end < len(f.requests) && k.unreadBytes+int64(f.requests[end].BlockSize) <= windowBytes; end++ {
			k.unreadBytes += int64(f.requests[end].BlockSize)
		}
		if k.prefetchedCounts[f] = end; start < end {
			k.prefetchBlocks(f, start, end, bytesAhead)
		}
		if end < len(f.requests) {
			return
		}
	}
}
