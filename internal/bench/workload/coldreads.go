package workload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	coldFileSize        = 4 << 20
	coldReadersPerMount = 16
)

var coldReadBuffers = sync.Pool{New: func() any { return new([coldFileSize + bench.MaxSizeGrowth]byte) }}

// getColdReadCount returns how many files each mount reads to reach ReadRate for Duration.
func (j *job) getColdReadCount() int {
	return int(float64(j.config.ReadRate)*j.config.Duration.Seconds()) / coldFileSize / j.GetMountCount()
}

func (j *job) getOtherMountCount() int { return max(j.GetMountCount()-1, 1) }

func (j *job) getColdFile(writerMountIndex, index int) bench.File {
	return bench.NewFile(fmt.Sprintf("%s/%d", j.getColdDirectory(writerMountIndex), index), coldFileSize)
}

func (j *job) getColdDirectory(writerMountIndex int) string {
	return fmt.Sprintf("%s/cold%04d", j.GetDirectory(), writerMountIndex)
}

// writeColdFiles writes the share of the thread's mount.
func (t *thread) writeColdFiles() error {
	var files []bench.File
	for index := 0; index*t.getOtherMountCount() < t.getColdReadCount(); index++ {
		files = append(files, t.getColdFile(t.mountIndex, index))
	}
	return createFiles(t.mount, t.getColdDirectory(t.mountIndex), files)
}

// readColdFiles reads the files of the other mounts at a fixed rate, each once, so that no local cache has them.
// Latency counts from the intended start.
func (t *thread) readColdFiles(ctx context.Context) {
	start, readCount := time.Now(), t.getColdReadCount()
	if readCount == 0 {
		return
	}
	var byteCount atomic.Int64
	// The only error is that of ctx, which the job reports.
	_ = bench.RunParallel(ctx, coldReadersPerMount, readCount, func(index int) error {
		intendedStart := start.Add(t.config.Duration * time.Duration(index) / time.Duration(readCount))
		if err := bench.SleepUntil(ctx, intendedStart); err != nil {
			return err
		}
		f := t.getColdFile((t.mountIndex+1+index%t.getOtherMountCount())%t.GetMountCount(), index/t.getOtherMountCount())
		buffer := coldReadBuffers.Get().(*[coldFileSize + bench.MaxSizeGrowth]byte)
		defer coldReadBuffers.Put(buffer)
		extents := []bench.Extent{{Data: buffer[:]}}
		err := t.mount.ReadExtents(f.Path, extents, false)
		latency := time.Since(intendedStart)
		if err := t.checkUnchanged(f.InterpretExtents(extents), err); err != nil {
			t.addError(f.Path, err)
			return nil
		}
		t.Recorder.AddLatencies("read-cold", latency)
		byteCount.Add(coldFileSize)
		return nil
	})
	t.Recorder.SetElapsed("read-cold", time.Since(start), byteCount.Load())
}
