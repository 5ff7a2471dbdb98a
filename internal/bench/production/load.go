package production

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

// loadCounters are the sums over the loads of one mount.
type loadCounters struct {
	// threadTime is the loads' duration times their threads, of which readTime and pathTime were spent in system calls.
	threadTime, readTime, pathTime atomic.Int64
	readBytes                      atomic.Int64
}

// loader reads and checks the files of shots on one mount. It is safe for concurrent use.
type loader struct {
	*Traffic
	*recorder
	mount        bench.Mount
	runDirectory string
	counters     loadCounters
	buffers      sync.Pool
}

func newLoader(config *Config, mount bench.Mount, r *recorder) *loader {
	return &loader{
		Traffic: &config.Traffic, recorder: r, mount: mount, runDirectory: config.GetDirectory(),
		buffers: sync.Pool{New: func() any { return new(make([]byte, config.ReadSize)) }},
	}
}

// runLoad reads t, which was due at start, records its phases under each of prefixes, and reports whether it succeeded.
func (l *loader) runLoad(ctx context.Context, t task, start time.Time, prefixes []string) bool {
	var reader caller
	var err error
	for phase, reads := range t {
		var end time.Time
		if err == nil {
			phaseStart := time.Now()
			err = reader.call(ctx, start.Add(l.Timeout), func(ctx context.Context) error {
				return bench.RunParallel(ctx, l.ThreadCount, len(reads), func(index int) error { return l.loadFile(ctx, reads[index]) })
			})
			l.counters.threadTime.Add(int64(time.Since(phaseStart)) * int64(l.ThreadCount))
			if err == nil {
				end = time.Now()
			} else {
				l.addError(LoadSeries, fmt.Errorf("%ss: %w", fileKinds[phase].name, err))
			}
		}
		for _, prefix := range prefixes {
			l.addSample(prefix+phaseSeries[phase], start, end)
		}
	}
	return err == nil
}

// listSeriesPrefixes returns those of a task's load.
func listSeriesPrefixes(isCold bool) []string {
	if isCold {
		return []string{"", ColdPrefix}
	}
	return []string{""}
}

func (l *loader) loadFile(ctx context.Context, read fileRead) error {
	start := time.Now()
	descriptor, err := l.resolveFile(read.shotFile)
	l.counters.pathTime.Add(int64(time.Since(start)))
	if err == nil {
		err = l.readSpans(ctx, descriptor, read)
		start = time.Now()
		err = cmp.Or(err, os.NewSyscallError("close", unix.Close(descriptor)))
		l.counters.pathTime.Add(int64(time.Since(start)))
	}
	if l.isFileMissing(err) {
		l.addWrongAnswer(bench.Stale, "%s does not exist", read.Path)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", read.Path, err)
	}
	return nil
}

// isFileMissing reports whether err denies that a file exists. If the run's directory is missing too, the file system
// has been unmounted, which is an error but no wrong answer.
func (l *loader) isFileMissing(err error) bool {
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	_, err = l.mount.GetSize(l.runDirectory)
	return err == nil
}

// resolveFile makes the failed lookups and the stat of f, and opens it.
func (l *loader) resolveFile(f *shotFile) (descriptor int, err error) {
	for _, path := range f.missingPaths {
		if _, err := l.mount.GetSize(path); err == nil {
			l.addWrongAnswer(bench.Corrupt, "%s exists, but was never created", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, os.NewSyscallError("lookup", err)
		}
	}
	size, err := l.mount.GetSize(f.Path)
	if err != nil {
		return 0, os.NewSyscallError("stat", err)
	}
	if size != f.BaseSize {
		l.addWrongAnswer(bench.Corrupt, "%s has size %d, expected %d", f.Path, size, f.BaseSize)
	}
	return l.mount.Open(f.Path, unix.O_RDONLY)
}

func (l *loader) readSpans(ctx context.Context, descriptor int, read fileRead) (err error) {
	readExtent := func(extent *bench.Extent) error { return bench.ReadExtent(descriptor, extent) }
	if l.UsesMapping {
		mapping, mapErr := bench.MapFile(descriptor, read.BaseSize)
		if mapErr != nil {
			return mapErr
		}
		defer func() { err = cmp.Or(err, mapping.Close()) }()
		readExtent = mapping.ReadExtent
	}
	buffer := l.buffers.Get().(*[]byte)
	defer l.buffers.Put(buffer)
	for _, s := range read.spans {
		for offset, end := s.offset, min(s.offset+s.length, read.BaseSize); offset < end; offset += l.ReadSize {
			length := min(l.ReadSize, end-offset)
			extents := [1]bench.Extent{{Offset: offset, Data: (*buffer)[:length:length]}}
			start := time.Now()
			err := readExtent(&extents[0])
			l.counters.readTime.Add(int64(time.Since(start)))
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			l.counters.readBytes.Add(length)
			observation := read.InterpretExtents(extents[:])
			if failure := observation.Classify(0, 0, nil); failure != "" {
				l.addWrongAnswer(failure, "%d bytes at offset %d of %s differ from those written", length, offset, read.Path)
			}
		}
	}
	return nil
}
