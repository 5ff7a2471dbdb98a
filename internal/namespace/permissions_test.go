package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// Each user is a member of the group of any file that it owns, as GrantsWiderAccess assumes.
func TestWiderAccessIsReportedWheneverAUserGainsAccess(t *testing.T) {
	var roots []*version.Root
	for _, mode := range []uint32{0o600, 0o640, 0o604, 0o644} {
		for uid := range uint32(3) {
			for gid := range uint32(2) {
				roots = append(roots, &version.Root{Kind: version.KindFile, Mode: mode, UID: uid, GID: 10 + gid})
			}
		}
	}
	for _, root := range roots {
		require.False(t, namespace.GrantsWiderAccess(root, root, namespace.AccessRead), "%+v", root)
		for _, limit := range roots {
			for uid := range uint32(4) {
				for _, groups := range [][]uint32{nil, {10}, {11}, {10, 11}} {
					user := &namespace.Credentials{UID: uid, GID: 99, Groups: groups}
					if uid == root.UID {
						user.GID = root.GID
					}
					if user.CheckAccess(root, namespace.AccessRead) == nil && user.CheckAccess(limit, namespace.AccessRead) != nil {
						require.True(t, namespace.GrantsWiderAccess(root, limit, namespace.AccessRead),
							"%+v reads %+v, and not %+v", user, root, limit)
					}
				}
			}
		}
	}
}
