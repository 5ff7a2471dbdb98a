package shotload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

// SingleReaderLoads names the loads of a just-published shot during which no other mount reads.
const SingleReaderLoads = "one-reader"

const (
	// maxSingleReaders is below the number of requests that makes a block hot.
	maxSingleReaders     = 5
	hotDirectoryFileSize = 8 << 10
)

// HotContent selects what the readers of RunHotShot load.
type HotContent string

const (
	// ShotContent is a shot as in Run.
	ShotContent HotContent = "shot"
	// DirectoryContent is one directory of FilesPerShot small files.
	DirectoryContent HotContent = "directory"
	// TextureContent is one file of MaxFileSize, which is read whole.
	TextureContent HotContent = "texture"
)

// HotShotConfig describes a run of RunHotShot.
type HotShotConfig struct {
	Config
	Content HotContent
	// ReaderCount is rounded up to a multiple of the number of mounts.
	ReaderCount, RoundCount int
}

// RunHotShot publishes two shots of equal shape in each round. A few mounts load the first in turn, and then all
// readers load the second at once. So both series start from the same state of caches and connections.
func RunHotShot(ctx context.Context, config HotShotConfig, mounts []bench.FileSystem) (*bench.Report, error) {
	if config.ReaderCount < 1 || config.RoundCount < 1 {
		return nil, errkind.Invalid.Errorf("reader count %d and round count %d must be positive", config.ReaderCount, config.RoundCount)
	}
	if contents := []HotContent{ShotContent, DirectoryContent, TextureContent}; !slices.Contains(contents, config.Content) {
		return nil, errkind.Invalid.Errorf("content is %q, expected one of %q", config.Content, contents)
	}
	config.ShotCount, config.LargeShotFileCount, config.omitsLibrary = 1, 0, config.Content != ShotContent
	return runJob(ctx, "hot-shot", config.Config, mounts, func(p phase) error {
		for roundIndex := range config.RoundCount {
			if err := p.runHotRound(ctx, &config, roundIndex); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p phase) runHotRound(ctx context.Context, config *HotShotConfig, roundIndex int) error {
	if err := p.runSingleReaders(ctx, p.addHotShot(config.Content, roundIndex)); err != nil {
		return err
	}
	var barrierErr error
	err := p.run.MeasureCounters(ctx, func() {
		p.publishAndLoad(ctx, p.addHotShot(config.Content, roundIndex), (config.ReaderCount+len(p.views)-1)/len(p.views))
		barrierErr = p.run.WaitForMachines(ctx) // This machine's peers serve until the last reader has finished.
	})
	return errors.Join(err, barrierErr)
}

// runSingleReaders publishes s and loads it on one mount after another. Every machine returns after the last load.
func (p phase) runSingleReaders(ctx context.Context, s *shot) error {
	getMarkerPath := func(loadCount int) string { return fmt.Sprintf("%s.markers/%d", s.path, loadCount) }
	if mount := p.run.GetMount(s.mountIndex); mount != nil {
		if err := errors.Join(p.publishShot(ctx, s), mount.MakeDirectories(getMarkerPath(0))); err != nil {
			return err
		}
	}
	otherMountCount := max(len(p.views)-1, 1)
	readerCount := min(maxSingleReaders, otherMountCount)
	for readerIndex := range readerCount {
		v := p.views[(s.mountIndex+1+readerIndex*otherMountCount/readerCount)%len(p.views)]
		if v.FileSystem == nil {
			continue
		}
		if _, err := p.run.WaitForPath(ctx, getMarkerPath(readerIndex), publishPollInterval); err != nil {
			return err
		}
		p.loadShot(ctx, s, v, time.Now(), 1, SingleReaderLoads)
		if err := v.MakeDirectories(getMarkerPath(readerIndex + 1)); err != nil {
			return err
		}
	}
	_, err := p.run.WaitForPath(ctx, getMarkerPath(readerCount), publishPollInterval)
	return err
}

func (j *job) addHotShot(content HotContent, roundIndex int) *shot {
	s := j.dataset.newEmptyShot(j.ShotCount + len(j.publishedShots))
	j.publishedShots = append(j.publishedShots, s)
	if content == ShotContent {
		return j.dataset.populateShot(s, j.ShotCount+roundIndex, j.FilesPerShot, j.MaxFileSize)
	}
	fileCount, size := 1, j.MaxFileSize
	if content == DirectoryContent {
		fileCount, size = j.FilesPerShot, hotDirectoryFileSize
	}
	parent := directory{path: s.path + "/files", mountIndex: s.mountIndex}
	for fileIndex := range fileCount {
		f := &file{File: bench.NewFile(fmt.Sprintf("%s/part%05d", parent.path, fileIndex), size), spans: []span{{0, size + bench.MaxSizeGrowth}}}
		parent.files = append(parent.files, f)
		s.addReference(f)
	}
	s.directories = []directory{parent}
	return s
}
