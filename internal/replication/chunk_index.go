package replication

import (
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/replication/delta"
)

// chunkIndexName is a file that exists only while the peer is stopped, so a purge has only memory to clear.
const chunkIndexName = "chunks.v1"

func (s *Service) loadChunkIndex() *delta.Index {
	path := s.config.FS.PathJoin(s.config.Directory, chunkIndexName)
	encoded, _ := atomicfile.ReadFile(s.config.FS, path) // Without it, blocks are indexed again as they are read.
	_ = s.config.FS.Remove(path)
	return delta.NewIndex(s.config.Cache.GetDiskCapacity().ConfiguredBytes, encoded)
}

func (s *Service) saveChunkIndex() {
	encoded := s.fetcher.Chunks.Encode()
	if encoded == nil {
		return
	}
	if err := atomicfile.WriteUnsynced(s.config.FS, s.config.FS.PathJoin(s.config.Directory, chunkIndexName), encoded); err != nil {
		s.config.Logger.Warn("cannot save the index of cached chunks", "error", err)
	}
}
