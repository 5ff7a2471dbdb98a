package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	const softLimit = 1200 << 20
	require.Equal(t, 100, computeGCPercent(0, 0, softLimit, false), "before the first collection")
	require.Equal(t, 100, computeGCPercent(6<<20, 3<<20, softLimit, false), "idle holder")
	require.Equal(t, 1600, computeGCPercent(6<<20, 3<<20, softLimit, true), "busy holder")
	require.Equal(t, 37, computeGCPercent(512<<20, 8<<20, softLimit, true), "heap of cached blocks")
	require.Equal(t, 100, computeGCPercent(512<<20, 300<<20, softLimit, true), "heap of pointers")
	require.Equal(t, 50, computeGCPercent(800<<20, 500<<20, softLimit, true), "heap near the soft limit")
	require.Equal(t, minGCPercent, computeGCPercent(2000<<20, 500<<20, softLimit, true), "heap above the soft limit")
}
