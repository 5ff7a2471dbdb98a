package state

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/errkind"
)

// markDamage returns err as errkind.Corrupt if it proves that a file of the database is wrong or missing.
func markDamage(err error) error {
	// Pebble has no sentinel for a table of the wrong size, or for a changed name in its OPTIONS file.
	isMismatch := strings.Contains(err.Error(), "object size mismatch") || strings.Contains(err.Error(), "name from file")
	isMissing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
	if pebble.IsCorruptionError(err) || isMismatch || isMissing {
		return errkind.Corrupt.Errorf("%w", err)
	}
	return err
}
