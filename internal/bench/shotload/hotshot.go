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
	singleReaderCount    = 5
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

// RunHotShot publishes several shots of equal shape in each round. A few mounts load one each, in turn, and then all
// readers load the last at once. So both series start from the same state of caches and connections.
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
	var shots []*shot
	for range singleReaderCount {
		shots = append(shots, p.addHotShot(config.Content, roundIndex))
	}
	if err := p.runSingleReaders(ctx, shots); err != nil {
		return err
	}
	var barrierErr error
	err := p.run.MeasureCounters(ctx, func() {
		p.publishAndLoad(ctx, p.addHotShot(config.Content, roundIndex), (config.ReaderCount+len(p.views)-1)/len(p.views))
		barrierErr = p.run.WaitForMachines(ctx) // This machine's peers serve until the last reader has finished.
	})
	return errors.Join(err, barrierErr)
}

// runSingleReaders publishes shots and loads one after another, each on one mount. Every machine returns after the
// last load.
func (p phase) runSingleReaders(ctx context.Context, shots []*shot) error {
	getMarkerPath := func(loadCount int) string { return fmt.Sprintf("%s.markers/%d", shots[0].path, loadCount) }
	err := bench.RunParallel(ctx, len(shots), len(shots), func(index int) error {
		if mount := p.run.GetMount(shots[index].mountIndex); mount != nil {
			return errors.Join(p.publishShot(ctx, shots[index]), mount.MakeDirectories(getMarkerPath(0)))
		}
		return nil
	})
	if err == nil {
		err = p.run.WaitForMachines(ctx)
	}
	if err != nil {
		return err
	}
	for readerIndex, s := range shots {
		v := p.views[(s.mountIndex+1+readerIndex*(len(p.views)-1)/len(shots))%len(p.views)]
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
	_, err = p.run.WaitForPath(ctx, getMarkerPath(len(shots)), publishPollInterval)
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
