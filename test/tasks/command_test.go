package tasks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// checkCommand tests what holds for every kind of caller. $A is the mount, and $B shows the same tree.
func checkCommand(t *testing.T, sh testshell.Shell) {
	sh = sh.WithVariable("D", filepath.Base(filepath.Dir(sh.Directory))+filepath.Base(sh.Directory))
	sh.MustRun(`mkdir -p $A/$D/{shot,out/sub}; echo old >$A/$D/shot/scene; ln -s $A/$D/shot/scene $A/$D/link; ln -s out $A/$D/out-link`)

	t.Log("process state")
	const describe = `bash -c 'echo $$ $(id -u) $(id -g) $(umask); pwd; env | grep -v "^_=\|^SHLVL" | sort; ulimit -a; ls /proc/$$/fd; cat <&7
		grep "^Groups\|^Cap[PEA]\|^SigIgn\|^Cpus_allowed:" /proc/$$/status | grep -v "$IGNORED"; cat /proc/self/cgroup'`
	sh.MustRun(`cd $A/$D/shot; export LD_LIBRARY_PATH=/missing EMPTY= IGNORED=^Groups; ulimit -Ss 16384; ulimit -Sn 512; umask 027; trap '' HUP
		(echo $BASHPID; exec ` + describe + `) 7<<<input | sed -z 's/^\([0-9]*\)\n\1 //' >~/expected
		(echo $BASHPID; exec pumalo run -- ` + describe + `) 7<<<input | sed -z 's/^\([0-9]*\)\n\1 //' | diff ~/expected -`)
	checkSignalState(sh)
	sh.AssertFailure(`pumalo run -- sh -c 'exit 42'`, 42, "")
	sh.AssertFailure(`pumalo run no-such-program --help`, 127, "no-such-program")
	sh.AssertFailure(`pumalo run -- $A/$D/shot/scene`, 126, "permission denied")
	sh.AssertFailure(`pumalo run --write $A/$D/missing -- true`, 5, "existing directory")
	sh.AssertFailure(`pumalo run --write $A/$D/shot/scene -- true`, 1, "not a directory")
	sh.AssertFailure(`pumalo run --write $A/.pumalo/at -- true`, 2, "not in the current tree")
	sh.AssertFailure(`pumalo run --at @999999999 -- true`, 5, "future")
	sh.AssertFailure(`pumalo run --socket missing.sock -- true`, 4, "Start the peer")

	t.Log("one tree, and live directories")
	task := startTask(t, sh, `--write $A/$D/out-link --write $A/$D/out/sub`)
	sh.MustRun(`echo new >$B/$D/shot/scene; echo new >$B/$D/shot/added; echo live >$B/$D/out/input`)
	task.assertOutput(`cd $A/$D; cat link shot/scene out/../shot/scene out/input; ls shot; [ $(readlink link) = $A/$D/shot/scene ]`, "old\nold\nold\nlive\nscene")
	task.assertOutput(`pumalo run -- cat shot/scene $A/.pumalo/at/now/$D/shot/scene`, "old\nnew")
	require.Contains(t, task.runLine(`touch shot/scene`), "Read-only file system")
	task.assertOutput(`echo frame >out/frame@; mv out/frame@ out/sub/frame`, "")
	sh.AssertOutput(`cat $B/$D/out/sub/frame; pumalo run -- cat $A/$D/link $A/$D/shot/added`, "frame\nnew\nnew")
	testcluster.WaitUntil(t, func() error {
		return sh.NewCommand(`! grep -F "$A" /proc/self/mountinfo | grep -q $D && ! grep -F "$(dirname $PUMALO_SOCKET)" /proc/self/mountinfo | grep -q staging`).Run()
	})
	require.NoError(t, task.command.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, task.command.Wait(), "signal: terminated")

	t.Log("an earlier tree, which lacks the directory to write to")
	sh.AssertOutput(`pumalo snapshot create $D >/dev/null; echo newer >$A/$D/shot/scene; mkdir -p $A/$D/job/17; cd $A/$D/job/17
		pumalo run --at $D --write . -- cp ../../link frame; cat $B/$D/job/17/frame; cd; pumalo run --at $D -- ls $A/$D`, "new\nlink\nout\nout-link\nshot")
	sh.AssertFailure(`cd $A/$D/job; pumalo run --at $D -- true`, 5, "working directory")
}

// checkSignalState compares a command's ignored and blocked signals with those that it has outside of a task.
func checkSignalState(sh testshell.Shell) {
	sh.MustRun(`show() { env $flags "$@" cat /proc/self/status | grep "^Sig[IB]"; }
		for flags in "--default-signal" "--ignore-signal --block-signal" \
			"--ignore-signal=TERM,CHLD,SEGV,RTMAX --block-signal=INT,URG,USR1"; do
			for form in "--" "--timeout 1m --" "-- pumalo run --" "-- pumalo run --at 0s --"; do
				diff <(show) <(show pumalo run $form)
			done
		done`)
}

