package simulation

import (
	"cmp"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testenv/buildoverlay"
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
	{"internal/ring/slow_members.go", "\tminComparisonRate ", "minComparisonRate = 0; _"},
	{"internal/ring/slowness/slowness.go", "\tchangeWindow ", "changeWindow = 5 * time.Second; _"},
	{"internal/ring/state/generations.go", "\tmaxGenerationRows ", "maxGenerationRows = 64; _"},
	{"internal/ring/state/prune.go", "\tmaxStepKeptRows ", "maxStepKeptRows = 32; _"},
	{"internal/replication/swarm/popularity.go", "\tseedBytes ", "seedBytes = 1; _"},
	{"internal/replication/swarm/scheduler.go", "\tminSwarmBatchCount ", "minSwarmBatchCount = 1; _"},
	{"internal/archive/placement/planner.go", "\tAbsenceGraceFactor ", "AbsenceGraceFactor = 1; _"},
	{"internal/archive/placement/presence.go", "\tshortageGraceFactor ", "shortageGraceFactor = 2; _"},
	{"internal/archive/placement/presence.go", "\ttransitionGraceFactor ", "transitionGraceFactor = 1; _"},
}

// applyPatches adds the patched text of files under directory to sources, which is keyed by absolute path.
func applyPatches(t *testing.T, sources buildoverlay.Sources, directory string, patches []patch) {
	t.Helper()
	directory, err := filepath.Abs(directory)
	require.NoError(t, err)
	for _, change := range patches {
		require.NoError(t, sources.ReplaceText(filepath.Join(directory, change.path), change.original, change.replacement))
	}
}

// compilePatchedPackages requires that the packages which patches change still compile with them.
func compilePatchedPackages(t *testing.T, patches []patch) {
	t.Helper()
	sources := buildoverlay.Sources{}
	applyPatches(t, sources, "../..", patches)
	overlayPath, err := sources.WriteOverlay(t.TempDir())
	require.NoError(t, err)
	arguments := []string{"build", "-buildvcs=false", "-overlay", overlayPath}
	for _, change := range patches {
		arguments = append(arguments, filepath.Join("../..", filepath.Dir(change.path)))
	}
	output, err := exec.Command("go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// buildSimulator compiles the simulator with the deterministic runtime and productPatches, and returns its path.
// The patches go through the -overlay flag of go build, so no source file changes.
func buildSimulator(t *testing.T, productPatches []patch) string {
	t.Helper()
	sources, err := buildoverlay.PatchStandardLibrary()
	if errors.Is(err, buildoverlay.ErrUnsupportedToolchain) {
		testenv.SkipMissing(t, "%v", err)
	}
	require.NoError(t, err)

	// go test reuses a cached result unless a directory that this process has listed changes.
	for _, directory := range []string{"../../internal", "simulator"} {
		require.NoError(t, filepath.WalkDir(directory, func(_ string, _ os.DirEntry, err error) error { return err }))
	}

	applyPatches(t, sources, "../..", slices.Concat(reducedLimits, productPatches))
	directory := t.TempDir()
	overlayPath, err := sources.WriteOverlay(directory)
	require.NoError(t, err)
	binaryPath := cmp.Or(*simulatorPath, filepath.Join(directory, "simulator"))

	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-tags", "simulation", "-o", binaryPath, "./simulator")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
