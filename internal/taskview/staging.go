package taskview

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/pumalo/pumalo/internal/mount"
)

// Only root can create a detached mount. Another peer mounts a view on a staging directory until its one task has
// copied that mount, and the view ends with the task.

const stagingInfix = ".staging-"

func createStagingDirectory(socketPath string) (string, error) {
	parent, err := filepath.EvalSymlinks(filepath.Dir(socketPath))
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, filepath.Base(socketPath)+stagingInfix)
}

func removeStagingDirectory(directory string) {
	_ = errors.Join(mount.Detach(directory), os.Remove(directory)) // The peer's next start tries again.
}

// removeStagingDirectories removes what a killed peer has left.
func removeStagingDirectories(socketPath string) {
	entries, _ := os.ReadDir(filepath.Dir(socketPath))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(socketPath)+stagingInfix) {
			removeStagingDirectory(filepath.Join(filepath.Dir(socketPath), entry.Name()))
		}
	}
}
