// Command suite runs the tests repeatably: on the runtime of package buildoverlay, and with seeds that follow from the source.
//
// Without arguments it runs every test, first those that start no cluster of processes. Any arguments go to go test.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testenv/buildoverlay"
)

const (
	modulePath = "github.com/pumalo/pumalo/"
	// concurrentClusterPackageCount packages share the capacity of testenv.Admit.
	concurrentClusterPackageCount = 4
	// The scenarios alone take over an hour of CPU time, and share the cores with another package.
	minPackageTimeout, oneCorePackageTimeout = time.Hour, 6 * time.Hour
)

// longestPackages start first, in this order, so that none of them ends long after the others.
var longestPackages = []string{"test/scenarios", "test/robustness", "test/posix", "test/simulation", "internal/ring/insync", "internal/replication"}

func main() {
	log.SetFlags(0)
	err := runSuite(os.Args[1:])
	if _, hasTestFailed := errors.AsType[*exec.ExitError](err); hasTestFailed {
		os.Exit(1) // The output ends with FAIL.
	} else if err != nil {
		log.Fatal(err)
	}
}

func runSuite(arguments []string) error {
	moduleDirectory, err := testenv.FindModuleDirectory()
	if err != nil {
		return err
	}
	seed, err := selectSeed(moduleDirectory)
	if err != nil {
		return err
	}
	fmt.Printf("%s=%d\n", testenv.SeedVariable, seed)
	overlayDirectory, err := os.MkdirTemp("", "pumalo-overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(overlayDirectory)
	overlayPath, err := writeOverlay(overlayDirectory)
	if err != nil {
		return err
	}
	if len(arguments) > 0 {
		return newTestCommand(overlayPath, seed, arguments).Run()
	}

	inMemoryPackages, clusterPackages, err := listPackages()
	if err != nil {
		return err
	}
	durationFile, err := os.CreateTemp("", "pumalo-test-durations-*.tsv")
	if err != nil {
		return err
	}
	defer durationFile.Close()
	fmt.Println("Each test's duration is written to", durationFile.Name())
	results := newReporter(os.Stdout, durationFile)
	runPackages := func(concurrentCount int, packages []string) error {
		return results.runCommand(newTestCommand(overlayPath, seed, append([]string{"-json", fmt.Sprint("-p=", concurrentCount)}, packages...)))
	}
	err = errors.Join(runPackages(runtime.GOMAXPROCS(0), inMemoryPackages), runPackages(min(runtime.GOMAXPROCS(0), concurrentClusterPackageCount), clusterPackages))
	results.printSummary(err == nil)
	return err
}

func writeOverlay(directory string) (overlayPath string, err error) {
	sources, err := buildoverlay.PatchStandardLibrary()
	if err != nil {
		return "", err
	}
	return sources.WriteOverlay(directory)
}

func newTestCommand(overlayPath string, seed uint64, arguments []string) *exec.Cmd {
	timeout := max(minPackageTimeout, oneCorePackageTimeout/time.Duration(runtime.GOMAXPROCS(0)))
	command := exec.Command("go", append([]string{"test", "-overlay", overlayPath, "-vet=off", "-count=1", "-timeout=" + timeout.String()}, arguments...)...)
	// rapid would replay the file of a failure in later runs.
	command.Env = append(os.Environ(), fmt.Sprint(testenv.SeedVariable, "=", seed), "RAPID_NOFAILFILE=true")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command
}

// listPackages divides the packages with tests by whether those can start a cluster of processes.
func listPackages() (inMemoryPackages, clusterPackages []string, err error) {
	command := exec.Command("go", "list", "-test", "-f", `{{.ImportPath}} {{join .Deps " "}}`, filepath.Join(modulePath, "..."))
	command.Stderr = os.Stderr
	output, err := command.Output()
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		if path, isTestBinary := strings.CutSuffix(fields[0], ".test"); isTestBinary && slices.Contains(fields, modulePath+"internal/localcluster") {
			clusterPackages = append(clusterPackages, path)
		} else if isTestBinary {
			inMemoryPackages = append(inMemoryPackages, path)
		}
	}
	getRank := func(path string) uint {
		return uint(slices.Index(longestPackages, strings.TrimPrefix(path, modulePath))) // -1 ranks last.
	}
	for _, packages := range [][]string{inMemoryPackages, clusterPackages} {
		slices.SortStableFunc(packages, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
	}
	return inMemoryPackages, clusterPackages, err
}
