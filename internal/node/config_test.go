package node

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/pumalo/pumalo/internal/errkind"
)

const peerConfigText = `format_version = 1
address = "ws1:7410"
data_directory = "data"
credentials_directory = "/keys"
ring_members = [{name = "ring1", address = "ring1:7400"}]
[cluster]
bucket_bits = 12
[peer]
socket = "peer.sock"
capacity = "1.5GiB"
`

func loadConfigText(t *testing.T, text string) (config *Config, path string, err error) {
	path = filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	config, err = LoadConfig(path)
	return config, path, err
}

func TestLoadConfigResolvesPathsAndSurvivesSave(t *testing.T) {
	config, path, err := loadConfigText(t, peerConfigText)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), config.DataDirectory)
	require.Equal(t, "/keys", config.CredentialsDirectory)
	require.Equal(t, ByteSize(1536<<20), config.Peer.Capacity)
	require.Equal(t, ":7410", config.getListenAddress())

	require.NoError(t, config.Save(path))
	saved, err := LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, config, saved)
}

func TestLoadConfigAcceptsWhatEditorsWrite(t *testing.T) {
	text := strings.ReplaceAll(peerConfigText+"\nrepair_grace_period = \"1d 12h\"\n", "\n", "\r\n")
	for _, fileEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		encoded, err := fileEncoding.NewEncoder().String(text)
		require.NoError(t, err)
		config, _, err := loadConfigText(t, encoded)
		require.NoError(t, err)
		require.Equal(t, Duration(36*time.Hour), config.Peer.RepairGracePeriod)
	}
}

func TestLoadConfigAcceptsTheRemovedHotBlocksKey(t *testing.T) {
	_, _, err := loadConfigText(t, strings.Replace(peerConfigText, "[peer]", "[peer]\nhot_blocks = \"route\"", 1))
	require.NoError(t, err)
}

func TestLoadConfigNamesEachMistake(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedText string }{
		{"capacity", "capcity", `line 10: unknown key "peer.capcity"`},
		{"1.5GiB", "big", `"big" is not a size`},
		{"1.5GiB", "1,5GiB", `"1,5GiB" has a comma`},
		{`capacity = "1.5GiB"`, `serve_rate = "100Mb"`, "may mean bits"},
		{`capacity = "1.5GiB"`, "repair_rate = 50", "peer.repair_rate is 50B, expected at least 1KiB"},
		{`capacity = "1.5GiB"`, "repair_grace_period = 60", "peer.repair_grace_period is 60ns"},
		{`capacity = "1.5GiB"`, `repair_grace_period = "-1m"`, "negative"},
		{`"1.5GiB"`, "200", "peer.capacity is 200B, expected at least 1MiB"},
		{`capacity = "1.5GiB"`, "timeout = 30", "30"},
		{"1.5GiB", "0GiB", "peer.capacity is 0"},
		{`capacity = "1.5GiB"`, "disk_cache = 0", "peer.disk_cache is 0"},
		{`capacity = "1.5GiB"`, `serve_rate = "0MiB/s"`, "peer.serve_rate is 0"},
		{`capacity = "1.5GiB"`, `timeout = "0s"`, "peer.timeout is 0"},
		{"[peer]\nsocket = \"peer.sock\"\ncapacity = \"1.5GiB\"", "[ring]\ninitial_retention = \"0h\"", "ring.initial_retention is 0"},
		{`"data"`, `"~/data"`, `"~/data" starts with "~"`},
		{`"/keys"`, `"$HOME/keys"`, `"$HOME/keys" starts with "$"`},
		{`capacity = "1.5GiB"`, `mount = "~ana/studio"`, `"./~ana/studio" for that literal name`},
		{`capacity = "1.5GiB"`, `mount = "."`, "would hide"},
		{"format_version = 1", "format_version = 2\nnew_key = 1", "format_version is 2"},
		{"format_version = 1", "", "format_version is 0"},
		{"ws1:7410", "ws1", "expected HOST:PORT"},
		{"ws1:7410", "0.0.0.0:7410", "other machines can connect to"},
		{`"data"`, `""`, "data_directory is missing"},
		{"12", "40", "bucket_bits is 40"},
		{"[peer]", "[ring]\n[peer]", "exactly one"},
		{"[peer]", "[peer", "line 8"},
	} {
		_, _, err := loadConfigText(t, strings.Replace(peerConfigText, test.original, test.replacement, 1))
		require.ErrorIs(t, err, errkind.Invalid, test.replacement)
		require.ErrorContains(t, err, test.expectedText)
	}
}

func TestDocumentedExamplesAreValid(t *testing.T) {
	page, err := os.ReadFile("../../docs/formats/configuration.md")
	require.NoError(t, err)
	examples := regexp.MustCompile("(?s)```toml\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		_, _, err := loadConfigText(t, example[1])
		require.NoError(t, err)
	}
}

func FuzzDecodeConfig(f *testing.F) {
	f.Add([]byte(peerConfigText))
	f.Fuzz(func(t *testing.T, text []byte) {
		config, err := decodeConfig(text)
		if err != nil || config.Validate() != nil {
			return
		}
		encoded, err := toml.Marshal(config)
		require.NoError(t, err)
		decoded, err := decodeConfig(encoded)
		require.NoError(t, err)
		require.NoError(t, decoded.Validate())
	})
}

func TestSmallDiskCacheDoesNotBoundTheReadAheadBelowTheMemoryCache(t *testing.T) {
	require.EqualValues(t, DefaultMemoryCache, (&PeerConfig{DiskCache: 16 << 20}).getLargerCacheBytes())
	require.EqualValues(t, 64<<20, (&PeerConfig{DiskCache: 64 << 20, MemoryCache: 24 << 20}).getLargerCacheBytes())
	require.Zero(t, (&PeerConfig{MemoryCache: 24 << 20}).getLargerCacheBytes())
}
