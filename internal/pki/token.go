package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A token's text is "pumalo1-" (1 is the format version) and the unpadded URL-safe base64 encoding of:
//
//	32 bytes  the authority's public key
//	32 bytes  the seed of the token's private key
//	 2 bytes  big-endian certificate size n
//	 n bytes  the token's DER certificate
//	 the rest ring addresses, separated by commas, and a final newline that reveals truncation
const (
	tokenPrefix     = "pumalo1-"
	tokenHeaderSize = ed25519.PublicKeySize + ed25519.SeedSize + 2
)

// Token lets any number of machines enroll until it expires. It is a short-lived certificate with its private key,
// so that enrollment also runs over mutual TLS, and it pins the authority, so that the machine verifies the ring.
type Token struct {
	Credentials   *Credentials
	RingAddresses []string
}

// IssueToken returns a token of role rpc.RoleRingToken or rpc.RolePeerToken.
func (a *Authority) IssueToken(role rpc.Role, expiry time.Time, ringAddresses []string) (*Token, error) {
	return a.generateToken(role.String(), expiry, ringAddresses)
}

// IssueStoragelessToken returns a token that enrolls only peers without storage.
func (a *Authority) IssueStoragelessToken(expiry time.Time, ringAddresses []string) (*Token, error) {
	return a.generateToken(rpc.RolePeerToken.String()+storagelessSuffix, expiry, ringAddresses)
}

func (a *Authority) generateToken(unit string, expiry time.Time, ringAddresses []string) (*Token, error) {
	credentials, err := a.generateCredentials("token-"+strings.ToLower(rand.Text()[:8]), unit, expiry)
	return &Token{Credentials: credentials, RingAddresses: ringAddresses}, err
}

// Encode returns the token's text, which is a secret.
func (t *Token) Encode() string {
	certificate := t.Credentials.GetCertificate().Leaf.Raw
	data := slices.Concat(t.Credentials.authorityKey, t.Credentials.key.Seed(),
		binary.BigEndian.AppendUint16(nil, uint16(len(certificate))), certificate, []byte(strings.Join(t.RingAddresses, ",")+"\n"))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(data)
}

// ParseToken decodes the text of a token, which may have expired. Its errors never quote the text.
func ParseToken(text string) (*Token, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	if !hasPrefix {
		return nil, errkind.Invalid.Errorf("the token does not start with %q: it is not a token, or is from a later release", tokenPrefix)
	}
	errDamaged := errkind.Invalid.Errorf("the token is truncated or altered: copy all of it again")
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(data) < tokenHeaderSize {
		return nil, errDamaged
	}
	certificateEnd := tokenHeaderSize + int(binary.BigEndian.Uint16(data[tokenHeaderSize-2:]))
	if len(data) <= certificateEnd || data[len(data)-1] != '\n' {
		return nil, errDamaged
	}
	key := ed25519.NewKeyFromSeed(data[ed25519.PublicKeySize:][:ed25519.SeedSize])
	credentials, err := NewCredentials(data[:ed25519.PublicKeySize], key, data[tokenHeaderSize:certificateEnd])
	if err != nil || credentials.Role&(rpc.RoleRingToken|rpc.RolePeerToken) == 0 {
		return nil, errDamaged
	}
	return &Token{Credentials: credentials, RingAddresses: strings.Split(string(data[certificateEnd:len(data)-1]), ",")}, nil
}
