package blockcache

import (
	"context"
	"errors"
	"io/fs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/encryption"
)

func (d *diskTier) getCipher(number uint32) *encryption.Cipher {
	value, _ := d.ciphers.Load(number)
	cipher, _ := value.(*encryption.Cipher)
	return cipher
}

func (d *diskTier) setCipher(number uint32, cipher *encryption.Cipher) {
	if cipher != nil {
		d.ciphers.Store(number, cipher)
	}
}

// readBlock returns the plaintext of entry, for the duration of scope.
func (d *diskTier) readBlock(entry indexEntry, scope *blockbuffer.Scope, origin entryOrigin) ([]byte, *blockbuffer.Buffer, error) {
	cipher := d.getCipher(entry.segment) // An eviction may forget it during the read.
	data, buffer, err := d.readStoredBytes(entry.location, scope, origin)
	cipher.Decrypt(data, int64(entry.offset), uint64(entry.key))
	return data, buffer, err
}

// RemovePlaintext durably removes the segments of the disk tier that are not encrypted. Config.DiskKey must be set.
func (c *Cache) RemovePlaintext(ctx context.Context) error {
	removal := make(chan error, 1)
	if err := c.disk.runOnWriter(ctx, func() { removal <- c.disk.removePlaintextSegments() }); err != nil || len(removal) == 0 {
		return err
	}
	return <-removal
}

// removePlaintextSegments runs on the writer. It lists the directory, which also has the segments that an eviction failed to remove.
func (d *diskTier) removePlaintextSegments() error {
	for _, number := range d.listSegments() {
		if d.getCipher(number) == nil {
			d.forgetSegment(number)
		}
	}
	names, err := d.config.FS.List(d.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		_, label := encryption.CutLabel(name)
		if _, _, isSegment := parseSegmentName(name); isSegment && label == "" {
			err = errors.Join(err, d.config.FS.Remove(d.config.FS.PathJoin(d.config.Directory, name)))
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(d.config.FS, d.config.Directory))
}
