package namespace

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Writers of a contended directory send their operations to its owner (owner.go). Each
// such operation has a request ID that the ring records with its outcome, refusals included. So when the owner
// is slow or dead the origin can attempt the operation itself, and it still takes effect at most once.

const (
	// forwardTimeout is how long an origin waits for a silent owner before it attempts the operation itself.
	forwardTimeout = time.Second
	// maxTimeoutDoublings limits its growth when the operation returns to the owner.
	maxTimeoutDoublings = 2
)

var applyOperationMethod = &rpc.Method{ID: 400, Name: "namespace.ApplyOperation", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}

// applyFencedOperationMethod carries an operation that has a lock session. An owner that would ignore that field does
// not have the method.
var applyFencedOperationMethod = &rpc.Method{ID: 403, Name: "namespace.ApplyFencedOperation", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}

// requestReference is a message that can name a forwarded operation.
type requestReference interface {
	GetRequestSession() []byte
	GetRequestSequence() uint64
}

func getRequestID(message requestReference) (requestID pointer.RequestID, hasID bool) {
	if len(message.GetRequestSession()) != len(requestID.Session) {
		return requestID, false
	}
	return pointer.RequestID{Session: [16]byte(message.GetRequestSession()), Sequence: message.GetRequestSequence()}, true
}

// forward has the directory's owner commit pending. If that fails it attempts the operation on this peer, and
// returns to the owner after conflicts: origins that all kept trying would starve it and each other.
func (n *Namespace) forward(ctx context.Context, pending pendingOperation) operationResult {
	operation, upload, lockSession := pending.operation, pending.upload, pending.lockSession
	directory := id.Identity(operation.Directory)
	if upload != nil {
		if err := upload.Wait(ctx); err != nil {
			return operationResult{err: err}
		}
	}
	requestID, release := n.Tree.Ring.NewRequestID()
	defer release()
	operation.RequestSession, operation.RequestSequence = requestID.Session[:], requestID.Sequence
	if lockSession != nil {
		name, revision := lockSession.GetReference()
		operation.LockSession, operation.LockSessionRevision = name, uint64(revision)
	}

	var silentAddress string // of an owner that may have received the operation
	for round := 0; ; round++ {
		address, hasFailed := n.findOwner(ctx, directory), false
		if pending.yieldsToOwner = address == n.Transport.Address(); pending.yieldsToOwner {
			n.observeOrigin(directory, n.host)
		} else if address != "" && !lockSession.IsLost() {
			result, err := n.callOwner(ctx, address, forwardTimeout<<min(round, maxTimeoutDoublings), operation, upload)
			if err == nil {
				if errors.Is(result.err, filelock.ErrSessionLost) {
					lockSession.MarkLost()
				}
				return result
			}
			if wasUndelivered := errors.Is(err, rpc.ErrTransport) && errkind.Of(err) == errkind.Unavailable; !wasUndelivered && errkind.Of(err) != errkind.NoSpace {
				silentAddress = address
			}
			n.failedOwners.Set(directory, peerObservation{peer: address, time: time.Now()})
			if successor := n.claimDirectory(ctx, directory); successor != "" && successor != address && ctx.Err() == nil {
				continue
			}
			hasFailed = true
		}
		operation.Epoch = uint32(n.Tree.Ring.GetEpoch())
		pending.mayForward = hasFailed || n.hasOtherOwner(directory)
		result := n.submit(ctx, pending)
		if errors.Is(result.err, pointer.ErrEpochExpired) && ctx.Err() == nil { // That is no outage: the next round takes the new epoch.
			continue
		}
		if errors.Is(result.err, errContended) {
			if n.failedOwners.Invalidate(directory); hasFailed { // Hundreds of origins may be competing until the leader names another owner.
				goroutine.Sleep(ctx, claimInterval)
			}
			if result.err = tree.WaitBeforeRetry(ctx, contendedAttemptCount*(round+1)); result.err == nil {
				continue
			}
		}
		if !result.isSettled && silentAddress != "" {
			// execute would wait too, but with a new request ID.
			if result.err = n.Tree.WaitThroughOutage(ctx, result.err); result.err == nil {
				continue
			}
			lockSession.RecordUnknownOutcome() // The renewal tells the ring that the request ID is released.
			result.err = errkind.OutcomeUnknown.Errorf("the directory's owner at %s did not answer: %w", silentAddress, result.err)
		}
		return result
	}
}

