package namespace

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel looks a name up before it creates it. In a contended directory that lookup meets a new version every
// time, and would fetch one block for each level of the B-tree. The batcher has those blocks in memory, so it makes
// the linearizable read instead. See journal/save-path.md.

// absenceTimeout is how long a lookup waits for the batcher before it reads the directory itself.
const absenceTimeout = 250 * time.Millisecond

var confirmAbsenceMethod = &rpc.Method{ID: 401, Name: "namespace.ConfirmAbsence", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}

// IsContended reports whether this peer is one of several that are changing the entries of directory.
func (n *Namespace) IsContended(directory id.Identity) bool { return n.batches.isContended(directory) }

// ConfirmAbsence reports whether, at some instant during the call, the directory existed, credentials could search it
// and the name was unused. It asks the directory's batcher. False proves nothing.
func (n *Namespace) ConfirmAbsence(ctx context.Context, credentials *Credentials, entry Entry) bool {
	address := n.findBatcher(ctx, entry.Directory)
	if address == "" || address == n.Transport.Address() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
	defer cancel()
	request := &namespacepb.AbsenceRequest{
		Directory: entry.Directory[:], Name: []byte(entry.Name), Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups,
	}
	var reply namespacepb.AbsenceReply
	return n.Transport.Call(ctx, address, confirmAbsenceMethod, request, &reply) == nil && reply.IsAbsent
}

func (n *Namespace) handleAbsenceRequest(ctx context.Context, _ *rpc.Caller, request *namespacepb.AbsenceRequest) (*namespacepb.AbsenceReply, error) {
	identity, err := id.IdentityFromBytes(request.Directory)
	if err != nil {
		return nil, err
	}
	credentials := Credentials{UID: request.Uid, GID: request.Gid, Groups: request.Groups}
	var isFound bool
	err = n.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(ctx, identity)
		if err != nil {
			return err
		}
		if err := credentials.CheckDirectory(directory, AccessExecute); err != nil {
			return err
		}
		_, isFound, err = n.Tree.Versions.LookupEntry(ctx, directory.Root.Content, string(request.Name))
		isFound = isFound || directory.Root.Delegation != nil // The name may be reserved.
		return err
	})
	return &namespacepb.AbsenceReply{IsAbsent: !isFound}, err
}
