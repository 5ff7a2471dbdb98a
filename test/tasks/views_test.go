package tasks

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestNextTaskKeepsWhatHasNotChanged(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot $A/library; echo old >$A/shot/scene; echo asset >$A/library/asset`)
	sh.AssertOutput(`pumalo run -- sh -c 'cat $A/shot/scene $A/library/asset; ls $A/library/missing 2>/dev/null; true'; echo new >$B/shot/scene`, "old\nasset")
	task := startTask(t, sh, ``)
	task.assertOutput(`cat $A/shot/scene`, "new")
	cluster.Pause("peer1")
	task.assertOutput(`cat $A/library/asset; [ ! -e $A/library/missing ]`, "asset")
	cluster.Resume("peer1")
	waitForMetric(t, cluster, "pumalo_task_views", 1)
}

func TestListingChangesAlthoughTheModificationTimeIsRestored(t *testing.T) {
	_, sh := startCluster(t)
	sh.AssertOutput(`mkdir $A/shot; touch -d 2020-01-01 $A/shot; pumalo run -- ls $A/shot
		touch $B/shot/added; touch -d 2020-01-01 $B/shot; pumalo run -- ls $A/shot`, "added")
}

func TestBusyViewIsSharedOnlyWhileItsTasksCannotTell(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot $A/other; echo old >$A/shot/scene; echo old >$A/other/scene`)
	first := startTask(t, sh, ``)
	first.assertOutput(`cat $A/shot/scene`, "old")
	sh.AssertOutput(`echo new >$B/other/scene; pumalo run -- cat $A/other/scene`, "new")
	waitForMetric(t, cluster, "pumalo_task_views", 1)

	t.Log("a file that the kernel has evicted still counts")
	evictEntries(t, first.getViewPath(cluster.Mounts[0]))
	sh.AssertOutput(`echo new >$B/shot/scene; pumalo run -- cat $A/shot/scene`, "new")
	first.assertOutput(`cat $A/shot/scene`, "old")
	waitForMetric(t, cluster, "pumalo_task_views", 2)
	first.finish()

	t.Log("a task that chose its tree keeps it")
	fixed := startTask(t, sh, `--at now`)
	sh.AssertOutput(`echo newer >$B/other/scene; pumalo run --at now -- cat $A/other/scene; pumalo run -- cat $A/other/scene`, "newer\nnewer")
	fixed.assertOutput(`cat $A/other/scene`, "new")
}

// evictEntries drops the unused entries of one file system, as a reconfiguration does.
func evictEntries(t *testing.T, mountPoint string) {
	configuration, err := unix.Fspick(unix.AT_FDCWD, mountPoint, unix.FSPICK_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.FsconfigSetFlag(configuration, "ro"), unix.FsconfigReconfigure(configuration), unix.Close(configuration)))
}

