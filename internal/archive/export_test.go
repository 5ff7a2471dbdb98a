package archive

import (
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/id"
)

// GetLocalFragments returns this peer's fragments of a block.
func (s *Service) GetLocalFragments(hash id.Hash) []fragment.Fragment {
	fragments, _ := s.peer.fragments.Get(hash)
	return fragments
}

// IsCoordinator reports whether this peer takes the censuses.
func (s *Service) IsCoordinator() bool { return s.coordinator.isLeading.Load() }

// GetLocalBytes returns the size of this peer's fragment files.
func (s *Service) GetLocalBytes() int64 { return s.peer.fragments.GetDiskBytes() }

// RemoveMethod lets a test act as an encoder.
var RemoveMethod = removeMethod
