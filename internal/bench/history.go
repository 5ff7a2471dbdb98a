package bench

import (
	"fmt"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench/pattern"
)

var clockOrigin = time.Now()

// GetTimestamp returns Unix nanoseconds that are monotonic within the process.
func GetTimestamp() int64 { return clockOrigin.UnixNano() + int64(time.Since(clockOrigin)) }

// NotAcknowledged is the End of a Save that failed, and so may take effect at any later time.
const NotAcknowledged = math.MaxInt64

// Save is one attempt to write a file's next generation. The saves of a file do not overlap, they
// all use one mount, and the nth writes generation n. Generation 0 precedes the history.
type Save struct {
	Start, End int64
	MountIndex int
	IsInPlace  bool
}

// Observation is the answer to one stat, or to the reads of one open file.
type Observation struct {
	Path string
	// Start and End bound the moment at which the answer must have been current.
	Start, End int64
	MountIndex int
	// Generation is known only modulo sizeCycle if IsStat is set.
	Generation uint64
	IsStat     bool
	// Damage is Mixed or Corrupt if the answer is not exactly one generation.
	Damage Failure
	// TreeID, if not zero, is shared by answers that must be of one moment. One machine saves all their files.
	TreeID uint64
}

// History holds saves and observations until Check compares them. Checking afterwards keeps the
// loaders free of shared state, and lets histories from several machines be merged. The zero value
// is ready, and it is safe for concurrent use.
type History struct {
	mutex        sync.Mutex
	Saves        map[string][]Save
	Observations []Observation
}

// AddSaves appends to the saves of path.
func (h *History) AddSaves(path string, saves ...Save) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.Saves == nil {
		h.Saves = map[string][]Save{}
	}
	h.Saves[path] = append(h.Saves[path], saves...)
}

// AddObservations appends observations.
func (h *History) AddObservations(observations ...Observation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Observations = append(h.Observations, observations...)
}

// Merge adds another machine's history.
func (h *History) Merge(other *History) {
	for path, saves := range other.Saves {
		h.AddSaves(path, saves...)
	}
	h.AddObservations(other.Observations...)
}

// Check records every observation that the saves do not permit. Nothing may be added concurrently.
func (h *History) Check(recorder *Recorder, maxClockSkew time.Duration) {
	trees := make(map[uint64]*treeBounds)
	for _, observation := range h.Observations {
		saves := h.Saves[observation.Path]
		start, end := observation.Start-int64(maxClockSkew), observation.End+int64(maxClockSkew)
		newest := sort.Search(len(saves), func(index int) bool { return saves[index].Start > end })
		oldest := newest
		for oldest > 0 && saves[oldest-1].End >= start {
			oldest--
		}
		if failure := observation.Classify(uint64(oldest), uint64(newest), saves[oldest:newest]); failure != "" {
			operation := "read"
			if observation.IsStat {
				operation = "stat"
			}
			answer := fmt.Sprint("generation ", observation.Generation)
			if observation.Damage != "" {
				answer = "no whole generation"
			}
			recorder.AddFailure(failure, "%s of %s on mount %d gave %s, expected generation %d to %d",
				operation, observation.Path, observation.MountIndex, answer, oldest, newest)
		} else if observation.TreeID != 0 {
			if trees[observation.TreeID] == nil {
				trees[observation.TreeID] = &treeBounds{end: math.MaxInt64}
			}
			generation := observation.Generation
			if observation.IsStat {
				generation = uint64(oldest) + (generation-uint64(oldest))%sizeCycle
			}
			trees[observation.TreeID].narrow(observation, generation, saves)
		}
	}
	for _, bounds := range trees {
		if bounds.start > bounds.end {
			recorder.AddFailure(Mixed, "a task saw two trees: %s was saved only after %s had been replaced", bounds.newest, bounds.oldest)
		}
	}
}

// treeBounds is the period in which all answers of one tree may have been current, with the answers that limit it.
type treeBounds struct {
	start, end     int64
	newest, oldest string
}

