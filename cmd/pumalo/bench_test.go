package main

import (
	"bytes"
	"encoding/json"
	"io"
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

func TestBenchRefusesBadArguments(t *testing.T) {
	for _, arguments := range [][]string{
		{"bench", "shot-load"},
		{"bench", "no-such-workload"},
		{"bench", "large-file", "--mounts", t.TempDir(), "--size", "large"},
		{"bench", "create", "--mounts", t.TempDir(), "--machine-count", "2"},
	} {
		require.Equal(t, exitUsage, runCommandLine(t.Context(), arguments, nil, io.Discard, io.Discard), arguments)
	}
}
