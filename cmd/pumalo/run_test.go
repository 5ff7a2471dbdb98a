package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRunIsATaskCommandLine(t *testing.T) {
	for line, expected := range map[string]bool{
		"run make": true, "--socket s --timeout=1s run -- make": true, "--write out run make": true,
		"": false, "peer run": false, "--socket run ls": false, "get run": false,
	} {
		require.Equal(t, expected, isTaskCommandLine(strings.Fields(line)), line)
	}
}
