package shotload

import (
	"context"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

// pair is the files Name/old.EXT and Name/new.EXT of RepublishConfig.PairDirectory. Extension includes the dot.
type pair struct{ Name, Extension string }

// broadcastValue returns machine 0's value on every machine.
func broadcastValue[Value any](network *bench.Network, value Value) (Value, error) {
	return bench.Exchange(network, time.Now(), value, func(values map[int]Value) Value { return values[0] })
}

func (p *production) sharePairList() (pairs []pair, err error) {
	if directory := p.config.Republish.PairDirectory; directory != "" && p.run.MachineIndex == 0 {
		if pairs, err = listPairs(directory); err != nil {
			return nil, err
		}
	}
	return broadcastValue(p.network, pairs)
}

func listPairs(directory string) (pairs []pair, err error) {
	oldPaths, _ := fs.Glob(os.DirFS(directory), "*/old.*") // Only a malformed pattern is an error.
	if len(oldPaths) == 0 {
		return nil, errkind.Invalid.Errorf("pair directory %s holds no CASE/old.EXT", directory)
	}
	for _, oldPath := range oldPaths {
		name, extension, _ := strings.Cut(oldPath, "/old")
		if name == InsertionCase || len(pairs) > 0 && name == pairs[len(pairs)-1].Name {
			return nil, errkind.Invalid.Errorf("case name %q of %s is already in use", name, oldPath)
		}
		if _, err := os.Stat(filepath.Join(directory, name, "new"+extension)); err != nil {
			return nil, err
		}
		pairs = append(pairs, pair{name, extension})
	}
	return pairs, nil
}

func (p *production) republishPair(ctx context.Context, source pair) error {
	f, methods := p.newStreamedFile(p.dataset.root+"/pairs/"+source.Name+"/v001/asset"+source.Extension, 0), p.config.Republish.SaveMethods
	original, err := p.shareVersion(f, SaveInPlace, filepath.Join(source.Name, "old"+source.Extension))
	if err != nil {
		return err
	}
	edited, err := p.shareVersion(f, methods[len(methods)-1], filepath.Join(source.Name, "new"+source.Extension))
	if err != nil {
		return err
	}
	return p.republishFile(ctx, source.Name, original, edited)
}

// shareVersion returns the version of f that has the content of sourcePath, of which other machines learn the size and
// checksum. The byte values are permuted by f's key. That makes the content new to a content-addressed file system in
// each run and case, and preserves both its entropy and the ranges that two versions share.
func (p *production) shareVersion(f *file, method, sourcePath string) (_ *file, err error) {
	var data []byte
	if p.run.MachineIndex == 0 {
		if data, err = os.ReadFile(filepath.Join(p.config.Republish.PairDirectory, sourcePath)); err != nil {
			return nil, err
		}
	}
	permutation := rand.New(rand.NewPCG(f.Key.Seed, 0)).Perm(256)
	for index, value := range data {
		data[index] = byte(permutation[value])
	}
	summary, err := broadcastValue(p.network, struct {
		Size     int64
		Checksum uint32
	}{int64(len(data)), crc32.ChecksumIEEE(data)})
	return f.newVersion(method, summary.Size, content{HasChecksum: true, Checksum: summary.Checksum, data: data}), err
}
