package alwayson

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeRestartsOnlyAfterALongAbsence(t *testing.T) {
	for _, test := range []struct {
		name                      string
		wallClockChange, expected time.Duration
	}{
		{"running", recordInterval, time.Hour + recordInterval},
		{"reboot", recordInterval + maxAbsence, time.Hour + recordInterval},
		{"suspended for the night", 14 * time.Hour, 0},
		{"clock stepped back", -24 * time.Hour, time.Hour + recordInterval},
	} {
		record := uptimeRecord{time.Hour, 1e9}
		record.addRunningTime(recordInterval, 1e9+int64(test.wallClockChange.Seconds()))
		require.Equal(t, test.expected, decodeUptimeRecord(record.encode()).uptime, test.name)
	}
}

func FuzzDecodeUptimeRecord(f *testing.F) {
	f.Add(uptimeRecord{time.Hour, 1e9}.encode())
	f.Add(append(uptimeRecord{time.Hour, 1e9}.encode()[1:], 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record := decodeUptimeRecord(data); record != (uptimeRecord{}) {
			require.Equal(t, data, record.encode())
		}
	})
}
