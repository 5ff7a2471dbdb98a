package version

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
)

// GetBlock returns the bytes of any block, which must not be modified.
func (s *Store) GetBlock(ctx context.Context, hash id.Hash) ([]byte, error) {
	return s.getter.Get(ctx, hash)
}
