package encryption

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Wrapper wraps the secrets of peers on a ring member. It has no state but the authority's key.
type Wrapper struct {
	aead cipher.AEAD
}

// NewWrapper returns the Wrapper of the cluster that has authorityKey.
func NewWrapper(authorityKey ed25519.PrivateKey) Wrapper {
	return Wrapper{deriveAEAD(authorityKey.Seed(), "pumalo wrapping key 1")}
}

// GenerateSecret returns a new Secret, and a wrapped form of it that UnwrapSecret accepts only with peerName. The name,
// unlike the peer's key, outlives a loss of its credentials and a revocation by mistake.
func (w Wrapper) GenerateSecret(peerName string) (secret Secret, wrapped []byte) {
	rand.Read(secret[:])
	return secret, w.aead.Seal(nil, nil, secret[:], []byte(peerName))
}

// UnwrapSecret is the inverse of GenerateSecret.
func (w Wrapper) UnwrapSecret(peerName string, wrapped []byte) (Secret, error) {
	secret, err := w.aead.Open(nil, nil, wrapped, []byte(peerName))
	if err != nil || len(secret) != keySize {
		return Secret{}, errkind.AccessDenied.Errorf("the wrapped key is damaged, or belongs to another peer or cluster: " +
			"restore the key file, enroll under the name that the data directory had, or move that directory away")
	}
	return Secret(secret), nil
}
