package robustness

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/client/ring"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
	"github.com/pumalo/pumalo/test/robustness/faults"
	"github.com/pumalo/pumalo/test/robustness/history"
	"github.com/pumalo/pumalo/test/robustness/verdict"
)

const (
	buildTag       = "faultinjection"
	commandPackage = "github.com/pumalo/pumalo/test/robustness/cmd/robustness"

	// processCount is the number of nodes and clients.
	processCount = 32
	// retention is short so that garbage collection runs throughout.
	retention = 40 * time.Second
	// shortTimeout makes calls end with an unknown outcome during a fault, rather than wait for its end.
	shortTimeout = time.Second

	faultFreeDuration = 15 * time.Second
	// expiryMargin is how long the traffic runs before and after the fault that expires its locks.
	expiryMargin = 3 * time.Second
)

var (
	durationFlag = flag.Duration("duration", 30*time.Second, "how long to inject faults")
	seedFlag     = flag.Uint64("seed", 0, "seed of the fault schedule; 0: a random one")
	faultsFlag   = flag.String("faults", "", "regular expression that selects faults by name")
	intervalFlag = flag.Duration("interval", 50*time.Millisecond, "mean pause between the calls of a workload")
	noLeasesFlag = flag.Bool("disable-read-leases", false, "use only linearizable reads")
	encryptsFlag = flag.Bool("encrypt", false, "enable encryption once the traffic runs")
)

// run is one cluster, with the directory of its history.
type run struct {
	t                 *testing.T
	cluster           *testcluster.Cluster
	program           string
	evidenceDirectory string
}

func TestRandomFaults(t *testing.T) {
	runWithTraffic(t, func(injector *faults.Injector) error {
		return injector.Run(t.Context(), selectFaults(t, injector.Random), time.Now().Add(*durationFlag))
	})
}

func TestTrafficThroughALockExpiry(t *testing.T) {
	runWithTraffic(t, func(injector *faults.Injector) error {
		time.Sleep(expiryMargin)
		defer time.Sleep(expiryMargin)
		return injector.RunOnce(t.Context(), faults.LongPauseOfWorkstations)
	})
}

func TestTrafficWithoutFaults(t *testing.T) {
	operations := runWithTraffic(t, func(*faults.Injector) error {
		time.Sleep(faultFreeDuration)
		return nil
	})
	for _, operation := range operations {
		require.NotContains(t, verdict.FaultOnlyCodes, operation.ErrorCode, "%s", operation)
	}
}

func runWithTraffic(t *testing.T, injectFaults func(*faults.Injector) error) []*history.Operation {
	r := startRun(t)
	recorder, err := history.NewRecorder(r.evidenceDirectory, "faults", new(history.Clock))
	require.NoError(t, err)
	seed := cmp.Or(*seedFlag, rand.Uint64())
	t.Logf("-seed %d; evidence in %s", seed, r.evidenceDirectory)
	injector := faults.Injector{Cluster: r.cluster.Cluster, Recorder: recorder, Random: rand.New(rand.NewPCG(seed, 0)), Logf: t.Logf}

	clientPIDs, stopTraffic := r.startTraffic()
	injector.ClientPIDs = clientPIDs
	if *encryptsFlag {
		r.cluster.WaitForFormatLevel()
		assert.NoError(t, ring.EnableEncryption(t.Context(), r.cluster.GetNode("ring1").ConfigPath))
	}
	assert.NoError(t, injectFaults(&injector))
	assert.NoError(t, recorder.Close())
	stopTraffic()

	_, err = r.cluster.Connect("peer1").CollectGarbage(t.Context(), client.CollectOptions{})
	assert.NoError(t, err)
	assert.NoError(t, r.newCommand(t.Context(), "audit", r.cluster.AddPeer()).Run(), "audit on a peer with an empty cache")

	operations, err := history.Load(r.evidenceDirectory)
	require.NoError(t, err)
	report := verdict.Check(operations, r.evidenceDirectory)
	t.Logf("\n%s%v", report, injector.CountEvents())
	assert.Zero(t, len(report.Violations), "violation count")
	return operations
}

