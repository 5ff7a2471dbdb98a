package production

import (
	"context"
	"fmt"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	sidecarSize = 4 << 10
	// frameRetryDelay keeps a closed loop from spinning on a mount whose calls fail at once.
	frameRetryDelay = 100 * time.Millisecond
)

func (p *plan) getFramesDirectory() string { return p.OutputDirectory + "/frames" }

// getFramePath returns a name that no other mount or run uses.
func (w *workstation) getFramePath(directory string, frameIndex int) string {
	return fmt.Sprintf("%s/%s.%04d.%06d.exr", directory, path.Base(w.plan.OutputDirectory), w.index, frameIndex)
}

// saveFrame creates a temporary name exclusively, renames it to framePath, and writes a sidecar. It returns the
// expectations of both files, or none after a failure.
func (w *workstation) saveFrame(ctx context.Context, writer *caller, framePath string) []expectation {
	frame, sidecar := bench.NewFile(framePath, w.FrameSize), bench.NewFile(framePath+".json", sidecarSize)
	frameContent, sidecarContent := frame.BuildContent(0), sidecar.BuildContent(0)
	start := time.Now()
	err := writer.call(ctx, start.Add(w.Timeout), func(context.Context) error {
		temporaryPath := framePath + ".tmp"
		if err := w.mount.WriteFileWithFlags(temporaryPath, frameContent, unix.O_CREAT|unix.O_EXCL); err != nil {
			return fmt.Errorf("%s: %w", temporaryPath, err)
		}
		if err := w.mount.Rename(temporaryPath, framePath); err != nil {
			return fmt.Errorf("%s: %w", temporaryPath, err)
		}
		if err := w.mount.WriteFile(sidecar.Path, sidecarContent); err != nil {
			return fmt.Errorf("%s: %w", sidecar.Path, err)
		}
		return nil
	})
	if w.addOperation(frameSeries, start, err); err != nil {
		return nil
	}
	// The sidecar comes first, because it is the more recent change.
	expectations := []expectation{{Path: sidecar.Path, BaseSize: sidecar.BaseSize, WriterIndex: w.index}, {Path: frame.Path, BaseSize: frame.BaseSize, WriterIndex: w.index}}
	w.addFinalExpectations(expectations...)
	return expectations
}

// runFrames saves frames in a closed loop until Duration after start, and at least one.
func (w *workstation) runFrames(ctx context.Context, start time.Time) {
	writer := caller{writes: &w.writes}
	directory, announcedIndex := w.plan.getFramesDirectory(), 0
	for frameIndex := 0; (frameIndex == 0 || time.Since(start) < w.Duration) && ctx.Err() == nil; frameIndex++ {
		expectations := w.saveFrame(ctx, &writer, w.getFramePath(directory, frameIndex))
		if expectations == nil {
			_ = bench.SleepUntil(ctx, time.Now().Add(frameRetryDelay)) // The loop's condition tests ctx.
		} else if frameIndex >= announcedIndex {
			// The next announced frame is the one that the mean rate so far reaches after CheckInterval.
			announcedIndex += max(1+frameIndex-announcedIndex, int(float64(frameIndex+1)*w.CheckInterval.Seconds()/time.Since(start).Seconds()))
			expectations[1].NextPath = w.getFramePath(directory, announcedIndex)
			w.announce(expectations...)
		}
	}
}
