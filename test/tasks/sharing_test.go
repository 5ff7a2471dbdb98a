package tasks

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// waitForDenial waits until task can no longer read path.
func waitForDenial(t *testing.T, task *runningTask, path string) {
	testcluster.WaitUntil(t, func() error {
		if output := task.runLine(`cat ` + path + ` 2>&1 | grep -o 'Permission denied'`); output == "" {
			return fmt.Errorf("%s is still readable", path)
		}
		return nil
	})
}

func TestOverlappingTasksShareThePagesOfUnchangedFiles(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; seq 100000 >$A/shot/texture`)
	var tasks []*runningTask
	for generation := range 8 {
		sh.MustRun(fmt.Sprintf(`echo %d >$B/shot/scene`, generation))
		tasks = append(tasks, startTask(t, sh, ``))
		tasks[generation].assertOutput(`cat $A/shot/scene; test -r $A/shot/texture`, fmt.Sprint(generation))
	}
	waitForMetric(t, cluster, "pumalo_task_views", 8)
	const readTexture = `wc -l <$A/shot/texture; cat $A/shot/scene`
	tasks[0].assertOutput(readTexture, "100000\n0")
	cluster.Pause("peer1")
	defer cluster.Resume("peer1")
	for generation, task := range tasks {
		task.assertOutput(readTexture, fmt.Sprint("100000\n", generation))
	}
}

func TestLostPermissionReachesEveryTaskThatSharesAFile(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`mkdir $A/shot; echo scene >$A/shot/scene`)
	var tasks []*runningTask
	for generation := range 3 {
		root.MustRun(fmt.Sprintf(`echo %d >$B/other`, generation))
		tasks = append(tasks, startTask(t, root.WithUser(testshell.OrdinaryUID), ``))
		tasks[generation].assertOutput(`cat $A/shot/scene`, "scene")
	}
	root.MustRun(`chmod 600 $B/shot/scene`)
	for _, task := range tasks {
		waitForDenial(t, task, `$A/shot/scene`)
	}
}

// The first task's tree gave others no access to the directory, so they lose none by the last chmod. The second task's did.
func TestFileIsNotSharedBelowDirectoriesWithOtherPermissions(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`mkdir -m 750 $A/shot; chgrp 61100 $A/shot; echo scene >$A/shot/scene; mkdir -m 777 $A/shot/out`)
	startTask(t, root.WithUser(testshell.OrdinaryUID, 61100), ``).assertOutput(`cat $A/shot/scene`, "scene")
	root.MustRun(`chmod 755 $B/shot`)
	second := startTask(t, root.WithUser(testshell.OrdinaryUID), `--write $A/shot/out`) // The entry of shot must stay, since it leads to a mount.
	second.assertOutput(`cat $A/shot/scene`, "scene")
	root.MustRun(`chmod 750 $B/shot`)
	waitForDenial(t, second, `$A/shot/scene`)
}

func TestReleaseOfAViewKeepsWhatOthersShare(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo scene | tee $A/shot/scene >$A/shot/asset`)
	running := startTask(t, sh, ``)
	running.assertOutput(`cat $A/shot/asset`, "scene")
	var tasks []*runningTask
	for generation := range 10 {
		require.NoError(t, os.WriteFile(cluster.Mounts[1]+"/other", fmt.Append(nil, generation), 0o644))
		tasks = append(tasks, startTask(t, sh, ``))
		tasks[generation].assertOutput(`cat $A/shot/{scene,asset}`, "scene\nscene")
	}
	for _, task := range tasks {
		task.finish()
	}
	waitForMetric(t, cluster, "pumalo_task_views", 9)
	cluster.Pause("peer1")
	defer cluster.Resume("peer1")
	running.assertOutput(`cat $A/shot/asset`, "scene")
}

func TestCommandsReadABoundFileFromTheTasksTree(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`echo old >$A/scene; touch bound`)
	task := startTask(t, sh, ``)
	task.assertOutput(`mount --bind $A/scene ~/bound`, "")
	sh.MustRun(`echo new >$B/scene; pumalo run -- true`)
	task.assertOutput(`pumalo get ~/bound -; pumalo get $A/scene -`, "old\nold")
}

func TestDiffComparesTwoViews(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo old >$A/shot/scene`)
	first := startTask(t, sh, ``)
	sh.MustRun(`echo newer >$B/shot/scene`)
	startTask(t, sh, ``).assertOutput(`diff -r `+first.getViewPath(`$A/shot`)+` $A/shot | grep '^[<>]'`, "< old\n> newer")
}

func TestVersionsOfAFileInOverlappingTasksAreDifferentFiles(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`echo 0 | tee $A/texture >$A/scene; pumalo snapshot create first`)
	var tasks []*runningTask
	for generation := range 3 {
		sh.MustRun(fmt.Sprintf(`echo %d >$B/scene`, generation+1))
		tasks = append(tasks, startTask(t, sh, ``))
	}
	tasks = append(tasks, startTask(t, sh, `--at first`))
	liveNumber := sh.MustRun(`stat -c %i $A/texture`)
	for index, task := range tasks {
		task.assertOutput(`stat -c %i $A/texture`, liveNumber)
		for _, other := range tasks[:index] {
			task.assertOutput(`[ $A/scene -ef `+other.getViewPath(`$A/scene`)+` -o $A -ef `+other.getViewPath(`$A`)+` ]; echo $?`, "1")
		}
	}
}

func TestConsecutiveTasksHaveTheInodeNumbersOfTheLiveMount(t *testing.T) {
	_, sh := startCluster(t)
	const listNumbers = `stat -c %i $A/shot $A/shot/scene`
	for generation := range 3 {
		sh.MustRun(fmt.Sprintf(`mkdir -p $B/shot; echo %d >$B/shot/scene`, generation))
		require.Equal(t, sh.MustRun(listNumbers), sh.MustRun(`pumalo run -- `+listNumbers))
	}
}

func TestOverlappingTaskStartsInTheWorkingDirectory(t *testing.T) {
	_, sh := startCluster(t)
	startTask(t, sh, ``)
	require.Equal(t, "scene", sh.MustRun(`mkdir $B/shot; touch $B/shot/scene; cd $A/shot; pumalo run -- ls`))
}

func TestListingOfALaterViewHasTheInodeNumberOfItsDirectory(t *testing.T) {
	cluster, sh := startCluster(t)
	startTask(t, sh, ``)
	sh.MustRun(`mkdir $B/shot`)
	directory, err := os.Open(startTask(t, sh, ``).getViewPath(cluster.Mounts[0] + "/shot"))
	require.NoError(t, err)
	defer directory.Close()
	var status syscall.Stat_t
	require.NoError(t, syscall.Fstat(int(directory.Fd()), &status))
	entries := make([]byte, 4096)
	_, err = syscall.Getdents(int(directory.Fd()), entries)
	require.NoError(t, err)
	require.Equal(t, status.Ino, binary.NativeEndian.Uint64(entries), `d_ino of "."`)
}
