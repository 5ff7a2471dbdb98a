package purge

import (
	"context"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/lazyregexp"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	// copyMarkerPattern matches what editors add to a name whose extension they replace or move.
	copyMarkerPattern = lazyregexp.New(`(?i)bak|backup|autosave|recover|tmp|temp|sw[a-px]|orig|old|save|~|#`)
	// anonymousPattern matches the temporary names that do not contain the file's own: those of GLib, sed, mktemp and office programs.
	anonymousPattern = lazyregexp.New(`(?i)^(\.goutputstream-.*|sed[[:alnum:]]{6}|\.?te?mp.*|.*\.te?mp)$`)
)

// cutWord removes from name the first occurrence of word that no letter or digit adjoins.
func cutWord(name, word string) (rest string, isFound bool) {
	isAlphanumeric := func(character rune, _ int) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) }
	for start := 0; word != "" && start+len(word) <= len(name); start++ {
		before, after := name[:start], name[start+len(word):]
		if name[start:start+len(word)] == word && !isAlphanumeric(utf8.DecodeLastRuneInString(before)) && !isAlphanumeric(utf8.DecodeRuneInString(after)) {
			return before + "/" + after, true
		}
	}
	return "", false
}

// isDerivedName reports whether candidate looks like a swap, backup or temporary file of original, such as .plot.txt.swp,
// #plot.txt#, plot.txt.~2~ or plot_bak1.txt.
func isDerivedName(original, candidate string) bool {
	if _, hasName := cutWord(candidate, original); hasName {
		return candidate != original
	}
	rest, hasStem := cutWord(candidate, strings.TrimSuffix(original, path.Ext(original)))
	return hasStem && copyMarkerPattern().MatchString(rest)
}

// addRelatedPaths lists the files, present or deleted, in which an editor may have kept the content of the purged files. They
// share no block with those, so the collection does not find them. They are not purged, because a name proves nothing.
func (b *planner) addRelatedPaths(ctx context.Context) error {
	isDirectory := map[id.Identity]bool{}
	if !b.targets.parent.IsZero() {
		isDirectory[b.targets.parent] = true
	}
	for identity := range b.targets.filePaths {
		for _, directory := range b.lineages[identity].directories {
			isDirectory[directory] = true
		}
	}
	if err := b.loadLineages(ctx, isDirectory); err != nil {
		return err
	}
	for directory := range isDirectory {
		for related := range slices.Chunk(b.listRelatedEntries(b.lineages[directory]), entriesPerChunk) {
			identities := make([]id.Identity, len(related))
			for index, entry := range related {
				identities[index] = entry.Identity
			}
			pointers, err := b.reader.ReadPointers(ctx, identities)
			if err != nil {
				return err
			}
			directoryPath := b.findLastPath(ctx, b.snapshot, directory)
			for index, entry := range related {
				if pointers[index] != pointer.Purged && directoryPath != "" {
					b.report.RelatedPaths = append(b.report.RelatedPaths, []byte(path.Join(directoryPath, entry.Name)))
				}
			}
		}
	}
	return nil
}

func (b *planner) listRelatedEntries(directory *lineage) (related []pastEntry) {
	var originals []string
	lifetime := interval{first: b.getAllIndexes().end}
	if directory.identity == b.targets.parent && len(b.targets.directories) == 0 {
		originals = append(originals, path.Base(b.targets.path))
	}
	nameCounts := map[id.Identity]int{} // A temporary file that was renamed belongs to the file that it became.
	for _, entry := range directory.entries {
		if nameCounts[entry.Identity]++; b.targets.filePaths[entry.Identity] == "" {
			continue
		}
		if lifetime = (interval{min(lifetime.first, entry.first), max(lifetime.end, entry.end)}); !slices.Contains(originals, entry.Name) {
			originals = append(originals, entry.Name)
		}
	}
	for _, entry := range directory.entries {
		if entry.Kind != version.KindFile || b.isCovered[entry.Identity] {
			continue
		}
		_, isConcurrent := entry.intersect(lifetime)
		isDerived := slices.ContainsFunc(originals, func(original string) bool { return isDerivedName(original, entry.Name) })
		if isDerived || isConcurrent && entry.end < b.getAllIndexes().end && nameCounts[entry.Identity] == 1 && anonymousPattern().MatchString(entry.Name) {
			related = append(related, entry)
		}
	}
	return related
}
