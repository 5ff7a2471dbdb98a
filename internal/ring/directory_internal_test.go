package ring

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/errkind"
)

func TestOnlyProvenDamageIsQuarantined(t *testing.T) {
	assert.True(t, isDamage(fmt.Errorf("log segment: %w", errkind.Corrupt.Errorf("the segment header is damaged"))))
	assert.True(t, isDamage(errkind.Corrupt.Errorf("%w", syscall.ENOENT)))
	for _, err := range []error{nil, errors.New("lock held by current process"), context.Canceled, io.ErrShortWrite, syscall.EIO, errkind.Unsupported,
		errkind.Corrupt.Errorf("%w", syscall.EIO)} {
		assert.False(t, isDamage(err), err)
	}
}
