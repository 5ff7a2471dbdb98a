package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
)

func TestBenchExitCodeFollowsTheAnswers(t *testing.T) {
	directory := t.TempDir()
	for mounts, expectedExitCode := range map[string]int{
		directory + "," + directory:   exitSuccess,
		directory + "," + t.TempDir(): exitFailure,
	} {
		var output bytes.Buffer
		arguments := []string{"bench", "create", "--json", "--duration", "100ms", "--threads", "2", "--mounts", mounts}
		require.Equal(t, expectedExitCode, runCommandLine(t.Context(), arguments, nil, &output, io.Discard))
		var report bench.Report
		require.NoError(t, json.Unmarshal(output.Bytes(), &report))
		require.Equal(t, expectedExitCode == exitFailure, report.WrongAnswerCount > 0)
	}
}

func TestCrowdPrintsItsReportAndWritesItAsJSON(t *testing.T) {
	directory, jsonPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	var output bytes.Buffer
	arguments := []string{"bench", "crowd", "--shot-size", "1MiB", "--json-file", jsonPath, "--mounts", directory + "," + directory}
	require.Equal(t, exitSuccess, runCommandLine(t.Context(), arguments, nil, &output, io.Discard))
	require.Contains(t, output.String(), "MiB of caches over the link")
	content, err := os.ReadFile(jsonPath)
	require.NoError(t, err)
	var report bench.Report
	require.NoError(t, json.Unmarshal(content, &report))
	require.Equal(t, 1, report.GetMeasurement("load").Count)
}

func TestBenchRefusesBadArguments(t *testing.T) {
	for _, arguments := range [][]string{
		{"bench", "shot-load"},
		{"bench", "no-such-workload"},
		{"bench", "large-file", "--mounts", t.TempDir(), "--size", "large"},
		{"bench", "create", "--mounts", t.TempDir(), "--machine-count", "2"},
		{"bench", "crowd", "--mounts", t.TempDir(), "--machine-count", "2", "--run-name", "a"},
		{"bench", "crowd", "--mounts", t.TempDir(), "--prepare"},
		{"bench", "farm", "--mounts", t.TempDir(), "--read-size", "5000"},
		{"bench", "overwrites", "--mounts", t.TempDir(), "--save-rate", "NaN"},
	} {
		require.Equal(t, exitUsage, runCommandLine(t.Context(), arguments, nil, io.Discard, io.Discard), arguments)
	}
}
