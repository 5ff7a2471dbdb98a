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
	"github.com/pumalo/pumalo/internal/testenv"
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

func TestTaskKeepsTheTreeOfItsStart(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo old | tee $A/shot/{saved,removed,renamed}`)
	for _, flags := range []string{``, `--at now`} {
		first, second := startTask(t, sh, flags), startTask(t, sh, flags)
		sh.MustRun(`cd $B/shot; echo new >saved; rm removed; mv renamed added`)
		sh.AssertOutput(`pumalo run -- true; pumalo run --at now -- true
			pumalo run -- sh -c 'ls $A/shot; cat $A/shot/saved'`, "added\nsaved\nnew")
		first.assertOutput(`cat $A/shot/saved`, "old")
		first.finish()
		sh.MustRun(`pumalo run -- true`)
		second.assertOutput(`ls $A/shot; cat $A/shot/{removed,renamed}`, "removed\nrenamed\nsaved\nold\nold")
		second.finish()
		sh.MustRun(`cd $B/shot; rm added; echo old | tee saved removed renamed`)
	}
}

func TestTasksShareAViewOnlyAtOneCommitIndex(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`echo old >$A/scene; pumalo snapshot create job; echo other >$A/other`)
	const getView = `findmnt --noheadings --output MAJ:MIN,FSROOT --types fuse.pumalo --options ro $A`
	first, second, current := startTask(t, sh, `--at job`), startTask(t, sh, `--at job`), startTask(t, sh, ``)
	require.Equal(t, first.runLine(getView), second.runLine(getView))
	require.NotEqual(t, first.runLine(getView), current.runLine(getView))
	waitForMetric(t, cluster, "pumalo_task_views", 2)
}

// Each case keeps a directory of an ended task, and returns a path to it. Nothing in that directory has been read before.
func TestViewStaysWhileAnythingCanReachIt(t *testing.T) {
	const startDaemon = `sh -c 'setsid sh -c "read line <~/proceed" </dev/null >/dev/null 2>&1 & echo $!'`
	const bindShot = `unshare --mount sh -c 'mount --bind $A/shot ~/bound; while umount -l $A 2>/dev/null; do :; done; exec "$@"' - `
	openPath := func(t *testing.T, path string, flags int) string {
		directory, err := os.OpenFile(path, flags, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, directory.Close()) })
		return fmt.Sprint("/proc/self/fd/", directory.Fd())
	}
	keepInDaemon := func(task *runningTask, prefix, path string) string {
		return "/proc/" + task.runLine(prefix+startDaemon) + "/root" + path
	}
	for name, keepDirectory := range map[string]func(t *testing.T, task *runningTask, shot, bound string) string{
		"descriptor": func(t *testing.T, task *runningTask, shot, _ string) string {
			return openPath(t, task.getViewPath(shot), unix.O_PATH)
		},
		"daemon": func(_ *testing.T, task *runningTask, shot, _ string) string { return keepInDaemon(task, ``, shot) },
		"daemon in a copy of the namespace": func(_ *testing.T, task *runningTask, shot, _ string) string {
			return keepInDaemon(task, `unshare --mount `, shot)
		},
		"daemon in a container": func(_ *testing.T, task *runningTask, _, bound string) string {
			return keepInDaemon(task, bindShot, bound)
		},
		"descriptor from a bind mount": func(t *testing.T, task *runningTask, _, bound string) string {
			task.assertOutput(`mount --bind $A/shot ~/bound`, "")
			return openPath(t, task.getViewPath(bound), unix.O_RDONLY)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, sh := startCluster(t)
			sh.MustRun(`mkdir $A/shot bound; echo old >$A/shot/scene; mkfifo proceed`)
			sh.Cleanup(`echo 1<>proceed`)
			task := startTask(t, sh, ``)
			directory := keepDirectory(t, task, cluster.Mounts[0]+"/shot", sh.Directory+"/bound")
			task.finish()
			sh.AssertOutput(`echo new >$B/shot/scene; pumalo run -- cat $A/shot/scene`, "new")
			content, err := os.ReadFile(directory + "/scene")
			require.NoError(t, err)
			require.Equal(t, "old\n", string(content))
		})
	}
}

func TestMappingKeepsItsViewAndPin(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`echo old >$A/scene`)
	task := startTask(t, sh, ``)
	file, err := os.Open(task.getViewPath(cluster.Mounts[0] + "/scene"))
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, len("old"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	task.finish()
	sh.AssertOutput(`echo new >$B/scene; pumalo run -- cat $A/scene`, "new")
	waitForMetric(t, cluster, "pumalo_task_views", 2)
	waitForMetric(t, cluster, "pumalo_task_pins", 1)
	require.Equal(t, "old", string(mapping))
	require.NoError(t, unix.Munmap(mapping))
	waitForMetric(t, cluster, "pumalo_task_pins", 0)
}

func TestManyTreesWorkAndIdleViewsAreBounded(t *testing.T) {
	cluster, sh := startCluster(t)
	var tasks []*runningTask
	for generation := range 140 {
		require.NoError(t, os.WriteFile(cluster.Mounts[1]+"/scene", fmt.Append(nil, generation), 0o644))
		tasks = append(tasks, startTask(t, sh, ``))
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

func TestPurgeReachesARunningTask(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo secret | tee $A/shot/{read,unread}; echo kept >$A/shot/kept; pumalo snapshot create job`)
	tasks := []*runningTask{startTask(t, sh, ``), startTask(t, sh, `--at job`)}
	for _, task := range tasks {
		task.assertOutput(`cat $A/shot/read $A/.pumalo/at/job/shot/read; ls $A/shot`, "secret\nsecret\nkept\nread\nunread")
	}
	sh.MustRun(`for name in read unread; do pumalo purge --yes --accept-data-loss /shot/$name; done`)
	for _, task := range tasks {
		task.assertOutput(`cat $A/{.,.pumalo/at/job}/shot/{read,unread,kept} 2>/dev/null; ls $A/shot`, "kept\nkept\nkept")
	}
}

