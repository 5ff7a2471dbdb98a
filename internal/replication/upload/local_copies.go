package upload

import (
	"encoding/binary"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxLocalCopyMemory limits the local copies that all uploads of a peer have in memory.
	maxLocalCopyMemory = 32 << 20
	// minFreeDiskShare keeps local copies from taking the last tenth of the disk, which the store may need.
	minFreeDiskShare = 10
)

// localCopies has the blocks of one upload until it is closed. The collection of a purge deletes the uncommitted blocks of a
// peer that is paused or cut off, and Reconfirm then stores them again from here. It is safe for concurrent use.
type localCopies struct {
	mu          sync.Mutex
	inMemory    map[id.Hash][]byte
	memoryBytes int64
	// file has no name, and is never synced: a restart ends the upload.
	file      *os.File
	cipher    *encryption.Cipher // of the blocks that are added now; nil until the peer has a key
	fileBytes int64
	inFile    map[id.Hash]fileRange
	isClosed  bool
}

type fileRange struct {
	offset, length int64
	cipher         *encryption.Cipher
}

func getTweak(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// addBlock reports false if the block needs a copy, and neither memory nor disk has space.
func (c *localCopies) addBlock(uploader *Uploader, hash id.Hash, data []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isInFile := c.inFile[hash]; c.isClosed || isInFile || c.inMemory[hash] != nil {
		return true
	}
	if cost := getBudgetCost(data); uploader.localCopyBudget.TryAcquire(cost) {
		if c.inMemory == nil {
			c.inMemory = map[id.Hash][]byte{}
		}
		c.inMemory[hash], c.memoryBytes = data, c.memoryBytes+cost
		return true
	}
	var disk unix.Statfs_t
	if unix.Statfs(uploader.TemporaryDirectory, &disk) != nil || disk.Bavail < disk.Blocks/minFreeDiskShare {
		return false
	}
	if c.file == nil {
		file, err := os.OpenFile(uploader.TemporaryDirectory, unix.O_TMPFILE|os.O_RDWR, 0o600)
		if err != nil {
			return false
		}
		c.file, c.inFile = file, map[id.Hash]fileRange{}
	}
	if c.cipher == nil {
		c.cipher = uploader.DiskKey.NewCipher()
	}
	if c.cipher != nil {
		encrypted, buffer := blockbuffer.Allocate(len(data))
		defer buffer.Release()
		data = c.cipher.AppendEncrypted(encrypted[:0], data, c.fileBytes, getTweak(hash))
	}
	if _, err := c.file.WriteAt(data, c.fileBytes); err != nil {
		return false
	}
	c.inFile[hash], c.fileBytes = fileRange{c.fileBytes, int64(len(data)), c.cipher}, c.fileBytes+int64(len(data))
	return true
}

// getBlock returns nil unless there is an intact copy.
func (c *localCopies) getBlock(hash id.Hash) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	stored, isInFile := c.inFile[hash]
	if !isInFile {
		return c.inMemory[hash]
	}
	data := make([]byte, stored.length)
	_, err := c.file.ReadAt(data, stored.offset)
	if stored.cipher.Decrypt(data, stored.offset, getTweak(hash)); err != nil || id.HashBlock(data) != hash {
		return nil
	}
	return data
}

func (c *localCopies) close(uploader *Uploader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	uploader.localCopyBudget.Release(c.memoryBytes)
	if c.file != nil {
		_ = c.file.Close() // Its content is no longer needed.
	}
	c.inMemory, c.memoryBytes, c.file, c.inFile, c.isClosed = nil, 0, nil, nil, true
}
