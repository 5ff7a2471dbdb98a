package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// contentID identifies the content of one write, and determines all of its bytes.
type contentID uint64

// absentContent stands for a name without a file.
const absentContent contentID = 0

const contentIDSize = 8

// generateContent returns data that starts with the ID. Most contents are inline, some are one block, and a few are
// two blocks. The second block takes few values, so that writes race with the collection of an equal block.
func generateContent(content contentID) []byte {
	random := rand.New(rand.NewPCG(uint64(content), 0))
	size, pattern := contentIDSize+random.IntN(500), uint64(content)
	switch class := random.IntN(100); {
	case class < 2:
		size, pattern = 260<<10, random.Uint64N(2)
	case class < 12:
		size += 17 << 10
	}
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], pattern)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // never fails
	binary.BigEndian.PutUint64(data, uint64(content))
	return data
}

// identifyContent fails unless data is exactly one generated content.
func identifyContent(data []byte) (contentID, error) {
	if len(data) < contentIDSize {
		return 0, fmt.Errorf("the file has only %d bytes", len(data))
	}
	content := contentID(binary.BigEndian.Uint64(data))
	if !bytes.Equal(data, generateContent(content)) {
		return 0, fmt.Errorf("the file's %d bytes differ from content %d", len(data), content)
	}
	return content, nil
}
