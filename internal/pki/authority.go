// Package pki issues and verifies the cluster's certificates.
//
// The certificate authority is one Ed25519 key, held by the ring members, that signs every certificate directly.
// A certificate's common name is the node's name and its organizational unit is the role. A node keeps its key pair
// when it renews its certificate, so revocation names the key. Formats are in docs/formats/pki.md.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/lazyregexp"
	"github.com/pumalo/pumalo/internal/rpc"
)

// CertificateLifetime is how long a node's certificate is valid.
const CertificateLifetime = 365 * 24 * time.Hour

// validityStart precedes every clock, so that a machine whose clock is behind accepts a new certificate.
var validityStart = time.Unix(0, 0)

var namePattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName returns errkind.Invalid unless name may be a node's name.
func ValidateName(name string) error {
	if !namePattern().MatchString(name) {
		return errkind.Invalid.Errorf("node name %q must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", name)
	}
	return nil
}

// GenerateKey returns a new private key.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// Authority is the cluster's certificate authority.
type Authority struct {
	Key ed25519.PrivateKey
}

// NewAuthority returns the authority of a new cluster.
func NewAuthority() *Authority { return &Authority{Key: GenerateKey()} }

// IssueCertificate returns a DER certificate that binds publicKey to name and role until expiry.
func (a *Authority) IssueCertificate(name string, role rpc.Role, publicKey ed25519.PublicKey, expiry time.Time) ([]byte, error) {
	return a.signCertificate(name, role.String(), publicKey, expiry)
}

// IssueStoragelessCertificate is IssueCertificate for a peer that may not store blocks.
func (a *Authority) IssueStoragelessCertificate(name string, publicKey ed25519.PublicKey, expiry time.Time) ([]byte, error) {
	return a.signCertificate(name, rpc.RolePeer.String()+storagelessSuffix, publicKey, expiry)
}

func (a *Authority) signCertificate(name, unit string, publicKey ed25519.PublicKey, expiry time.Time) ([]byte, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, errkind.Invalid.Errorf("public key has %d bytes, expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{unit}},
		NotBefore: validityStart,
		NotAfter:  expiry,
	}
	return x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: "Pumalo"}}, publicKey, a.Key)
}

// IssueCredentials returns credentials with a new key pair.
func (a *Authority) IssueCredentials(name string, role rpc.Role, expiry time.Time) (*Credentials, error) {
	return a.generateCredentials(name, role.String(), expiry)
}

func (a *Authority) generateCredentials(name, unit string, expiry time.Time) (*Credentials, error) {
	key := GenerateKey()
	certificate, err := a.signCertificate(name, unit, GetPublicKey(key), expiry)
	if err != nil {
		return nil, err
	}
	return NewCredentials(GetPublicKey(a.Key), key, certificate)
}
