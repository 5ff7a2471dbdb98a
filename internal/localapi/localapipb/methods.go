// Package localapipb is the protocol of a peer's Unix socket: its messages and methods. Both package client and
// package localapi import it, so that a client program does not link the peer.
//
// Method IDs: files 700-749, status and settings 750-799, history and transfers 800-849, garbage collection,
// checking, checkouts, quotas and purge 850-869, node administration 870-899.
package localapipb

import (
	"errors"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// MaxChunkSize limits the file bytes in one request or response.
const MaxChunkSize = 1 << 20

// NewMethod describes a method whose requests are at most 64 KiB and whose responses are small.
func NewMethod(methodID uint16, name string) *rpc.Method {
	return &rpc.Method{ID: methodID, Name: "localapi." + name, Callers: rpc.RoleLocal}
}

// NewBulkMethod describes a method with large messages. A request may carry MaxChunkSize bytes and 64 KiB besides.
func NewBulkMethod(methodID uint16, name string) *rpc.Method {
	method := NewMethod(methodID, name)
	method.Bulk, method.MaxRequestSize = true, MaxChunkSize+64<<10
	return method
}

// The methods on files and directories.
var (
	StatMethod       = NewMethod(700, "Stat")       // Target -> FileInfo
	ListMethod       = NewBulkMethod(701, "List")   // ListRequest -> ListResponse
	OpenMethod       = NewBulkMethod(702, "Open")   // OpenRequest -> OpenResponse
	ReadMethod       = NewBulkMethod(703, "Read")   // ReadRequest -> ReadResponse
	CloseMethod      = NewMethod(704, "Close")      // CloseRequest -> Empty, for any kind of handle
	OpenUploadMethod = NewMethod(705, "OpenUpload") // Destination -> OpenUploadResponse
	WriteMethod      = NewBulkMethod(706, "Write")  // WriteRequest -> Empty
	PutMethod        = NewBulkMethod(707, "Put")    // PutRequest -> FileInfo
	MkdirMethod      = NewMethod(708, "Mkdir")      // MkdirRequest -> Empty
	RenameMethod     = NewMethod(709, "Rename")     // RenameRequest -> LastRead, of the moved file
	RemoveMethod     = NewMethod(710, "Remove")     // RemoveRequest -> RemoveResponse
	LocateMethod     = NewBulkMethod(711, "Locate") // BlockPageRequest -> LocateResponse
	WarmMethod       = NewMethod(712, "Warm")       // BlockPageRequest -> WarmResponse
)

// The methods on refused saves, settings, activity and pinned mounts.
var (
	ListConflictsMethod   = NewBulkMethod(730, "ListConflicts")   // Target -> ConflictList
	GetSaveRulesMethod    = NewMethod(731, "GetSaveRules")        // Empty -> SaveRules
	SetSaveRulesMethod    = NewMethod(732, "SetSaveRules")        // SaveRules -> Empty
	MeasureActivityMethod = NewBulkMethod(733, "MeasureActivity") // ActivityRequest -> Activity
	MountPinnedMethod     = NewMethod(734, "MountPinned")         // MountPinnedRequest -> MountPinnedResponse
	UnmountPinnedMethod   = NewMethod(735, "UnmountPinned")       // UnmountPinnedRequest -> Empty
)

const closedHandleText = "is not open: it was closed, or the connection to the peer was lost"

// NewClosedHandleError answers a request whose handle the connection does not have.
func NewClosedHandleError(handle uint64) error {
	return errkind.Unavailable.Errorf("handle %d %s", handle, closedHandleText)
}

// IsClosedHandleError reports whether a peer has answered with NewClosedHandleError. Only the kind and the text are transmitted.
func IsClosedHandleError(err error) bool {
	return errors.Is(err, errkind.Unavailable) && strings.HasSuffix(err.Error(), closedHandleText)
}
