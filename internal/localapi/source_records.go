package localapi

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// These give each user 128 MiB, which is about two million directories that were imported once.
const (
	sourceShardCount    = 4096
	maxSourceShardBytes = 32 << 10
)

// sourceRecordStore has a FetchRecord for each user and local directory that was saved from, so that a transfer need not write
// to its source. It is never synced: a lost record can only cause a refusal. See docs/formats/fetch-record.md.
type sourceRecordStore struct {
	directory string // empty: nothing is stored
	clusterID uint64
	updateMu  sync.Mutex
}

func (s *sourceRecordStore) getShardPath(uid uint32, shard uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016x-%d/%03x", s.clusterID, uid, shard))
}

// groupByShard returns keys by the path of their file.
func (s *sourceRecordStore) groupByShard(uid uint32, keys []uint64) map[string][]uint64 {
	groups := map[string][]uint64{}
	for _, key := range keys {
		if s.directory != "" && key != 0 {
			shardPath := s.getShardPath(uid, key%sourceShardCount)
			groups[shardPath] = append(groups[shardPath], key)
		}
	}
	return groups
}

// readShard takes a missing or damaged file for an empty one.
func readShard(shardPath string) []*localapipb.SourceRecord {
	var shard localapipb.SourceRecords
	if data, err := os.ReadFile(shardPath); err != nil || shard.UnmarshalVT(data) != nil {
		return nil
	}
	return shard.Records
}

// load returns the records of keys that exist.
func (s *sourceRecordStore) load(uid uint32, keys []uint64) map[uint64]*localapipb.FetchRecord {
	records := map[uint64]*localapipb.FetchRecord{}
	for shardPath, shardKeys := range s.groupByShard(uid, keys) {
		for _, stored := range readShard(shardPath) {
			if slices.Contains(shardKeys, stored.SourceKey) {
				records[stored.SourceKey] = stored.Record
			}
		}
	}
	return records
}

// sourceLink is a localapipb.SourceLink as a map key.
type sourceLink struct{ parentKey, directory uint64 }

// listLinkedKeys reads all records of a user, and returns the key of each of their links.
func (s *sourceRecordStore) listLinkedKeys(uid uint32) map[sourceLink]uint64 {
	keys := map[sourceLink]uint64{}
	for shard := uint64(0); s.directory != "" && shard < sourceShardCount; shard++ {
		for _, stored := range readShard(s.getShardPath(uid, shard)) {
			for _, link := range stored.Record.GetLinks() {
				keys[sourceLink{link.ParentKey, link.Directory}] = stored.SourceKey
			}
		}
	}
	return keys
}

// update applies each of edits to the record of its key. A full shard drops the records that changed longest ago.
func (s *sourceRecordStore) update(uid uint32, edits map[uint64]func(*localapipb.FetchRecord)) error {
	s.updateMu.Lock()
	defer s.updateMu.Unlock()
	for shardPath, keys := range s.groupByShard(uid, slices.Collect(maps.Keys(edits))) {
		shard := &localapipb.SourceRecords{Records: readShard(shardPath)}
		for _, key := range keys {
			edited := &localapipb.SourceRecord{SourceKey: key, Record: &localapipb.FetchRecord{}}
			shard.Records = slices.DeleteFunc(shard.Records, func(stored *localapipb.SourceRecord) bool {
				if stored.SourceKey == key && stored.Record != nil {
					edited = stored
				}
				return stored.SourceKey == key
			})
			edits[key](edited.Record)
			shard.Records = append(shard.Records, edited)
		}
		for shard.SizeVT() > maxSourceShardBytes {
			shard.Records = shard.Records[1:]
		}
		if err := writeShard(shardPath, shard); err != nil {
			return err
		}
	}
	return nil
}

func writeShard(shardPath string, shard *localapipb.SourceRecords) error {
	data, err := shard.MarshalVT()
	if err == nil {
		err = os.MkdirAll(filepath.Dir(shardPath), 0o700)
	}
	if err == nil {
		err = os.WriteFile(shardPath+".new", data, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(shardPath+".new", shardPath)
}
