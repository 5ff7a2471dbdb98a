package openfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
)

// The base log lets bases outlive the peer's process. Processes do not outlive a boot, so it is never synced. See
// docs/formats/bases.md.
const (
	baseLogMagic         = "PMBL"
	baseLogFormatVersion = 1
	// incompleteFlagOffset is that of a header byte, which can be set without allocating space.
	incompleteFlagOffset = len(baseLogMagic) + 1
	logRecordSize        = 50
	// minCompactedRecords is the number of obsolete records below which the log is not rewritten.
	minCompactedRecords = 1 << 16
	// unknownEvictionsKey marks a table that has evicted entries which are no longer in the log.
	unknownEvictionsKey = 0
)

type logRecord struct {
	ProcessID, UID uint32
	StartTime, Key uint64
	Entry          baseEntry
}

func (r logRecord) appendTo(buffer []byte) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(order.AppendUint32(buffer, r.ProcessID), r.UID)
	buffer = order.AppendUint64(order.AppendUint64(buffer, r.StartTime), r.Key)
	buffer = order.AppendUint64(append(buffer, r.Entry.Identity[:]...), r.Entry.ContentSequence)
	return append(buffer, r.Entry.Flags, r.Entry.ReloadCount)
}

// logOwner is the process whose entries a table logs.
type logOwner struct {
	log            *baseLog
	processID, uid uint32
	startTime      uint64
}

func (o logOwner) newRecord(key uint64, entry baseEntry) logRecord {
	return logRecord{ProcessID: o.processID, UID: o.uid, StartTime: o.startTime, Key: key, Entry: entry}
}

func (o logOwner) append(key uint64, entry baseEntry) {
	if o.log.file != nil && !o.log.isIncomplete {
		o.log.pending = o.newRecord(key, entry).appendTo(o.log.pending)
	}
}

// flush writes the appended records, before the call that caused them returns.
func (o logOwner) flush() {
	l := o.log
	if l == nil || len(l.pending) == 0 {
		return
	}
	_, err := l.file.Write(l.pending)
	l.recordCount, l.pending = l.recordCount+len(l.pending)/logRecordSize, l.pending[:0]
	if err != nil {
		l.isIncomplete = true
		_, flagErr := l.file.WriteAt([]byte{1}, int64(incompleteFlagOffset))
		l.logger.Warn("writing the base log failed", "path", l.path, "error", errors.Join(err, flagErr))
	}
}

// baseLog is guarded by Table.mu. Without a path it stores nothing.
type baseLog struct {
	path, bootID string
	logger       *slog.Logger

	file        *os.File
	pending     []byte
	recordCount int
	// isIncomplete reports that records are missing, until the log is rewritten.
	isIncomplete bool
}

func (l *baseLog) encodeHeader() []byte {
	return append(append([]byte(baseLogMagic), baseLogFormatVersion, 0), l.bootID...)
}

// replay calls restore with each record that an earlier run of the peer has written during this boot.
func (l *baseLog) replay(restore func(logRecord)) error {
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return l.decode(bufio.NewReader(file), restore)
}

func (l *baseLog) decode(input io.Reader, restore func(logRecord)) (err error) {
	expected := l.encodeHeader()
	header := make([]byte, len(expected))
	_, err = io.ReadFull(input, header)
	l.isIncomplete, header[incompleteFlagOffset] = header[incompleteFlagOffset] != 0, 0
	for err == nil && bytes.Equal(header, expected) {
		var record logRecord
		if err = binary.Read(input, binary.LittleEndian, &record); err == nil {
			restore(record)
		}
	}
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return fmt.Errorf("read the base log %q: %w", l.path, err)
}

// compact rewrites the log if it is incomplete or mostly obsolete.
func (l *baseLog) compact(tables []*baseTable) {
	liveCount := 0
	for _, table := range tables {
		liveCount += table.countEntries()
	}
	if l.file != nil && (l.isIncomplete || l.recordCount > 2*liveCount+minCompactedRecords) {
		if err := l.rewrite(tables); err != nil {
			l.logger.Warn("rewriting the base log failed", "path", l.path, "error", err)
		}
	}
}

// rewrite replaces the log by the entries of tables.
func (l *baseLog) rewrite(tables []*baseTable) error {
	if l.path == "" {
		return nil
	}
	data := l.encodeHeader()
	for _, table := range tables {
		if table.evictedKeys != nil || table.hasUnknownEvictions {
			data = table.owner.newRecord(unknownEvictionsKey, baseEntry{}).appendTo(data)
		}
		for _, generation := range slices.Backward(table.generations[:]) {
			for key, entry := range generation {
				data = table.owner.newRecord(key, entry).appendTo(data)
			}
		}
	}
	temporaryPath := l.path + ".new"
	_ = os.Remove(temporaryPath) // O_EXCL reports a file that is still there.
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = os.Rename(temporaryPath, l.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(temporaryPath))
	}
	err = l.close()
	l.file, l.recordCount, l.isIncomplete = file, len(data)/logRecordSize, false
	return err
}

func (l *baseLog) close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
