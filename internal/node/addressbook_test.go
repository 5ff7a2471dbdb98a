package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/enrollment"
)

func TestAddressBookSurvivesRestartIsolationAndDamage(t *testing.T) {
	config := &Config{CredentialsDirectory: t.TempDir(), RingMembers: []enrollment.RingMember{{Address: "configured:1"}}}
	book := loadAddressBook(config, slog.Default())
	book.setRingAddresses([]string{"learned:1"})
	book.updatePeerAddresses([]string{"first:1"})
	book.updatePeerAddresses([]string{"second:1"})
	book.updatePeerAddresses(nil)

	book = loadAddressBook(config, slog.Default())
	require.Equal(t, []string{"configured:1", "learned:1"}, book.getRingAddresses())
	require.Equal(t, []string{"second:1", "first:1"}, book.getPeerAddresses())

	require.NoError(t, os.WriteFile(book.path, []byte("{"), 0o600))
	require.Equal(t, []string{"configured:1"}, loadAddressBook(config, slog.Default()).getRingAddresses())
}