// callOwner returns a settled result, or the error of the call. The blocks of upload are durable.
func (n *Namespace) callOwner(ctx context.Context, address string, timeout time.Duration, operation *namespacepb.Operation, upload storage.Upload) (operationResult, error) {
	operation.Epoch = uint32(n.Tree.Ring.GetEpoch())
	if upload != nil {
		operation.Epoch = uint32(upload.GetEpoch())
	}
	defer func() { operation.KnownNodes, operation.StoredRoots = nil, nil }() // An attempt on this peer has another epoch.
	if rootUpload := n.addPrediction(ctx, operation); rootUpload != nil {
		defer rootUpload.Close()
	}
	keptRoots := n.keepStoredRoots(operation)
	ctx, cancel := n.watchOwner(ctx, address, timeout, operation)
	defer cancel()
	method := applyOperationMethod
	if operation.LockSession != "" {
		method = applyFencedOperationMethod
	}
	var reply namespacepb.OperationReply
	if err := n.Transport.Call(ctx, address, method, operation, &reply); err != nil {
		return operationResult{}, err
	}
	n.batches.markContended(id.Identity(operation.Directory))
	if reply.NeedsStoredRoots {
		n.busyOwners.Set(id.Identity(operation.Directory), peerObservation{peer: address, time: time.Now()})
	}
	n.offerToReplace(id.Identity(operation.Directory), address, &reply)
	if root := keptRoots[string(reply.Node.GetStoredVersion())]; root != nil {
		reply.Node.Root = root.Encode()
	}
	result := n.decodeReply(&reply)
	n.observeForwardedCommit(operation, result.Outcome)
	if result.err == nil {
		n.rememberNode(result.Node, reply.Node) // The save that follows a create then needs neither a pointer read nor a fetch.
		n.rememberEntry(operation, result.Node, reply.DirectoryVersion)
	}
	return result, nil
}

// rememberEntry records that the name of operation leads to file in directoryVersion, unless that is empty.
func (n *Namespace) rememberEntry(operation *namespacepb.Operation, file tree.Node, directoryVersion []byte) {
	if len(directoryVersion) == len(id.Version{}) && file.Exists() && !file.IsDirectory() {
		entry := version.Entry{Name: string(operation.Name), Identity: file.Identity, Kind: file.Root.Kind}
		n.Tree.RememberEntry(id.Identity(operation.Directory), id.Version(directoryVersion), file.Pointer.Index, entry)
	}
}

// observeForwardedCommit keeps the last known tree from being older than an operation that the owner committed.
func (n *Namespace) observeForwardedCommit(operation *namespacepb.Operation, outcome Outcome) {
	index := max(outcome.Node.Pointer.Index, outcome.Target.Pointer.Index)
	n.Tree.Ring.ObserveCommit(index)
	sourceDirectory, _ := id.IdentityFromBytes(operation.SourceDirectory) // zero unless it is a rename
	for _, identity := range []id.Identity{id.Identity(operation.Directory), sourceDirectory, outcome.Node.Identity, outcome.Target.Identity} {
		if !identity.IsZero() {
			n.Tree.RecordSeen(identity, index)
		}
	}
}

func (n *Namespace) handleForwardedOperation(ctx context.Context, caller *rpc.Caller, operation *namespacepb.Operation) (*namespacepb.OperationReply, error) {
	directory, err := id.IdentityFromBytes(operation.Directory)
	if err != nil {
		return nil, err
	}
	requestID, hasID := getRequestID(operation)
	if !hasID {
		return nil, errkind.Invalid.Errorf("forwarded operation has no request ID")
	}
	n.forwardedRequests.Store(requestID, nil)
	defer n.forwardedRequests.Delete(requestID)
	n.observeOrigin(directory, caller.Name)
	defer n.Tree.Versions.EvictRoots(n.refreshHints(ctx, operation))
	pending := pendingOperation{operation: operation}
	if operation.LockSession != "" {
		pending.lockSession = filelock.NewRemoteSession(n.Tree.Ring, operation.LockSession, id.CommitIndex(operation.LockSessionRevision))
	}
	startTime := time.Now()
	result := n.submit(ctx, pending)
	if !result.isSettled && errkind.Of(result.err) == errkind.NoSpace {
		return nil, errkind.NoSpace.Errorf("the batch was not committed: %v", result.err)
	} else if !result.isSettled {
		return nil, errkind.OutcomeUnknown.Errorf("the batch failed: %v", result.err) // The cause must not pass for a transport error.
	}
	if time.Since(startTime) > renewalInterval { // After a long wait the directory is still contended.
		n.observeOrigin(directory, caller.Name)
	}
	reply := &namespacepb.OperationReply{IsContended: n.batches.isContended(directory), NeedsStoredRoots: result.batchSize >= largeBatchSize}
	reply.StolenShare, reply.RingLatencyNanoseconds = n.GetStolenShare(), int64(n.claimLatencies.getMedian())
	if result.err != nil {
		reply.ErrorKind, reply.ErrorText = uint32(errkind.Of(result.err)), result.err.Error()
	} else {
		reply.Node, reply.Target = encodeResult(result.Node, operation), encodeNode(result.Target)
		if !result.entryVersion.IsZero() {
			reply.DirectoryVersion = result.entryVersion[:]
		}
	}
	return reply, nil
}

