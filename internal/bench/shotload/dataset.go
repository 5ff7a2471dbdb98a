package shotload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

const (
	filesPerAsset     = 10
	assetsPerShot     = 10
	libraryAssetCount = 100
	filesPerDirectory = 25
	// editedFileCount files of each shot receive the saves, alternately in place and by rename.
	editedFileCount = 8

	minFileSize       = 1 << 10
	smallFileSize     = 16 << 10
	smallFileFraction = 0.7
	// Sizes above smallFileSize follow a Pareto distribution with this shape.
	sizeTailShape     = 0.8
	maxEditedFileSize = 1 << 20

	// A file of up to wholeReadSize is read whole. Of a larger one, sparseExtentCount ranges are
	// read: the start, and others of 8 to 32 KiB. One such file in mappedFileInterval is mapped.
	wholeReadSize      = 64 << 10
	sparseExtentCount  = 4
	maxExtentSize      = 32 << 10
	mappedFileInterval = 4
)

// searchDirectories are tried in vain, in each shot, before each of its files.
var searchDirectories = [...]string{"overrides/user", "overrides/task", "overrides/site"}

type span struct{ offset, length int64 }

type file struct {
	bench.File
	// spans are the same in every load unless Config.VariesTasks is set, so that a repeated load is warm.
	spans    []span
	isMapped bool
	// editor is nil for a file that keeps generation 0.
	editor *editor
	// variants, if any, are the files of which each task reads one in place of this one. They include it.
	variants []reference
}

type editor struct {
	isInPlace  bool
	mutex      sync.Mutex // Held during a save.
	generation uint64
}

// directory is the unit of parallel creation, because the kernel serializes creates within one.
type directory struct {
	path       string
	mountIndex int
	files      []*file
}

// reference is one file as a shot resolves it.
type reference struct {
	*file
	missingPaths [len(searchDirectories)]string
}

type shot struct {
	path string
	// mountIndex is the mount that creates and saves the shot's own files.
	mountIndex  int
	directories []directory
	references  []reference
	editedFiles []*file
	// isWarm tells, by mount, whether that mount has completed a load of the shot.
	isWarm []atomic.Bool
	// wasDrawn tells whether the traffic has had a load of the shot, on any machine.
	wasDrawn bool
}

// dataset is a function of the seed, the sizes in Config and the number of mounts.
type dataset struct {
	config     *Config
	root       string
	mountCount int
	library    []directory
	shots      []*shot
	largeShot  *shot
}

func newDataset(config *Config, root string, mountCount int) *dataset {
	d := &dataset{config: config, root: root, mountCount: mountCount}
	if config.omitsLibrary {
		return d
	}
	random := rand.New(rand.NewPCG(config.Seed, libraryStream))
	for assetIndex := range libraryAssetCount {
		asset := directory{path: fmt.Sprintf("%s/library/group%02d/asset%03d/model/v001", root, assetIndex/10, assetIndex), mountIndex: assetIndex % mountCount}
		for fileIndex := range filesPerAsset {
			size := drawSize(random, config.MaxFileSize)
			if assetIndex == 0 && fileIndex == 0 {
				size = config.MaxFileSize // A sample of this size rarely reaches the end of the tail.
			}
			asset.files = append(asset.files, newFile(random, fmt.Sprintf("%s/asset%03d_%d", asset.path, assetIndex, fileIndex), size))
		}
		d.library = append(d.library, asset)
	}
	for shotIndex := range config.ShotCount {
		d.shots = append(d.shots, d.newShot(shotIndex, config.FilesPerShot, config.MaxFileSize))
	}
	if config.LargeShotFileCount > 0 {
		// With the full tail of sizes, creating this one shot would take most of the run.
		d.largeShot = d.newShot(config.ShotCount, config.LargeShotFileCount, min(config.MaxFileSize, wholeReadSize))
	}
	return d
}

func drawSize(random *rand.Rand, maxSize int64) int64 {
	if random.Float64() < smallFileFraction {
		return minFileSize + random.Int64N(smallFileSize-minFileSize)
	}
	return int64(min(smallFileSize*math.Pow(1-random.Float64(), -1/sizeTailShape), float64(maxSize)))
}

func newFile(random *rand.Rand, pathWithoutSuffix string, size int64) *file {
	if size <= wholeReadSize {
		return &file{File: bench.NewFile(pathWithoutSuffix+".usda", size), spans: []span{{0, size + bench.MaxSizeGrowth}}}
	}
	f := &file{isMapped: random.IntN(mappedFileInterval) == 0}
	f.spans = drawSparseSpans(random, size)
	suffix := ".tx"
	if f.isMapped {
		suffix = ".usdc"
	}
	f.File = bench.NewFile(pathWithoutSuffix+suffix, size)
	return f
}