func (b *treeBounds) narrow(o Observation, generation uint64, saves []Save) {
	if generation > 0 && saves[generation-1].Start > b.start {
		b.start, b.newest = saves[generation-1].Start, fmt.Sprintf("generation %d of %s", generation, o.Path)
	}
	if generation < uint64(len(saves)) && saves[generation].End < b.end {
		b.end, b.oldest = saves[generation].End, fmt.Sprintf("generation %d of %s", generation, o.Path)
	}
}

// Classify returns "" if the observation is an intact generation from oldest to newest.
func (o *Observation) Classify(oldest, newest uint64, concurrentSaves []Save) Failure {
	failure := o.Damage
	switch {
	case failure != "":
	case o.IsStat && (o.Generation-oldest)%sizeCycle > newest-oldest:
		failure = Stale
	case !o.IsStat && o.Generation < oldest:
		return Stale
	case !o.IsStat && o.Generation > newest:
		return Corrupt
	default:
		return ""
	}
	for _, save := range concurrentSaves {
		if save.IsInPlace && save.MountIndex == o.MountIndex {
			return LocalOverlap
		} else if save.IsInPlace {
			return RemoteOverlap
		}
	}
	return failure
}

// sizeCycle is the number of generations after which a file's size repeats.
const sizeCycle = 256

// MaxSizeGrowth bounds the amount by which a file's size exceeds its base size.
const MaxSizeGrowth = sizeCycle * pattern.WordSize

// File is a file whose size and content both identify its generation.
type File struct {
	Path string
	Key  pattern.Key
	// BaseSize is the size of generation 0, a multiple of pattern.WordSize.
	BaseSize int64
}

// NewFile returns the File at path, with baseSize rounded down to a whole word.
func NewFile(path string, baseSize int64) File {
	return File{Path: path, Key: pattern.NewKey(path), BaseSize: baseSize &^ (pattern.WordSize - 1)}
}

// GetSize returns the size of a generation.
func (f *File) GetSize(generation uint64) int64 {
	return f.BaseSize + int64(generation%sizeCycle)*pattern.WordSize
}

// BuildContent returns the whole content of a generation.
func (f *File) BuildContent(generation uint64) []byte {
	data := make([]byte, f.GetSize(generation))
	f.Key.Fill(data, generation, 0)
	return data
}

// InterpretSize returns what a stat result says about the file.
func (f *File) InterpretSize(size int64) Observation {
	growth := size - f.BaseSize
	if growth < 0 || growth >= MaxSizeGrowth || growth%pattern.WordSize != 0 {
		return Observation{Path: f.Path, IsStat: true, Damage: Corrupt}
	}
	return Observation{Path: f.Path, IsStat: true, Generation: uint64(growth / pattern.WordSize)}
}

// InterpretExtents verifies extents that were read through one descriptor. The capacity of each
// Data must be the length that was requested.
func (f *File) InterpretExtents(extents []Extent) Observation {
	var result pattern.Result
	for _, extent := range extents {
		f.Key.Verify(extent.Data, extent.Offset, &result)
	}
	for _, extent := range extents {
		// A wrong length is the content of one version with the size of another.
		result.IsMixed = result.IsMixed || int64(len(extent.Data)) != min(int64(cap(extent.Data)), f.GetSize(result.Generation)-extent.Offset)
	}
	observation := Observation{Path: f.Path, Generation: result.Generation}
	if result.IsCorrupt || result.PageCount == 0 {
		observation.Damage = Corrupt
	} else if result.IsMixed {
		observation.Damage = Mixed
	}
	return observation
}

// SaveGeneration writes a generation, in place or by temporary file and rename, and adds the
// attempt to history. The caller serializes the saves of a file.
func (f *File) SaveGeneration(mount FileSystem, save Save, generation uint64, history *History) (err error) {
	data := f.BuildContent(generation)
	save.Start, save.End = GetTimestamp(), NotAcknowledged
	if save.IsInPlace {
		err = mount.WriteFile(f.Path, data)
	} else if err = mount.WriteFile(f.Path+"@", data); err == nil {
		err = mount.Rename(f.Path+"@", f.Path)
	}
	if err == nil {
		save.End = GetTimestamp()
	}
	history.AddSaves(f.Path, save)
	return err
}
