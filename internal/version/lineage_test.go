package version

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

func TestLineagePassesOnAndYieldsToOtherAttributes(t *testing.T) {
	xattrs := []Xattr{{"user.status", []byte("draft")}}
	first, second, third := &Root{Identity: id.NewIdentity(), Xattrs: xattrs}, &Root{Xattrs: xattrs}, &Root{Xattrs: xattrs}
	second.InheritLineage(first)
	third.InheritLineage(&Root{Identity: id.NewIdentity()})
	third.InheritLineage(second)
	lineage, isInherited := third.GetLineage()
	require.True(t, isInherited)
	require.Equal(t, first.Identity, lineage)
	require.True(t, third.HasSameAttributes(first))

	full := &Root{Xattrs: []Xattr{{"user.a", make([]byte, MaxXattrBytes-len("user.a"))}}}
	full.InheritLineage(first)
	require.Len(t, full.Xattrs, 1)
	require.Equal(t, "user.a", full.Xattrs[0].Name)
}
