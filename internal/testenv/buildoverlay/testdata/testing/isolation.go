// This file is added to package testing. It seeds each test, and moves each test on a fake clock to a child process with
// GOMAXPROCS=1, where the scheduler is deterministic. The result then depends on no other test.
//
// The child runs the test's closest parallel ancestor, or else its top-level test, because a test may use the results of
// its sequential subtests.

package testing

import (
	"fmt"
	"hash/fnv"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

const seedVariable, isolatedTestVariable = "PUMALO_SEED", "PUMALO_ISOLATED_TEST"

// isolatedTestName is empty except in a child process.
var isolatedTestName = os.Getenv(isolatedTestVariable)

var repetitions = struct {
	sync.Mutex
	countsByName map[string]uint64
}{countsByName: map[string]uint64{}}

// seedTest runs on the goroutine of t. Repetition N of -count adds N to the seed.
func seedTest(t *T) {
	if t.level == 1 {
		seed, _ := strconv.ParseUint(os.Getenv(seedVariable), 10, 64) // The runner has checked it.
		repetitions.Lock()
		t.seed = seed + repetitions.countsByName[t.name]
		repetitions.countsByName[t.name]++
		repetitions.Unlock()
	} else if t.parent != nil {
		t.seed = t.parent.seed
	}
	if !t.isSynctest {
		hash := fnv.New64a()
		fmt.Fprint(hash, filepath.Base(os.Args[0]), " ", t.name, " ", t.seed)
		runtime.SeedGoroutine(hash.Sum64())
	}
}

// reportSeed runs before the result of t is printed.
func reportSeed(t *T) {
	if t.level == 1 && t.Failed() && isolatedTestName == "" {
		fmt.Fprintf(t.o, "repeat it with %s=%d\n", seedVariable, t.seed)
	}
}

// isSelectedInProcess is false in a child process for all tests but the isolated one, its ancestors and its subtests.
func isSelectedInProcess(name string) bool {
	return isolatedTestName == "" || strings.HasPrefix(name+"/", isolatedTestName+"/") || strings.HasPrefix(isolatedTestName, name+"/")
}

// RunInChildProcess precedes each bubble, and returns false in a child process. Otherwise it ends the isolated test with
// the child's result. A goroutine other than that of t, such as rapid's, cannot end it, and skips its bubble.
func RunInChildProcess(t *T) bool {
	if isolatedTestName != "" {
		return false
	}
	isolated := &t.common
	for !isolated.isParallel && isolated.level > 1 {
		isolated = isolated.parent
	}
	isolated.mu.Lock()
	hasChildRun := isolated.hasChildRun
	isolated.hasChildRun = true
	isolated.mu.Unlock()
	if !hasChildRun {
		output, err := runChildProcess(isolated.name, t.seed)
		if err != nil || Verbose() {
			isolated.o.Write(output)
		}
		if err != nil {
			fmt.Fprintf(isolated.o, "the process of %s failed: %v\n", isolated.name, err)
			isolated.Fail()
		}
	}
	if !strings.Contains(string(debug.Stack()), "\ntesting.tRunner(") {
		return true
	}
	for ended := &t.common; ended != isolated.parent; ended = ended.parent {
		ended.mu.Lock()
		ended.finished, ended.endsParent = true, ended != isolated
		ended.mu.Unlock()
	}
	runtime.Goexit()
	return true
}

// PrintFingerprint follows each bubble. Two runs that print the same number have made equally many choices.
func PrintFingerprint(t *T) {
	fmt.Fprintf(t.o, "fingerprint of %s: %016x\n", t.name, runtime.GetSimulatedState())
}

func runChildProcess(name string, seed uint64) (output []byte, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	topLevelName, _, _ := strings.Cut(name, "/")
	pattern := "^" + regexp.QuoteMeta(topLevelName) + "$"
	if strings.Contains(*match, "/") {
		pattern = *match
	}
	command := exec.Command(executable, "-test.v", "-test.run="+pattern, "-test.skip="+*skip, fmt.Sprint("-test.short=", *short), "-test.timeout="+timeout.String())
	for _, argument := range os.Args[1:] { // go test has written each of its own flags as one argument.
		if !strings.HasPrefix(argument, "-test.") {
			command.Args = append(command.Args, argument)
		}
	}
	command.Args[0] = os.Args[0]
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", isolatedTestVariable+"="+name, fmt.Sprint(seedVariable, "=", seed))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig is sent when the starting thread ends.
	defer runtime.UnlockOSThread()
	if output, err = command.CombinedOutput(); err == nil && !strings.Contains(string(output), "=== RUN   "+name+"\n") {
		err = fmt.Errorf("it has no test of that name")
	}
	return output, err
}
