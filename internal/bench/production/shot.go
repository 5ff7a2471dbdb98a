package production

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

// A task reads the kinds of files in this order, each kind as one phase.
const (
	layerPhase = iota
	texturePhase
	cachePhase
	phaseCount
)

// sizeRange bounds a log-uniform distribution.
type sizeRange struct{ minSize, maxSize float64 }

// shotShape describes a kind of shot. One below fullSize has proportionally fewer layers and smaller caches.
type shotShape struct {
	fullSize              int64
	layerCount            float64
	textureFraction       float64
	layer, texture, cache sizeRange
	writerThreadCount     int
}

var (
	productionShape = shotShape{1 << 30, 1000, 0.5, sizeRange{4 << 10, 32 << 10}, sizeRange{128 << 10, 8 << 20}, sizeRange{8 << 20, 64 << 20}, 8}
	// featureShape has about 65,000 files, of which 96% are layers.
	featureShape = shotShape{35e9, 62_400, 0.77, sizeRange{1 << 10, 128e3}, sizeRange{128 << 10, 64 << 20}, sizeRange{32 << 20, 256 << 20}, 32}
)

const (
	textureHeaderSize        = pattern.PageSize
	tilesPerTexture          = 8
	minTileSize, maxTileSize = 8 << 10, 32 << 10
	// A sparse task reads one in cacheDivisor caches.
	cacheDivisor = 4
)

var fileKinds = [phaseCount]struct {
	name, extension   string
	filesPerDirectory int
}{{"layer", "usdc", 20}, {"texture", "tx", 8}, {"cache", "abc", 2}}

// searchDirectories are tried in vain, in each shot, before each of its files.
var searchDirectories = [...]string{"overrides/user", "overrides/task", "overrides/site"}

type shot struct {
	path        string
	shape       *shotShape
	files       [phaseCount][]shotFile
	directories []string
	// tileSeed selects the tiles that tasks share.
	tileSeed uint64
}

type shotFile struct {
	bench.File
	missingPaths [len(searchDirectories)]string
}

// newShot lays out size bytes under shotPath: layers, textures for their fraction of the bytes, and caches for the rest.
func newShot(shotPath string, shape *shotShape, size int64, random *rand.Rand) *shot {
	s := &shot{path: shotPath, shape: shape, tileSeed: random.Uint64()}
	s.directories = []string{s.getOutputDirectory()}
	for _, directory := range searchDirectories {
		s.directories = append(s.directories, shotPath+"/"+directory)
	}
	scale, remainingSize := min(1, float64(size)/float64(shape.fullSize)), size
	addFile := func(phase int, sizes sizeRange, sizeLimit int64) {
		kind, index := fileKinds[phase], len(s.files[phase])
		directory := fmt.Sprintf("%s/%ss/asset%03d", shotPath, kind.name, index/kind.filesPerDirectory)
		if index%kind.filesPerDirectory == 0 {
			s.directories = append(s.directories, directory)
		}
		fileSize := min(sizeLimit, int64(sizes.minSize*math.Pow(sizes.maxSize/sizes.minSize, random.Float64())))
		f := shotFile{File: bench.NewFile(fmt.Sprintf("%s/%s%05d.%s", directory, kind.name, index, kind.extension), fileSize)}
		for searchIndex, searchDirectory := range searchDirectories {
			f.missingPaths[searchIndex] = path.Join(shotPath, searchDirectory, path.Base(f.Path))
		}
		s.files[phase], remainingSize = append(s.files[phase], f), remainingSize-f.BaseSize
	}
	for range int(math.Ceil(shape.layerCount * scale)) {
		addFile(layerPhase, shape.layer, remainingSize)
	}
	for cacheBytes := remainingSize - int64(float64(size)*shape.textureFraction); remainingSize-cacheBytes >= pattern.WordSize; {
		addFile(texturePhase, shape.texture, remainingSize-cacheBytes)
	}
	for remainingSize >= pattern.WordSize {
		addFile(cachePhase, sizeRange{shape.cache.minSize * scale, shape.cache.maxSize * scale}, remainingSize)
	}
	return s
}

func (s *shot) getOutputDirectory() string { return s.path + "/output" }

// span is a range of a file. It may extend past the end.
type span struct{ offset, length int64 }

// fileRead is what a task reads of one file.
type fileRead struct {
	*shotFile
	spans []span
}

// task holds the reads of each phase, in order.
type task [phaseCount][]fileRead

// drawTask returns the reads of one task, which are sparse in a Farm.
func (s *shot) drawTask(traffic *Traffic, random *rand.Rand) (t task) {
	isSparse := traffic.Workload == Farm
	sharedRandom := rand.New(rand.NewPCG(s.tileSeed, 0))
	for phase, files := range s.files {
		indexes := random.Perm(len(files))
		if isSparse && phase == cachePhase {
			// A random rounding keeps the mean at the exact fraction.
			indexes = indexes[:(len(files)+random.IntN(cacheDivisor))/cacheDivisor]
		}
		slices.Sort(indexes)
		for _, index := range indexes {
			read := fileRead{&files[index], []span{{0, files[index].BaseSize}}}
			if isSparse && phase == texturePhase {
				read.spans = drawTiles(read.BaseSize, int(math.Round(traffic.SharedTileFraction*tilesPerTexture)), sharedRandom, random)
			}
			t[phase] = append(t[phase], read)
		}
		switch reads := t[phase]; traffic.Order {
		case ReverseOrder:
			slices.Reverse(reads)
		case RandomOrder:
			random.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
		}
	}
	return t
}

// drawTiles returns the header and the tiles of a texture. The first sharedCount tiles come from sharedRandom.
func drawTiles(size int64, sharedCount int, sharedRandom, random *rand.Rand) []span {
	spans := []span{{0, textureHeaderSize}}
	for index := range tilesPerTexture {
		source := random
		if index < sharedCount {
			source = sharedRandom
		}
		length := minTileSize + source.Int64N((maxTileSize-minTileSize)/pattern.PageSize+1)*pattern.PageSize
		spans = append(spans, span{source.Int64N(max(0, size-length)/pattern.PageSize+1) * pattern.PageSize, length})
	}
	return spans
}

// countBytes returns the bytes that reads transfer, and the number of their spans.
func countBytes(reads []fileRead) (byteCount int64, spanCount int) {
	for _, read := range reads {
		for _, s := range read.spans {
			byteCount += min(s.length, read.BaseSize-s.offset)
		}
		spanCount += len(read.spans)
	}
	return byteCount, spanCount
}
