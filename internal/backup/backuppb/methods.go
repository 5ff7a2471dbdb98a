// Package backuppb has the stored format of backups, and their methods on a peer's Unix socket.
package backuppb

import (
	"context"

	"lukechampine.com/blake3"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// The methods, which only an administrator may call. Each can be repeated.
var (
	DescribeClusterMethod = newMethod(885, "DescribeCluster") // PathRequest -> Manifest, without trees' chains
	PinTreeMethod         = newMethod(886, "PinTree")         // PathRequest -> PinnedTree
	ListMethod            = newMethod(887, "List")            // ListRequest -> ListResponse
	ReadChangesMethod     = newMethod(888, "ReadChanges")     // ChangesRequest -> ChangedDirectories
	FetchBlocksMethod     = newMethod(889, "FetchBlocks")     // ByteStrings of hashes -> ByteStrings of blocks
	PutCatalogMethod      = newMethod(890, "PutCatalog")      // PutCatalogRequest -> Empty

	OpenRestoreMethod = newMethod(891, "OpenRestore") // OpenRestoreRequest -> OpenRestoreResponse
	ReadRootsMethod   = newMethod(892, "ReadRoots")   // ByteStrings of identities -> ByteStrings of current roots
	OpenUploadMethod  = newMethod(893, "OpenUpload")  // Empty -> BlockUpload
	PutBlocksMethod   = newMethod(894, "PutBlocks")   // BlockUpload -> Empty
	CommitBatchMethod = newMethod(895, "CommitBatch") // RestoreBatch -> Empty
	FinishTreeMethod  = newMethod(896, "FinishTree")  // FinishTreeRequest -> FinishTreeResponse
)

// MaxRootsPerRequest keeps the largest root blocks within one message.
const MaxRootsPerRequest = 512

func newMethod(methodID uint16, name string) *rpc.Method {
	method := localapipb.NewBulkMethod(methodID, "backup."+name)
	method.MaxRequestSize = rpc.MaxMessageSize
	return method
}

// Connection sends requests to a peer.
type Connection interface {
	// Call applies the client's timeout, and repeats the request after a restart of the peer.
	Call(ctx context.Context, method *rpc.Method, request, response rpc.Message) error
	// CallWithoutTimeout is for a request whose duration depends on the tree's size.
	CallWithoutTimeout(ctx context.Context, method *rpc.Method, request, response rpc.Message) error
	CloseHandle(ctx context.Context, handle uint64)
}

// identityTagOffset is the start of the bytes of a restored identity that derive from the others.
const identityTagOffset = 12

// MapIdentity returns the identity that the restore gives to source. It is the same in every snapshot, so that a file keeps
// its history and today's permissions apply to its past, and it is the same in a resumed run.
func (s *RestoreSession) MapIdentity(source []byte) (mapped id.Identity) {
	copy(mapped[:], s.hashWithSalt(source))
	copy(mapped[identityTagOffset:], s.hashWithSalt(mapped[:identityTagOffset]))
	return mapped
}

// IsRestored reports whether identity is a result of MapIdentity.
func (s *RestoreSession) IsRestored(identity id.Identity) bool {
	return [4]byte(s.hashWithSalt(identity[:identityTagOffset])) == [4]byte(identity[identityTagOffset:])
}

func (s *RestoreSession) hashWithSalt(data []byte) []byte {
	hash := blake3.Sum256(append(append(make([]byte, 0, 64), s.Salt...), data...))
	return hash[:]
}
