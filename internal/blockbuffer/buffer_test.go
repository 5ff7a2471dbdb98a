package blockbuffer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func init() { EnablePoisoning() }

func allocateFilled(scope *Scope, size int) ([]byte, *Buffer) {
	data, buffer := scope.Allocate(size)
	copy(data, bytes.Repeat([]byte{1}, size))
	return data, buffer
}

func TestAllocateReturnsEachSize(t *testing.T) {
	for _, boundary := range []int{1, 1 << minClassShift, 1 << maxClassShift, blockClassSize, maxPooledSize} {
		for size := boundary - 1; size <= boundary+1; size++ {
			data, buffer := Allocate(size)
			require.Len(t, data, size)
			require.Equal(t, size > 0 && size <= maxPooledSize, buffer != nil, "size %d", size)
			buffer.Release()
		}
	}
}

func TestMemoryIsValidUntilItsLastScopeIsClosed(t *testing.T) {
	var first, second, late Scope
	data, buffer := allocateFilled(&first, 5000)
	require.True(t, second.Retain(buffer))
	first.Close()
	first.Close()
	require.Equal(t, len(data), bytes.Count(data, []byte{1}))
	second.Close()
	require.Equal(t, len(data), bytes.Count(data, []byte{poisonByte}))

	_, next := late.Allocate(5000)
	require.NotSame(t, buffer, next)
	require.False(t, late.Retain(buffer))
	require.Panics(t, buffer.Release)
}

func TestNilScopeKeepsMemoryForever(t *testing.T) {
	var scope Scope
	data, buffer := allocateFilled(&scope, 5000)
	require.True(t, (*Scope)(nil).Retain(buffer))
	scope.Close()
	require.Equal(t, len(data), bytes.Count(data, []byte{1}))
}

func TestClosedScopeKeepsNoReference(t *testing.T) {
	var owner, closed Scope
	_, buffer := owner.Allocate(5000)
	closed.Close()
	closed.Retain(buffer)
	owner.Close()
	require.False(t, buffer.Retain())
}
