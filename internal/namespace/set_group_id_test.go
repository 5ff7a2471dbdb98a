package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestSetGroupIDWithoutGroupExecute(t *testing.T) {
	const uid, ownGID, foreignGID = 1000, 1000, 2000
	credentials := NewCredentials(uid, ownGID, nil)
	directory := tree.Node{Root: &version.Root{Kind: version.KindDirectory, Mode: 0o2777, GID: foreignGID}}
	for requested, expected := range map[uint32]uint32{0o2740: 0o2740, 0o2750: 0o750} {
		file := &version.Root{Kind: version.KindFile, Mode: requested}
		credentials.InitializeOwnership(file, directory, 0)
		require.Equal(t, expected, file.Mode)
		require.NoError(t, Attributes{GID: new(uint32(ownGID))}.Apply(credentials, file))
		require.Equal(t, requested&^modeSetGID, file.Mode)
	}
}