func (n *Namespace) decodeReply(reply *namespacepb.OperationReply) operationResult {
	result := operationResult{isSettled: true}
	if reply.ErrorKind != 0 {
		result.err = errkind.Kind(reply.ErrorKind).Errorf("%s", reply.ErrorText)
		return result
	}
	var nodeErr, targetErr error
	result.Node, nodeErr = decodeNode(reply.Node)
	result.Target, targetErr = decodeNode(reply.Target)
	if err := errors.Join(nodeErr, targetErr); err != nil {
		result.err = errkind.OutcomeUnknown.Errorf("decode the owner's reply: %w", err)
	}
	return result
}

func encodeNode(node tree.Node) *namespacepb.Node {
	if node.Identity.IsZero() {
		return nil
	}
	encoded := &namespacepb.Node{Identity: node.Identity[:], CommitIndex: uint64(node.Pointer.Index), CommitUnixNano: node.Pointer.UnixNano}
	if node.Exists() {
		encoded.Root = node.Root.Encode()
	}
	return encoded
}

func decodeNode(encoded *namespacepb.Node) (node tree.Node, err error) {
	if encoded == nil {
		return node, nil
	}
	if node.Identity, err = id.IdentityFromBytes(encoded.Identity); err != nil {
		return node, err
	}
	node.Pointer = pointer.Pointer{Index: id.CommitIndex(encoded.CommitIndex), UnixNano: encoded.CommitUnixNano}
	if len(encoded.Root) > 0 { // A deletion has only its commit.
		node.Pointer.Version = id.Version(id.HashBlock(encoded.Root))
		node.Root, err = version.DecodeRoot(encoded.Root)
	}
	return node, err
}

// finishDuplicates finishes the operations that another attempt settled, and returns the others.
func finishDuplicates(batch []*pendingOperation, duplicate *pointer.DuplicateError) []*pendingOperation {
	return slices.DeleteFunc(batch, func(pending *pendingOperation) bool {
		requestID, hasID := getRequestID(pending.operation)
		settlement, isSettled := duplicate.Settlements[requestID]
		if !hasID || !isSettled {
			return false
		}
		if settlement.Outcome != errkind.None {
			pending.finish(operationResult{isSettled: true, err: settlement.Outcome})
		} else {
			pending.finish(operationResult{isSettled: true, settledIndex: settlement.Commit.Index})
		}
		return true
	})
}

// recoverOutcome reads from history the outcome of an operation that committed at index.
func (n *Namespace) recoverOutcome(ctx context.Context, operation *namespacepb.Operation, index id.CommitIndex) (outcome Outcome, err error) {
	before, after := n.Tree.At(index-1), n.Tree.At(index)
	if outcome.Target, err = lookupAt(ctx, before, operation.Directory, operation.Name); err != nil {
		return outcome, err
	}
	if outcome.Target.Exists() {
		if outcome.Target, err = after.Load(ctx, outcome.Target.Identity); err != nil {
			return outcome, err
		}
	}
	if operation.Kind == namespacepb.Operation_KIND_CREATE {
		root, err := version.DecodeRoot(operation.NewRoot)
		if err != nil {
			return outcome, err
		}
		if outcome.Node, err = after.Load(ctx, root.Identity); err == nil && !outcome.Node.Exists() {
			outcome.Node.Root = root // A later operation of the same batch deleted it.
		}
		return outcome, err
	}
	outcome.Node, err = lookupAt(ctx, after, operation.Directory, operation.Name)
	return outcome, err
}

func lookupAt(ctx context.Context, snapshot *tree.Snapshot, directoryField, name []byte) (tree.Node, error) {
	directory, err := snapshot.Load(ctx, id.Identity(directoryField))
	if err != nil {
		return tree.Node{}, err
	}
	return snapshot.Lookup(ctx, directory, string(name))
}
