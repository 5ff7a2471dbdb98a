package testenv

import (
	"errors"
	"os"
	"path/filepath"
)

// SeedVariable has the number from which all seeds follow. The runner in test/suite sets it.
const SeedVariable = "PUMALO_SEED"

// FindModuleDirectory returns the working directory, or its closest ancestor, that contains go.mod.
func FindModuleDirectory() (string, error) {
	directory, err := os.Getwd()
	for ; err == nil; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory, nil
		} else if directory == filepath.Dir(directory) {
			return "", errors.New("no directory above the working directory contains go.mod")
		}
	}
	return "", err
}
