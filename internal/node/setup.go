package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/rpc"
)

// CreateInitialNode writes the files of a node that authority certifies directly. A ring member becomes one of the
// initial members of a ring of config.RingMembers. It overwrites no other node's files.
func CreateInitialNode(configPath string, config *Config, name string, authority *pki.Authority) error {
	return createNode(configPath, config, name, authority, ring.Initialize)
}

func createNode(configPath string, config *Config, name string, authority *pki.Authority, bootstrapRing func(ring.Config) error) error {
	resolved, err := config.resolvePaths(configPath)
	if err != nil {
		return err
	}
	credentials, err := authority.IssueCredentials(name, config.GetRole(), time.Now().Add(pki.CertificateLifetime))
	if err != nil {
		return err
	}
	for _, path := range []string{configPath, resolved.CredentialsDirectory} {
		if _, err := os.Lstat(path); err == nil {
			return errkind.Exists.Errorf("%s exists, so this machine already has such a node", path)
		}
	}
	if config.Ring == nil {
		authority = nil
	} else {
		// The step that most often lacks permission is tried first, and undone so that an interrupted restore can be repeated.
		if err = config.Save(configPath); err == nil {
			err = os.Remove(configPath)
		}
		if err == nil {
			err = changeStoppedMember(resolved, credentials, resolved.RingMembers, bootstrapRing)
		}
	}
	if err == nil {
		err = config.Save(configPath)
	}
	if err != nil {
		return err
	}
	return saveCredentials(resolved.CredentialsDirectory, credentials, authority)
}

// changeStoppedMember runs change on the data directory of a ring member, which it keeps from starting meanwhile.
func changeStoppedMember(config *Config, credentials *pki.Credentials, members []enrollment.RingMember, change func(ring.Config) error) error {
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	endpoint, err := rpc.Listen(rpc.Config{Credentials: credentials})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	ringConfig := newRingConfig(config, credentials.Name, members)
	ringConfig.Transport, ringConfig.PreviousAddresses = endpoint, loadAddressBook(config, slog.New(slog.DiscardHandler)).getRingAddresses()
	if err = checkDataAuthority(config, credentials); err == nil {
		err = change(ringConfig)
	}
	if err != nil {
		return err
	}
	return recordDataAuthority(config, credentials)
}

// saveCredentials also saves authority, unless that is nil.
func saveCredentials(directory string, credentials *pki.Credentials, authority *pki.Authority) error {
	if err := makePrivateDirectory(directory); err != nil {
		return err
	}
	if authority != nil {
		if err := authority.Save(directory); err != nil {
			return err
		}
	}
	return credentials.Save(directory)
}

// GetTokenRole returns the role of the nodes that token enrolls.
func GetTokenRole(token *pki.Token) rpc.Role {
	if token.Credentials.Role == rpc.RoleRingToken {
		return rpc.RoleRing
	}
	return rpc.RolePeer
}

// Join enrolls a node with token and writes its credentials. Unless configPath exists, it writes config there, with the
// cluster's ring members and settings. It may be repeated, after a failure or to replace an expired certificate.
func Join(ctx context.Context, configPath string, config *Config, name string, token *pki.Token) error {
	resolved, err := LoadConfig(configPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		resolved, err = config.resolvePaths(configPath)
	}
	if err := errors.Join(err, pki.ValidateName(name)); err != nil {
		return err
	}
	if role := GetTokenRole(token); role != resolved.GetRole() {
		return errkind.Invalid.Errorf("%s configures role %s, but the token enrolls role %s", configPath, resolved.GetRole(), role)
	}
	var storageless *enrollment.StoragelessSettings
	if resolved.IsStorageless() {
		storageless = resolved.Peer.getStoragelessSettings()
	} else if config.IsStorageless() {
		return errkind.Exists.Errorf("%s configures a peer with storage: run `pumalo peer drain`, and restart it with `storage = false` under [peer]", configPath)
	}
	directory := resolved.CredentialsDirectory
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	existing, err := pki.LoadCredentials(directory)
	if err == nil {
		if !existing.GetAuthorityKey().Equal(token.Credentials.GetAuthorityKey()) {
			return errkind.Exists.Errorf("%s holds the credentials of another cluster than the token's", directory)
		} else if existing.Name != name {
			return errkind.Exists.Errorf("%s holds the credentials of node %q, not of %q", directory, existing.Name, name)
		}
	}

	// The key is saved before the ring records it, so that a repeated attempt is not refused as a second use of the name.
	key, err := pki.LoadNodeKey(directory)
	if errors.Is(err, fs.ErrNotExist) {
		key = pki.GenerateKey()
		err = pki.SaveNodeKey(directory, key)
	}
	if err != nil {
		return err
	}
	result, err := enrollment.Enroll(ctx, token, name, key, storageless)
	if err != nil {
		return err
	}
	if existing != nil { // Revocations are permanent, and the format level never falls.
		result.Credentials.AddRevokedKeys(existing.ListRevokedKeys())
		result.Credentials.RaiseFormatLevel(existing.GetFormatLevel())
	}
	if err := saveCredentials(directory, result.Credentials, result.Authority); err != nil || !isNew {
		return err
	}
	config.RingMembers, config.Cluster = result.RingMembers, result.Settings
	return config.Save(configPath)
}
