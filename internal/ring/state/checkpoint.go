package state

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// WriteCheckpoint creates directory with a copy of the store, made of hard links, that has every applied entry. It
// returns the commit index of the copy, and fails with errkind.Corrupt unless the copy opens. Most tables stay unread: see
// VerifyCheckpointFile.
func (s *Store) WriteCheckpoint(ctx context.Context, directory string) (id.CommitIndex, error) {
	if err := s.Flush(ctx); err != nil {
		return 0, err
	}
	var metadata ringpb.Metadata
	err := s.database.Checkpoint(directory)
	if err == nil {
		err = s.readCheckpointMetadata(directory, &metadata)
	}
	if err != nil {
		return 0, markDamage(err)
	}
	return id.CommitIndex(metadata.CommitIndex), s.config.FS.Remove(s.config.FS.PathJoin(directory, "LOCK"))
}

func (s *Store) readCheckpointMetadata(directory string, metadata *ringpb.Metadata) error {
	database, err := pebble.Open(directory, &pebble.Options{
		FS: s.config.FS, Logger: databaseLogger{s.config.Logger}, ReadOnly: true, DisableTableStats: true,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the default is fatal
	})
	if err != nil {
		return err
	}
	value, closer, err := database.Get([]byte{prefixMetadata})
	if err == nil {
		err = errors.Join(metadata.UnmarshalVT(value), closer.Close())
	} else if errors.Is(err, pebble.ErrNotFound) {
		err = errkind.Corrupt.Errorf("the metadata row is missing")
	}
	return errors.Join(err, database.Close())
}

// VerifyCheckpointFile fails with errkind.Corrupt if path is a table of which a block fails its checksum.
func (s *Store) VerifyCheckpointFile(ctx context.Context, path string) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	var reader *sstable.Reader
	if err == nil {
		reader, err = sstable.NewReader(ctx, readable, pebble.DefaultOptions().MakeReaderOptions())
	}
	if err != nil {
		_ = file.Close()
	} else {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("verify table %s: %w", path, markDamage(err))
	}
	return nil
}
