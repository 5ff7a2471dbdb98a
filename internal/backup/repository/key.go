package repository

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"lukechampine.com/blake3"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	maxKeyFileBytes = 64 << 10
	// maxObjectBytes bounds each read, before and after decompression.
	maxObjectBytes = 256 << 20
	macSize        = 32
	macContext     = "pumalo backup object authentication, version 1"
)

// codec compresses and encrypts under one key. It is safe for concurrent use.
type codec struct {
	identity  age.Identity
	recipient age.Recipient
	// macKey keeps anyone who has learned the public key from forging an object.
	macKey  [32]byte
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func readKeyFile(keyPath string) (*codec, error) {
	file, err := os.Open(keyPath)
	if err != nil {
		return nil, fmt.Errorf("read the key file: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxKeyFileBytes))
	if err != nil {
		return nil, fmt.Errorf("read the key file: %w", err)
	}
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, strings.ToUpper(line))
		}
	}
	c, secret := &codec{}, strings.Join(lines, "")
	if hybrid, err := age.ParseHybridIdentity(secret); err == nil {
		c.identity, c.recipient = hybrid, hybrid.Recipient()
	} else if classic, err := age.ParseX25519Identity(secret); err == nil {
		c.identity, c.recipient = classic, classic.Recipient()
	} else { // The text of err can quote the key.
		return nil, errkind.Invalid.Errorf("the key file %q is not valid: expected one line that starts with AGE-SECRET-KEY- and has a correct checksum", keyPath)
	}
	blake3.DeriveKey(c.macKey[:], macContext, []byte(secret))
	c.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(SegmentBytes),
		zstd.WithEncoderConcurrency(Concurrency))
	if err == nil {
		c.decoder, err = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes), zstd.WithDecoderConcurrency(Concurrency))
	}
	return c, err
}

// createKeyFile never replaces a file, and never leaves a partial one.
func createKeyFile(keyPath string) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("create the key file %q: %w", keyPath, err)
		}
	}()
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(keyPath), ".pumalo-key-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = fmt.Fprintf(file, "# The key of a Pumalo backup destination. Without it nothing can be restored.\n%s\n", identity)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(os.Link(file.Name(), keyPath), atomicfile.SyncDirectory(vfs.Default, filepath.Dir(keyPath)))
}

// encrypt returns an age file that contains one Zstandard frame.
func (c *codec) encrypt(plaintext []byte) ([]byte, error) {
	compressed := c.encoder.EncodeAll(plaintext, make([]byte, 0, len(plaintext)+1024))
	output := bytes.NewBuffer(make([]byte, 0, len(compressed)+len(compressed)/2048+2048))
	writer, err := age.Encrypt(output, c.recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(compressed)
	err = cmp.Or(err, writer.Close())
	return output.Bytes(), err
}

func (c *codec) decrypt(ciphertext []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), c.identity)
	if err != nil {
		return nil, err
	}
	compressed := bytes.NewBuffer(make([]byte, 0, len(ciphertext)+bytes.MinRead))
	if _, err := compressed.ReadFrom(reader); err != nil {
		return nil, err
	}
	return c.decoder.DecodeAll(compressed.Bytes(), nil)
}

func (c *codec) computeMAC(key string, body []byte) []byte {
	hasher := blake3.New(macSize, c.macKey[:])
	_, _ = hasher.Write([]byte(key + "\x00")) // A hasher never fails.
	_, _ = hasher.Write(body)
	return hasher.Sum(nil)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// sealMessage binds value to the object key under which it is stored.
func (c *codec) sealMessage(key string, value message) ([]byte, error) {
	body, err := value.MarshalVT()
	if err != nil {
		return nil, err
	}
	return c.encrypt(append(c.computeMAC(key, body), body...))
}

func (c *codec) openMessage(key string, ciphertext []byte, value message) error {
	plaintext, err := c.decrypt(ciphertext)
	if err != nil {
		return err
	}
	if len(plaintext) < macSize || subtle.ConstantTimeCompare(plaintext[:macSize], c.computeMAC(key, plaintext[macSize:])) != 1 {
		return errors.New("its authentication code is wrong")
	}
	return value.UnmarshalVT(plaintext[macSize:])
}
