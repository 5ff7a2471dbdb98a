package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0, false), "before the first collection")
	require.Equal(t, 100, computeGCPercent(6<<20, 3<<20, false), "idle holder")
	require.Equal(t, 1600, computeGCPercent(6<<20, 3<<20, true), "busy holder")
	require.Equal(t, 37, computeGCPercent(512<<20, 8<<20, true), "heap of cached blocks")
	require.Equal(t, 100, computeGCPercent(512<<20, 300<<20, true), "heap of pointers")
}
