package encryption

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// KeyFileName names the file of a peer's data directory that has its wrapped Secret.
	KeyFileName          = "disk-key.json"
	keyFileFormatVersion = 1
)

type keyFile struct {
	FormatVersion int    `json:"format_version"`
	Owner         string `json:"owner"`
	WrappedKey    []byte `json:"wrapped_key"`
	CheckValue    []byte `json:"check_value"`
}

func computeCheckValue(secret Secret) []byte {
	return deriveBytes(secret[:], nil, "pumalo check value 1", 16)
}

func readKeyFile(directory string) (file keyFile, err error) {
	path := filepath.Join(directory, KeyFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return file, err
	}
	if json.Unmarshal(data, &file) != nil || file.FormatVersion != keyFileFormatVersion || len(file.WrappedKey) == 0 {
		return file, errkind.Corrupt.Errorf("%s is no key file of format version %d: restore it, or move the data directory away", path, keyFileFormatVersion)
	}
	return file, nil
}

// getDescription returns the name of the Secret in the kernel's keyring.
func (f keyFile) getDescription() string {
	digest := sha256.Sum256(f.WrappedKey)
	return "pumalo:disk-key:" + hex.EncodeToString(digest[:16])
}

func (f keyFile) readKeyringSecret() (Secret, error) {
	secret, err := readFromKeyring(f.getDescription())
	if err == nil && !bytes.Equal(computeCheckValue(secret), f.CheckValue) {
		err = errors.New("its check value differs")
	}
	if err != nil {
		return secret, errkind.NotFound.Errorf("read key %q from the kernel's keyring: %w", f.getDescription(), err)
	}
	return secret, nil
}

// FetchFunc has a ring member unwrap a Secret, or generate one if wrapped is empty. It returns both forms.
type FetchFunc func(ctx context.Context, wrapped []byte) (Secret, []byte, error)

// LoadSecret returns the Secret of the data directory, from the kernel's keyring or else from fetch. It creates one if
// directory has neither a key file nor an encrypted file. It fails unless the Secret decrypts every file.
//
// owner names the peer and its cluster. Another owner's Secret is not taken from the keyring, because the peer would then
// store blocks that it cannot decrypt after a reboot.
func LoadSecret(ctx context.Context, directory, owner string, fetch FetchFunc, logger *slog.Logger) (Secret, error) {
	file, err := readKeyFile(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err := checkFiles(directory, nil); err != nil {
			return Secret{}, fmt.Errorf("%s is missing: %w", KeyFileName, err)
		}
	} else if err != nil {
		return Secret{}, err
	}
	secret, err := file.readKeyringSecret()
	if hasOtherOwner := len(file.WrappedKey) > 0 && file.Owner != owner; err != nil || hasOtherOwner {
		var wrapped []byte
		if secret, wrapped, err = fetch(ctx, file.WrappedKey); err != nil && hasOtherOwner {
			return Secret{}, fmt.Errorf("%s was created for %s, and this is %s: %w", KeyFileName, file.Owner, owner, err)
		} else if err != nil {
			return Secret{}, err
		}
		if checkValue := computeCheckValue(secret); hasOtherOwner || !bytes.Equal(checkValue, file.CheckValue) {
			file = keyFile{keyFileFormatVersion, owner, wrapped, checkValue}
			data, _ := json.Marshal(file) // Its types cannot fail.
			if err := atomicfile.Write(filepath.Join(directory, KeyFileName), append(data, '\n'), 0o600); err != nil {
				return Secret{}, err
			}
		}
		if err := addToKeyring(file.getDescription(), secret); err != nil {
			logger.Warn("cannot keep the disk key in the kernel's keyring, so each start or reload needs a ring member", "error", err)
		}
	}
	var key DiskKey
	key.SetSecret(secret)
	return secret, checkFiles(directory, &key)
}

// ReadKeyringSecret returns the Secret of the data directory, if a peer has loaded it since the last reboot.
func ReadKeyringSecret(directory string) (Secret, error) {
	file, err := readKeyFile(directory)
	if err != nil {
		return Secret{}, err
	}
	return file.readKeyringSecret()
}

// RemoveKeyringSecret removes the Secret of the data directory from the kernel's keyring, as a reboot does.
func RemoveKeyringSecret(directory string) {
	if file, err := readKeyFile(directory); err == nil {
		removeFromKeyring(file.getDescription())
	}
}

// IsDirectoryEncrypted reports whether the data directory has a key file or an encrypted file.
func IsDirectoryEncrypted(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, KeyFileName))
	return err == nil || checkFiles(directory, nil) != nil
}

// checkFiles fails unless key decrypts every file of the stores in the data directory.
func checkFiles(directory string, key *DiskKey) error {
	names, _ := fs.Glob(os.DirFS(directory), "*/*"+labelPrefix+"*") // The pattern is valid.
	for _, name := range names {
		if _, err := key.OpenCipher(name); err != nil {
			return fmt.Errorf("%w: restore the %s that goes with %s, or move that directory away", err, KeyFileName, directory)
		}
	}
	return nil
}
