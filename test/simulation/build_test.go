package simulation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
)

var simulatorPath = flag.String("simulator", "", "keep the simulator's binary at this absolute path")

// patch replaces the only occurrence of original in a source file. In replacement, $0 stands for original.
type patch struct {
	path, original, replacement string
}

// reducedLimits let the little data of one run reach log truncation, state downloads and the swarm, and its few
// minutes the replacement of a fragment holder.
var reducedLimits = []patch{
	{"internal/ring/raftlog/log.go", "\tmaxSegmentSize ", "maxSegmentSize = 16 << 10; _"},
	{"internal/ring/raftlog/log.go", "\tpaddingSize ", "paddingSize = 8 << 10; _"},
	{"internal/ring/maintenance.go", "\tlaggingLogSize ", "laggingLogSize = 16 << 10; _"},
	{"internal/ring/maintenance.go", "\tmaxUnflushedLogSize ", "maxUnflushedLogSize = 32 << 10; _"},
	{"internal/ring/state/generations.go", "\tmaxGenerationRows ", "maxGenerationRows = 64; _"},
	{"internal/ring/state/prune.go", "\tmaxStepKeptRows ", "maxStepKeptRows = 32; _"},
	{"internal/replication/swarm/popularity.go", "\tseedBytes ", "seedBytes = 1; _"},
	{"internal/replication/swarm/scheduler.go", "\tminSwarmBatchCount ", "minSwarmBatchCount = 1; _"},
	{"internal/archive/placement/planner.go", "\tAbsenceGraceFactor ", "AbsenceGraceFactor = 1; _"},
	{"internal/archive/placement/presence.go", "\tshortageGraceFactor ", "shortageGraceFactor = 2; _"},
	{"internal/archive/placement/presence.go", "\ttransitionGraceFactor ", "transitionGraceFactor = 1; _"},
}

// applyPatches adds the patched text of files under directory to sources, which is keyed by absolute path.
func applyPatches(t *testing.T, sources map[string]string, directory string, patches []patch) {
	t.Helper()
	for _, change := range patches {
		path := filepath.Join(directory, change.path)
		if sources[path] == "" {
			sources[path] = readFile(t, path)
		}
		require.Equal(t, 1, strings.Count(sources[path], change.original), "a patch expects %q once in %s; adapt the patch", change.original, path)
		sources[path] = strings.Replace(sources[path], change.original, strings.ReplaceAll(change.replacement, "$0", change.original), 1)
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

// buildSimulator compiles the simulator with the deterministic runtime and productPatches, and returns its path.
// The patches go through the -overlay flag of go build, so no source file changes.
func buildSimulator(t *testing.T, productPatches []patch) string {
	t.Helper()
	output, err := exec.Command("go", "env", "-json").Output()
	require.NoError(t, err)
	var environment struct{ GOROOT, GOVERSION, GOMOD, GOMODCACHE string }
	require.NoError(t, json.Unmarshal(output, &environment))
	if version.Lang(environment.GOVERSION) != patchedGoVersion {
		testenv.SkipMissing(t, "the runtime patches are written for %s, and the toolchain is %s", patchedGoVersion, environment.GOVERSION)
	}
	if strings.HasPrefix(environment.GOROOT, environment.GOMODCACHE) {
		testenv.SkipMissing(t, "go build -overlay cannot patch a toolchain in the module cache (%s); install Go directly", environment.GOROOT)
	}

	// go test reuses a cached result unless a directory that this process has listed changes.
	for _, directory := range []string{"../../internal", "simulator"} {
		require.NoError(t, filepath.WalkDir(directory, func(_ string, _ os.DirEntry, err error) error { return err }))
	}

	standardLibrary := filepath.Join(environment.GOROOT, "src")
	sources := map[string]string{}
	for _, name := range runtimeFileNames {
		sources[filepath.Join(standardLibrary, "runtime", name)] = readFile(t, filepath.Join("testdata", name))
	}
	applyPatches(t, sources, standardLibrary, runtimePatches)
	applyPatches(t, sources, filepath.Dir(environment.GOMOD), slices.Concat(reducedLimits, productPatches))

	directory := t.TempDir()
	replacements := map[string]string{}
	for path, text := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(text), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), cmp.Or(*simulatorPath, filepath.Join(directory, "simulator"))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-tags", "simulation", "-o", binaryPath, "./simulator")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err = build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
