package endtoend

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestRenameRefusesATargetThatWasSavedSinceItsRead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	editor, colleague := cluster.Connect("peer1"), cluster.Connect("peer2")
	_, err := editor.Put(t.Context(), "/scene", strings.NewReader("base"), client.PutOptions{})
	require.NoError(t, err)
	_, base, err := editor.ReadFile(t.Context(), "/scene")
	require.NoError(t, err)
	_, err = colleague.Put(t.Context(), "/scene", strings.NewReader("colleague"), client.PutOptions{Replaces: base.VersionID})
	require.NoError(t, err)
	_, err = editor.Put(t.Context(), "/scene.tmp", strings.NewReader("edit of base"), client.PutOptions{})
	require.NoError(t, err)
	testenv.ExpectFailure(t, "rename-replaces-unread-version", testcluster.Timeout, func(ctx context.Context) error {
		if err := editor.Rename(ctx, "/scene.tmp", "/scene"); !errors.Is(err, client.ErrStale) {
			return errors.Join(fmt.Errorf("expected from Rename: %w", client.ErrStale), err)
		}
		return nil
	})
}
