package version

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// The golden blocks are transcribed from docs/formats/version.md. A change to them needs a new format version.
var (
	goldenRootPrefix = padHex("a1", 16) + padHex("a2", 32) + padHex("a3", 32) + padHex("a4", 16) + "ac02 02"
	goldenAttributes = "a403 e807 64 01 00" + "0000000000000001 00000002 ffffffffffffffff 00000000 0000000100000000 3b9ac9ff" +
		"03616e61 03777331" + "01 06757365722e61 0176"
	goldenFileNode  = "00 02 00 808010" + padHex("b1", 32) + "02 05" + padHex("b2", 32)
	goldenLeafNode  = "00 02 0161" + padHex("c1", 16) + "01 01ff" + padHex("c2", 16) + "02"
	goldenInnerNode = "01 02 0161" + padHex("d1", 32) + "c801 016d" + padHex("d2", 32) + "64"
	// Block 2 has bytes 5-6 and 9 from one source, and 7-8 from another. Block 3 has byte 0.
	goldenPatchLeaf = "00 02 02 03" + "05 02 00 04" + padHex("e1", 32) + "00" + "00 02 01 02" + padHex("e2", 32) + "00" + "00 01 00 03" +
		"00 01" + "00 01 00 01" + padHex("e3", 32) + "00"
	goldenInnerPatchNode = "01 02 00 01 06" + padHex("f1", 32) + "01 02 ac02" + padHex("f2", 32)
)

func padHex(prefix string, byteCount int) string {
	return prefix + strings.Repeat("0", 2*byteCount-len(prefix))
}

// getGoldenBlocks returns pairs of a golden block and the encoding of the value that it stands for.
func getGoldenBlocks(t require.TestingT) (pairs [][2][]byte) {
	file := &fileNode{children: []fileReference{{id.Hash{0xb1}, BlockSize}, {}, {id.Hash{0xb2}, 5}}}
	leaf := newLeafNode([]Entry{{"a", id.Identity{0xc1}, KindFile}, {"\xff", id.Identity{0xc2}, KindDirectory}})
	inner := newInnerNode(1, []directoryReference{{"a", 200, id.Hash{0xd1}, nil}, {"m", 100, id.Hash{0xd2}, nil}})
	addBlock := func(golden string, encoded []byte) {
		block, err := hex.DecodeString(strings.ReplaceAll(golden, " ", ""))
		require.NoError(t, err)
		pairs = append(pairs, [2][]byte{block, encoded})
	}
	addRoot := func(goldenKind, goldenContent string, kind Kind, content Content) {
		root := Root{Identity: id.Identity{0xa1}, Parent: id.Version{0xa2}, Replaced: id.Version{0xa3}, ParentDirectory: id.Identity{0xa4},
			Sequence: 300, ContentSequence: 2, Kind: kind, Mode: 0o644, UID: 1000, GID: 100, LinkCount: 1,
			AccessTime: time.Unix(1, 2), ModifyTime: time.Unix(-1, 0), ChangeTime: time.Unix(1<<32, 999_999_999),
			Author: "ana", Host: "ws1", Xattrs: []Xattr{{"user.a", []byte("v")}}, Content: content}
		goldenHeader := map[bool]string{false: "504d4c52 01", true: "504d4c52 02"}[content.hasPatches()]
		addBlock(goldenHeader+goldenRootPrefix+goldenKind+goldenAttributes+goldenContent, root.Encode())
	}
	addRoot("01", "02 00 6869", KindFile, NewInlineContent([]byte("hi")))
	addRoot("03", "01 00 2e", KindSymlink, NewInlineContent([]byte(".")))
	addRoot("01", "858020 01 12"+goldenFileNode, KindFile, Content{Size: 2*BlockSize + 5, file: &fileTree{defaultBlockShift, file, nil}})
	source := fileReference{id.Hash{0xe1}, 4}
	patchLeaf := &patchNode{patches: []blockPatch{
		{2, []extent{{5, 2, source, 0, nil}, {7, 2, fileReference{id.Hash{0xe2}, 2}, 0, nil}, {9, 1, source, 3, nil}}},
		{3, []extent{{0, 1, fileReference{id.Hash{0xe3}, 1}, 0, nil}}}}}
	innerPatchNode := &patchNode{level: 1, children: []patchReference{{blockRange{0, 1}, 6, id.Hash{0xf1}}, {blockRange{2, 4}, 300, id.Hash{0xf2}}}}
	raisedFile := &fileNode{level: 1, children: []fileReference{{id.Hash{0xb3}, 5}}}
	addRoot("01", "818030 03 12"+goldenFileNode+goldenPatchLeaf, KindFile, Content{Size: 3*BlockSize + 1, file: &fileTree{defaultBlockShift, file, patchLeaf}})
	addRoot("01", "818030 03 12 01 01 00 05"+padHex("b3", 32)+goldenInnerPatchNode, KindFile,
		Content{Size: 3*BlockSize + 1, file: &fileTree{defaultBlockShift, raisedFile, innerPatchNode}})
	addBlock("504d4c50 02"+goldenPatchLeaf, patchLeaf.encode())
	addBlock("504d4c50 02"+goldenInnerPatchNode, innerPatchNode.encode())
	addRoot("02", "00 00", KindDirectory, Content{})
	addRoot("02", "ac02 02"+goldenInnerNode, KindDirectory, Content{Size: 300, directory: inner})
	delegated, err := DecodeRoot(pairs[len(pairs)-1][1])
	require.NoError(t, err)
	delegated.Delegation = &Delegation{Address: "w:1", Token: 300, IsRevoked: true}
	addBlock("504d4c52 03"+goldenRootPrefix+"02"+goldenAttributes+"ac02 02"+goldenInnerNode+"03 773a31 ac02 01", delegated.Encode())
	delegated.Delegation, delegated.Content = nil, newDirectoryContent(inner, directoryLog{
		{Entry{"b", id.Identity{0xc1}, KindFile}, false}, {Entry{"c", id.Identity{0xc2}, KindDirectory}, true}, {Entry{Name: "d"}, true}, {Entry{Name: "e"}, true}})
	addBlock("504d4c52 05"+goldenRootPrefix+"02"+goldenAttributes+"ab02 04"+goldenInnerNode+
		"04 0162 00"+padHex("c1", 16)+"01 0163 01"+padHex("c2", 16)+"02 0164 02 0165 02", delegated.Encode())
	linked, err := DecodeRoot(pairs[0][1])
	require.NoError(t, err)
	goldenLinkedRoot := "504d4c52 04" + goldenRootPrefix + "01" + goldenAttributes + "02 00 6869"
	linked.Links = []Link{{id.Identity{0xc1}, 1}, {id.Identity{0xc2}, 300}}
	addBlock(goldenLinkedRoot+"02"+padHex("c1", 16)+"01"+padHex("c2", 16)+"ac02 00", linked.Encode())
	linked.Links, linked.Origin = nil, Origin{id.Identity{0xc3}, 7}
	addBlock(goldenLinkedRoot+"00 07"+padHex("c3", 16), linked.Encode())
	addBlock("504d4c46 01"+goldenFileNode, file.appendTo(appendHeader(nil, fileNodeMagic)))
	addBlock("504d4c44 01"+goldenLeafNode, leaf.appendTo(appendHeader(nil, directoryNodeMagic)))
	return pairs
}

