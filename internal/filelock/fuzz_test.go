package filelock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/pointer"
)

// FuzzFileRecords requires that whatever decodes can be scheduled, and that the resulting writes decode again.
func FuzzFileRecords(f *testing.F) {
	lock := Lock{Owner: 1, Type: Exclusive, End: 9}
	table, _ := (&filelockpb.LockTable{FormatVersion: formatVersion, Locks: lockList{lock.encode("other")}}).MarshalVT()
	queue, _ := (&filelockpb.Queue{FormatVersion: formatVersion, Waiters: []*filelockpb.Waiter{{Lock: lock.encode("other")}}}).MarshalVT()
	f.Add(table, queue)
	f.Fuzz(func(t *testing.T, table, queue []byte) {
		records, err := decodeFileRecords("lock/x", []pointer.Record{{Key: "lock/x", Value: table, Revision: 1}, {Key: "lock/x/other", Value: queue, Revision: 2}})
		if err != nil {
			return
		}
		planned := newSchedule(records, "own", nil, []*request{{Lock: lock, canWait: true}}, func(ownerID, *request) []ownerID { return nil })
		require.Equal(t, 1, len(planned.granted)+len(planned.waiting)+len(planned.refusals))
		held, _ := planned.locks.splitBySession("own")
		for _, write := range records.buildWrites("own", held, &filelockpb.Queue{FormatVersion: formatVersion, Waiters: planned.listPublishedWaiters()}) {
			if write.Action == pointer.PutRecord {
				_, err := decodeFileRecords("lock/x", []pointer.Record{{Key: write.Key, Value: write.Value}})
				require.NoError(t, err)
			}
		}
	})
}
