package localapi_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
)

func TestUnreadableFileIsNeverDeletedAndStopsTheDeletionsOfAnExport(t *testing.T) {
	ctx, cluster, local := t.Context(), startCluster(t), t.TempDir()
	owner, other := cluster.connect(0, ana), cluster.connect(1, ben)
	require.NoError(t, owner.Mkdir(ctx, "/shot", 0o777))
	putText(t, owner, "/shot/private", "secret", client.PutOptions{Mode: 0o600})
	require.NoError(t, os.WriteFile(local+"/extra", nil, 0o644))

	_, err := other.Export(ctx, "/shot", local, client.TransferOptions{Delete: true})
	require.ErrorContains(t, err, "nothing was deleted")
	require.FileExists(t, local+"/extra")

	_, err = other.Import(ctx, local, "/shot", client.TransferOptions{Delete: true, Base: "now"})
	require.ErrorIs(t, err, client.ErrIncomplete)
	require.Equal(t, []string{"extra", "private"}, listEntryNames(t, owner, "/shot"))
}