func TestFilePermissionsApplyToATaskThatSharesAView(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`echo scene >$A/scene; pumalo snapshot create job`)
	user := root.WithUser(testshell.OrdinaryUID)
	startTask(t, user, `--at job`).assertOutput(`cat $A/scene`, "scene")
	root.MustRun(`chmod 600 $B/scene`)
	user.AssertFailure(`pumalo run --at job -- cat $A/scene`, 1, "Permission denied")
}

// The bound leaves room for a slow host, and is below the 28 s of a view that has cached the most files.
func TestChmodOfAFileReachesARunningTask(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`echo scene >$A/scene`)
	task := startTask(t, root.WithUser(testshell.OrdinaryUID), ``)
	task.assertOutput(`cat $A/scene`, "scene")
	root.MustRun(`chmod 600 $B/scene`)
	task.assertOutput(`for attempt in $(seq 100); do cat $A/scene >/dev/null 2>&1 || break; sleep 0.2; done; cat $A/scene 2>&1 | grep -o 'Permission denied'`, "Permission denied")
}

func TestOutageStopsNewTasksButNotRunningOnes(t *testing.T) {
	testenv.RequireRoot(t)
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

func TestTaskAtACommitIndexStartsWithoutARingMajority(t *testing.T) {
	testenv.RequireRoot(t)
	cluster, root := testshell.StartCluster(t, testcluster.Options{Peers: 3, Mounts: 1})
	when := root.MustRun(`echo old >$A/scene; readlink $A/.pumalo/at/now; echo new >$A/scene`)
	cluster.Kill("ring1", "ring2")
	for _, sh := range []testshell.Shell{root, root.WithUser(testshell.OrdinaryUID)} {
		sh.AssertOutput(`pumalo run --at `+when+` -- cat $A/scene $A/.pumalo/at/last-known/scene`, "old\nnew")
	}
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