func drawSparseSpans(random *rand.Rand, size int64) []span {
	spans := []span{{0, smallFileSize}}
	for len(spans) < sparseExtentCount {
		offset := random.Int64N((size-maxExtentSize)/pattern.PageSize) * pattern.PageSize
		spans = append(spans, span{offset, maxExtentSize >> random.IntN(3)})
	}
	return spans
}

// newShot lays out a shot of fileCount files, of which up to a third are library assets.
func (d *dataset) newShot(shotIndex, fileCount int, maxSize int64) *shot {
	return d.populateShot(d.newEmptyShot(shotIndex), shotIndex, fileCount, maxSize)
}

func (d *dataset) newEmptyShot(shotIndex int) *shot {
	return &shot{
		path:       fmt.Sprintf("%s/shots/sq%02d/sh%04d", d.root, shotIndex/10, shotIndex),
		mountIndex: shotIndex % d.mountCount,
		isWarm:     make([]atomic.Bool, d.mountCount),
	}
}

// populateShot adds files to s and returns it. Shots of equal shapeIndex have the same file sizes and assets.
func (d *dataset) populateShot(s *shot, shapeIndex, fileCount int, maxSize int64) *shot {
	random := rand.New(rand.NewPCG(d.config.Seed, firstShotStream+uint64(shapeIndex)))
	var assetIndexes []int
	for len(assetIndexes) < min(assetsPerShot, fileCount/3/filesPerAsset) {
		if assetIndex := bench.DrawZipf(random, len(d.library)); !slices.Contains(assetIndexes, assetIndex) {
			assetIndexes = append(assetIndexes, assetIndex)
		}
	}
	for fileIndex := range fileCount - len(assetIndexes)*filesPerAsset {
		if fileIndex%filesPerDirectory == 0 {
			s.directories = append(s.directories, directory{path: fmt.Sprintf("%s/layer%03d/v001", s.path, len(s.directories)), mountIndex: s.mountIndex})
		}
		parent := &s.directories[len(s.directories)-1]
		size := drawSize(random, maxSize)
		isEdited := fileIndex%filesPerDirectory == 0 && len(s.editedFiles) < editedFileCount
		if isEdited {
			size = min(size, maxEditedFileSize)
		}
		f := newFile(random, fmt.Sprintf("%s/part%05d", parent.path, fileIndex), size)
		if isEdited {
			f.editor = &editor{isInPlace: len(s.editedFiles)%2 == 0}
			s.editedFiles = append(s.editedFiles, f)
		}
		parent.files = append(parent.files, f)
		s.addReference(f)
	}
	if d.config.VariesTasks {
		s.addVariants(random, fileCount)
	}
	for _, assetIndex := range assetIndexes {
		for _, f := range d.library[assetIndex].files {
			s.addReference(f)
		}
	}
	for _, path := range searchDirectories {
		s.directories = append(s.directories, directory{path: s.path + "/" + path, mountIndex: s.mountIndex})
	}
	return s
}

func (s *shot) addReference(f *file) { s.references = append(s.references, s.newReference(f)) }

func (s *shot) newReference(f *file) reference {
	r := reference{file: f}
	for index, path := range searchDirectories {
		r.missingPaths[index] = s.path + "/" + path + f.Path[strings.LastIndexByte(f.Path, '/'):]
	}
	return r
}

func (d *dataset) listDirectories() []directory {
	directories := slices.Clone(d.library)
	for _, s := range d.shots {
		directories = append(directories, s.directories...)
	}
	if d.largeShot != nil {
		directories = append(directories, d.largeShot.directories...)
	}
	return directories
}

// createDirectories writes those directories that belong to this machine, at paths mapped by rewritePath.
func createDirectories(ctx context.Context, run *bench.Run, directories []directory, rewritePath func(string) string) error {
	return bench.RunParallel(ctx, bench.SetupThreadCount, len(directories), func(index int) error {
		mount := run.GetMount(directories[index].mountIndex)
		if mount == nil {
			return nil
		}
		if err := mount.MakeDirectories(rewritePath(directories[index].path)); err != nil {
			return err
		}
		for _, f := range directories[index].files {
			if err := mount.WriteFile(rewritePath(f.Path), f.BuildContent(0)); err != nil {
				return fmt.Errorf("create %s: %w", f.Path, err)
			}
		}
		return nil
	})
}