func startRun(t *testing.T) *run {
	if firewallErr != nil {
		testenv.ReportMissing(t, "leaving out partitions: %v", firewallErr)
	}
	if os.Geteuid() != 0 {
		testenv.ReportMissing(t, "without root, all clients have one user and none runs tasks")
	}
	testenv.Admit(t, processCount)
	r := &run{t: t, program: filepath.Join(testcluster.MakeDirectory(t), "robustness")}
	output, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", r.program, commandPackage).CombinedOutput()
	require.NoError(t, err, "%s", output)
	r.evidenceDirectory, err = os.MkdirTemp("", "pumalo-robustness-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(r.evidenceDirectory, os.ModeSticky|0o777)) // for the clients of other users
	t.Cleanup(func() {                                                     // runs after the cluster's cleanup, which fails the test if a node crashed
		if !t.Failed() {
			assert.NoError(t, os.RemoveAll(r.evidenceDirectory))
		}
	})
	options := testcluster.Options{Ring: 5, Peers: 6, Mounts: 3, Retention: retention}
	if err := mount.CheckAvailable(); err != nil {
		testenv.ReportMissing(t, "using only the Go client: %v", err)
		options.Mounts = 0
	}
	options.Configure = func(name string, config *node.Config) {
		if configureNode(config); options.Mounts > 0 && name == fmt.Sprint("peer", options.Peers+1) { // the audit's peer
			config.Peer.Mount = config.DataDirectory + "-mount"
		}
	}
	r.cluster = testcluster.Start(t, options)
	for _, described := range r.cluster.Nodes {
		require.NoError(t, os.Link(described.LogPath, filepath.Join(r.evidenceDirectory, described.Name+".log")))
	}
	return r
}

// configureNode makes the caches too small to hide a lost block.
func configureNode(config *node.Config) {
	if config.Peer != nil {
		config.Peer.MemoryCache, config.Peer.DiskCache, config.Peer.ArchiveDelay = 8<<20, 8<<20, node.Duration(2*time.Second)
		config.Peer.RepairGracePeriod, config.Peer.DisableReadLeases = node.Duration(3*time.Second), *noLeasesFlag
	}
}

func selectFaults(t *testing.T, random *rand.Rand) []faults.Fault {
	pattern, err := regexp.Compile(*faultsFlag)
	require.NoError(t, err)
	selected := slices.DeleteFunc(faults.List(random), func(fault faults.Fault) bool {
		return !pattern.MatchString(fault.Name) || fault.NeedsFirewall() && firewallErr != nil
	})
	require.NotEmpty(t, selected, "faults that match -faults %q", *faultsFlag)
	return selected
}

// startTraffic starts two clients on each of the first four peers, and on each mount three more of two other users,
// and one that renders.
func (r *run) startTraffic() (pidsByPeer map[string][]int, stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	pidsByPeer = map[string][]int{}
	var commands []*exec.Cmd
	startClient := func(peer *localcluster.Node, uid uint32, arguments ...string) {
		command := r.newCommand(ctx, "traffic", peer, append(arguments, "--interval", intervalFlag.String(), "--retention", retention.String())...)
		if uid != 0 && os.Geteuid() == 0 {
			command.Dir, command.SysProcAttr.Credential = r.evidenceDirectory, &syscall.Credential{Uid: uid, Gid: uid}
		}
		require.NoError(r.t, command.Start())
		commands, pidsByPeer[peer.Name] = append(commands, command), append(pidsByPeer[peer.Name], command.Process.Pid)
	}
	for index, peer := range r.cluster.GetPeers()[:4] {
		startClient(peer, 0, fmt.Sprint("--write-mount=", peer.Mount != ""))
		startClient(peer, 0, fmt.Sprint("--timeout=", shortTimeout))
		if peer.Mount != "" {
			startClient(peer, testshell.OrdinaryUID, "--share-mount")
			startClient(peer, testshell.OrdinaryUID, "--share-mount", "--second-process")
			startClient(peer, testshell.OrdinaryUID+1, "--share-mount", fmt.Sprint("--second-process=", os.Geteuid() != 0), fmt.Sprint("--timeout=", shortTimeout))
		}
		if peer.Mount != "" && os.Geteuid() == 0 { // Another user's peer keeps no views.
			startClient(peer, uint32(min(index, 1))*testshell.OrdinaryUID, "--render-with", string(r.cluster.Program))
		}
	}
	return pidsByPeer, func() {
		cancel()
		for _, command := range commands {
			assert.ErrorIs(r.t, command.Wait(), context.Canceled, "result of %s", command)
		}
	}
}

func (r *run) newCommand(ctx context.Context, name string, peer *localcluster.Node, arguments ...string) *exec.Cmd {
	arguments = append([]string{name, "--history", r.evidenceDirectory, "--peer", peer.Name, "--socket", peer.Socket, "--mount", peer.Mount}, arguments...)
	command := exec.CommandContext(ctx, r.program, arguments...)
	command.Stderr, command.WaitDelay = r.t.Output(), testcluster.Timeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGUSR1) }
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}
