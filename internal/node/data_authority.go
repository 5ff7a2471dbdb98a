package node

import (
	"errors"
	"io/fs"
	"os"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
)

// A ring member's data directory has a copy of the authority's public key, because the ring's state does not name its cluster.

// checkDataAuthority fails if the ring's data belongs to another cluster than credentials.
func checkDataAuthority(config *Config, credentials *pki.Credentials) error {
	if _, err := os.Stat(config.getRingDirectory()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	recorded, err := pki.LoadAuthorityPublicKey(config.DataDirectory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errkind.Corrupt) {
		return nil
	} else if err == nil && !recorded.Equal(credentials.GetAuthorityKey()) {
		return errkind.Invalid.Errorf("%s holds the data of another cluster than the credentials in %s: move it away", config.DataDirectory, config.CredentialsDirectory)
	}
	return err
}

// recordDataAuthority writes only if the key is not recorded yet, so that a member also starts on a full disk.
func recordDataAuthority(config *Config, credentials *pki.Credentials) error {
	if recorded, _ := pki.LoadAuthorityPublicKey(config.DataDirectory); credentials.GetAuthorityKey().Equal(recorded) {
		return nil
	}
	return credentials.SaveAuthorityPublicKey(config.DataDirectory)
}
