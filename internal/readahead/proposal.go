package readahead

import (
	"github.com/pumalo/pumalo/internal/version"
)

// proposal is a range that a task will probably read after bytesAhead other bytes.
type proposal struct {
	file    *file
	content version.Content
	Range
	bytesAhead, chargedBytes int64
}

// proposeRange appends a proposal, and charges it except for the bytes that are being read.
func (t *task) proposeRange(proposals []proposal, f *file, proposed Range, bytesAhead int64, requested Range) []proposal {
	chargedBytes := f.unread.addRange(proposed)
	chargedBytes -= f.unread.removeRange(requested)
	t.adjustCharge(&f.dataCharge, chargedBytes)
	return append(proposals, proposal{f, f.node.Root.Content, proposed, bytesAhead, chargedBytes})
}

// sendProposals is called without the task's lock. t may be nil if there are no proposals.
func (t *task) sendProposals(proposals []proposal) {
	var local []proposal
	for _, next := range proposals {
		if t.source.PrefetchRange(t.lifetime, next.content, next.Offset, next.Length, next.bytesAhead) && next.chargedBytes > 0 {
			local = append(local, next)
		} else {
			t.metrics.predictedBytes.Add(float64(next.chargedBytes))
		}
	}
	if len(local) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, next := range local {
		t.refundLocal(next.file, next.Range)
	}
	t.resumeIfRefunded()
}

// refundLocal cancels the charge for a range that this peer has already. The kernel may have it too, and then sends no read.
// Until the task reaches the file, the range still counts toward the distance of later ones.
func (t *task) refundLocal(f *file, local Range) {
	if t.files[f.identity] != f { // The task has forgotten it, and it stays charged.
		return
	}
	byteCount := f.unread.removeRange(local)
	if local.Offset > 0 && f.hasListedTiles && !f.isProposedWhole {
		t.proposedTileBytes -= byteCount
	}
	if f.hasLocalRanges = true; f.isFound {
		t.refundCharge(&f.dataCharge, byteCount, byteCount)
	} else {
		t.refundCharge(&f.dataCharge, byteCount, 0)
		f.localBytes, t.localBytes = f.localBytes+byteCount, t.localBytes+byteCount
	}
}

// passLocalRanges records that the local ranges of f are no longer ahead of the task.
func (t *task) passLocalRanges(f *file) {
	f.localBytes, t.localBytes, t.refundedBytes = 0, t.localBytes-f.localBytes, t.refundedBytes+f.localBytes
}
