// Package bench holds what the file system benchmarks share: the calls that they make, the
// recording of latencies and failures, and the report.
package bench

import "errors"

// FileSystem is one workstation's view of the file system under test. Paths are relative to its
// root. A missing path gives an error that matches fs.ErrNotExist. It is safe for concurrent use.
type FileSystem interface {
	// GetSize is stat.
	GetSize(path string) (int64, error)
	// ReadExtents opens path once, fills each extent and shortens its Data to the bytes read.
	// With useMapping it reads through mmap, if the implementation has one.
	ReadExtents(path string, extents []Extent, useMapping bool) error
	// WriteFile creates or truncates path and returns when its close has been acknowledged.
	WriteFile(path string, data []byte) error
	// Rename atomically replaces newPath.
	Rename(oldPath, newPath string) error
	// MakeDirectories creates path and its missing parents.
	MakeDirectories(path string) error
	// RemoveAll removes path and everything below it.
	RemoveAll(path string) error
}

// Extent is a range of a file and the buffer that receives it.
type Extent struct {
	Offset int64
	Data   []byte
}

// ErrMappingFault stands for the SIGBUS that a program gets when a mapped page cannot be read.
var ErrMappingFault = errors.New("bus error in a mapped file")
