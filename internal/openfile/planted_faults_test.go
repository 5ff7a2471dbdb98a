package openfile

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plantedSeedCount = flag.Int("planted-seeds", 0, "the number of seeds that TestPlantedFaults runs for each fault, instead of stopping at the first violation")

const maxPlantedSeedCount = 1000

// patch replaces the only occurrence of original in a source file. In replacement, $0 stands for original, and $planted
// for the condition that the fault is selected.
type patch struct{ path, original, replacement string }

// plantedFault is a fault that the mount once had. The model test must report violation.
type plantedFault struct {
	name, violation string
	// firstSeed is one that has exposed the fault. The search goes on from there, so it affects only the duration.
	firstSeed int
	patches   []patch
}

var plantedFaults = []plantedFault{
	{"a commit ignores an expired lock", "publication after a lost lock", 2, []patch{
		{"fence.go", "(session *filelock.Session, err error) {", "$0 if $planted { return nil, nil }"},
	}},
	{"a lock guards only its own file", "publication after a lost lock", 49, []patch{
		{"commit.go", "if !s.isAppend || s.handle.rule != namespace.RuleLog || len(s.guards) > 0 {", "if $planted && len(f.group.locks) == 0 {} else $0"},
	}},
	{"a lock advances the bases of other processes", "silent overwrite", 426, []patch{
		{"refresh.go", "if other == h || other.opener == r.locker {", "if $planted || other == h || other.opener == r.locker {"},
		{"refresh.go", "if changes.isOnlyTruncation() &&", "if $planted || changes.isOnlyTruncation() &&"},
	}},
	{"a descriptor with O_APPEND is never checked", "silent overwrite", 167, []patch{
		{"write.go", "if h.isUnchecked &&", "$0 !$planted &&"},
	}},
	{"a restart forgets the bases", "silent overwrite", 47, []patch{
		{"processes.go", "restoreRecord(record logRecord) {", "$0 if $planted { return }"},
	}},
	{"reading a header counts as a reload", "silent overwrite", 12, []patch{
		{"reload.go", "next.isUnconfirmed && size > 0", "$0 && !$planted"},
	}},
	{"a save by backup rename is not checked", "silent overwrite", 0, []patch{
		{"entries.go", "c.setDisplaced(used.Name, used.unread)", "if !$planted { $0 }"},
	}},
	{"a denied rename publishes", "publication by a non-writer", 272, []patch{
		{"acknowledge.go", "if err := check(); err != nil", "$0 && !$planted"},
	}},
	{"a rename publishes the writes of other processes", "publication by a non-writer", 43, []patch{
		{"acknowledge.go", "return changes.isAbandoned || changes.author", "if $planted { return false }; $0"},
	}},
	{"the close of a killed writer publishes", "publication for a killed writer", 13, []patch{
		{"acknowledge.go", "len(acknowledged) > 0 && t.System.WasKilled(caller.ThreadID)", "$0 && !$planted"},
	}},
	{"a failed save is renamed over a good file", "failed save renamed", 38, []patch{
		{"entries.go", "if !hasFailed ||", "$0 $planted ||"},
	}},
	{"two truncating saves share their pages", "torn save", 41, []patch{
		{"open.go", "return !o.intent.Truncates ||", "$0 $planted && !f.hasHandleLocked(func(other *Handle) bool { return !other.isReplacing() }) ||"},
		{"write.go", "return changes.isSharedThrough(sharedLocks)", "$0 || $planted && changes.isWhole() && changes.handle.isReplacing() && h.isReplacing()"},
		{"commit.go", "own.Exists() && c.base == namespace.GetBase(current)", "$0 && !$planted"},
	}},
	{"a stop drops unsaved writes", "unlisted write", 37, []patch{
		{"table.go", "f.abandonChanges(ctx, f.changeSets[0], namespace.ConflictStopped)", "if $planted { f.dropChanges(f.changeSets[0]) } else { $0 }"},
	}},
	{"an open log is not committed", "delayed append", 30, []patch{
		{"append.go", "if opened.appends != pending ||", "$0 $planted ||"},
	}},
	{"disjoint locked ranges conflict", "refusal", 4, []patch{
		{"commit.go", "if len(locked) == 0 ||", "$0 $planted ||"},
	}},
	{"a user's other process makes a save stale", "refusal", 3, []patch{
		{"bases.go", "return other == a.process ||", "$0 !$planted &&"},
		{"bases.go", "if err != nil && rule != namespace.RuleScene", "$0 && !$planted"},
	}},
	{"a truncation reaches an open reader", "mixed read", 44, []patch{
		{"open.go", "return !other.intent.Writes ||", "if $planted && !other.intent.Writes { return false }; $0"},
	}},
	{"a repeated append has a new request ID", "duplicated or torn page", 43, []patch{
		{"append.go", "if pending.sentLength == 0 {", "if $planted || pending.sentLength == 0 {"},
	}},
	{"a close leaves an empty new file uncommitted", "lost create", 11, []patch{
		{"deferred_commit.go", "!d.wasKilled {", "!$planted && $0"},
	}},
	{"an exclusive create is deferred", "two winners", 0, []patch{
		{"deferred.go", "if intent.IsExclusive || !intent.Truncates",
			"if (!$planted && intent.IsExclusive) || (!intent.Truncates && !intent.IsExclusive)"},
	}},
	{"a new file overwrites one that was created meanwhile", "silent overwrite", 24, []patch{
		{"deferred_adoption.go", "if existing.Root.Content.Size > 0", "$0 && !$planted"},
	}},
	{"a released file keeps its upload", "leak", 0, []patch{
		{"handle.go", "closed.discardEditor()", "if !$planted { $0 }"},
	}},
}

