package tree

import (
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// ReadSet is the pointers on which a result depends. A later Read that resumes it may reuse that result without
// loading the nodes, because the pointers are confirmed with the rest of its reads. It is immutable.
type ReadSet struct {
	identities    []id.Identity
	pointers      []pointer.Pointer
	mismatchCount uint64
}

// CopyReadSet returns what the first run of a Read has used so far, and nil for any other snapshot.
func (s *Snapshot) CopyReadSet() *ReadSet {
	if s.mode != modeOptimistic {
		return nil
	}
	return &ReadSet{slices.Clone(s.identities), slices.Clone(s.pointers), s.mismatchCount}
}

// ResumeReadSet makes reads the start of an unused snapshot's read set, and reports whether it did. It declines
// once any confirmation has failed since reads began, so an outdated set costs one repeated run at most.
func (s *Snapshot) ResumeReadSet(reads *ReadSet) bool {
	if s.mode != modeOptimistic || len(s.identities) > 0 || reads.mismatchCount != s.mismatchCount {
		return false
	}
	for position, identity := range reads.identities {
		s.addRead(identity, reads.pointers[position])
	}
	return true
}