func TestViewStaysWhileAnythingCanReachIt(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo old >$A/shot/scene; mkfifo proceed result`)
	requireNewTaskSeesSave := func() { sh.AssertOutput(`echo new >$B/shot/scene; pumalo run -- cat $A/shot/scene`, "new") }

	t.Log("a descriptor in another process")
	task := startTask(t, sh, ``)
	task.assertOutput(`cat $A/shot/scene`, "old")
	directory, err := os.OpenFile(task.getViewPath(cluster.Mounts[0]+"/shot"), unix.O_PATH, 0)
	require.NoError(t, err)
	task.finish()
	requireNewTaskSeesSave()
	content, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/scene", directory.Fd()))
	require.NoError(t, errors.Join(err, directory.Close()))
	require.Equal(t, "old\n", string(content))

	t.Log("a background process in a copy of the namespace")
	sh.MustRun(`echo old >$B/shot/scene
		pumalo run -- unshare --mount sh -c 'cat $A/shot/scene; (read line <proceed; cat $A/shot/scene >result) >/dev/null 2>&1 &'`)
	requireNewTaskSeesSave()
	sh.AssertOutput(`echo >proceed; cat result`, "old")
}

func TestIdleViewsAreBounded(t *testing.T) {
	cluster, sh := startCluster(t)
	var tasks []*runningTask
	for generation := range 10 {
		sh.MustRun(fmt.Sprint(`echo `, generation, ` >$B/scene`))
		tasks = append(tasks, startTask(t, sh, ``))
		tasks[generation].assertOutput(`cat $A/scene`, fmt.Sprint(generation))
	}
	for generation, task := range tasks {
		task.assertOutput(`cat $A/scene`, fmt.Sprint(generation))
		task.finish()
	}
	waitForMetric(t, cluster, "pumalo_task_views", 8)
}

func TestTodaysPermissionsApply(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`mkdir -p $A/{show,group}/shot $A/group/out; chmod 777 $A/group/out; echo scene | tee $A/{show,group}/shot/scene; pumalo snapshot create open`)
	user := root.WithUser(testshell.OrdinaryUID, 61100)
	const readScenes = `cat $A/show/shot/scene $A/group/shot/scene`
	task := startTask(t, user, `--write $A/group/out`)
	task.assertOutput(readScenes, "scene\nscene")
	user.AssertOutput(`pumalo run --at open -- `+readScenes, "scene\nscene")

	root.MustRun(`chgrp 61100 $B/group; chmod 750 $B/group; chmod 700 $B/show`)
	user.AssertFailure(`pumalo run --at open -- `+readScenes, 1, "show/shot/scene: Permission denied")
	user.AssertFailure(`pumalo run -- `+readScenes, 1, "show/shot/scene: Permission denied")
	testcluster.WaitUntil(t, func() error {
		if output := task.runLine(readScenes); !strings.HasSuffix(output, "show/shot/scene: Permission denied\nscene") {
			return errors.New(output)
		}
		return nil
	})
	task.assertOutput(`echo frame >$A/group/out/frame`, "")
	root.MustRun(`chmod 755 $B/show`)
	task.assertOutput(readScenes, "scene\nscene")
}

func TestOutageStopsNewTasksButNotRunningOnes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs peers that run as root")
	}
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Peers: 3, Mounts: 1})
	sh.MustRun(`echo scene >$A/scene; pumalo snapshot create saved; pumalo run -- cat $A/scene`)
	task := startTask(t, sh, ``)
	cluster.Kill("ring1", "ring2", "ring3") // With a standby, new tasks would start too.
	task.assertOutput(`cat $A/scene`, "scene")
	task.finish()
	sh.AssertFailure(`pumalo run --timeout 3s -- echo started`, 4, "")
	cluster.Restart("ring1", "ring2")
	sh.AssertOutput(`pumalo run -- cat $A/scene`, "scene")
}

// isCached reports whether the kernel can walk path without a request.
func isCached(directory *os.File, path string) bool {
	const resolveCached = 0x20
	descriptor, err := unix.Openat2(int(directory.Fd()), path, &unix.OpenHow{Flags: unix.O_PATH, Resolve: resolveCached})
	return err == nil && unix.Close(descriptor) == nil
}

func TestProfileFillsTheKernelCacheAndRevealsNothing(t *testing.T) {
	cluster, root := startCluster(t)
	// The shot is larger than the first window of its profile.
	const readShot = `cat $0/shot/private/secret; [ -e $0/shot/missing ]; cat $0/shot/{100..799} >/dev/null`
	root.MustRun(`mkdir -p shot/private; chmod 700 shot/private; echo secret >shot/private/secret
		for name in {100..799}; do echo $name >shot/$name; done; pumalo import shot /shot`)
	root.WithSocket(cluster.GetNode("peer2").Socket).MustRun(`pumalo run -- bash -c '` + readShot + `' $B`)

	task := startTask(t, root.WithUser(testshell.OrdinaryUID), ``)
	view, err := os.OpenFile(task.getViewPath(cluster.Mounts[0]), unix.O_PATH, 0)
	require.NoError(t, err)
	defer view.Close()
	waitUntilCached := func(path, script string) {
		testcluster.WaitUntil(t, func() error {
			if task.runLine(script); !isCached(view, path) {
				return fmt.Errorf("%s is not cached", path)
			}
			return nil
		})
	}
	// Each new name makes a new process ask for the profile.
	waitUntilCached("shot/500", `stat $A/shot/new-$RANDOM`)
	require.False(t, isCached(view, "shot/799"))
	require.Contains(t, task.runLine(`stat $A/shot/private/secret`), "Permission denied")
	waitUntilCached("shot/799", `last=$((620 + attempt++ % 50)); cat $(seq -f $A/shot/%g 100 $last) >/dev/null`)
}
