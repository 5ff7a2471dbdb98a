package ring

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

func (r *replica) claimDirectory(_ context.Context, claim *ringpb.DirectoryClaim) (*ringpb.DirectoryOwner, error) {
	r.pacer.otherCount.Add(1)
	directory, err := id.IdentityFromBytes(claim.Directory)
	if err != nil {
		return nil, err
	}
	if !r.role.Load().isLeader {
		return nil, r.newNotLeaderError()
	}
	return &ringpb.DirectoryOwner{Address: r.owners.Claim(directory, claim)}, nil
}

// listChangedDirectoryOwners returns the owners of the directories whose entries batch changes.
func (r *replica) listChangedDirectoryOwners(batch *ringpb.Batch) []*ringpb.DirectoryOwner {
	var directories []id.Identity
	for _, transaction := range batch.Transactions {
		for _, change := range transaction.EntryChanges {
			if directory, err := id.IdentityFromBytes(change.Directory); err == nil {
				directories = append(directories, directory)
			}
		}
	}
	return r.owners.ListOwners(directories)
}

// checkNames completes the grants in answer that have no classes. A reader that gets classes needs the granted version to use them.
func (r *replica) checkNames(identities []id.Identity, requests []*ringpb.PartRequest, answer *ringpb.Answer) {
	for _, grant := range answer.Lease.GetParts() {
		index := int(grant.IdentityIndex)
		requests = requests[slices.IndexFunc(requests, func(request *ringpb.PartRequest) bool { return request.IdentityIndex == grant.IdentityIndex }):]
		current := id.Version(answer.Pointers[index*ringpb.PointerSize:])
		if len(grant.ClassBits) == 0 && r.nameChanges.IsUnchanged(identities[index], current, requests[0].Checks) {
			grant.UnchangedSinceIndex = requests[0].KnownIndex
		}
	}
}
