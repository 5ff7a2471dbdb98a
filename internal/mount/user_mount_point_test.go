package mount

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestUserMountPointIsNeverWritable(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "studio")
	require.NoError(t, os.Mkdir(directory, 0))
	// This keeps the mount point from being moved aside, as a parent without write permission does.
	require.NoError(t, os.WriteFile(filepath.Join(parent, ".studio.mounting"), nil, 0o600))
	testenv.ExpectFailure(t, "user-mount-point-is-briefly-writable", time.Minute, func(context.Context) error {
		return mountAsUser(directory, func(string) error {
			info, err := os.Stat(directory)
			if err == nil && info.Mode().Perm() != 0 {
				return fmt.Errorf("the mount point has mode %o while the helper runs, expected 0", info.Mode().Perm())
			}
			return err
		})
	})
}
