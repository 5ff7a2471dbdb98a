package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestDurationCountsFromThePresent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		writer := cluster.Namespaces[0]
		var indexes []id.CommitIndex
		for _, name := range []string{"60s", "40s", "20s"} {
			node, err := writer.Create(t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: name}, namespace.NewNode{Kind: version.KindFile})
			require.NoError(t, err)
			indexes = append(indexes, node.Pointer.Index)
			time.Sleep(20 * time.Second)
		}
		resolveWithSkew := func(when string, skew time.Duration) id.CommitIndex {
			skewed := &History{tree: &tree.Tree{Config: tree.Config{Ring: writer.Tree.Ring, Now: func() time.Time { return time.Now().Add(skew) }}}}
			index, err := skewed.ResolveWhen(t.Context(), when)
			require.NoError(t, err)
			return index
		}
		for _, skew := range []time.Duration{0, -day, day} {
			require.Equal(t, indexes[0], resolveWithSkew("43s", skew), "skew %s", skew)
			require.Equal(t, indexes[1], resolveWithSkew("37s", skew), "skew %s", skew)
		}

		cluster.Ring.Members[0].Kill()
		cluster.Ring.Members[1].Kill()
		time.Sleep(20 * time.Second)
		require.Equal(t, indexes[1], resolveWithSkew("50s", 0))
	})
}