func TestCommandWithRootsPeer(t *testing.T) {
	_, sh := startCluster(t)
	sh.WithUser(testshell.OrdinaryUID).AssertOutput(`mkdir $A/out; echo old >$A/scene; pumalo snapshot create old >/dev/null; echo new >$A/scene
		pumalo run --write $A/out -- pumalo run --at old --write $A/out -- cp $A/scene $A/out/nested; cat $B/out/nested`, "old")
	t.Run("root", func(t *testing.T) { checkCommand(t, sh.WithTest(t)) })
	t.Run("ordinary user", func(t *testing.T) { checkCommand(t, sh.WithTest(t).WithUser(testshell.OrdinaryUID, 61100)) })
}

func TestCommandWithAnOrdinaryUsersPeer(t *testing.T) {
	t.Parallel()
	if err := mount.CheckAvailable(); err != nil {
		testenv.SkipMissing(t, "the test needs a mount: %v", err)
	}
	sh := testshell.New(t, testcluster.InstallProgram(t))
	if os.Geteuid() == 0 {
		sh = sh.WithUser(65534) // fusermount3 needs an entry in /etc/passwd.
	}
	if sh.RunScript(`command -v fusermount3; : <>/dev/fuse; unshare --user true`).ExitCode != 0 {
		testenv.SkipOptional(t, "the test needs fusermount3, user namespaces, and /dev/fuse to be open to all users")
	}
	t.Cleanup(func() { testcluster.CheckClusterLogs(t, sh.Directory+"/c") })
	sh.Cleanup(`pumalo cluster down --dir c`)
	sh.MustRun(`pumalo cluster up --dir c --ring 1 --peers 3 --mounts 2`)
	sh = sh.WithVariable("A", sh.Directory+"/c/mnt/peer1").WithVariable("B", sh.Directory+"/c/mnt/peer2").WithSocket(sh.Directory + "/c/peer1/peer.sock")
	sh.AssertOutput(`echo old >$A/scene; unshare --map-current-user --mount pumalo run -- sh -c 'echo new >$B/scene; cat $A/scene'`, "old")
	checkCommand(t, sh)
}

func TestOrdinaryUserKeepsTheirIdentityAndGainsNothing(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`cd $A; echo shared >group; chown 61002:61100 group; chmod 640 group; echo secret >private; chmod 600 private
		cp $(command -v id) setuid; chmod 4755 setuid`)
	user := root.WithUser(testshell.OrdinaryUID, 61100)
	user.AssertOutput(`pumalo run -- sh -c 'id -G; stat -c %u:%g $A/group /etc/passwd; cat $A/group'`, "61001 61100\n61002:61100\n0:0\nshared")
	// With no_new_privs the kernel ignores the launcher's capability, so the task gets a user namespace.
	for _, prefix := range []string{"", "setpriv --no-new-privs "} {
		user.AssertOutput(prefix+`pumalo run -- sh -c 'cat $A/group; $A/setuid -u; grep "^Cap[IPEA]" /proc/self/status | cut -f2 | uniq'`, "shared\n61001\n0000000000000000")
		user.AssertFailure(prefix+`pumalo run -- cat $A/private`, 1, "Permission denied")
		user.MustRun(prefix + `pumalo run -- sh -c '! umount $A'`)
	}
}

func TestWritesKeepTheSavePolicy(t *testing.T) {
	_, root := startCluster(t)
	sh := root.WithUser(testshell.OrdinaryUID)
	sh.MustRun(`mkdir $A/out; echo first >$A/out/scene.blend`)
	task := startTask(t, sh, `--write $A/out`)
	task.assertOutput(`read line <$A/out/scene.blend`, "")
	sh.MustRun(`echo second >$B/out/scene.blend`)
	require.Contains(t, task.runLine(`echo stale >$A/out/scene.blend`), "Stale file handle")
	sh.AssertOutput(`cat $B/out/scene.blend`, "second")
	task.assertOutput(`read line <$A/out/scene.blend; echo third >$A/out/scene.blend; cat $B/out/scene.blend`, "third")
}

func TestBindMountsOfTheTreeArePinnedToo(t *testing.T) {
	_, sh := startCluster(t)
	sh.AssertOutput(`mkdir -p alias $A/show/out; echo old >$A/show/scene
		unshare --mount sh -c 'mount --bind $A/show alias; cd alias
			pumalo run --write out -- sh -c "echo new >$B/show/scene; cat scene ~/alias/scene; echo frame >out/frame"'; cat $B/show/out/frame`, "old\nold\nframe")
}

