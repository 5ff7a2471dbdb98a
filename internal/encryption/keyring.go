package encryption

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Secret stays in the user keyring of the peer's user, which outlasts every process and session.

const (
	keyType = "user"
	// keyPermissions give everything to the key's user, and nothing to its possessors. Those include other users' processes
	// that have inherited a session keyring of that user.
	keyPermissions = 0x003f0000
)

// addToKeyring goes through the thread's keyring, because only a possessor may set the permissions of a new key, and a
// systemd service does not possess the keys of its user keyring.
func addToKeyring(description string, secret Secret) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	keyID, err := unix.AddKey(keyType, description, secret[:], unix.KEY_SPEC_THREAD_KEYRING)
	if err != nil {
		return os.NewSyscallError("add_key", err)
	}
	if err = unix.KeyctlSetperm(keyID, keyPermissions); err == nil {
		_, err = unix.KeyctlInt(unix.KEYCTL_LINK, keyID, unix.KEY_SPEC_USER_KEYRING, 0, 0)
	}
	_, unlinkErr := unix.KeyctlInt(unix.KEYCTL_UNLINK, keyID, unix.KEY_SPEC_THREAD_KEYRING, 0, 0)
	return os.NewSyscallError("keyctl", errors.Join(err, unlinkErr))
}

func readFromKeyring(description string) (secret Secret, err error) {
	keyID, err := unix.KeyctlSearch(unix.KEY_SPEC_USER_KEYRING, keyType, description, 0)
	if err != nil {
		return secret, err
	}
	length, err := unix.KeyctlBuffer(unix.KEYCTL_READ, keyID, secret[:], 0)
	if err == nil && length != keySize {
		err = fmt.Errorf("it has %d bytes, expected %d", length, keySize)
	}
	return secret, err
}

func removeFromKeyring(description string) {
	if keyID, err := unix.KeyctlSearch(unix.KEY_SPEC_USER_KEYRING, keyType, description, 0); err == nil {
		_, _ = unix.KeyctlInt(unix.KEYCTL_UNLINK, keyID, unix.KEY_SPEC_USER_KEYRING, 0, 0) // It fails only if the key is gone.
	}
}
