package localapipb

import "github.com/pumalo/pumalo/internal/rpc"

// The methods of an import that deletes or is a dry run, and of a publish with a message.
var (
	// OpenExtendedBatchMethod is OpenBatchMethod under an ID that a peer refuses if it would ignore IsDryRun or Message.
	OpenExtendedBatchMethod = &rpc.Method{ID: 841, Name: "localapi.OpenExtendedBatch", Callers: rpc.RoleLocal, Bulk: true, MaxRequestSize: OpenBatchMethod.MaxRequestSize}
	// DeletionRequest -> Stream
	OpenDeletionMethod = &rpc.Method{ID: 842, Name: "localapi.OpenDeletion", Callers: rpc.RoleLocal, Bulk: true, MaxRequestSize: OpenBatchMethod.MaxRequestSize}
)
