package encryption

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

func TestLogHidesNamesUntilItIsDecrypted(t *testing.T) {
	var key DiskKey
	var log, decrypted, foreign strings.Builder
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	logger := NewLogger(slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{ReplaceAttr: removeTime})), &key).With("directory", "/SECRET")
	writeRecord := func() string {
		log.Reset()
		logger.Warn("failed", "path", "/SECRET/\"a\"\n", "error", errors.New("open SECRET"), "operation", "open", "epoch", id.Epoch(7), "duration", time.Second, "cause", nil)
		return log.String()
	}
	plaintext := writeRecord()
	require.Equal(t, 3, strings.Count(plaintext, "SECRET"))

	key.SetSecret(Secret{1})
	encrypted := writeRecord()
	require.NotContains(t, encrypted, "SECRET")
	require.Contains(t, encrypted, `"operation":"open","epoch":7,"duration":1000000000,"cause":null`)
	require.NotEqual(t, encrypted, writeRecord(), "equal paths cannot be recognized")
	require.NoError(t, DecryptLog(&decrypted, strings.NewReader(encrypted+`other "encrypted:x" text`), Secret{1}))
	require.Equal(t, plaintext+`other "encrypted:x" text`, decrypted.String())
	require.NoError(t, DecryptLog(&foreign, strings.NewReader(encrypted), Secret{2}))
	require.Equal(t, encrypted, foreign.String())
}