// reencodeBlock decodes a root or tree node, and encodes it again.
func reencodeBlock(block []byte) ([]byte, error) {
	switch {
	case hasMagic(block, fileNodeMagic):
		n, err := decodeFileNode(block)
		return n.appendTo(appendHeader(nil, fileNodeMagic)), err
	case hasMagic(block, patchNodeMagic):
		n, err := decodePatchNode(block)
		return n.encode(), err
	case hasMagic(block, directoryNodeMagic):
		n, err := decodeDirectoryNode(block)
		return n.appendTo(appendHeader(nil, directoryNodeMagic)), err
	}
	root, err := DecodeRoot(block)
	if err != nil {
		return nil, err
	}
	return root.Encode(), nil
}

func TestFormatMatchesGoldenBlocks(t *testing.T) {
	require.Equal(t, "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262", id.HashBlock(nil).String())
	for _, pair := range getGoldenBlocks(t) {
		require.Equal(t, pair[0], pair[1])
		reencoded, err := reencodeBlock(pair[0])
		require.NoError(t, err)
		require.Equal(t, pair[0], reencoded)
	}
}

func TestDecodersRefuseMalformedBlocks(t *testing.T) {
	for _, pair := range getGoldenBlocks(t) {
		block := pair[0]
		for length := range block {
			_, err := reencodeBlock(block[:length])
			require.ErrorIs(t, err, errkind.Corrupt)
		}
		_, err := reencodeBlock(append(block, 0))
		require.ErrorIs(t, err, errkind.Corrupt)
		block[headerSize-1] ^= formatVersion ^ patchFormatVersion
		_, err = reencodeBlock(block)
		require.Error(t, err, "the other known format version")
		block[headerSize-1] = logFormatVersion + 1
		_, err = reencodeBlock(block)
		require.ErrorIs(t, err, errkind.Unsupported)
	}
}

// FuzzDecodeBlock checks that the decoders never panic, and accept only the canonical encoding.
func FuzzDecodeBlock(f *testing.F) {
	for _, pair := range getGoldenBlocks(f) {
		f.Add(pair[0])
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		if reencoded, err := reencodeBlock(block); err == nil {
			require.Equal(t, block, reencoded)
		} else {
			require.Contains(t, []errkind.Kind{errkind.Corrupt, errkind.Unsupported}, errkind.Of(err))
		}
	})
}

func TestFileDataIsNeverARoot(t *testing.T) {
	store, blocks := newTestStore()
	for _, data := range [][]byte{getGoldenBlocks(t)[0][0], []byte("PMLB\x01x"), []byte("PML")} {
		content := writeFile(t, store, blocks, Content{}, modelExtent{BlockSize, data})
		require.Contains(t, blocks.blocks, id.HashBlock(append([]byte("PMLB\x01"), data...)))
		readBack, err := store.ReadSlices(t.Context(), content, BlockSize, BlockSize)
		require.NoError(t, err)
		require.Equal(t, [][]byte{data}, readBack)
	}
	for hash := range blocks.blocks {
		_, err := store.LoadRoot(t.Context(), id.Version(hash))
		require.ErrorIs(t, err, errkind.NotFound)
	}
}

func TestDecoderRefusesInvalidPatches(t *testing.T) {
	source := padHex("e1", 32)
	for name, body := range map[string]string{
		"no items":               "00 00",
		"no extents":             "00 01 00 00",
		"empty extent":           "00 01 00 01 00 00 00 04" + source + "00",
		"extent past its source": "00 01 00 01 00 02 00 04" + source + "03",
		"extent past any block":  "00 01 00 01 ffffff01 02 00 04" + source + "00",
		"unknown source":         "00 01 00 01 00 02 01 00",
		"source listed twice":    "00 01 00 02 00 01 00 04" + source + "00 00 01 01 04" + source + "00",
		"child without blocks":   "01 01 00 00 01" + source,
	} {
		block, err := hex.DecodeString(strings.ReplaceAll("504d4c50 02"+body, " ", ""))
		require.NoError(t, err)
		_, err = decodePatchNode(block)
		require.ErrorIs(t, err, errkind.Corrupt, name)
	}
}
