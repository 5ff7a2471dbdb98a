package history

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

const userID = 4321

func TestPermissionsApplyToHistoryAndTransfers(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	runAsUser := func(arguments ...string) testcluster.Result {
		command := exec.CommandContext(t.Context(), string(cluster.Program), append(arguments, "--socket", cluster.GetNode("peer1").Socket)...)
		var stdout, stderr strings.Builder
		command.Dir, command.Stdout, command.Stderr = "/", &stdout, &stderr
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		err := command.Run()
		require.NotNil(t, command.ProcessState, err)
		return testcluster.Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
	}
	peer := cluster.Connect("peer1")
	source := writeFiles(t, testcluster.MakeDirectory(t), map[string]string{"private/inner/hidden": "1", "open/secret": "2", "open/tool": "3", "sticky/file": "4", "public": "5"})
	require.NoError(t, errors.Join(os.Chmod(source+"/private", 0o700), os.Chmod(source+"/open", 0o777), os.Chmod(source+"/open/secret", 0o600),
		os.Chmod(source+"/open/tool", 0o755|os.ModeSetuid), os.Chmod(source+"/sticky", 0o777|os.ModeSticky)))
	imported, err := peer.Import(t.Context(), source, "/show", client.TransferOptions{})
	require.NoError(t, err)
	when := formatIndex(imported.CommitIndex)
	require.NoError(t, errors.Join(peer.Remove(t.Context(), "/show/open/secret"), peer.Remove(t.Context(), "/show/open/tool"), peer.Remove(t.Context(), "/show/private/inner/hidden")))
	saveFile(t, peer, "/show/public", "changed")

	requireFailure(t, runAsUser("log", "/show/private/inner/hidden"), 1, "permission denied")
	require.Equal(t, "removed    /show/open/secret\nremoved    /show/open/tool\nunreadable /show/private/\nchanged    /show/public\n", runAsUser("diff", "/show", "--from", when).Stdout)
	require.NoError(t, errors.Join(peer.Rename(t.Context(), "/show/private/inner", "/show/inner"), peer.Rename(t.Context(), "/show/open", "/show/renamed")))
	requireFailure(t, runAsUser("log", "/show/inner/hidden"), 5, "no such file")
	require.NotContains(t, runAsUser("diff", "/show/inner", "--from", when).Stdout, "hidden")
	require.Contains(t, runAsUser("log", "/show/renamed/tool").Stdout, when)

	requireFailure(t, runAsUser("restore", "/show/renamed/secret", "--at", when), 1, "permission denied")
	requireFailure(t, runAsUser("restore", "/show/public", "--at", when), 1, "permission denied")
	require.Zero(t, runAsUser("restore", "/show/renamed/tool", "--at", when).ExitCode)
	tool, err := peer.Stat(t.Context(), "/show/renamed/tool")
	require.NoError(t, err)
	require.Equal(t, []uint32{userID, userID, 0o755}, []uint32{tool.UID, tool.GID, uint32(tool.Mode)})

	local := testcluster.MakeDirectory(t)
	require.NoError(t, os.Chown(local, userID, userID))
	requireFailure(t, runAsUser("export", "/show", local, "--at", when), 1, "entries left out: 2")
	require.NoFileExists(t, local+"/open/secret")
	require.NoDirExists(t, local+"/private")
	require.FileExists(t, local+"/public")

	writeFiles(t, local, map[string]string{"sticky/file": "replacement"})
	requireFailure(t, runAsUser("publish", local+"/sticky", "/show/sticky"), 1, "not permitted")
	requireFailure(t, runAsUser("import", local, "/show/copy"), 1, "permission denied")
	require.NoError(t, os.Chmod(source, 0o555))
	requireFailure(t, runAsUser("import", source, "/copy"), 1, "entries left out: 2")
	require.Equal(t, "tool\n", runAsUser("ls", "/copy/open").Stdout)

	runJSON[any](t, cluster, "snapshot", "create", "review")
	requireFailure(t, runAsUser("snapshot", "delete", "review"), 1, "only root and its creator")
}