func TestMountsInsideTheTreeStayVisible(t *testing.T) {
	_, root := startCluster(t)
	root.Cleanup(`umount -l $A/{library,out/cache,private/cache,alias,later}`)
	root.MustRun(`mkdir -p $A/{library,out/cache,private/cache,alias,show}; chmod 777 $A/out; chmod 700 $A/private; echo old >$A/show/scene
		pumalo snapshot create old; echo new >$A/show/scene; mkdir $A/later; mount --bind $A/show $A/alias
		for name in library out/cache private/cache later; do mount -t tmpfs other $A/$name; echo $name >$A/$name/file; done`)
	const read = `pumalo run --at old --write $A/out -- cat $A/library/file $A/out/cache/file $A/alias/scene`
	for _, sh := range []testshell.Shell{root, root.WithUser(testshell.OrdinaryUID)} {
		for _, prefix := range []string{"", "pumalo run --write $A/out -- "} {
			sh.AssertOutput(prefix+read, "library\nout/cache\nold")
		}
	}
}

func TestSignalEndsATaskThatWaitsForItsPeer(t *testing.T) {
	cluster, sh := startCluster(t)
	cluster.Pause("peer1")
	defer cluster.Resume("peer1")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGALRM} {
		for _, flags := range []string{"", "--timeout 20s"} {
			command := sh.NewCommand(`exec pumalo run ` + flags + ` -- true`)
			require.NoError(t, command.Start())
			testcluster.WaitUntil(t, func() error {
				return sh.NewCommand(fmt.Sprintf(`ls -l /proc/%d/fd | grep -q socket:`, command.Process.Pid)).Run()
			})
			require.NoError(t, command.Process.Signal(signal))
			require.EqualError(t, command.Wait(), "signal: "+signal.String())
		}
	}
}

func TestPinEndsWithTheLastProcess(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`echo old >$A/scene`)
	task := startTask(t, sh, ``)
	waitForMetric(t, cluster, "pumalo_task_pins", 1)
	require.NoError(t, task.command.Process.Kill())
	require.Error(t, task.command.Wait())
	waitForMetric(t, cluster, "pumalo_task_pins", 0)
}

func TestBenchmarkLoadsShotsInTasks(t *testing.T) {
	_, sh := startCluster(t)
	report := sh.MustRun(`pumalo bench shot-load --tasks --vary-tasks --mounts $A,$B --shots 2 --files-per-shot 30 --large-shot-files 0 \
		--max-file-size 128KiB --duration 1s --rate 10 --timeout 2m --keep`)
	require.Regexp(t, `(?s)next-frame.*local-frame`, report)
}

func TestTaskFailsWithItsPeerAndNeverSeesTheLocalDisk(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/out; echo scene >$A/scene`)
	task := startTask(t, sh, `--write $A/out`)
	cluster.Kill("peer1")
	for _, line := range []string{`cat $A/scene`, `touch $A/out/frame`} {
		output := task.runLine(line)
		// The kernel aborts a request that was queued before it ended the connection.
		for deadline := time.Now().Add(testcluster.Timeout); strings.Contains(output, "connection abort") && time.Now().Before(deadline); {
			output = task.runLine(line)
		}
		require.Contains(t, output, "not connected")
	}
	sh.AssertFailure(`pumalo run -- true`, 4, "Start the peer")
	cluster.Restart("peer1")
	sh.AssertOutput(`pumalo run -- cat $A/scene`, "scene")
}

func TestTaskInANewCluster(t *testing.T) {
	_, sh := startCluster(t)
	sh.AssertOutput(`pumalo run -- ls $A; pumalo run --write $A -- touch $A/first; pumalo run -- ls $A`, "first")
}

func TestBindMountsThatTheTreeLacksNeverShowTheLiveTree(t *testing.T) {
	_, root := startCluster(t)
	aliases := testcluster.MakeDirectory(t)
	root = root.WithVariable("ALIASES", aliases)
	root.Cleanup(`umount -l $ALIASES/*`)
	root.MustRun(`chmod 755 $ALIASES; cd $ALIASES; mkdir later renamed $A/renamed; touch file later-file; echo old >$A/file; touch $A/renamed/f
		pumalo snapshot create old; echo new >$A/file; mkdir $A/later; touch $A/later/f; echo new >$A/later-file
		for name in *; do mount --bind $A/$name $name; done; mv $B/renamed $B/other; test ! -e $A/renamed`)
	for _, sh := range []testshell.Shell{root, root.WithUser(testshell.OrdinaryUID)} {
		sh.AssertOutput(`pumalo run --at old -- sh -c 'cd $ALIASES; cat file; ls later renamed | grep -x f; cat later-file || touch later/g || echo refused' 2>/dev/null`,
			"old\nrefused")
	}
}
