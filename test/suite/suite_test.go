package main

import (
	"errors"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testenv/buildoverlay"
)

func newFixtureCommand(t *testing.T, seed uint64, arguments ...string) *exec.Cmd {
	overlayPath, err := writeOverlay(t.TempDir())
	if errors.Is(err, buildoverlay.ErrUnsupportedToolchain) {
		testenv.SkipMissing(t, "%v", err)
	}
	require.NoError(t, err)
	return newTestCommand(overlayPath, seed, append([]string{"./testdata/fixture"}, arguments...))
}

// listResults returns the sorted lines that the passing tests of the fixture log.
func listResults(t *testing.T, seed uint64, arguments ...string) []string {
	command := newFixtureCommand(t, seed, append([]string{"-v", "-run=Passing"}, arguments...)...)
	command.Stdout = nil
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	return slices.Sorted(slices.Values(regexp.MustCompile(`result of .*`).FindAllString(string(output), -1)))
}

func TestResultsFollowFromTheSeedAlone(t *testing.T) {
	t.Parallel()
	first, second := listResults(t, 1), listResults(t, 2)
	require.Len(t, first, 4)
	for _, result := range first {
		require.NotContains(t, second, result)
	}
	require.Equal(t, first, listResults(t, 1, "-shuffle=on", "-cpu=3"))
	require.Equal(t, first[3:], listResults(t, 1, "-run=PassingBubbles/second"))
	require.ElementsMatch(t, slices.Concat(first, second), listResults(t, 1, "-count=2"))
}

func TestEveryFailureIsReportedWithItsSeed(t *testing.T) {
	t.Parallel()
	var output, durations strings.Builder
	results := newReporter(&output, &durations)
	require.Error(t, results.runCommand(newFixtureCommand(t, 7, "-json")))
	results.printSummary(false)
	for name, message := range map[string]string{
		"Assertion": "message of the assertion", "AfterTheBubble": "message after the bubble", "LaterSubtest": "message of the second step",
		"Leak": "blocked goroutines remain", "Property": "message of the property",
	} {
		require.Regexp(t, "(?s)"+message+".*?PUMALO_SEED=7\n--- FAIL: TestFailing"+name, output.String())
	}
	require.NotContains(t, output.String(), "FAIL: TestPassing")
	require.Regexp(t, "\nFAIL\t"+modulePath+"test/suite/testdata/fixture\t.*\nFAIL\n$", output.String())
	require.Contains(t, durations.String(), "\tpass\ttest/suite/testdata/fixture\tTestPassingSequence\n")
}

func TestOutputOfAnInterruptedTestIsPrinted(t *testing.T) {
	var output strings.Builder
	newReporter(&output, io.Discard).readEvents(strings.NewReader(`{"Action":"output","Package":"p","Test":"TestA","Output":"panic: timeout\n"}
{"Action":"output","Package":"p","Output":"FAIL\tp\n"}
{"Action":"fail","Package":"p"}`))
	require.Equal(t, "=== INTERRUPTED TestA\npanic: timeout\nFAIL\tp\n", output.String())
}

func TestOnlySourceFilesChangeTheSeed(t *testing.T) {
	getSeed := func(changedName string) uint64 {
		files := fstest.MapFS{"main.go": {Data: []byte("old")}, "README.md": {Data: []byte("old")}}
		files[changedName] = &fstest.MapFile{Data: []byte("new")}
		seed, err := hashSources(files)
		require.NoError(t, err)
		return seed
	}
	unchanged := getSeed("README.md")
	for _, name := range []string{"docs/new.md", ".git/hooks/check.py", "bin/pumalo"} {
		require.Equal(t, unchanged, getSeed(name), name)
	}
	for _, name := range []string{"main.go", "go.sum", "test/cases/new.py"} {
		require.NotEqual(t, unchanged, getSeed(name), name)
	}
}
