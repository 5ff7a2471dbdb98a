package namespace

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/version"
)

func TestWriteOfANonMemberClearsSetGroupID(t *testing.T) {
	for groupID, expected := range map[uint32]uint32{7: 0o2666, 8: 0o666} {
		root := &version.Root{Mode: 0o2666, GID: 7}
		(&Credentials{UID: 1, GID: groupID}).RevokeSetID(root)
		assert.Equal(t, expected, root.Mode)
	}
}

// EnableSymlinkProtection acts as fs.protected_symlinks=1 until the test ends, which must not be parallel.
func EnableSymlinkProtection(t *testing.T) {
	previous := protectsSymlinks
	protectsSymlinks = func() bool { return true }
	t.Cleanup(func() { protectsSymlinks = previous })
}
