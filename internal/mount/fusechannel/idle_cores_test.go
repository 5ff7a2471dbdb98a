package fusechannel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseRunnableCount(t *testing.T) {
	count, err := parseRunnableCount("8.31 25.49 141.61 17/1532 7035\n")
	require.NoError(t, err)
	require.Equal(t, 17, count)
	_, err = parseRunnableCount("")
	require.Error(t, err)
}
