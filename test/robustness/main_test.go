package robustness

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/pumalo/pumalo/test/robustness/faults"
)

// namespaceVariable marks the process that TestMain starts in a new network namespace.
const namespaceVariable = "PUMALO_ROBUSTNESS_NAMESPACE"

// firewallErr is why partitions are left out, or nil.
var firewallErr error

// TestMain runs the tests in a private network namespace if it can, so that no firewall rule affects the machine.
func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) == "" {
		var exitCode int
		if exitCode, firewallErr = runInNetworkNamespace(); firewallErr == nil {
			os.Exit(exitCode)
		}
	} else if !faults.HasPrivateNetwork() {
		firewallErr = errors.New("the network namespace is not private")
	} else if output, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("enable the loopback interface: %v: %s", err, output))
	} else if output, err := exec.Command("nft", "list", "ruleset").CombinedOutput(); err != nil {
		firewallErr = fmt.Errorf("nft list ruleset: %w: %s", err, output)
	}
	// The nodes' program is built once for each process, by whichever test starts a cluster first.
	os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags="+buildTag)
	m.Run()
}

func runInNetworkNamespace() (exitCode int, err error) {
	_, nftErr := exec.LookPath("nft")
	_, ipErr := exec.LookPath("ip")
	// The namespace has no network from which the builds could download modules.
	downloadErr := exec.Command("go", "list", "-deps", "-tags", buildTag, "github.com/pumalo/pumalo/cmd/pumalo", commandPackage).Run()
	if err := cmp.Or(nftErr, ipErr, downloadErr); err != nil {
		return 0, err
	}
	runtime.LockOSThread() // Pdeathsig is sent when the starting thread ends.
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	_ = command.Wait() // ProcessState describes a failure too
	return command.ProcessState.ExitCode(), nil
}
