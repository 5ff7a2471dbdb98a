package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestNumberFlagsAreDecimalAndFinite(t *testing.T) {
	command := &cobra.Command{}
	count := command.Flags().Int("count", 0, "")
	command.Flags().Float64("rate", 0, "")
	command.Flags().Duration("timeout", 0, "")
	wrapFlagValues(command)
	require.NoError(t, command.Flags().Set("count", "010"))
	require.Equal(t, 10, *count)
	require.ErrorContains(t, command.Flags().Set("count", "1,000"), "has a comma")
	require.ErrorContains(t, command.Flags().Set("rate", "NaN"), "not a number")
	require.ErrorContains(t, command.Flags().Set("timeout", "-5s"), "negative")
}
