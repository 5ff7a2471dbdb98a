package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// MaxListedFiles limits DamageError.Files.
	MaxListedFiles = 10_000
	// maxPrintedLines limits each list in the text of a DamageError.
	maxPrintedLines = 20
)

// DamagedFile is a file, or a directory with everything below it, that a backup lacks wholly or in part.
type DamagedFile struct {
	Backup string
	// Snapshot is empty for the backup's own tree.
	Snapshot string
	// Path is from the root of the tree that was backed up.
	Path  string
	Cause string
}

// DamageError reports missing or corrupt data. Every other file has been processed. It matches ErrCorrupt.
type DamageError struct {
	summary string
	// Objects describes each missing or corrupt object of the destination.
	Objects []string
	// FileCount also counts those that Files omits.
	FileCount int64
	Files     []DamagedFile
}

func (e *DamageError) Unwrap() error { return errkind.Corrupt }

func (e *DamageError) Error() string {
	lines := append([]string{e.summary}, e.Objects[:min(len(e.Objects), maxPrintedLines)]...)
	if len(e.Objects) > maxPrintedLines {
		lines = append(lines, fmt.Sprintf("and %d more objects", len(e.Objects)-maxPrintedLines))
	}
	for _, file := range e.Files[:min(len(e.Files), maxPrintedLines)] {
		location := "backup " + file.Backup
		if file.Snapshot != "" {
			location += fmt.Sprintf(", snapshot %q", file.Snapshot)
		}
		lines = append(lines, fmt.Sprintf("%q (%s): %s", file.Path, location, file.Cause))
	}
	if e.FileCount > maxPrintedLines {
		lines = append(lines, fmt.Sprintf("and %d more files", e.FileCount-maxPrintedLines))
	}
	return strings.Join(lines, "\n  ")
}

// damageList collects damaged files. It is safe for concurrent use.
type damageList struct {
	mu     sync.Mutex
	report DamageError
	// isListed keeps a file with several damaged blocks from being listed twice.
	isListed map[DamagedFile]bool
}

// treeLabel names one tree of a backup.
type treeLabel struct{ backup, snapshot string }

func (l *damageList) addFile(label treeLabel, treePath string, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := DamagedFile{Backup: label.backup, Snapshot: label.snapshot, Path: treePath}
	if l.isListed[key] {
		return
	} else if l.isListed == nil {
		l.isListed = map[DamagedFile]bool{}
	}
	if l.report.FileCount++; len(l.report.Files) < MaxListedFiles {
		l.isListed[key] = true
		l.report.Files = append(l.report.Files, DamagedFile{label.backup, label.snapshot, treePath, cause.Error()})
	}
}

func (l *damageList) countFiles() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report.FileCount
}

// newError returns nil if there is no damaged file and no object. summaryFormat takes the number of files.
func (l *damageList) newError(objects []error, summaryFormat string) error {
	report := l.report
	if report.FileCount == 0 && len(objects) == 0 {
		return nil
	}
	report.summary = fmt.Sprintf(summaryFormat, report.FileCount)
	for _, object := range objects {
		report.Objects = append(report.Objects, object.Error())
	}
	slices.Sort(report.Objects)
	slices.SortFunc(report.Files, func(a, b DamagedFile) int {
		return cmp.Or(cmp.Compare(b.Backup, a.Backup), cmp.Compare(a.Snapshot, b.Snapshot), cmp.Compare(a.Path, b.Path))
	})
	return &report
}
