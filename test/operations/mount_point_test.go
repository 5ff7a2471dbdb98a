package operations

import (
	"fmt"
	"os"
	"testing"

	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const nobodyUID = 65534 // fusermount3 needs an entry in /etc/passwd.

// startShellCluster starts a cluster in the directory c of a shell of uid, with peer1's mount at $A.
func startShellCluster(t *testing.T, uid uint32) testshell.Shell {
	t.Parallel()
	if err := mount.CheckAvailable(); err != nil {
		testenv.SkipMissing(t, "the test needs a mount: %v", err)
	}
	program := testcluster.InstallProgram(t)
	sh := testshell.New(t, program).WithUser(uid)
	if uid != 0 && sh.RunScript(`command -v fusermount3; : <>/dev/fuse`).ExitCode != 0 {
		testenv.SkipOptional(t, "the test needs fusermount3, and /dev/fuse to be open to all users")
	}
	sh = sh.WithVariable("A", sh.Directory+"/c/mnt/peer1").WithSocket(sh.Directory + "/c/peer1/peer.sock")
	t.Cleanup(func() { testcluster.CheckClusterLogs(t, sh.Directory+"/c") })
	sh.Cleanup(`if [ -e c ]; then pumalo cluster down --dir c; fi`)
	sh.MustRun(`pumalo cluster up --dir c --ring 1 --peers 3 --mounts 1; echo saved >$A/f`)
	return sh
}

// signalPeer is a script that sends $SIGNAL to peer1 and waits for its end.
const signalPeer = `
	pid=$(python3 -c 'import json; print(*(n["pid"] for n in json.load(open("c/cluster.json"))["nodes"] if n["name"] == "peer1"))')
	kill -$SIGNAL $pid; while grep -qs '^State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.05; done
`

// watchMountPoints prints each call that finds the directory below a mount point, until its standard input ends.
const watchMountPoints = `
import os, select, sys
print("started", file=open("started", "w"))
while not select.select([0], [], [], 0)[0]:
    for directory in sys.argv[1:]:
        try:
            if "f" not in os.listdir(directory): print(directory, "is empty")
        except OSError: pass
        try:
            os.rmdir(directory + "/f")
        except FileNotFoundError: print(directory, "lacks its file")
        except OSError: pass
`

func TestMountPointIsNeverAnEmptyDirectory(t *testing.T) {
	testenv.RequirePrograms(t, "python3")
	for _, uid := range []uint32{0, nobodyUID} {
		t.Run(fmt.Sprint("uid ", uid), func(t *testing.T) {
			sh := startShellCluster(t, uid).WithVariable("WATCH", watchMountPoints)
			sh.MustRun(`pumalo mount --at now pinned`)
			for _, signal := range []string{"TERM", "KILL", "TERM"} {
				sh = sh.WithVariable("SIGNAL", signal)
				sh.MustRun(signalPeer)
				for _, command := range []string{`ls $A`, `touch $A/new`, `touch pinned/new`, `stat pinned/new`} {
					if result := sh.RunScript(command); result.ExitCode == 0 {
						t.Errorf("%s succeeded after SIG%s", command, signal)
					}
				}
				sh.AssertFailure(`ls $A`, 2, "not connected")
				sh.AssertOutput(`rm -f started; (until [ -e started ]; do sleep 0.05; done; pumalo cluster start --dir c peer1 >/dev/null) |
					python3 -c "$WATCH" $A pinned | sort -u; cat $A/f pinned/f`, "saved\nsaved")
				sh.MustRun(`[ $(grep -c " $A " /proc/self/mountinfo) -le 2 ] && [ $(grep -c " $PWD/pinned " /proc/self/mountinfo) -le 2 ]`)
			}
			sh.AssertFailure(`pumalo peer unmount --config c/peer1/node.toml`, 1, "stop it first")
			sh.AssertOutput(`pumalo unmount pinned; ls pinned; pumalo mount --at now pinned >/dev/null`, "")
			sh.AssertOutput(`pumalo cluster down --dir c >/dev/null; grep -F "$PWD" /proc/self/mountinfo || find $A pinned -mindepth 1`, "")

			t.Log("before the first start after a boot")
			sh.MustRun(`pumalo peer block-mount-point --config c/peer1/node.toml; ! ls $A && ! touch $A/new`)
			sh.MustRun(`pumalo peer unmount --config c/peer1/node.toml; ls $A`)
			t.Log("after a start that failed")
			sh.MustRun(`rm -r c/peer1/credentials/*; ! pumalo peer run --config c/peer1/node.toml && ! ls $A && ! touch $A/new`)
			sh.MustRun(`pumalo peer unmount --config c/peer1/node.toml; rm -r c pinned`)
		})
	}
}

func TestStopPublishesNoOpenFile(t *testing.T) {
	testenv.RequirePrograms(t, "python3")
	sh := startShellCluster(t, 0).WithVariable("SIGNAL", "TERM")
	sh.AssertOutput(`mkfifo written stopped
		python3 -c 'import os; os.write(os.open(os.environ["A"] + "/f", os.O_WRONLY | os.O_TRUNC), b"half"); open("written", "w").close(); open("stopped").read()' &
		cat written`+signalPeer+`: >stopped; wait; pumalo cluster start --dir c peer1 >/dev/null; cat $A/f`, "saved")
}

func TestOrdinaryUsersPeerServesNoOtherUser(t *testing.T) {
	other := startShellCluster(t, nobodyUID).WithUser(testshell.OrdinaryUID)
	other.AssertFailure(`cat $A/f`, 1, "Permission denied")
	other.MustRun(`! pumalo get /f --timeout 1s`)
}

func TestPeerRefusesToMountWhereItCannotIdentifyCallers(t *testing.T) {
	testenv.RequirePrograms(t, "unshare", "setpriv", "nsenter")
	sh := startShellCluster(t, 0)
	sh.MustRun(`pumalo cluster down --dir c`)
	const runPeer = ` pumalo peer run --config c/peer1/node.toml`
	for prefix, cause := range map[string]string{
		`setpriv --bounding-set -sys_ptrace`:                                            "CAP_SYS_PTRACE",
		`setpriv --bounding-set -dac_override,-dac_read_search`:                         "CAP_DAC_READ_SEARCH",
		`unshare --pid --fork`:                                                          "PID namespace",
		`unshare --pid --fork --mount-proc sh -c 'mount --make-rshared /; exec "$@"' -`: "PID namespace",
	} {
		sh.AssertFailure(`unshare --mount `+prefix+runPeer, 1, cause)
	}

	t.Log("a container's private mount serves the container, and refuses a caller from outside")
	sh.AssertOutput(`mkfifo ready done
		unshare --pid --fork --mount-proc --kill-child sh -c 'pumalo cluster up --dir c >/dev/null; cat $A/f; echo >ready; read x <done' &
		read x <ready; nsenter --mount=/proc/$!/ns/mnt cat $A/f 2>&1 | grep -o 'Permission denied' || true; echo >done; wait`, "saved\nPermission denied")
}

func TestOrdinaryUsersPeerRefusesHidepid(t *testing.T) {
	testenv.RequirePrograms(t, "unshare", "setpriv")
	user := startShellCluster(t, nobodyUID)
	user.MustRun(`pumalo cluster down --dir c`)
	user.WithUser(uint32(os.Geteuid())).WithVariable("CONFIG", user.Directory+"/c/peer1/node.toml").AssertFailure(`unshare --mount sh -c '
		mount -t proc -o hidepid=2 proc /proc; setpriv --reuid 65534 --regid 65534 --clear-groups pumalo peer run --config $CONFIG'`, 1, "hidepid")
}
