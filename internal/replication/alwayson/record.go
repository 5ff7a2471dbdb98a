package alwayson

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"time"
)

// docs/formats/buckets.md describes the uptime file.
const (
	recordHeader = "PMUP\x01"
	recordSize   = len(recordHeader) + 16 + crc32.Size
)

// uptimeRecord is the content of the file.
type uptimeRecord struct {
	uptime      time.Duration // since the last absence over maxAbsence
	lastRunning int64         // Unix seconds
}

// addRunningTime records that the peer has run for duration, until now in Unix seconds. Any other time since the last
// call was an absence, or a step of the wall clock.
func (r *uptimeRecord) addRunningTime(duration time.Duration, now int64) {
	if r.uptime += duration; float64(now)-float64(r.lastRunning) > (duration + maxAbsence).Seconds() {
		r.uptime = 0
	}
	r.lastRunning = now
}

func (r uptimeRecord) encode() []byte {
	data := binary.BigEndian.AppendUint64([]byte(recordHeader), uint64(r.uptime))
	data = binary.BigEndian.AppendUint64(data, uint64(r.lastRunning))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeUptimeRecord returns the zero record unless data is intact and of this version.
func decodeUptimeRecord(data []byte) uptimeRecord {
	if len(data) != recordSize {
		return uptimeRecord{}
	}
	fields := data[len(recordHeader):]
	record := uptimeRecord{time.Duration(binary.BigEndian.Uint64(fields)), int64(binary.BigEndian.Uint64(fields[8:]))}
	if !bytes.Equal(data, record.encode()) {
		return uptimeRecord{}
	}
	return record
}
