package localapipb

import "github.com/pumalo/pumalo/internal/rpc"

// The methods of an import that deletes or is a dry run.
var (
	// OpenMirrorBatchMethod is OpenBatchMethod under an ID that a peer refuses if it would ignore IsDryRun.
	OpenMirrorBatchMethod = &rpc.Method{ID: 841, Name: "localapi.OpenMirrorBatch", Callers: rpc.RoleLocal, Bulk: true, MaxRequestSize: OpenBatchMethod.MaxRequestSize}
	// DeletionRequest -> Stream
	OpenDeletionMethod = &rpc.Method{ID: 842, Name: "localapi.OpenDeletion", Callers: rpc.RoleLocal, Bulk: true, MaxRequestSize: OpenBatchMethod.MaxRequestSize}
)
