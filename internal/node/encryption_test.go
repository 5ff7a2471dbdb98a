package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/encryption"
)

func TestConversionReportsAFileThatStaysPlaintext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state diskEncryption
		state.key.SetSecret(encryption.Secret{1})
		directory := t.TempDir()
		path := filepath.Join(directory, "unsaved", "damaged")
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
		require.NoError(t, os.WriteFile(path+state.key.NewCipher().GetLabel(), make([]byte, 300), 0o600))
		go state.convertFiles(t.Context(), directory, slog.New(slog.DiscardHandler), func() error { return nil })

		time.Sleep(time.Minute)
		require.Equal(t, &conversionProgress{HasKey: true, PlaintextBytes: 100, EncryptedBytes: 300}, state.progress.Load())
		time.Sleep(conversionStallTimeout)
		require.Contains(t, state.progress.Load().Error, path+" is still plaintext")
		require.NoError(t, os.Remove(path))
		time.Sleep(time.Minute)
		require.Equal(t, &conversionProgress{HasKey: true, IsConverted: true, EncryptedBytes: 300}, state.progress.Load())
	})
}

func TestPeerWithoutAKeyLowersTheProgress(t *testing.T) {
	converted := conversionProgress{HasKey: true, IsConverted: true, EncryptedBytes: 1 << 30}
	require.Equal(t, 66, summarizeProgress(map[string]conversionProgress{"first": converted, "second": converted, "keyless": {}}).Percent)
	require.Equal(t, 99, summarizeProgress(map[string]conversionProgress{"first": converted, "last": {HasKey: true, EncryptedBytes: 1 << 30}}).Percent)
	require.Equal(t, 100, summarizeProgress(map[string]conversionProgress{"first": converted}).Percent)
	require.Zero(t, summarizeProgress(nil).Percent)
}
