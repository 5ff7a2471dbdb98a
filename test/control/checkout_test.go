package control_test

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const holderUID, otherUID = testshell.OrdinaryUID, testshell.OrdinaryUID + 1

// usersCase has a shell for the holder of a checkout, whose commands go to peer1, and one for another user on peer2.
type usersCase struct {
	testshell.Case
	holder, other testshell.Shell
}

func runUsersCases(t *testing.T, cases map[string]func(*testing.T, usersCase)) {
	runners := map[string]func(*testing.T, testshell.Case){}
	for name, run := range cases {
		runners[name] = func(t *testing.T, c testshell.Case) {
			c.MustRun(`chmod 777 $A; umask 0; mkdir -p $A/shot/sub; for name in scene.blend notes sub/deep; do echo first >$A/shot/$name; done`)
			waitForOutput(t, c.Shell, `pumalo du $A >/dev/null && echo upgraded`, "upgraded")
			run(t, usersCase{c, c.WithUser(holderUID), c.WithUser(otherUID)})
		}
	}
	testshell.RunCases(t, runners)
}

func assertDenied(sh testshell.Shell, scripts ...string) {
	for _, script := range scripts {
		sh.AssertFailure(`cd $B; `+script+` || exit 1`, 1, "Permission denied")
	}
}

func TestCheckouts(t *testing.T) {
	runUsersCases(t, map[string]func(*testing.T, usersCase){
		"another user cannot change the file by any means": func(_ *testing.T, c usersCase) {
			c.MustRun(`ln $A/shot/scene.blend $A/link; echo second >$A/shot/scene.blend; pumalo snapshot create case-$(basename $A); echo third >$A/shot/scene.blend`)
			c.other.MustRun(`echo other >$B/new; mkdir local; echo other >local/scene.blend`)
			c.holder.MustRun(`pumalo checkout $A/shot/scene.blend --message 'lighting, until Friday'`)
			assertDenied(c.other, `echo x >shot/scene.blend`, `echo x >>shot/scene.blend`, `truncate -s0 shot/scene.blend`, `touch shot/scene.blend`,
				`rm -f shot/scene.blend`, `mv shot/scene.blend shot/moved`, `mv -f new shot/scene.blend`, `ln shot/scene.blend second-link`, `echo x >link`,
				`mv shot moved`, `echo x >shot/scene.blend@`, `cp new shot/scene.blend1`, `sed -i s/i/o/ shot/scene.blend`)
			assertDenied(c.Shell, `echo root >shot/scene.blend`, `chmod 600 shot/scene.blend`)
			for _, command := range []string{`put new shot/scene.blend --replaces $(pumalo stat --json shot/scene.blend | sed -n 's/.*"version_id": "\(.*\)".*/\1/p')`, `rm shot/scene.blend`, `rm -r shot`, `mv shot moved`, `mv new shot/scene.blend`,
				`restore shot/scene.blend --at case-$(basename $B)`, `publish $HOME/local shot --base now`, `checkout shot/scene.blend`, `checkout shot`, `checkin shot/scene.blend`} {
				c.other.AssertFailure(`cd $B; pumalo `+command, 3, `/shot/scene.blend" is checked out by "61001" on "peer1" since `)
			}
			c.other.AssertFailure(`pumalo rm $B/shot/scene.blend`, 3, `: "lighting, until Friday"`)
			c.other.AssertOutput(`cd $B; echo other >shot/notes; mv shot/sub shot/renamed; cat shot/scene.blend link; ls shot`, "third\nthird\nnotes\nrenamed\nscene.blend")
			c.holder.MustRun(`echo holder >$B/shot/scene.blend; pumalo checkin $B/shot/scene.blend`)
			c.other.AssertOutput(`echo other >>$B/link; cat $B/shot/scene.blend`, "holder\nother")
		},
		"a checkout stays with its path": func(_ *testing.T, c usersCase) {
			c.holder.MustRun(`umask 0; cd $A/shot; pumalo checkout scene.blend; echo second >scene.blend@; mv scene.blend old; mv scene.blend@ scene.blend; ln scene.blend ../link`)
			assertDenied(c.other, `echo x >shot/scene.blend`, `echo x >link`)
			c.other.MustRun(`echo other >$B/shot/old`)
			c.holder.MustRun(`mv $A/shot $A/moved`)
			c.other.MustRun(`umask 0; mkdir $B/shot`)
			assertDenied(c.other, `echo x >shot/scene.blend`, `mv -T moved shot`)
			c.holder.AssertOutput(`pumalo checkin $A/shot/scene.blend >/dev/null; pumalo checkouts $A --json`, "[]")
		},
		"a directory's checkout covers what is below it": func(_ *testing.T, c usersCase) {
			c.other.MustRun(`umask 0; cd $B; mkdir -p outside/inner; echo other >outside/inner/file; echo linked >linked; ln linked shot/sub/linked`)
			c.holder.MustRun(`pumalo checkout $A/shot`)
			c.other.MustRun(`echo again >$B/outside/inner/file`)
			c.holder.MustRun(`mv $A/outside $A/shot/inside; mv $A/shot/sub $A/released; mv $A/released/linked $A/shot`)
			assertDenied(c.other, `echo x >shot/new`, `mkdir shot/inside/new`, `echo x >shot/inside/inner/file`, `rm -r shot/inside`, `echo x >linked`, `ln -s x shot/new`, `touch shot`)
			c.other.AssertFailure(`pumalo checkout $B/shot/notes`, 3, "is checked out by")
			c.other.AssertOutput(`echo other >$B/released/deep; pumalo checkouts $B/shot/notes | grep -c 61001@peer1`, "1")
			c.holder.AssertFailure(`pumalo checkin $A/shot/notes`, 5, "in the checked-out directory")
		},
		"a file that was open before the checkout is refused at its save, and kept": func(t *testing.T, c usersCase) {
			c.AssertOutput(`python3 -c '
import os, subprocess
file = os.open(os.environ["B"] + "/shot/notes", os.O_WRONLY | os.O_TRUNC)
os.write(file, b"unsaved")
subprocess.run(["pumalo", "checkout", os.environ["A"] + "/shot/notes"], user=61001, stdout=subprocess.DEVNULL, check=True)
try: os.close(file)
except PermissionError: print("refused")'; cat $A/shot/notes; pumalo conflicts --json $A | grep -c checked_out`, "refused\nfirst\n1")
			assert.Equal(t, []string{"unsaved"}, c.ReadRefusedSaves(c.A))
		},
		"only root forces a check-in, and that is recorded": func(_ *testing.T, c usersCase) {
			c.holder.MustRun(`pumalo checkout $A/shot/notes -m 'on leave'`)
			c.other.AssertFailure(`pumalo checkin --force $B/shot/notes`, 1, "only root")
			c.AssertFailure(`pumalo purge $A/shot --yes --accept-data-loss`, 3, "is checked out by")
			c.AssertOutput(`pumalo checkin --force $A/shot/notes >/dev/null; pumalo audit | grep "forced_checkin .*$(basename $A)/shot/notes" | grep -c '61001.*on leave'`, "1")
			c.other.MustRun(`echo other >$B/shot/notes`)
		},
		"bad requests change nothing": func(_ *testing.T, c usersCase) {
			c.MustRun(`mkdir -m 700 $A/private; mkdir -m 755 $A/fixed; touch $A/private/secret $A/fixed/file; pumalo checkout $A/private/secret`)
			c.holder.AssertFailure(`pumalo checkout $A/shot/notes $A/shot/missing`, 5, "no such file")
			c.holder.AssertFailure(`pumalo checkout $A/fixed/file`, 1, "only a user who may change it")
			c.holder.AssertFailure(`pumalo checkout /`, 1, "only a user who may change it")
			c.holder.AssertFailure(`pumalo checkout $A/shot -m "$(seq 1000)"`, 1, "at most 1024")
			c.holder.AssertOutput(`pumalo checkouts $A --json`, "[]")
			c.holder.AssertOutput(`ln -s shot $A/alias; pumalo checkout $A/alias/../alias/notes -m $'two\nlines' >/dev/null; pumalo checkouts $A | grep -c "/shot/notes .*'two.nlines'"`, "1")
		},
	})
}

