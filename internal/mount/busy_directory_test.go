package mount

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestIsPathBelow(t *testing.T) {
	for _, text := range []string{"/mnt/show/shot", "/mnt//show/./shot/", "/mnt/show/..shot"} {
		assert.True(t, isPathBelow(text, "/mnt/show"), text)
	}
	for _, text := range []string{"/mnt/show", "/mnt/show/.", "/mnt/show//", "/mnt/show/shot/..", "/mnt/show/link/../shot", "/mnt/shows/shot", "/mnt/show/.pumalo/at"} {
		assert.False(t, isPathBelow(text, "/mnt/show"), text)
	}
}
