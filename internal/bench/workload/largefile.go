package workload

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	transferSize = 1 << 20
	// pipelineDepth buffers are generated or verified on other threads, beside the measured calls.
	pipelineDepth = 8
)

// RunLargeFile writes one file sequentially on the first mount and reads it on the second, cold and
// then warm, in calls of 1 MiB. It uses FileSize.
func RunLargeFile(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	if config.FileSize < transferSize {
		return nil, errkind.Invalid.Errorf("file size %d is below %d bytes", config.FileSize, transferSize)
	}
	config.ThreadCount = 1
	return runJob(ctx, "large-file", config, mounts, func(j *job) error {
		f := bench.NewFile(j.GetDirectory()+"/large", config.FileSize/transferSize*transferSize)
		err := j.runThreads(ctx, 1, func(t *thread) error {
			return t.transferFile(ctx, "write", &f, unix.O_WRONLY|unix.O_CREAT, t.writeChunks)
		})
		if err != nil {
			return err
		}
		return j.runVerifiers(ctx, func(t *thread, _ int) {
			for _, name := range []string{"read-cold", "read-warm"} {
				if err := t.transferFile(ctx, name, &f, unix.O_RDONLY, t.readChunks); err != nil {
					t.addError(f.Path, err)
				}
			}
		})
	})
}

// transferFile times open, transfer and close as the series name.
func (t *thread) transferFile(ctx context.Context, name string, f *bench.File, flags int, transfer func(context.Context, *bench.File, int) error) error {
	t.PrintProgress("%s: %d MiB on mount %d", name, f.BaseSize>>20, t.mountIndex)
	start := time.Now()
	descriptor, err := t.mount.Open(f.Path, flags)
	if err != nil {
		return err
	}
	if err := errors.Join(transfer(ctx, f, descriptor), os.NewSyscallError("close", unix.Close(descriptor))); err != nil {
		return err
	}
	t.Recorder.AddLatencies(name, time.Since(start))
	t.Recorder.SetElapsed(name, time.Since(start), f.BaseSize)
	return nil
}

// runPipeline calls transfer for each chunk of f in order. Around it, on another goroutine, prepare
// runs before and finish after, on the same buffer.
func runPipeline(ctx context.Context, f *bench.File, prepare, finish func(*bench.Extent), transfer func(*bench.Extent) error) error {
	type slot struct {
		extent bench.Extent
		idle   sync.WaitGroup
	}
	var slots [pipelineDepth]slot
	recycle := func(s *slot, hasResult bool, nextOffset int64) {
		s.idle.Go(func() {
			if hasResult {
				finish(&s.extent)
			}
			s.extent = bench.Extent{Offset: nextOffset, Data: s.extent.Data[:transferSize]}
			prepare(&s.extent)
		})
	}
	for index := range slots {
		slots[index].extent.Data = make([]byte, transferSize)
		recycle(&slots[index], false, int64(index)*transferSize)
		defer slots[index].idle.Wait()
	}
	for offset := int64(0); offset < f.BaseSize; offset += transferSize {
		s := &slots[offset/transferSize%pipelineDepth]
		s.idle.Wait()
		if err := errors.Join(transfer(&s.extent), ctx.Err()); err != nil {
			return err
		}
		recycle(s, true, offset+pipelineDepth*transferSize)
	}
	return nil
}

func (t *thread) writeChunks(ctx context.Context, f *bench.File, descriptor int) error {
	fill := func(extent *bench.Extent) { f.Key.Fill(extent.Data, 0, extent.Offset) }
	return runPipeline(ctx, f, fill, func(*bench.Extent) {}, func(extent *bench.Extent) error { return bench.WriteAll(descriptor, extent.Data) })
}

func (t *thread) readChunks(ctx context.Context, f *bench.File, descriptor int) error {
	verify := func(extent *bench.Extent) {
		var result pattern.Result
		f.Key.Verify(extent.Data, extent.Offset, &result)
		if result != (pattern.Result{PageCount: transferSize / pattern.PageSize}) {
			t.Recorder.AddFailure(bench.Corrupt, "%s at offset %d on mount %d: %+v", f.Path, extent.Offset, t.mountIndex, result)
		}
	}
	return runPipeline(ctx, f, func(*bench.Extent) {}, verify, func(extent *bench.Extent) error { return bench.ReadExtent(descriptor, extent) })
}
