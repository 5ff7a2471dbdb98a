package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

// pemFile is one file of a credentials directory.
type pemFile struct {
	name, blockType string
}

var (
	authorityPublicKeyFile = pemFile{"authority.pub", "PUBLIC KEY"}
	authorityKeyFile       = pemFile{"authority.key", "PRIVATE KEY"}
	nodeKeyFile            = pemFile{"node.key", "PRIVATE KEY"}
	certificateFile        = pemFile{"node.crt", "CERTIFICATE"}
	encryptionMarkFile     = pemFile{"encryption.required", "PUMALO ENCRYPTION REQUIRED"}
)

func (f pemFile) write(directory string, data []byte) error {
	if err := atomicfile.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, f.name), pem.EncodeToMemory(&pem.Block{Type: f.blockType, Bytes: data}), 0o600)
}

func (f pemFile) read(directory string) ([]byte, error) {
	path := filepath.Join(directory, f.name)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != f.blockType {
		return nil, errkind.Corrupt.Errorf("%s contains no PEM block of type %q", path, f.blockType)
	}
	return block.Bytes, nil
}

func writeKey(file pemFile, directory string, key any, marshal func(any) ([]byte, error)) error {
	data, err := marshal(key)
	if err != nil {
		return err
	}
	return file.write(directory, data)
}

func readKey[Key ed25519.PrivateKey | ed25519.PublicKey](file pemFile, directory string, parse func([]byte) (any, error)) (Key, error) {
	data, err := file.read(directory)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(data)
	key, isEd25519 := parsed.(Key)
	if err != nil || !isEd25519 {
		return nil, errkind.Corrupt.Errorf("%s contains no Ed25519 key", filepath.Join(directory, file.name))
	}
	return key, nil
}

// Save writes the authority's private key into directory, readable by the owner only.
func (a *Authority) Save(directory string) error {
	return writeKey(authorityKeyFile, directory, a.Key, x509.MarshalPKCS8PrivateKey)
}

// LoadAuthority reads what Authority.Save wrote.
func LoadAuthority(directory string) (*Authority, error) {
	key, err := readKey[ed25519.PrivateKey](authorityKeyFile, directory, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	return &Authority{Key: key}, nil
}

// SaveNodeKey writes a node's private key into directory, before the node has a certificate.
func SaveNodeKey(directory string, key ed25519.PrivateKey) error {
	return writeKey(nodeKeyFile, directory, key, x509.MarshalPKCS8PrivateKey)
}

// LoadNodeKey reads what SaveNodeKey wrote.
func LoadNodeKey(directory string) (ed25519.PrivateKey, error) {
	return readKey[ed25519.PrivateKey](nodeKeyFile, directory, x509.ParsePKCS8PrivateKey)
}

// SaveAuthorityPublicKey writes the public key of the cluster's authority into directory.
func (c *Credentials) SaveAuthorityPublicKey(directory string) error {
	return writeKey(authorityPublicKeyFile, directory, c.authorityKey, x509.MarshalPKIXPublicKey)
}

// LoadAuthorityPublicKey reads what Credentials.SaveAuthorityPublicKey wrote.
func LoadAuthorityPublicKey(directory string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](authorityPublicKeyFile, directory, x509.ParsePKIXPublicKey)
}

// Save writes the credentials into directory, readable by the owner only.
func (c *Credentials) Save(directory string) error {
	if err := c.SaveAuthorityPublicKey(directory); err != nil {
		return err
	}
	if err := SaveNodeKey(directory, c.key); err != nil {
		return err
	}
	if err := getRevokedKeysFile(c.GetFormatLevel()).write(directory, slices.Concat(c.ListRevokedKeys()...)); err != nil {
		return err
	}
	if c.IsEncryptionRequired() {
		if err := encryptionMarkFile.write(directory, nil); err != nil {
			return err
		}
	}
	return certificateFile.write(directory, c.GetCertificate().Leaf.Raw)
}

// LoadCredentials reads what Credentials.Save wrote.
func LoadCredentials(directory string) (*Credentials, error) {
	authorityKey, err := LoadAuthorityPublicKey(directory)
	if err != nil {
		return nil, err
	}
	key, err := LoadNodeKey(directory)
	if err != nil {
		return nil, err
	}
	certificate, err := certificateFile.read(directory)
	if err != nil {
		return nil, err
	}
	revokedKeys, formatLevel, err := readRevokedKeys(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(authorityKey, key, certificate)
	if err != nil {
		return nil, err
	}
	credentials.RaiseFormatLevel(formatLevel)
	if _, err := os.Stat(filepath.Join(directory, encryptionMarkFile.name)); err == nil {
		credentials.RequireEncryption()
	}
	credentials.AddRevokedKeys(slices.Collect(slices.Chunk(revokedKeys, ed25519.PublicKeySize)))
	return credentials, nil
}