func findLeader(t *testing.T, cluster *testcluster.Cluster) (name string) {
	peer := cluster.Connect("peer1")
	testcluster.WaitUntil(t, func() error {
		status, err := peer.GetStatus(t.Context())
		if err == nil {
			if name = status.Ring.Leader; name == "" {
				return errors.New("the ring has no leader")
			}
		}
		return err
	})
	return name
}

// Four users on four peers race for each path, while the leader is killed. The checkouts then outlast a restart of every node.
func TestRacingCheckoutsHaveOneWinner(t *testing.T) {
	const pathCount, userCount = 30, 4
	cluster, sh := startCluster(t, testcluster.Options{Peers: userCount})
	testenv.RequireRoot(t)
	sh = sh.WithVariable("PATH_COUNT", fmt.Sprint(pathCount))
	sh.MustRun(`umask 0; for index in $(seq $PATH_COUNT); do pumalo mkdir /shot-$index; done`)
	var sockets []string
	for _, peer := range cluster.GetPeers() {
		sockets = append(sockets, peer.Socket)
	}
	leader := findLeader(t, cluster)
	race := sh.WithVariable("SOCKETS", strings.Join(sockets, " ")).NewCommand(`for index in $(seq $PATH_COUNT); do
			uid=61000
			for socket in $SOCKETS; do
				((++uid))
				{ code=0; setpriv --reuid $uid --regid $uid --clear-groups pumalo checkout --timeout 2m --socket $socket /shot-$index >/dev/null 2>>errors || code=$?
				echo /shot-$index $uid $code >>results; } &
			done
			wait
		done`)
	require.NoError(t, race.Start())
	waitForOutput(t, sh, `grep -q shot-5 results && echo started`, "started")
	cluster.Kill(leader)
	require.NoError(t, race.Wait())
	assert.Equal(t, fmt.Sprint(pathCount*(userCount-1)), sh.MustRun(`grep -c ' 3$' results`), sh.MustRun(`grep -v 'checked out\|^Ask' errors || true`))
	winners := sh.MustRun(`sed -n 's/ 0$//p' results | sort`)
	assert.Len(t, strings.Split(winners, "\n"), pathCount)

	cluster.Kill(listNodeNames(cluster)...)
	cluster.Restart(listNodeNames(cluster)...)
	waitForOutput(t, sh, `pumalo checkouts / | awk -F '[ @]+' 'NR > 1 { print $1, $2 }' | sort`, winners)
	_, err := cluster.Connect("peer2").Put(t.Context(), "/shot-1/file", strings.NewReader("content"), client.PutOptions{})
	assert.ErrorIs(t, err, client.ErrCheckedOut)
	assert.ErrorIs(t, err, fs.ErrPermission)
}
