package namespace

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Before a create the kernel reads the directory's attributes twice, and looks the name up. In a contended directory each
// of those meets a new version, and would read its pointer and then fetch a block for each level of the B-tree. So the peer
// asks the batcher about its newest versions while it asks the ring which one is current. See journal/busy-directories.md.

const (
	// minBatcherDelay is the least time that a read waits for the batcher after the ring has answered.
	minBatcherDelay = 3 * time.Millisecond
	summaryTimeout  = 250 * time.Millisecond
)

var summarizeVersionsMethod = &rpc.Method{ID: 405, Name: "namespace.SummarizeVersions", Callers: rpc.RolePeer, MaxRequestSize: 1024}

// IsContended reports whether this peer is one of several that are changing the entries of directory.
func (n *Namespace) IsContended(directory id.Identity) bool { return n.batches.isContended(directory) }

// ReadContendedDirectory returns the current version of a contended directory without its entries, and whether unusedName,
// if not empty, is unused there. The node does not exist if the caller must read the directory in the ordinary way.
func (n *Namespace) ReadContendedDirectory(ctx context.Context, identity id.Identity, unusedName string) (directory tree.Node, isUnused bool) {
	if !n.IsContended(identity) || !n.Tree.NeedsLease(identity) {
		return tree.Node{}, false
	}
	address, lastSeen := n.findBatcher(ctx, identity), n.Tree.GetLastSeen(identity)
	if address == "" || address == n.Transport.Address() || !lastSeen.Exists() {
		return tree.Node{}, false
	}
	replies, startTime := make(chan []*namespacepb.VersionSummary, 1), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(n.lifetime, summaryTimeout)
		defer cancel()
		var reply namespacepb.SummaryReply
		_ = n.Transport.Call(ctx, address, summarizeVersionsMethod, &namespacepb.SummaryRequest{Directory: identity[:], Name: []byte(unusedName)}, &reply)
		replies <- reply.Versions
	}()
	pointers, _, err := n.Tree.ReadCurrent(ctx, []id.Identity{identity})
	if err != nil {
		return tree.Node{}, false
	}
	current := pointers[0]
	n.Tree.RecordSeen(identity, current.Index)
	var summaries []*namespacepb.VersionSummary
	select {
	case summaries = <-replies:
	case <-time.After(max(minBatcherDelay, time.Since(startTime))):
	}
	index := slices.IndexFunc(summaries, func(summary *namespacepb.VersionSummary) bool {
		return string(summary.Version) == string(current.Version[:])
	})
	if index < 0 {
		return tree.Node{}, false
	}
	// Other attributes take the ordinary way, so that the version that this peer saw last has the current ones.
	root, err := version.DecodeRoot(summaries[index].Root)
	if err != nil || root.Delegation != nil || !root.HasSameAttributes(lastSeen.Root) {
		return tree.Node{}, false
	}
	return tree.Node{Identity: identity, Pointer: current, Root: root}, summaries[index].IsNameUnused
}

// handleSummaryRequest describes the version that this peer is committing, the one that it saw last, and the one before.
func (n *Namespace) handleSummaryRequest(ctx context.Context, _ *rpc.Caller, request *namespacepb.SummaryRequest) (*namespacepb.SummaryReply, error) {
	identity, err := id.IdentityFromBytes(request.Directory)
	if err != nil {
		return nil, err
	}
	versions := []id.Version{n.batches.getCommittingVersion(identity)}
	if lastSeen := n.Tree.GetLastSeen(identity); lastSeen.Exists() {
		versions = append(versions, lastSeen.Pointer.Version, lastSeen.Root.Parent)
	}
	reply := new(namespacepb.SummaryReply)
	for _, summarized := range slices.Compact(versions) {
		if summarized.IsZero() {
			continue
		}
		root, err := n.Tree.Versions.LoadRoot(ctx, summarized)
		isUsed := true
		if err == nil && len(request.Name) > 0 {
			_, isUsed, err = n.Tree.Versions.LookupEntry(ctx, root.Content, string(request.Name))
		}
		if err == nil {
			attributes := *root
			attributes.Content = version.Content{}
			reply.Versions = append(reply.Versions, &namespacepb.VersionSummary{Version: summarized[:], Root: attributes.Encode(), IsNameUnused: !isUsed})
		}
	}
	return reply, nil
}
