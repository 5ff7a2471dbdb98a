package ring

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/ring/raftlog"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

const markFormatVersion = 1

// mark is the high-water mark: an upper bound of everything that a verified member has promised.
type mark struct {
	FormatVersion       uint32
	ClusterID, MemberID uint64
	Term, Vote          uint64
	FenceTerm           uint64
	Last                recovery.Position
}

func newMark(log *raftlog.Log) mark {
	state := log.GetState()
	return mark{
		FormatVersion: markFormatVersion, ClusterID: state.ClusterID, MemberID: state.MemberID, Term: state.Term, Vote: state.Vote,
		FenceTerm: state.Fence.Term, Last: recovery.SelectLater(log.GetLast(), state.Fence.Floor),
	}
}

// describes reports whether m and stored belong to the same member of the same ring.
func (m mark) describes(stored mark) bool {
	return m.FormatVersion == markFormatVersion && m.ClusterID == stored.ClusterID && m.MemberID == stored.MemberID
}

// isAheadOf reports whether the log that stored describes lacks a promise that m records.
func (m mark) isAheadOf(stored mark) bool {
	hasLostVote := stored.Term == m.Term && m.Vote != 0 && stored.Vote != m.Vote
	return stored.Term < m.Term || hasLostVote || stored.FenceTerm < m.FenceTerm || stored.Last.IsBefore(m.Last)
}

func (m mark) encode() []byte {
	data, _ := binary.Append(make([]byte, crc32.Size), binary.BigEndian, m) // mark has a fixed size
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	return data
}

// decodeMark returns the zero mark unless data is a valid one.
func decodeMark(data []byte) (decoded mark) {
	if len(data) == crc32.Size+binary.Size(decoded) && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) {
		_, _ = binary.Decode(data[crc32.Size:], binary.BigEndian, &decoded) // the size matches
	}
	return decoded
}

// markFile stores a mark without syncing it. Without a runtime directory it stores nothing.
type markFile struct {
	file vfs.File
}

func openMarkFile(config Config) (markFile, error) {
	if config.RuntimeDirectory == "" {
		return markFile{}, nil
	}
	if err := config.RuntimeFS.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return markFile{}, err
	}
	path := config.RuntimeFS.PathJoin(config.RuntimeDirectory, "high-water-mark")
	file, err := config.RuntimeFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return markFile{file}, err
}

// read returns the zero mark if the file holds no valid one.
func (f markFile) read() mark {
	if f.file == nil {
		return mark{}
	}
	data := mark{}.encode()
	size, _ := f.file.ReadAt(data, 0)
	return decodeMark(data[:size])
}

func (f markFile) write(value mark) error {
	if f.file == nil {
		return nil
	}
	_, err := f.file.WriteAt(value.encode(), 0)
	return err
}

func (f markFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
