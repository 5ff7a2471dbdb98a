package shotload

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/bench"
)

// One file in variedFileInterval has variantCount variants. Two tasks choose the same one with probability 1/5, so
// they differ in a fifth of their files.
const (
	variedFileInterval = 4
	variantCount       = 5
)

// addVariants gives variants of equal size to a quarter of the fileCount files of s. They are the shot's own files.
func (s *shot) addVariants(random *rand.Rand, fileCount int) {
	remainingCount := fileCount / variedFileInterval
	for _, index := range random.Perm(len(s.references)) {
		original := s.references[index]
		if original.editor != nil || remainingCount == 0 {
			continue
		}
		remainingCount--
		parent, suffix := &s.directories[index/filesPerDirectory], path.Ext(original.Path)
		original.variants = []reference{original}
		for len(original.variants) < variantCount {
			variantPath := fmt.Sprintf("%s.%d%s", strings.TrimSuffix(original.Path, suffix), len(original.variants), suffix)
			variant := &file{File: bench.NewFile(variantPath, original.BaseSize), spans: original.spans, isMapped: original.isMapped}
			parent.files, original.variants = append(parent.files, variant), append(original.variants, s.newReference(variant))
		}
	}
}

// drawReferences returns one task's choice of variants and of sparse ranges.
func drawReferences(random *rand.Rand, references []reference) []reference {
	drawn := slices.Clone(references)
	for index := range drawn {
		r := &drawn[index]
		if len(r.variants) > 0 {
			*r = r.variants[random.IntN(len(r.variants))]
		}
		if len(r.spans) > 1 {
			copied := *r.file
			copied.spans, r.file = drawSparseSpans(random, r.BaseSize), &copied
		}
	}
	return drawn
}
