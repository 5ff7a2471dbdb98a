package node

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0, math.MaxUint64, false), "before the first collection")
	require.Equal(t, 100, computeGCPercent(6<<20, 3<<20, math.MaxUint64, false), "idle holder")
	require.Equal(t, 1600, computeGCPercent(6<<20, 3<<20, math.MaxUint64, true), "busy holder")
	require.Equal(t, 37, computeGCPercent(512<<20, 8<<20, math.MaxUint64, true), "heap of cached blocks")
	require.Equal(t, 100, computeGCPercent(512<<20, 300<<20, math.MaxUint64, true), "heap of pointers")
	require.Equal(t, 50, computeGCPercent(512<<20, 300<<20, 768<<20, true), "heap near its budget")
	require.Equal(t, minGCPercent, computeGCPercent(1<<30, 300<<20, 768<<20, true), "heap above its budget")
}
