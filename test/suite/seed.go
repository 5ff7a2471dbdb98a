package main

import (
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pumalo/pumalo/internal/testenv"
)

// sourceExtensions leave out documents, and whatever a build or a test writes.
var sourceExtensions = []string{".go", ".py", ".mod", ".sum"}

func selectSeed(moduleDirectory string) (uint64, error) {
	text := os.Getenv(testenv.SeedVariable)
	if text == "" {
		return hashSources(os.DirFS(moduleDirectory))
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected an unsigned 64-bit integer", testenv.SeedVariable, text)
	}
	return seed, nil
}

// hashSources covers the names and contents of the source files outside hidden directories.
func hashSources(files fs.FS) (uint64, error) {
	hash := fnv.New32a()
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(sourceExtensions, path.Ext(name)):
			return nil
		}
		content, err := fs.ReadFile(files, name)
		fmt.Fprintf(hash, "%s\x00%s\x00", name, content)
		return err
	})
	return uint64(hash.Sum32()), err
}
