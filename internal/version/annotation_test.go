package version

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
)

func TestAnnotationSurvivesEncoding(t *testing.T) {
	root := &Root{Kind: KindDirectory, Author: "ana", Host: "a",
		Annotation: &Annotation{Message: "new rig", Removals: []Removal{{Name: "old", Author: "ben", Host: "b"}}}}
	block := root.Encode()
	require.Equal(t, "PMLR\x81", string(block[:headerSize]))
	require.Contains(t, string(block), "\x03ana\x01a\x07new rig\x01\x03old\x03ben\x01b")
	decoded, err := DecodeRoot(block)
	require.NoError(t, err)
	require.Equal(t, root.Annotation, decoded.Annotation)
	for name, expected := range map[string]string{"old": "ben", "other": "ana"} {
		author, _ := decoded.GetRemover(name)
		require.Equal(t, expected, author)
	}
}

func TestAnnotationIsCanonicalAndBounded(t *testing.T) {
	for _, annotation := range []*Annotation{{}, {Message: strings.Repeat("m", MaxMessageBytes+1)}} {
		_, err := DecodeRoot((&Root{Kind: KindFile, Annotation: annotation}).Encode())
		require.ErrorIs(t, err, errkind.Corrupt)
	}
}
