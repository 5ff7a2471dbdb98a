package pki

import (
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

func issueCredentials(t *testing.T, authority *Authority, role rpc.Role, lifetime time.Duration) *Credentials {
	credentials, err := authority.IssueCredentials("node1", role, time.Now().Add(lifetime))
	require.NoError(t, err)
	return credentials
}

func verifyCredentials(verifier, presented *Credentials) (string, rpc.Role, error) {
	return verifier.VerifyChain([]*x509.Certificate{presented.GetCertificate().Leaf})
}

func TestVerifyChain(t *testing.T) {
	authority := NewAuthority()
	verifier := issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	for _, expectedRole := range []rpc.Role{rpc.RoleRing, rpc.RolePeer, rpc.RoleRingToken, rpc.RolePeerToken} {
		name, role, err := verifyCredentials(verifier, issueCredentials(t, authority, expectedRole, time.Hour))
		require.NoError(t, err)
		require.Equal(t, "node1", name)
		require.Equal(t, expectedRole, role)
	}

	revoked := issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	require.True(t, verifier.AddRevokedKeys([][]byte{revoked.GetPublicKey()}))
	require.False(t, verifier.AddRevokedKeys([][]byte{revoked.GetPublicKey(), []byte("short")}))
	for expectedText, presented := range map[string]*Credentials{
		"not issued": issueCredentials(t, NewAuthority(), rpc.RolePeer, time.Hour),
		"expired":    issueCredentials(t, authority, rpc.RolePeer, -time.Hour),
		"revoked":    revoked,
	} {
		_, _, err := verifyCredentials(verifier, presented)
		require.ErrorIs(t, err, errkind.AccessDenied)
		require.ErrorContains(t, err, expectedText)
	}
	_, _, err := verifier.VerifyChain(nil)
	require.ErrorIs(t, err, errkind.AccessDenied)
}

func TestNodeKeyCannotIssueCertificates(t *testing.T) {
	peer := issueCredentials(t, NewAuthority(), rpc.RolePeer, time.Hour)
	selfIssued := issueCredentials(t, &Authority{Key: peer.key}, rpc.RoleRing, time.Hour)
	_, _, err := peer.VerifyChain([]*x509.Certificate{selfIssued.GetCertificate().Leaf, peer.GetCertificate().Leaf})
	require.ErrorIs(t, err, errkind.AccessDenied)
}

func TestSetCertificateRefusesAnotherKey(t *testing.T) {
	authority := NewAuthority()
	credentials, other := issueCredentials(t, authority, rpc.RolePeer, time.Hour), issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	require.ErrorIs(t, credentials.SetCertificate(other.GetCertificate().Leaf.Raw), errkind.Invalid)
}

func TestValidateName(t *testing.T) {
	require.NoError(t, ValidateName("ws-042.studio_a"))
	for _, name := range []string{"", "-a", "a/b", "a b", "a\n", "\x1b[2J", strings.Repeat("a", 64)} {
		require.ErrorIs(t, ValidateName(name), errkind.Invalid, "name %q", name)
	}
}

func TestSavedCredentialsArePrivateAndKeepRevocations(t *testing.T) {
	authority, directory := NewAuthority(), filepath.Join(t.TempDir(), "credentials")
	credentials, revoked := issueCredentials(t, authority, rpc.RoleRing, time.Hour), issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	for _, revokedKeys := range [][][]byte{nil, {revoked.GetPublicKey()}} {
		credentials.AddRevokedKeys(revokedKeys)
		require.NoError(t, credentials.Save(directory))
		loaded, err := LoadCredentials(directory)
		require.NoError(t, err)
		require.Equal(t, credentials.GetCertificate().Certificate, loaded.GetCertificate().Certificate)
		require.Equal(t, revokedKeys, loaded.ListRevokedKeys())
	}
	require.NoError(t, authority.Save(directory))
	loadedAuthority, err := LoadAuthority(directory)
	require.NoError(t, err)
	require.Equal(t, authority, loadedAuthority)
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode().Perm()&0o077, "group and other permissions of %s", path)
		return err
	}))

	require.NoError(t, os.WriteFile(filepath.Join(directory, getRevokedKeysFile(1).name), nil, 0o600))
	_, err = LoadCredentials(directory)
	require.ErrorIs(t, err, errkind.Corrupt)
}

func issueTokenText(t testing.TB, role rpc.Role) string {
	token, err := NewAuthority().IssueToken(role, time.Now().Add(time.Hour), []string{"ring1.test:7400", "[::1]:7400"})
	require.NoError(t, err)
	return token.Encode()
}

func TestParseToken(t *testing.T) {
	text := issueTokenText(t, rpc.RolePeerToken)
	token, err := ParseToken(" " + text + "\n")
	require.NoError(t, err)
	require.Equal(t, rpc.RolePeerToken, token.Credentials.Role)
	require.Equal(t, []string{"ring1.test:7400", "[::1]:7400"}, token.RingAddresses)

	for length := range len(text) {
		_, err := ParseToken(text[:length])
		require.ErrorIs(t, err, errkind.Invalid, "first %d of %d characters", length, len(text))
	}
	_, err = ParseToken(issueTokenText(t, rpc.RolePeer))
	require.ErrorIs(t, err, errkind.Invalid)
}

func FuzzParseToken(f *testing.F) {
	f.Add(issueTokenText(f, rpc.RoleRingToken))
	f.Fuzz(func(t *testing.T, text string) {
		token, err := ParseToken(text)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		_, err = ParseToken(token.Encode())
		require.NoError(t, err)
	})
}
