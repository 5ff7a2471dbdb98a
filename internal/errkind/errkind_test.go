package errkind

import (
	"context"
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutermostKindReplacesWrappedKind(t *testing.T) {
	inner := NotFound.Errorf("block is missing: %w", io.EOF)
	err := fmt.Errorf("read: %w", Unavailable.Errorf("no holder answered: %w", inner))

	require.Equal(t, Unavailable, Of(err))
	require.ErrorIs(t, err, Unavailable)
	require.NotErrorIs(t, err, NotFound)
	require.ErrorIs(t, err, io.EOF)
	require.EqualError(t, err, "read: no holder answered: block is missing: EOF")
}

func TestUnclassifiedErrors(t *testing.T) {
	require.Equal(t, None, Of(nil))
	require.Equal(t, Canceled, Of(context.Canceled))
	require.Equal(t, Unavailable, Of(context.DeadlineExceeded))
	require.Equal(t, NoSpace, Of(fmt.Errorf("write: %w", syscall.ENOSPC)))
	require.Equal(t, Internal, Of(io.EOF))
	require.Equal(t, syscall.EIO, Kind(200).Errno())
}
