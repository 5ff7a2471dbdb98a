// Package buildoverlay prepares the -overlay flag of go build, which compiles patched sources without changing a file.
// Its patches of the standard library make the simulation and the tests repeatable; see docs/testing.md.
package buildoverlay

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// addedFiles are added to the packages of the standard library that their directories name.
//
//go:embed testdata
var addedFiles embed.FS

// ErrUnsupportedToolchain states that the installed Go cannot be patched.
var ErrUnsupportedToolchain = errors.New("the Go toolchain cannot be patched")

// Sources has the text of each replaced or added file, by path.
type Sources map[string]string

// PatchStandardLibrary returns the sources of the deterministic runtime.
func PatchStandardLibrary() (Sources, error) {
	output, err := exec.Command("go", "env", "-json").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	var environment struct{ GOROOT, GOVERSION, GOMODCACHE string }
	if err := json.Unmarshal(output, &environment); err != nil {
		return nil, err
	}
	if version.Lang(environment.GOVERSION) != patchedGoVersion {
		return nil, fmt.Errorf("%w: it is %s, and the patches are written for %s", ErrUnsupportedToolchain, environment.GOVERSION, patchedGoVersion)
	}
	if strings.HasPrefix(environment.GOROOT, environment.GOMODCACHE) {
		return nil, fmt.Errorf("%w: GOROOT %s is in the module cache; install Go directly", ErrUnsupportedToolchain, environment.GOROOT)
	}
	sources, directory := Sources{}, filepath.Join(environment.GOROOT, "src")
	paths, _ := fs.Glob(addedFiles, "testdata/*/*.go") // The pattern is valid.
	for _, path := range paths {
		text, _ := addedFiles.ReadFile(path) // It was just listed.
		sources[filepath.Join(directory, strings.TrimPrefix(path, "testdata/"))] = string(text)
	}
	for _, change := range standardLibraryPatches {
		if err := sources.ReplaceText(filepath.Join(directory, change.path), change.original, change.replacement); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// ReplaceText replaces the only occurrence of original in the file at path. In replacement, $0 stands for original.
func (s Sources) ReplaceText(path, original, replacement string) error {
	if s[path] == "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		s[path] = string(text)
	}
	if count := strings.Count(s[path], original); count != 1 {
		return fmt.Errorf("a patch expects %q once in %s, and found it %d times; adapt the patch", original, path, count)
	}
	s[path] = strings.Replace(s[path], original, strings.ReplaceAll(replacement, "$0", original), 1)
	return nil
}

// WriteOverlay stores the sources in directory, and returns the value for -overlay.
func (s Sources) WriteOverlay(directory string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for path, text := range s {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacements[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
