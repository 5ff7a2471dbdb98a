package encryption

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Usage has the sizes of a set of files. An empty file counts as one byte.
type Usage struct {
	PlaintextBytes, EncryptedBytes int64
	// PlaintextPath is that of one plaintext file, if there is any.
	PlaintextPath string
}

// MeasureFiles returns the Usage of the files that match patterns, each of the form SUBDIRECTORY/NAME_PATTERN.
func MeasureFiles(directory string, patterns []string) (usage Usage, err error) {
	for _, pattern := range patterns {
		subdirectory, namePattern := filepath.Split(pattern)
		entries, err := os.ReadDir(filepath.Join(directory, subdirectory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return usage, err
		}
		for _, entry := range entries {
			if isMatch, _ := filepath.Match(namePattern, entry.Name()); !isMatch { // The patterns are constants.
				continue
			}
			size := int64(1) // also of a file that has just been renamed
			if info, err := entry.Info(); err == nil {
				size = max(size, info.Size())
			}
			if _, label := CutLabel(entry.Name()); label != "" {
				usage.EncryptedBytes += size
			} else {
				usage.PlaintextBytes, usage.PlaintextPath = usage.PlaintextBytes+size, filepath.Join(directory, subdirectory, entry.Name())
			}
		}
	}
	return usage, nil
}
