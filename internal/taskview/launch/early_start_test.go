package launch

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The initializer runs after those of all dependencies, so each of these would delay the start of every task.
func TestEarlyStartImportsNoSlowInitializer(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "internal/mounttable")
	require.NotRegexp(t, `protobuf|prometheus|pebble|net/http|crypto/tls`, string(output))
}
