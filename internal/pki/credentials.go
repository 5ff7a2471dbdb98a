package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// storagelessSuffix ends the organizational unit of a peer that may not store blocks, and of a token that enrolls only such
// peers. A release from before format level 5 does not know these units, and so refuses their connections.
const storagelessSuffix = "-no-storage"

var rolesByUnit = map[string]rpc.Role{
	rpc.RoleRing.String(): rpc.RoleRing, rpc.RoleRingToken.String(): rpc.RoleRingToken,
	rpc.RolePeer.String(): rpc.RolePeer, rpc.RolePeer.String() + storagelessSuffix: rpc.RolePeer,
	rpc.RolePeerToken.String(): rpc.RolePeerToken, rpc.RolePeerToken.String() + storagelessSuffix: rpc.RolePeerToken,
}

// Credentials are one party's key and certificate, and its view of whom to trust. They are safe for concurrent use.
type Credentials struct {
	Name string
	Role rpc.Role

	authorityKey         ed25519.PublicKey
	key                  ed25519.PrivateKey
	certificate          atomic.Pointer[tls.Certificate]
	revokedKeys          sync.Map      // a set of public keys, as strings
	formatLevel          atomic.Uint32 // the cluster's, or zero for level 1
	isEncryptionRequired atomic.Bool
}

var _ rpc.Credentials = (*Credentials)(nil)

// NewCredentials checks that the authority issued the DER certificate for key. The certificate may have expired.
func NewCredentials(authorityKey ed25519.PublicKey, key ed25519.PrivateKey, certificate []byte) (*Credentials, error) {
	c := &Credentials{authorityKey: authorityKey, key: key}
	if err := c.SetCertificate(certificate); err != nil {
		return nil, err
	}
	leaf := c.GetCertificate().Leaf
	c.Name, c.Role = leaf.Subject.CommonName, getRole(leaf)
	return c, nil
}

// SetCertificate installs a renewed DER certificate for future connections.
func (c *Credentials) SetCertificate(certificate []byte) error {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return errkind.Invalid.Errorf("parse certificate: %w", err)
	}
	if err := c.checkIssuer(leaf); err != nil {
		return err
	}
	if !c.GetPublicKey().Equal(leaf.PublicKey) {
		return errkind.Invalid.Errorf("certificate %q does not match the private key", leaf.Subject.CommonName)
	}
	c.certificate.Store(&tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: c.key, Leaf: leaf})
	return nil
}

// GetCertificate implements rpc.Credentials.
func (c *Credentials) GetCertificate() *tls.Certificate { return c.certificate.Load() }

// GetPublicKey returns the key that the certificate names.
func (c *Credentials) GetPublicKey() ed25519.PublicKey { return GetPublicKey(c.key) }

// GetAuthorityKey returns the public key of the cluster's authority.
func (c *Credentials) GetAuthorityKey() ed25519.PublicKey { return c.authorityKey }

// GetExpiry returns the time at which the certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.GetCertificate().Leaf.NotAfter }

// AddRevokedKeys refuses the certificates of keys from now on, and reports whether any key is new.
// A revocation is permanent, so a list from a member that lags behind cannot restore access.
func (c *Credentials) AddRevokedKeys(keys [][]byte) (hasChanged bool) {
	for _, key := range keys {
		if len(key) == ed25519.PublicKeySize {
			_, isKnown := c.revokedKeys.LoadOrStore(string(key), nil)
			hasChanged = hasChanged || !isKnown
		}
	}
	return hasChanged
}

// ListRevokedKeys returns the revoked public keys in no particular order.
func (c *Credentials) ListRevokedKeys() (keys [][]byte) {
	for key := range c.revokedKeys.Range {
		keys = append(keys, []byte(key.(string)))
	}
	return keys
}

// CheckRevocation returns errkind.AccessDenied if the key of certificate has been revoked.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	if _, isRevoked := c.revokedKeys.Load(string(key)); isRevoked {
		return errkind.AccessDenied.Errorf("certificate %q has been revoked", certificate.Subject.CommonName)
	}
	return nil
}

// VerifyChain implements rpc.Credentials.
func (c *Credentials) VerifyChain(chain []*x509.Certificate) (name string, role rpc.Role, err error) {
	if len(chain) == 0 {
		return "", 0, errkind.AccessDenied.Errorf("no certificate was presented")
	}
	leaf := chain[0]
	if err := c.checkIssuer(leaf); err != nil {
		return "", 0, err
	}
	if time.Now().After(leaf.NotAfter) {
		return "", 0, errkind.AccessDenied.Errorf("certificate %q expired at %s", leaf.Subject.CommonName, leaf.NotAfter.Format(time.RFC3339))
	}
	if err := c.CheckRevocation(leaf); err != nil {
		return "", 0, err
	}
	return leaf.Subject.CommonName, getRole(leaf), nil
}

func (c *Credentials) checkIssuer(leaf *x509.Certificate) error {
	if err := leaf.CheckSignatureFrom(&x509.Certificate{PublicKeyAlgorithm: x509.Ed25519, PublicKey: c.authorityKey}); err != nil {
		return errkind.AccessDenied.Errorf("certificate %q was not issued by this cluster's authority", leaf.Subject.CommonName)
	}
	if getRole(leaf) == 0 {
		return errkind.AccessDenied.Errorf("certificate %q has unknown role %q", leaf.Subject.CommonName, leaf.Subject.OrganizationalUnit)
	}
	return nil
}

// getRole returns zero for an unknown role.
func getRole(certificate *x509.Certificate) rpc.Role { return rolesByUnit[getUnit(certificate)] }

func getUnit(certificate *x509.Certificate) string {
	return strings.Join(certificate.Subject.OrganizationalUnit, ",")
}

// ForbidsStorage reports whether certificate is limited to peers without storage.
func ForbidsStorage(certificate *x509.Certificate) bool {
	return strings.HasSuffix(getUnit(certificate), storagelessSuffix)
}

// ForbidsStorage reports whether the current certificate is limited to peers without storage.
func (c *Credentials) ForbidsStorage() bool { return ForbidsStorage(c.GetCertificate().Leaf) }

// IsEncryptionRequired reports whether this node knows that the cluster's peers must encrypt their disks.
func (c *Credentials) IsEncryptionRequired() bool { return c.isEncryptionRequired.Load() }

// RequireEncryption records that permanently.
func (c *Credentials) RequireEncryption() (hasChanged bool) {
	return !c.isEncryptionRequired.Swap(true)
}
