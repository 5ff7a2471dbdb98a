package launch

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func TestOnlyThePlainFormStartsEarly(t *testing.T) {
	options, isParsed := parsePlainForm(strings.Fields("run --write a --at @7 --socket s --write -- -- make -- x"))
	require.True(t, isParsed)
	require.Equal(t, Options{SocketPath: "s", When: "@7", Timeout: client.DefaultTimeout, WriteDirectories: []string{"a", "--"}, Arguments: []string{"make", "--", "x"}}, options)
	for _, line := range []string{"", "run", "run --", "run make x", "run --help", "run --at 14:00 -- make", "run --timeout 1s -- make", "peer run -- x"} {
		_, isParsed := parsePlainForm(strings.Fields(line))
		require.False(t, isParsed, line)
	}
}

func TestReplyKeepsTheKindOfAnError(t *testing.T) {
	message, _ := EncodeReply(Reply{}, errkind.Expired.Errorf("too old"))
	_, err := decodeReply(message, nil)
	require.ErrorIs(t, err, errkind.Expired)
	require.EqualError(t, err, "too old")
	_, err = decodeReply(nil, nil)
	require.ErrorIs(t, err, errkind.Unavailable)
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(Request{Timeout: time.Second, When: "@1", WritePaths: []string{"/a", ""}}.Encode())
	f.Add([]byte("1\x00-1s\x00"))
	f.Fuzz(func(t *testing.T, message []byte) {
		if request, err := DecodeRequest(message); err == nil {
			repeated, err := DecodeRequest(request.Encode())
			require.NoError(t, err)
			require.Equal(t, request, repeated)
		}
	})
}

func FuzzDecodePlan(f *testing.F) {
	encoded := (&plan{Layout: Layout{MountPoint: "/studio", WritePaths: []string{"/out"}}, arguments: []string{"make", ""}, view: -1}).encode()
	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodePlan(encoded); err == nil {
			repeated, err := decodePlan(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
		}
	})
}
