package health

import "fmt"

// ArchiveState tells whether new blocks are archived, or why not.
type ArchiveState string

// The states of the archive.
const (
	ArchiveStarting    ArchiveState = "starting"
	ArchiveActive      ArchiveState = "active"
	ArchiveTooSmall    ArchiveState = "too_small"
	ArchiveTooFull     ArchiveState = "too_full"
	ArchivePeersAbsent ArchiveState = "peers_absent"
)

// Archive describes the erasure-coded fragments of the blocks.
type Archive struct {
	State ArchiveState `json:"state"`
	// Any RequiredFragmentCount of a data block's FragmentCount fragments reconstruct it. Both are zero until the cluster
	// has been large enough.
	FragmentCount         int   `json:"fragment_count"`
	RequiredFragmentCount int   `json:"required_fragment_count"`
	FragmentBytes         int64 `json:"fragment_bytes"` // in addition to Storage.UsedBytes
}

// Describe returns the state as a phrase.
func (a Archive) Describe() string {
	switch a.State {
	case ArchiveActive:
		return fmt.Sprintf("any %d of %d fragments restore a block", a.RequiredFragmentCount, a.FragmentCount)
	case ArchiveTooSmall:
		return "the cluster is too small, and needs peers on 6 machines"
	case ArchiveTooFull:
		return "the peers are too full"
	case ArchivePeersAbsent:
		return "waiting for absent peers"
	}
	return string(a.State)
}
