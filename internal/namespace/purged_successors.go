package namespace

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// A save by rename gives a file a new identity. A purge that covers the earlier identities and keeps that successor spares
// their conflicts. It destroys the history that links them, so it records the link: for each listed conflict, and for each
// covered file, which may still be open.

const (
	conflictSuccessorKeyPrefix = "conflict-successor/"
	fileSuccessorKeyPrefix     = "file-successors/"
	successorFormatVersion     = 1
)

type conflictSuccessorRecord struct {
	FormatVersion int    `json:"format_version"`
	Identity      []byte `json:"identity"`
}

// NewConflictSuccessorWrite returns the record write that makes conflict go with the file successor.
func NewConflictSuccessorWrite(conflict id.Version, successor id.Identity, timeToLive time.Duration) pointer.RecordWrite {
	value, _ := json.Marshal(conflictSuccessorRecord{successorFormatVersion, successor[:]}) // Its types cannot fail.
	return pointer.RecordWrite{Key: conflictSuccessorKeyPrefix + conflict.String(), ExpectedRevision: pointer.AnyRevision, Value: value, TimeToLive: timeToLive}
}

// ReadConflictSuccessors returns the recorded successors by the text of their conflict's version ID.
func (n *Namespace) ReadConflictSuccessors(ctx context.Context) (map[string]id.Identity, error) {
	records, err := n.Tree.Ring.ListRecords(ctx, conflictSuccessorKeyPrefix, false)
	successors := map[string]id.Identity{}
	for _, record := range records {
		var decoded conflictSuccessorRecord
		if json.Unmarshal(record.Value, &decoded) != nil || decoded.FormatVersion != successorFormatVersion || len(decoded.Identity) != len(id.Identity{}) {
			return nil, newSuccessorFormatError(record)
		}
		successors[strings.TrimPrefix(record.Key, conflictSuccessorKeyPrefix)] = id.Identity(decoded.Identity)
	}
	return successors, err
}

func newSuccessorFormatError(record pointer.Record) error {
	return errkind.Unsupported.Errorf("record %q does not have format version %d", record.Key, successorFormatVersion)
}

// FileSuccessor states that the kept file Successor has replaced the purged File under one of its names.
type FileSuccessor struct {
	File      id.Identity
	NameHash  [8]byte
	Successor id.Identity
}

// NewFileSuccessor takes the last component of the path that file had.
func NewFileSuccessor(file id.Identity, name string, successor id.Identity) FileSuccessor {
	return FileSuccessor{file, hashFileName(file, name), successor}
}

func hashFileName(file id.Identity, name string) [8]byte {
	hash := id.HashBlock(append(file[:], name...))
	return [8]byte(hash[:])
}

// NewFileSuccessorWrite returns a permanent record write, which must precede the tombstones of the files.
func NewFileSuccessorWrite(successors []FileSuccessor) pointer.RecordWrite {
	value, _ := binary.Append([]byte{successorFormatVersion}, binary.LittleEndian, successors) // Its type has a fixed size.
	return pointer.RecordWrite{Key: fileSuccessorKeyPrefix + id.NewIdentity().String(), Value: value}
}

func (n *Namespace) readFileSuccessors(ctx context.Context) (all []FileSuccessor, err error) {
	records, err := n.Tree.Ring.ListRecords(ctx, fileSuccessorKeyPrefix, false)
	for _, record := range records {
		entrySize := binary.Size(FileSuccessor{})
		if len(record.Value)%entrySize != 1 || record.Value[0] != successorFormatVersion {
			return nil, newSuccessorFormatError(record)
		}
		successors := make([]FileSuccessor, len(record.Value)/entrySize)
		if _, err := binary.Decode(record.Value[1:], binary.LittleEndian, successors); err != nil {
			return nil, fmt.Errorf("decode record %q: %w", record.Key, err)
		}
		all = append(all, successors...)
	}
	return all, err
}

// findUnpurgedSuccessor returns the file that has replaced the purged file under name, through any number of purges, or zero.
func (n *Namespace) findUnpurgedSuccessor(ctx context.Context, file id.Identity, name string) (id.Identity, error) {
	recorded, err := n.readFileSuccessors(ctx)
	nameHash := hashFileName(file, name)
	for purged := []id.Identity{file}; err == nil && len(purged) > 0; purged = purged[1:] {
		var candidates []id.Identity
		recorded = slices.DeleteFunc(recorded, func(entry FileSuccessor) bool {
			if entry.File == purged[0] && (entry.File != file || entry.NameHash == nameHash) {
				candidates = append(candidates, entry.Successor)
			}
			return entry.File == purged[0]
		})
		var pointers []pointer.Pointer
		pointers, err = n.Tree.Ring.ReadAt(ctx, n.Tree.Ring.GetObservedIndex(), candidates)
		if position := slices.IndexFunc(pointers, func(current pointer.Pointer) bool { return current != pointer.Purged }); position >= 0 && err == nil {
			return candidates[position], nil
		}
		purged = append(purged, candidates...)
	}
	return id.Identity{}, err
}