// buildWithFaults compiles this package's tests once, with every fault behind the variable PLANTED_FAULT. The patches go
// through the -overlay flag, so no source file changes.
func buildWithFaults(t *testing.T) (binaryPath string) {
	sources := map[string]string{"planted.go": `package openfile; import "os"; var plantedName = os.Getenv("PLANTED_FAULT")`}
	for _, fault := range plantedFaults {
		for _, change := range fault.patches {
			if sources[change.path] == "" {
				source, err := os.ReadFile(change.path)
				require.NoError(t, err)
				sources[change.path] = string(source)
			}
			require.Equal(t, 1, strings.Count(sources[change.path], change.original), "a patch expects %q once in %s; adapt the patch", change.original, change.path)
			replacement := strings.NewReplacer("$0", change.original, "$planted", fmt.Sprintf("(plantedName == %q)", fault.name)).Replace(change.replacement)
			sources[change.path] = strings.Replace(sources[change.path], change.original, replacement, 1)
		}
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, path)
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	binaryPath, overlayPath := filepath.Join(directory, "test"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// findViolation runs the model test with fault for one seed, and returns the expected violation if that is reported.
func findViolation(binaryPath string, fault plantedFault, seed int) string {
	command := exec.Command(binaryPath, "-test.run=^TestModel$", "-seeds=1", fmt.Sprint("-first-seed=", seed))
	command.Env = append(os.Environ(), "PLANTED_FAULT="+fault.name, "GOMAXPROCS=1")
	output, _ := command.CombinedOutput() // A crash does not count.
	return string(regexp.MustCompile("violation: " + fault.violation + ".*").Find(output))
}

func TestPlantedFaults(t *testing.T) {
	t.Parallel()
	binaryPath := buildWithFaults(t)
	for _, fault := range plantedFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			var seeds []int
			if *plantedSeedCount == 0 {
				for seed := fault.firstSeed; len(seeds) == 0 && seed < fault.firstSeed+maxPlantedSeedCount; seed++ {
					if violation := findViolation(binaryPath, fault, seed); violation != "" {
						t.Log(violation)
						seeds = append(seeds, seed)
					}
				}
			}
			for seed := range *plantedSeedCount {
				if findViolation(binaryPath, fault, seed) != "" {
					seeds = append(seeds, seed)
				}
			}
			t.Logf("%d seeds expose the fault: %v", len(seeds), seeds)
			require.NotEmpty(t, seeds)
		})
	}
}
