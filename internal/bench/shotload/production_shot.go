package shotload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

const (
	minShotSize  = 1 << 20
	minLayerSize = 64
	// Layers are scaled down if they exceed maxLayerFraction of a shot.
	maxLayerFraction = 0.4
	minTextureSize   = 128 << 10
	maxTextureSize   = 8 << 20
	// Caches have an eighth of their maximum size or more. A shot of less than 1 GiB has a proportionally lower maximum.
	maxCacheSize       = 128 << 20
	cachesPerDirectory = 4
	// packRangeCount ranges of a pack file are read like as many files.
	packRangeCount = 16
)

// newProductionShot lays out a shot of which each task reads ShotSize bytes, unless it reads sparsely or only half.
// All shots have the same shape.
func (p *production) newProductionShot(shotIndex, writerIndex int) *shot {
	s := p.dataset.newEmptyShot(shotIndex)
	s.mountIndex, s.sharesQueue = writerIndex, true
	if p.config.IsPacked {
		p.addPackFile(s)
	} else {
		p.addProductionFiles(s)
	}
	for _, r := range s.references {
		r.Key.IsCompressible = p.config.IsCompressible
		for _, variant := range r.variants {
			variant.Key.IsCompressible = p.config.IsCompressible
		}
	}
	for _, path := range searchDirectories {
		s.directories = append(s.directories, directory{path: s.path + "/" + path, mountIndex: s.mountIndex})
	}
	return s
}

func (p *production) newStreamedFile(path string, size int64) *file {
	f := &file{File: bench.NewFile(path, size), isStreamed: true, isMapped: p.config.UsesMapping}
	f.spans = []span{{0, f.BaseSize}}
	return f
}

func (p *production) addPackFile(s *shot) {
	pack := p.newStreamedFile(s.path+"/shot.pack", p.config.ShotSize)
	s.directories = []directory{{path: s.path, mountIndex: s.mountIndex, files: []*file{pack}}}
	rangeSize := (pack.BaseSize/packRangeCount + pattern.PageSize - 1) &^ (pattern.PageSize - 1)
	for offset := int64(0); offset < pack.BaseSize; offset += rangeSize {
		part := *pack
		part.spans = []span{{offset, min(rangeSize, pack.BaseSize-offset)}}
		s.addReference(&part)
	}
}

func (p *production) addProductionFiles(s *shot) {
	random := rand.New(rand.NewPCG(p.Seed, firstShotStream))
	remainingSize := p.config.ShotSize
	addFiles := func(kind string, directorySize int, sizes []int64, newKindFile func(path string, size int64) *file) {
		for index, size := range sizes {
			if index%directorySize == 0 {
				s.directories = append(s.directories, directory{path: fmt.Sprintf("%s/%s%03d/v001", s.path, kind, index/directorySize), mountIndex: s.mountIndex})
			}
			parent := &s.directories[len(s.directories)-1]
			f := newKindFile(fmt.Sprintf("%s/%s%05d", parent.path, kind, index), size)
			parent.files, remainingSize = append(parent.files, f), remainingSize-f.BaseSize
			s.addReference(f)
		}
	}

	addFiles("layer", filesPerDirectory, drawLayerSizes(random, p.config.LayerCount, p.config.ShotSize), func(path string, size int64) *file {
		if !p.config.IsFarm || len(s.references)%filesPerDirectory != 0 || len(s.editedFiles) == editedFileCount {
			return p.newStreamedFile(path+".usda", size)
		}
		f := newFile(random, path, size)
		f.editor, s.editedFiles = &editor{isInPlace: len(s.editedFiles)%2 == 0}, append(s.editedFiles, f)
		return f
	})
	// Variants of the large files would double the bytes to write, so they need VariesTasks.
	if !p.VariesTasks {
		s.addVariants(random, len(s.references))
	}
	addFiles("texture", filesPerDirectory, drawSizes(random, p.config.ShotSize/2, minTextureSize, maxTextureSize), func(path string, size int64) *file {
		if !p.config.IsFarm || size <= wholeReadSize {
			return p.newStreamedFile(path+".tx", size)
		}
		isMapped := random.IntN(mappedFileInterval) == 0 || p.config.UsesMapping
		return &file{File: bench.NewFile(path+".tx", size), spans: drawSparseSpans(random, size), isMapped: isMapped}
	})
	cacheSize := min(maxCacheSize, p.config.ShotSize/8)
	addFiles("cache", cachesPerDirectory, drawSizes(random, remainingSize, cacheSize/8, cacheSize), func(path string, size int64) *file {
		return p.newStreamedFile(path+".abc", size)
	})
	if p.VariesTasks {
		s.addVariants(random, len(s.references))
	}
}

func drawLayerSizes(random *rand.Rand, layerCount int, shotSize int64) []int64 {
	sizes, totalSize := make([]int64, layerCount), int64(0)
	for index := range sizes {
		sizes[index] = drawSize(random, wholeReadSize)
		totalSize += sizes[index]
	}
	scale := min(1, maxLayerFraction*float64(shotSize)/float64(totalSize))
	for index, size := range sizes {
		sizes[index] = max(minLayerSize, int64(float64(size)*scale))
	}
	return sizes
}

// drawSizes divides totalSize into log-uniform sizes. The first is maxSize, and the last may be below minSize.
func drawSizes(random *rand.Rand, totalSize, minSize, maxSize int64) (sizes []int64) {
	for size := maxSize; totalSize >= pattern.WordSize; size = int64(float64(minSize) * math.Pow(float64(maxSize)/float64(minSize), random.Float64())) {
		size = min(size, totalSize) &^ (pattern.WordSize - 1)
		sizes, totalSize = append(sizes, size), totalSize-size
	}
	return sizes
}

// drawTask returns what the task with taskIndex reads of s, in order.
func (p *production) drawTask(s *shot, taskIndex int) []reference {
	random := rand.New(rand.NewPCG(p.Seed+uint64(taskIndex)<<32, loadStream))
	references := drawReferences(random, s.references)
	if p.config.ReadsHalf {
		// One of each two neighbors, so that every task has half of each kind of file.
		for index := range len(references) / 2 {
			references[index] = references[2*index+random.IntN(2)]
		}
		references = references[:len(references)/2]
	}
	if p.config.HasRandomOrder {
		random.Shuffle(len(references), func(i, j int) { references[i], references[j] = references[j], references[i] })
	}
	return references
}

func (p *production) getMeanTaskBytes(s *shot) (byteCount int64) {
	const sampleCount = 16
	for taskIndex := range sampleCount {
		byteCount += countReadBytes(p.drawTask(s, taskIndex))
	}
	return byteCount / sampleCount
}

// countReadBytes returns the bytes that a load of references reads.
func countReadBytes(references []reference) (byteCount int64) {
	for _, r := range references {
		for _, s := range r.spans {
			byteCount += min(s.length, r.BaseSize-s.offset)
		}
	}
	return byteCount
}
