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

const (
	// A shot below fullShotSize has proportionally fewer layers and smaller caches.
	fullShotSize                   = 1 << 30
	fullLayerCount                 = 1000
	minLayerSize, maxLayerSize     = 4 << 10, 32 << 10
	minTextureSize, maxTextureSize = 128 << 10, 8 << 20
	minCacheSize, maxCacheSize     = 8 << 20, 64 << 20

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
	files       [phaseCount][]shotFile
	directories []string
	// tileSeed selects the tiles that tasks share.
	tileSeed uint64
}

type shotFile struct {
	bench.File
	missingPaths [len(searchDirectories)]string
}

// newShot lays out size bytes under shotPath: layers, textures for half of the bytes, and caches for the rest.
func newShot(shotPath string, size int64, random *rand.Rand) *shot {
	s := &shot{path: shotPath, tileSeed: random.Uint64()}
	s.directories = []string{s.getOutputDirectory()}
	for _, directory := range searchDirectories {
		s.directories = append(s.directories, shotPath+"/"+directory)
	}
	scale, remainingSize := min(1, float64(size)/fullShotSize), size
	addFile := func(phase int, minSize, maxSize float64, sizeLimit int64) {
		kind, index := fileKinds[phase], len(s.files[phase])
		directory := fmt.Sprintf("%s/%ss/asset%03d", shotPath, kind.name, index/kind.filesPerDirectory)
		if index%kind.filesPerDirectory == 0 {
			s.directories = append(s.directories, directory)
		}
		fileSize := min(sizeLimit, int64(minSize*math.Pow(maxSize/minSize, random.Float64())))
		f := shotFile{File: bench.NewFile(fmt.Sprintf("%s/%s%05d.%s", directory, kind.name, index, kind.extension), fileSize)}
		for searchIndex, searchDirectory := range searchDirectories {
			f.missingPaths[searchIndex] = path.Join(shotPath, searchDirectory, path.Base(f.Path))
		}
		s.files[phase], remainingSize = append(s.files[phase], f), remainingSize-f.BaseSize
	}
	for range int(math.Ceil(fullLayerCount * scale)) {
		addFile(layerPhase, minLayerSize, maxLayerSize, remainingSize)
	}
	for cacheBytes := remainingSize - size/2; remainingSize-cacheBytes >= pattern.WordSize; {
		addFile(texturePhase, minTextureSize, maxTextureSize, remainingSize-cacheBytes)
	}
	for remainingSize >= pattern.WordSize {
		addFile(cachePhase, minCacheSize*scale, maxCacheSize*scale, remainingSize)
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
