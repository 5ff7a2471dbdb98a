package mount

import (
	"slices"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// verifiedHints records that a user may use hints for as long as their parents have the versions in reads.
type verifiedHints struct {
	hints       []hint
	credentials *namespace.Credentials
	reads       *tree.ReadSet
}

// verifiedHintsCache is indexed by the node ID of the directory that the hints lead to.
type verifiedHintsCache [1024]atomic.Pointer[verifiedHints]

// findWrongHintCached is findWrongHint at the start of a snapshot. It loads no node if the result is known.
func (r *request) findWrongHintCached(snapshot *tree.Snapshot, credentials *namespace.Credentials, hints []hint) (*inode, error) {
	if len(hints) == 0 {
		return nil, nil
	}
	slot := &r.fs.verifiedHints[r.inode.nodeID%uint64(len(r.fs.verifiedHints))]
	if known := slot.Load(); known != nil && known.matches(credentials, hints) && snapshot.ResumeReadSet(known.reads) {
		return nil, nil
	}
	wrong, err := r.findWrongHint(snapshot, credentials, hints)
	if reads := snapshot.CopyReadSet(); err == nil && wrong == nil && reads != nil {
		slot.Store(&verifiedHints{slices.Clone(hints), credentials, reads})
	}
	return wrong, err
}

func (v *verifiedHints) matches(credentials *namespace.Credentials, hints []hint) bool {
	known := v.credentials
	return known.UID == credentials.UID && known.GID == credentials.GID && slices.Equal(known.Groups, credentials.Groups) && slices.Equal(v.hints, hints)
}
