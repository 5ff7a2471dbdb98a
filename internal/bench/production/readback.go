package production

import (
	"context"
	"encoding/gob"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/coordinator"
)

const (
	readBackThreadCount = 8
	// maxQueuedExpectations bounds those that wait for a slow reader. The final read-back covers the rest.
	maxQueuedExpectations = 64
)

// expectation tells another mount what a file must hold. It is sent after the acknowledgement of MinGeneration, so an
// older answer is stale whatever the machines' clocks say.
type expectation struct {
	Path                         string
	BaseSize                     int64
	MinGeneration, MaxGeneration uint64
	WriterIndex                  int
	// NextPath, if set, is a name that the writer will create. The reader looks it up, so that it may cache its absence.
	NextPath string
}

// unboundedGeneration is the MaxGeneration of a file whose saves continue.
const unboundedGeneration = math.MaxUint32

// checkExpectation reads the file of e, and records a wrong answer. It returns only errors of calls.
func (w *workstation) checkExpectation(e expectation) error {
	if e.BaseSize < 0 || e.BaseSize > maxBufferSize {
		return fmt.Errorf("size %d of %s is outside 0..%d", e.BaseSize, e.Path, maxBufferSize)
	}
	f := bench.NewFile(e.Path, e.BaseSize)
	extents := []bench.Extent{{Data: make([]byte, f.BaseSize+bench.MaxSizeGrowth)}}
	if err := w.mount.ReadExtents(f.Path, extents, false); w.loader.isFileMissing(err) {
		w.addWrongAnswer(bench.Stale, "%s does not exist after mount %d saved it", f.Path, e.WriterIndex)
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	var concurrentSaves []bench.Save
	if e.MaxGeneration > e.MinGeneration {
		concurrentSaves = []bench.Save{{MountIndex: e.WriterIndex, IsInPlace: true}}
	}
	observation := f.InterpretExtents(extents)
	observation.MountIndex = w.index
	if failure := observation.Classify(e.MinGeneration, e.MaxGeneration, concurrentSaves); failure != "" {
		w.addWrongAnswer(failure, "%s gave %d bytes of generation %d after mount %d saved generation %d",
			f.Path, len(extents[0].Data), observation.Generation, e.WriterIndex, e.MinGeneration)
	}
	if e.NextPath != "" {
		_, _ = w.mount.GetSize(e.NextPath) // Either answer is right.
	}
	return nil
}

func (w *workstation) readBack(ctx context.Context, reader *caller, series string, e expectation, deadline time.Time) {
	start := time.Now()
	w.addOperation(series, start, reader.call(ctx, deadline, func(context.Context) error { return w.checkExpectation(e) }))
}

// checkStream checks the expectations that another mount announces during the traffic.
func (w *workstation) checkStream(ctx context.Context, decoder *gob.Decoder) {
	var reader caller
	for {
		var e expectation
		if decoder.Decode(&e) != nil {
			return
		}
		w.readBack(ctx, &reader, readBackSeries, e, time.Now().Add(w.Timeout))
	}
}

// connectToReader starts sending announced expectations to the next mount, which is on another machine if there is one.
func (w *workstation) connectToReader(ctx context.Context) {
	encoder, err := w.group.DialStream(ctx, w.group.GetSuccessor(1))
	if err != nil {
		w.notes = append(w.notes, fmt.Sprintf("%s has only the final read-back: %v", w.name, err))
		return
	}
	go func() {
		for {
			select {
			case e := <-w.announcements:
				if encoder.Encode(e) != nil {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
}

// announce has the next mount check expectations now, unless it is far behind.
func (w *workstation) announce(expectations ...expectation) {
	for _, e := range expectations {
		select {
		case w.announcements <- e:
		default:
		}
	}
}

// addFinalExpectations adds to those that the next mount checks after the traffic.
func (w *workstation) addFinalExpectations(expectations ...expectation) {
	w.finalExpectations.Lock()
	defer w.finalExpectations.Unlock()
	w.finalExpectations.values = append(w.finalExpectations.values, expectations...)
}

// trafficOutcome is what a mount tells the coordinator when its traffic has ended.
type trafficOutcome struct {
	Expectations []expectation
	// IsFailing is set if the mount's latest operation has failed.
	IsFailing bool
}

// exchangeExpectations waits for the end of all mounts' traffic, and returns the expectations that this one checks.
func (w *workstation) exchangeExpectations(ctx context.Context) ([]expectation, error) {
	outcome := trafficOutcome{w.finalExpectations.values, w.isFailing.Load()}
	return coordinator.Exchange(ctx, w.group, outcome, func(outcomes map[int]trafficOutcome) func(int) []expectation {
		assignments := assignReaders(outcomes)
		return func(index int) []expectation { return assignments[index] }
	})
}

// assignReaders gives the expectations of each mount to the next one that is not failing, so that a hung mount neither
// delays the run nor leaves files unchecked. If half of the mounts or more are failing, all of them read.
func assignReaders(outcomes map[int]trafficOutcome) map[int][]expectation {
	indexes := slices.Sorted(maps.Keys(outcomes))
	readers := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return outcomes[index].IsFailing })
	if 2*len(readers) <= len(indexes) {
		readers = indexes
	}
	assignments := map[int][]expectation{}
	for _, index := range indexes {
		position, _ := slices.BinarySearch(readers, index+1)
		reader := readers[position%len(readers)]
		assignments[reader] = append(assignments[reader], outcomes[index].Expectations...)
	}
	return assignments
}

// runFinalReadBack checks expectations. After a timeout, a thread's remaining reads time out without further waiting.
func (w *workstation) runFinalReadBack(ctx context.Context, expectations []expectation) {
	var threads sync.WaitGroup
	for threadIndex := range readBackThreadCount {
		threads.Go(func() {
			var reader caller
			var deadline time.Time
			for index := threadIndex; index < len(expectations); index += readBackThreadCount {
				if reader.pending == nil {
					deadline = time.Now().Add(w.Timeout)
				}
				w.readBack(ctx, &reader, finalReadBackSeries, expectations[index], deadline)
			}
		})
	}
	threads.Wait()
}
