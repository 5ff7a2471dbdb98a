package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	minTileSize, maxTileSize = 8 << 10, 32 << 10

	// A reader reads at most this fraction of the tiles, which bounds the time to draw distinct ones.
	maxTileFraction = 4
)

// tile is a range of a texture. Tiles are adjacent and of random sizes, so they are not aligned to pages.
type tile struct {
	textureIndex int
	offset, size int64
}

// textureSet is the data set of RunTextureReads.
type textureSet struct {
	files []bench.File
	tiles [][]tile // of each texture, the most popular first
}

// RunTextureReads has one reader on each mount read ReadCount tiles of FileCount textures of FileSize, which other
// mounts wrote. Textures and their tiles have Zipf popularity. As in a renderer, the files stay open and no reader reads
// a tile twice. It uses UseMapping.
func RunTextureReads(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	config.FileSize = config.FileSize / transferSize * transferSize
	maxReadCount := int64(config.FileCount/2) * (config.FileSize / maxTileSize) / maxTileFraction
	if config.ReadCount < 1 || int64(config.ReadCount) > maxReadCount {
		return nil, errkind.Invalid.Errorf("read count %d is outside 1..%d, for %d files of %d bytes", config.ReadCount, maxReadCount, config.FileCount, config.FileSize)
	}
	config.ThreadCount = 1
	var requestedBytes int64
	report, err := runJob(ctx, "texture-reads", config, mounts, func(j *job) error {
		textures := j.newTextureSet()
		plans := make([][]tile, j.GetMountCount())
		for mountIndex := range plans {
			plans[mountIndex] = j.drawTiles(textures, mountIndex)
			for _, planned := range plans[mountIndex] {
				requestedBytes += planned.size
			}
		}
		j.PrintProgress("writing %d textures of %d MiB", config.FileCount, config.FileSize>>20)
		err := j.runThreads(ctx, config.FileCount, func(t *thread) error {
			err := t.writeTexture(ctx, &textures.files[t.index])
			if errors.Is(err, fs.ErrNotExist) { // The run's directory was acknowledged, so this is a stale answer.
				t.addError(textures.files[t.index].Path, err)
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		var readErr error
		err = j.MeasureCounters(ctx, func() {
			readErr = j.runThreads(ctx, len(plans), func(t *thread) error { return t.readTiles(ctx, textures, plans[t.index]) })
		})
		return errors.Join(err, readErr)
	})
	if report != nil && config.MachineIndex == 0 {
		report.CompareFetchedBytes(requestedBytes)
	}
	return report, err
}

func (j *job) newTextureSet() *textureSet {
	random := rand.New(rand.NewPCG(j.Seed, 0))
	textures := &textureSet{}
	for index := range j.config.FileCount {
		var tiles []tile
		for offset := int64(0); offset+maxTileSize <= j.config.FileSize; offset += tiles[len(tiles)-1].size {
			tiles = append(tiles, tile{index, offset, minTileSize + random.Int64N(maxTileSize-minTileSize+1)})
		}
		random.Shuffle(len(tiles), func(a, b int) { tiles[a], tiles[b] = tiles[b], tiles[a] })
		textures.files = append(textures.files, bench.NewFile(fmt.Sprintf("%s/texture%03d.tx", j.GetDirectory(), index), j.config.FileSize))
		textures.tiles = append(textures.tiles, tiles)
	}
	return textures
}

// drawTiles returns the reads of one mount. It omits the textures which that mount wrote, and so has in its caches.
func (j *job) drawTiles(textures *textureSet, mountIndex int) (plan []tile) {
	random := rand.New(rand.NewPCG(j.Seed, uint64(mountIndex)+1))
	isDrawn := map[tile]bool{}
	for len(plan) < j.config.ReadCount {
		textureIndex := bench.DrawZipf(random, len(textures.tiles))
		drawn := textures.tiles[textureIndex][bench.DrawZipf(random, len(textures.tiles[textureIndex]))]
		if !isDrawn[drawn] && (j.GetMountCount() == 1 || textureIndex%j.GetMountCount() != mountIndex) {
			isDrawn[drawn], plan = true, append(plan, drawn)
		}
	}
	return plan
}

func (t *thread) writeTexture(ctx context.Context, f *bench.File) error {
	descriptor, err := t.mount.Open(f.Path, unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return err
	}
	return errors.Join(t.writeChunks(ctx, f, descriptor), os.NewSyscallError("close", unix.Close(descriptor)))
}

// readTiles opens every texture, and then times and verifies each read of plan.
func (t *thread) readTiles(ctx context.Context, textures *textureSet, plan []tile) (err error) {
	readFunctions := make([]func(*bench.Extent) error, len(textures.files))
	for index, f := range textures.files {
		descriptor, openErr := t.mount.Open(f.Path, unix.O_RDONLY)
		if openErr != nil {
			t.addError(f.Path, openErr)
			return nil
		}
		defer unix.Close(descriptor)
		readFunctions[index] = func(extent *bench.Extent) error { return bench.ReadExtent(descriptor, extent) }
		if t.config.UseMapping {
			mapping, mapErr := bench.MapFile(descriptor, f.BaseSize)
			if mapErr != nil {
				return mapErr
			}
			defer func() { err = errors.Join(err, mapping.Close()) }()
			readFunctions[index] = mapping.ReadExtent
		}
	}
	name := "read"
	if t.config.UseMapping {
		name = "mmap"
	}
	buffer, expected := make([]byte, maxTileSize), make([]byte, maxTileSize+2*pattern.PageSize)
	start := time.Now()
	for _, planned := range plan {
		f, extent := &textures.files[planned.textureIndex], bench.Extent{Offset: planned.offset, Data: buffer[:planned.size]}
		readStart := time.Now()
		readErr := readFunctions[planned.textureIndex](&extent)
		t.Recorder.AddLatencies(name, time.Since(readStart))
		pageOffset := planned.offset % pattern.PageSize
		f.Key.Fill(expected, 0, planned.offset-pageOffset)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case readErr != nil:
			t.addError(f.Path, readErr)
		case !bytes.Equal(extent.Data, expected[pageOffset:][:planned.size]):
			t.Recorder.AddFailure(bench.Corrupt, "%d bytes of %s at offset %d on mount %d", planned.size, f.Path, planned.offset, t.mountIndex)
		}
	}
	t.Recorder.SetElapsed(name, time.Since(start), 0)
	return nil
}
