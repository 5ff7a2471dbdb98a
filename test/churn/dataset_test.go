package churn

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/client"
)

const (
	// maxSmallFileSize is the size up to which a file must survive the failure of half of the peers.
	maxSmallFileSize = 16 << 10

	requestConcurrency = 32
)

// generateContent returns size incompressible bytes that depend only on seed.
func generateContent(seed uint64, size int) []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content) // cannot fail
	return content
}

// datasetFile is one version of a file.
type datasetFile struct {
	path      string
	size      int
	seed      uint64
	versionID client.VersionID // zero until it is saved
}

func (f *datasetFile) save(ctx context.Context, writer *client.Client, replaces client.VersionID) error {
	info, err := writer.Put(ctx, f.path, bytes.NewReader(generateContent(f.seed, f.size)), client.PutOptions{Replaces: replaces})
	if err == nil {
		f.versionID = info.VersionID
	}
	return err
}

// dataset is a tree of files in directories up to six deep.
type dataset struct {
	directories      []string // each after its parent
	files            []*datasetFile
	replacedVersions []*datasetFile
}

// generateDataset returns fileCount files under root. 70% have at most maxSmallFileSize bytes, and the others at most
// 1 MiB, except for three that have maxFileSize, half and a quarter of that.
func generateDataset(random *rand.Rand, root string, fileCount, maxFileSize int) *dataset {
	const maxDepth, filesPerDirectory = 6, 8
	drawSize := func(minimum, maximum float64) int { return int(minimum * math.Pow(maximum/minimum, random.Float64())) }
	d, depths := &dataset{directories: []string{root}}, []int{1}
	for len(d.directories) < fileCount/filesPerDirectory {
		if parent := random.IntN(len(d.directories)); depths[parent] < maxDepth {
			d.directories, depths = append(d.directories, fmt.Sprintf("%s/directory-%d", d.directories[parent], len(depths))), append(depths, depths[parent]+1)
		}
	}
	boundarySizes := []int{0, maxSmallFileSize, maxSmallFileSize + 1, maxFileSize, maxFileSize/2 + 1, maxFileSize/4 - 1}
	for index := range fileCount {
		file := &datasetFile{path: fmt.Sprintf("%s/file-%d", d.directories[random.IntN(len(d.directories))], index), seed: random.Uint64()}
		switch {
		case index < len(boundarySizes):
			file.size = boundarySizes[index]
		case random.IntN(10) < 7:
			file.size = drawSize(1, maxSmallFileSize)
		default:
			file.size = drawSize(maxSmallFileSize, min(1<<20, float64(maxFileSize)))
		}
		d.files = append(d.files, file)
	}
	return d
}

// save writes the dataset. Every tenth file first gets another version.
func (d *dataset) save(t *testing.T, writer *client.Client) {
	t.Helper()
	for _, directory := range d.directories {
		require.NoError(t, writer.Mkdir(t.Context(), directory, 0o755))
	}
	var group errgroup.Group
	group.SetLimit(requestConcurrency)
	for index, file := range d.files {
		replaced := &datasetFile{path: file.path, size: file.size, seed: ^file.seed}
		if index%10 == 9 {
			d.replacedVersions = append(d.replacedVersions, replaced)
			require.NoError(t, replaced.save(t.Context(), writer, client.VersionID{}))
		}
		group.Go(func() error { return file.save(t.Context(), writer, replaced.versionID) })
	}
	require.NoError(t, group.Wait())
}

func (d *dataset) listVersions() []*datasetFile { return slices.Concat(d.files, d.replacedVersions) }

func (d *dataset) getByteCount() (byteCount int64) {
	for _, file := range d.listVersions() {
		byteCount += int64(file.size)
	}
	return byteCount
}

func (d *dataset) listNames(directory string) (names []string) {
	paths := slices.Clone(d.directories)
	for _, file := range d.files {
		paths = append(paths, file.path)
	}
	for _, child := range paths {
		if path.Dir(child) == directory {
			names = append(names, path.Base(child))
		}
	}
	slices.Sort(names)
	return names
}

