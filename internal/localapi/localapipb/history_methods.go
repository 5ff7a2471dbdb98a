package localapipb

import "github.com/pumalo/pumalo/internal/rpc"

// Limits on one batch, and so on one publish. An entry takes up to two swaps of a ring transaction.
const (
	MaxBatchEntries       = 90_000
	MaxBatchMetadataBytes = 32 << 20
)

// The methods on history and transfers.
var (
	CreateSnapshotMethod = NewMethod(800, "CreateSnapshot")    // SnapshotRequest -> SnapshotInfo
	DeleteSnapshotMethod = NewMethod(801, "DeleteSnapshot")    // SnapshotRequest -> Empty
	ListSnapshotsMethod  = NewBulkMethod(802, "ListSnapshots") // Empty -> SnapshotList

	OpenLogMethod     = NewMethod(810, "OpenLog")        // StreamRequest -> Stream
	OpenDiffMethod    = NewMethod(811, "OpenDiff")       // StreamRequest -> Stream
	OpenRestoreMethod = NewMethod(812, "OpenRestore")    // StreamRequest -> Stream
	OpenExportMethod  = NewMethod(813, "OpenExport")     // StreamRequest -> Stream
	ReadStreamMethod  = NewBulkMethod(814, "ReadStream") // Stream -> StreamPage
	OpenChangesMethod = NewMethod(815, "OpenChanges")    // StreamRequest -> Stream
	OpenRevertMethod  = NewMethod(816, "OpenRevert")     // StreamRequest -> Stream

	// OpenBatchRequest -> OpenBatchResponse
	OpenBatchMethod   = &rpc.Method{ID: 820, Name: "localapi.OpenBatch", Callers: rpc.RoleLocal, Bulk: true, MaxRequestSize: MaxBatchMetadataBytes + MaxChunkSize}
	WriteBatchMethod  = NewBulkMethod(821, "WriteBatch")  // WriteBatchRequest -> Empty
	CommitBatchMethod = NewBulkMethod(822, "CommitBatch") // CommitBatchRequest -> BatchResult
)
