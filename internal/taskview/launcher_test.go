package taskview

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOutputEndsWithItsContextWhileTheChildRuns(t *testing.T) {
	command := exec.Command("cat")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	defer input.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = readOutput(ctx, command)
	require.ErrorIs(t, err, context.Canceled)
}