// readReport is the outcome of reading a dataset. A wrong answer is no outcome: it fails the test.
type readReport struct {
	readCount       int
	longestDuration time.Duration
	// smallFailures are the errors of directories and of files of up to maxSmallFileSize.
	smallFailures, largeFailures []error
}

func (r *readReport) String() string {
	failures := slices.Concat(r.smallFailures, r.largeFailures)
	return fmt.Sprintf("of %d reads, %d of directories and small files and %d of larger files failed, and the slowest took %s; first errors: %v",
		r.readCount, len(r.smallFailures), len(r.largeFailures), r.longestDuration.Round(time.Millisecond), failures[:min(len(failures), 2)])
}

func (r *readReport) getFailureCount() int { return len(r.smallFailures) + len(r.largeFailures) }

// datasetReader runs concurrent reads, and collects their outcomes.
type datasetReader struct {
	t      *testing.T
	client *client.Client
	group  errgroup.Group
	mutex  sync.Mutex
	report readReport
}

func newDatasetReader(t *testing.T, reader *client.Client) *datasetReader {
	r := &datasetReader{t: t, client: reader}
	r.group.SetLimit(requestConcurrency)
	return r
}

// startRead runs read in the background. The only error that it may return is client.ErrUnavailable.
func (r *datasetReader) startRead(name string, isSmall bool, read func(context.Context) (isCorrect bool, err error)) {
	r.group.Go(func() error {
		startTime := time.Now()
		isCorrect, err := read(r.t.Context())
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.report.readCount++
		r.report.longestDuration = max(r.report.longestDuration, time.Since(startTime))
		switch {
		case err == nil && !isCorrect:
			return fmt.Errorf("%s has the wrong content", name)
		case err == nil:
		case !errors.Is(err, client.ErrUnavailable):
			return fmt.Errorf("reading %s failed with an error other than ErrUnavailable: %w", name, err)
		case isSmall:
			r.report.smallFailures = append(r.report.smallFailures, err)
		default:
			r.report.largeFailures = append(r.report.largeFailures, err)
		}
		return nil
	})
}

// readPaths lists every directory and reads every file.
func (r *datasetReader) readPaths(d *dataset) *datasetReader {
	for _, file := range d.files {
		r.startRead(file.path, file.size <= maxSmallFileSize, func(ctx context.Context) (bool, error) {
			content, _, err := r.client.ReadFile(ctx, file.path)
			return bytes.Equal(content, generateContent(file.seed, file.size)), err
		})
	}
	for _, directory := range d.directories {
		r.startRead(directory, true, func(ctx context.Context) (bool, error) {
			var names []string
			for entry, err := range r.client.List(ctx, directory) {
				if err != nil {
					return false, err
				}
				names = append(names, entry.Name)
			}
			return slices.Equal(names, d.listNames(directory)), nil
		})
	}
	return r
}

// readVersions reads versions by their IDs.
func (r *datasetReader) readVersions(versions []*datasetFile) *datasetReader {
	for _, file := range versions {
		r.startRead(fmt.Sprintf("version %s of %s", file.versionID, file.path), file.size <= maxSmallFileSize, func(ctx context.Context) (bool, error) {
			opened, err := r.client.OpenVersion(ctx, file.versionID)
			if err != nil {
				return false, err
			}
			defer opened.Close()
			var content bytes.Buffer
			_, err = opened.WriteTo(&content)
			return bytes.Equal(content.Bytes(), generateContent(file.seed, file.size)), err
		})
	}
	return r
}

func (r *datasetReader) waitForReport() *readReport {
	r.t.Helper()
	require.NoError(r.t, r.group.Wait())
	return &r.report
}

// requireReadable reads every directory, file and replaced version of the dataset.
func (d *dataset) requireReadable(t *testing.T, reader *client.Client) {
	t.Helper()
	report := newDatasetReader(t, reader).readPaths(d).readVersions(d.replacedVersions).waitForReport()
	t.Log(report)
	require.Zero(t, report.getFailureCount(), "failed reads")
}
