package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const fileExtension = ".jsonl"

// Recorder writes one client's operations to a file, as JSON lines. A change is also written before it is sent, so that
// the history of a killed client is complete. It is safe for concurrent use.
type Recorder struct {
	Clock *Clock

	client, peer string
	lastID       atomic.Int64

	mu       sync.Mutex
	file     *os.File
	writeErr error
}

// NewRecorder creates a file in directory for a new client of the named peer.
func NewRecorder(directory, peer string, clock *Clock) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, peer+"-*"+fileExtension)
	if err != nil {
		return nil, err
	}
	return &Recorder{Clock: clock, client: strings.TrimSuffix(filepath.Base(file.Name()), fileExtension), peer: peer, file: file}, nil
}

// Begin records the start of operation. Its Call defaults to the present.
func (r *Recorder) Begin(operation Operation) *Operation {
	earliest, _ := r.Clock.GetBounds()
	operation.ID, operation.Client, operation.Peer = r.lastID.Add(1), r.client, r.peer
	operation.Call, operation.Return, operation.Outcome = cmp.Or(operation.Call, earliest), Infinity, Unknown
	if operation.IsChange() {
		r.writeLine(&operation)
	}
	return &operation
}

// End records the outcome of an operation that Begin returned. Its Return defaults to the present.
func (r *Recorder) End(operation *Operation, outcome Outcome) {
	_, latest := r.Clock.GetBounds()
	operation.Return, operation.Outcome = min(operation.Return, latest), outcome
	r.writeLine(operation)
}

func (r *Recorder) writeLine(operation *Operation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.writeErr = cmp.Or(r.writeErr, json.NewEncoder(r.file).Encode(operation))
}

// Close closes the file, and returns the first error in writing it.
func (r *Recorder) Close() error { return errors.Join(r.writeErr, r.file.Close()) }

// Load returns the operations of every history file in directories, ordered by Call.
func Load(directories ...string) ([]*Operation, error) {
	var paths []string
	for _, directory := range directories {
		matches, _ := filepath.Glob(filepath.Join(directory, "*"+fileExtension))
		if len(matches) == 0 {
			return nil, fmt.Errorf("directory %s has no %s file", directory, fileExtension)
		}
		paths = append(paths, matches...)
	}
	operationsByFile := make([][]*Operation, len(paths))
	var group errgroup.Group
	for index, path := range paths {
		group.Go(func() (err error) {
			operationsByFile[index], err = loadFile(path)
			return err
		})
	}
	err := group.Wait()
	operations := slices.Concat(operationsByFile...)
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	return operations, err
}

func loadFile(path string) (operations []*Operation, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pending := map[int64]*Operation{}
	completeLines := data[:bytes.LastIndexByte(data, '\n')+1]
	for line := range bytes.Lines(completeLines) {
		operation := new(Operation)
		if err := json.Unmarshal(line, operation); err != nil {
			return nil, fmt.Errorf("decode line %q of %s: %w", line, path, err)
		}
		if begun := pending[operation.ID]; begun != nil {
			*begun = *operation
			delete(pending, operation.ID)
			continue
		}
		if operation.Return == Infinity {
			pending[operation.ID] = operation
		}
		operations = append(operations, operation)
	}
	return operations, nil
}
