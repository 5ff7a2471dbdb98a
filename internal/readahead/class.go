package readahead

import (
	"math"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/version"
)

const (
	// sampleCount is the number of a class's latest files, and of its latest runs, from which it is predicted.
	sampleCount = 32
	// wholeLength is the prefix of a file that is read to its end.
	wholeLength = math.MaxInt64
)

// classKey groups the files that a program probably reads in the same way.
type classKey struct {
	suffix  string
	isLarge bool
}

// getSuffix returns the extension of name without a frame number, as in cache.bgeo.0012.
func getSuffix(name string) string { return path.Ext(strings.TrimRight(name, ".0123456789")) }

// class has the evidence of how a task reads the files of one classKey.
type class struct {
	files []*file
	runs  []*stream
	// continuationLengths has, for the latest streams that began within a file, what followed their first reads.
	continuationLengths []int64
	classUse

	// cached is the result of getPattern, unless isChanged.
	cached    pattern
	isChanged bool
}

// classUse is the evidence of which files of a class the current load opens.
type classUse struct {
	// The planner has proposed unopenedBytes of files that the task has not opened, and openedBytes of others.
	unopenedBytes, openedBytes int64
	isOpened                   bool
}

// pattern is the median of how the files of a class are read.
type pattern struct {
	isKnown bool
	// prefixLength is read in order from the start, and readBytes in all.
	prefixLength, readBytes int64
	// runLength is that of the sequential runs, if most of them are about equally long and end before their files do.
	runLength int64
	// isStreamed is set if there is a runLength, and half of the files have a run. A few tiles can form one by chance.
	isStreamed bool
}

func appendSample[Sample any](samples []Sample, added Sample) []Sample {
	return append(samples[max(len(samples)-sampleCount+1, 0):], added)
}

func getMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (t *task) findClass(f *file) *class {
	key := classKey{f.suffix, f.getSize() > version.BlockSize}
	if t.classes[key] == nil {
		if len(t.classes) >= maxSuffixCount {
			clear(t.classes)
		}
		t.classes[key] = new(class)
	}
	return t.classes[key]
}

func (c *class) getPattern() pattern {
	if !c.isChanged {
		return c.cached
	}
	c.cached, c.isChanged = pattern{}, false
	prefixLengths, readByteCounts, runLengths := make([]int64, 0, sampleCount), make([]int64, 0, sampleCount), make([]int64, 0, sampleCount)
	streamedCount := 0
	for _, f := range c.files {
		if length, isKnown := f.getPrefixLength(); isKnown {
			prefixLengths, readByteCounts = append(prefixLengths, length), append(readByteCounts, f.readBytes)
			if slices.ContainsFunc(f.streams, func(s *stream) bool { return s.isSampled }) {
				streamedCount++
			}
		}
	}
	if len(prefixLengths) > 0 {
		c.cached = pattern{isKnown: true, prefixLength: getMedian(prefixLengths), readBytes: getMedian(readByteCounts)}
	}
	for _, s := range c.runs {
		if s.nextOffset >= s.file.getSize() || !s.isAbandoned && s.runLength >= longRunBytes {
			runLengths = append(runLengths, wholeLength)
		} else if s.isAbandoned {
			runLengths = append(runLengths, s.runLength)
		}
	}
	if slices.Sort(runLengths); len(runLengths) > 0 {
		if lower, upper := runLengths[len(runLengths)/4], runLengths[3*len(runLengths)/4]; upper != wholeLength && 4*upper <= 5*lower {
			c.cached.runLength, c.cached.isStreamed = upper, 2*streamedCount >= len(prefixLengths)
		}
	}
	return c.cached
}

// getPrefixLength returns how much of the file's start the task reads in order, unless it is too early to tell.
func (f *file) getPrefixLength() (length int64, isKnown bool) {
	switch {
	case f.isReadWhole():
		return wholeLength, true
	case f.head == nil:
		return 0, true
	case f.head.isAbandoned || len(f.streams) > 1:
		return f.head.prefixLength, true
	}
	return wholeLength, f.head.hasDenseRun(longRunBytes)
}

func (f *file) isReadWhole() bool { return 4*f.readBytes >= 3*f.getSize() }

// predictLength returns how much of the start of a file the task will read if it opens it.
func (t *task) predictLength(f *file) int64 {
	switch known := f.class.getPattern(); {
	case known.isKnown:
		return min(known.prefixLength, f.getSize())
	case t.isDense() || t.readFileCount > 0 && f.getSize() <= minContiguousBytes:
		return f.getSize()
	}
	return 0
}

// isDense reports a task that has read much, and reads its large files whole.
func (t *task) isDense() bool { return t.wholeBytes >= minDenseBytes && !t.hasScatteredClass() }

// hasScatteredClass reports a task that reads only parts of several large files.
func (t *task) hasScatteredClass() bool {
	for key, c := range t.classes {
		if known := c.getPattern(); key.isLarge && known.isKnown && known.prefixLength != wholeLength && len(c.files) >= minScatteredFileCount {
			return true
		}
	}
	return false
}
