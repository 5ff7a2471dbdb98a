package launch

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Any user can give the launcher any plan. Here a mount covers parent/covered, and is the working directory.
func TestNoPlanUncoversADirectory(t *testing.T) {
	const planDescriptor, firstMount, secondMount = "3", 4, 5
	for name, test := range map[string]struct {
		sentinel, view int
		hasAlias       bool
		expectedOutput string
	}{
		"AT_FDCWD as the view":        {sentinel: firstMount, view: unix.AT_FDCWD, expectedOutput: "pumalo run: " + errMalformedPlan.Error() + "\n"},
		"AT_FDCWD as the sentinel":    {sentinel: unix.AT_FDCWD, view: firstMount, expectedOutput: "pumalo run: " + errMalformedPlan.Error() + "\n"},
		"copy of an unbindable mount": {sentinel: firstMount, view: secondMount, hasAlias: true, expectedOutput: "cover\n"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for _, directory := range []string{"parent/covered", "view", "alias"} {
				require.NoError(t, os.MkdirAll(filepath.Join(root, directory), 0o755))
			}
			require.NoError(t, os.WriteFile(root+"/parent/covered/secret", nil, 0o644))
			p := plan{Layout: Layout{MountPoint: root + "/view"}, arguments: []string{"ls", root + "/parent/covered"},
				sentinel: test.sentinel, view: test.view, connection: -1, program: -1, stackLimit: 1 << 20}
			if test.hasAlias {
				p.Aliases, p.AliasPaths, p.arguments[1] = []string{root + "/alias"}, []string{"/../parent"}, root+"/alias/covered"
			}
			require.NoError(t, os.WriteFile(root+"/plan", p.encode(), 0o600))
			planFile, openErr := os.Open(root + "/plan")
			program, programErr := os.Executable()
			require.NoError(t, errors.Join(openErr, programErr))
			defer planFile.Close()

			command := exec.Command("unshare", "--mount", "sh", "-ec", `mount -t tmpfs --make-unbindable cover parent/covered; cd parent/covered; touch cover; exec "$@"`,
				"sh", program, launcherStage, planDescriptor)
			command.Dir, command.ExtraFiles = root, []*os.File{planFile, cloneDirectory(t, root+"/view"), cloneDirectory(t, root+"/view")}
			output, _ := command.CombinedOutput()
			require.Equal(t, test.expectedOutput, string(output))
		})
	}
}

func cloneDirectory(t *testing.T, directory string) *os.File {
	descriptor, err := cloneMounts(directory)
	if err != nil {
		t.Skipf("the test needs to create mounts: %v", err)
	}
	mount := os.NewFile(uintptr(descriptor), directory)
	t.Cleanup(func() { _ = mount.Close() })
	return mount
}
