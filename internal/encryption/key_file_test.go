package encryption

import (
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/testenv"
)

var errNoMember = errors.New("no member answers")

// keyFixture is a data directory, and the ring member of its peer.
type keyFixture struct {
	directory  string
	wrapper    Wrapper
	peerName   string
	isRingDown bool
}

func newKeyFixture(t *testing.T) *keyFixture {
	f := &keyFixture{directory: t.TempDir(), wrapper: NewWrapper(pki.GenerateKey()), peerName: "own"}
	t.Cleanup(func() { RemoveKeyringSecret(f.directory) })
	return f
}

func (f *keyFixture) loadSecret() (Secret, error) {
	return LoadSecret(context.Background(), f.directory, f.peerName, func(_ context.Context, wrapped []byte) (Secret, []byte, error) {
		if f.isRingDown {
			return Secret{}, nil, errNoMember
		} else if len(wrapped) == 0 {
			secret, wrapped := f.wrapper.GenerateSecret(f.peerName)
			return secret, wrapped, nil
		}
		secret, err := f.wrapper.UnwrapSecret(f.peerName, wrapped)
		return secret, wrapped, err
	}, slog.New(slog.DiscardHandler))
}

func TestSecretIsInTheKeyringUntilAReboot(t *testing.T) {
	testenv.RequireKeyring(t)
	f := newKeyFixture(t)
	require.False(t, IsDirectoryEncrypted(f.directory))
	created, err := f.loadSecret()
	require.NoError(t, err)
	require.True(t, IsDirectoryEncrypted(f.directory))
	stored, err := os.ReadFile(filepath.Join(f.directory, KeyFileName))
	require.NoError(t, err)
	require.NotContains(t, string(stored), base64.StdEncoding.EncodeToString(created[:30]))

	f.isRingDown = true
	loaded, err := f.loadSecret()
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	RemoveKeyringSecret(f.directory)
	_, err = f.loadSecret()
	require.ErrorIs(t, err, errNoMember)
	f.isRingDown = false
	loaded, err = f.loadSecret()
	require.NoError(t, err)
	require.Equal(t, created, loaded)
}

// systemd gives a service a session keyring that does not link the user keyring.
func TestKeyringWorksInAPrivateSession(t *testing.T) {
	testenv.RequireKeyring(t)
	f := newKeyFixture(t)
	runtime.LockOSThread() // The thread and its session keyring end with the test.
	_, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
	require.NoError(t, err)
	created, err := f.loadSecret()
	require.NoError(t, err)
	kept, err := ReadKeyringSecret(f.directory)
	require.NoError(t, err)
	require.Equal(t, created, kept)
}

func TestWrongSecretInTheKeyringIsReplaced(t *testing.T) {
	testenv.RequireKeyring(t)
	f := newKeyFixture(t)
	created, err := f.loadSecret()
	require.NoError(t, err)
	file, err := readKeyFile(f.directory)
	require.NoError(t, err)
	require.NoError(t, addToKeyring(file.getDescription(), Secret{1}))
	for _, f.isRingDown = range []bool{false, true} {
		loaded, err := f.loadSecret()
		require.NoError(t, err)
		require.Equal(t, created, loaded)
	}
}

func TestKeyringDoesNotServeAnotherOwner(t *testing.T) {
	testenv.RequireKeyring(t)
	f := newKeyFixture(t)
	created, err := f.loadSecret()
	require.NoError(t, err)
	f.peerName = "other"
	_, err = f.loadSecret()
	require.ErrorIs(t, err, errkind.AccessDenied)
	require.ErrorContains(t, err, "was created for own, and this is other")
	f.peerName, f.isRingDown = "own", true
	loaded, err := f.loadSecret()
	require.NoError(t, err)
	require.Equal(t, created, loaded)
}

func TestOnlyItsOwnPeerAndClusterUnwrapASecret(t *testing.T) {
	own, other := newKeyFixture(t), newKeyFixture(t)
	_, wrapped := own.wrapper.GenerateSecret(own.peerName)
	_, err := own.wrapper.UnwrapSecret("other", wrapped)
	require.ErrorIs(t, err, errkind.AccessDenied)
	_, err = other.wrapper.UnwrapSecret(own.peerName, wrapped)
	require.ErrorIs(t, err, errkind.AccessDenied)
}

func TestEncryptedFilesNeverGetAnotherKey(t *testing.T) {
	f, other := newKeyFixture(t), newKeyFixture(t)
	other.wrapper = f.wrapper
	var key DiskKey
	secret, err := f.loadSecret()
	require.NoError(t, err)
	key.SetSecret(secret)
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "blocks"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "blocks", "1"+key.NewCipher().GetLabel()), nil, 0o600))
	keyPath, savedPath := filepath.Join(f.directory, KeyFileName), filepath.Join(t.TempDir(), "saved")

	require.NoError(t, os.Rename(keyPath, savedPath))
	require.True(t, IsDirectoryEncrypted(f.directory))
	_, err = f.loadSecret()
	require.ErrorIs(t, err, ErrWrongKey)
	require.NoFileExists(t, keyPath)

	require.NoError(t, os.WriteFile(keyPath, []byte("{"), 0o600))
	_, err = f.loadSecret()
	require.ErrorContains(t, err, "is no key file")

	_, err = other.loadSecret()
	require.NoError(t, err)
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, os.Link(filepath.Join(other.directory, KeyFileName), keyPath))
	_, err = f.loadSecret()
	require.ErrorIs(t, err, ErrWrongKey)

	require.NoError(t, os.Rename(savedPath, keyPath))
	_, err = f.loadSecret()
	require.NoError(t, err)
}
