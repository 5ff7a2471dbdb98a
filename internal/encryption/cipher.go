// Package encryption encrypts what a peer writes to its disk, and keeps the key off that disk.
//
// A peer has one DiskKey. Each file has its own Cipher, which derives from that key and from a random salt in the file's
// name. No process writes content to a file that another has created, so a disk that is rolled back or cloned reuses no
// key stream. docs/formats/encryption.md describes the formats.
package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	keySize = 32

	// A label is labelPrefix, and in hexadecimal a salt and a check value.
	labelPrefix         = ".enc-"
	saltSize, checkSize = 16, 8
	labelLength         = len(labelPrefix) + 2*(saltSize+checkSize)
)

// ErrWrongKey reports a file that may be intact, and that the available key does not decrypt.
var ErrWrongKey = errors.New("it is encrypted with a key that this peer does not have")

// Secret is the plaintext of a peer's key.
type Secret [keySize]byte

// DiskKey holds a peer's Secret once the peer encrypts its disk. The zero value and the nil pointer encrypt nothing.
// It is safe for concurrent use.
type DiskKey struct {
	secret atomic.Pointer[Secret]
}

// SetSecret has every file that is created from now on encrypted.
func (k *DiskKey) SetSecret(secret Secret) { k.secret.Store(&secret) }

// IsSet reports whether new files are encrypted.
func (k *DiskKey) IsSet() bool { return k != nil && k.secret.Load() != nil }

// NewCipher returns the Cipher of a new file, whose name must contain its label.
func (k *DiskKey) NewCipher() *Cipher {
	if !k.IsSet() {
		return nil
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return k.deriveCipher(salt)
}

// OpenCipher returns the Cipher of the existing file with the given name. It fails only with ErrWrongKey.
func (k *DiskKey) OpenCipher(name string) (*Cipher, error) {
	_, label := CutLabel(name)
	if label == "" {
		return nil, nil
	}
	if salt, err := hex.DecodeString(label[len(labelPrefix):][:2*saltSize]); err == nil && k.IsSet() {
		if derived := k.deriveCipher(salt); derived.label == label {
			return derived, nil
		}
	}
	return nil, fmt.Errorf("open file %q: %w", name, ErrWrongKey)
}

func (k *DiskKey) deriveCipher(salt []byte) *Cipher {
	derived := deriveBytes(k.secret.Load()[:], salt, "pumalo file key 1", keySize+checkSize)
	return &Cipher{block: newBlockCipher(derived[:keySize]), label: labelPrefix + hex.EncodeToString(slices.Concat(salt, derived[keySize:]))}
}

// CutLabel returns the name of a file without its label, and the label, which is empty for a plaintext file.
func CutLabel(name string) (plainName, label string) {
	start := strings.Index(name, labelPrefix)
	if start < 0 || start+labelLength > len(name) {
		return name, ""
	}
	return name[:start] + name[start+labelLength:], name[start : start+labelLength]
}

// Cipher is AES-256-CTR for one file. It preserves lengths and offsets, and detects no damage. The nil pointer stands for
// a plaintext file. It is safe for concurrent use.
//
// A tweak selects one of the file's key streams. The stores derive it from a record's hash, so that another record at the
// same offset, as after a failed write, gets another key stream.
type Cipher struct {
	block cipher.Block
	label string
}

// GetLabel returns what the name of the file must contain.
func (c *Cipher) GetLabel() string {
	if c == nil {
		return ""
	}
	return c.label
}

// AppendEncrypted appends to buffer what the file must have at offset for data.
func (c *Cipher) AppendEncrypted(buffer, data []byte, offset int64, tweak uint64) []byte {
	if c == nil {
		return append(buffer, data...)
	}
	buffer = slices.Grow(buffer, len(data))
	c.newStream(offset, tweak).XORKeyStream(buffer[len(buffer):][:len(data)], data)
	return buffer[:len(buffer)+len(data)]
}

// Decrypt replaces data, which the file has at offset, by its plaintext.
func (c *Cipher) Decrypt(data []byte, offset int64, tweak uint64) {
	if c != nil {
		c.newStream(offset, tweak).XORKeyStream(data, data)
	}
}

// NewWriter returns a writer of the whole file, with tweak zero.
func (c *Cipher) NewWriter(file io.Writer) io.Writer {
	if c == nil {
		return file
	}
	return cipher.StreamWriter{S: c.newStream(0, 0), W: file}
}

// NewReader returns a reader of the whole file, with tweak zero.
func (c *Cipher) NewReader(file io.Reader) io.Reader {
	if c == nil {
		return file
	}
	return cipher.StreamReader{S: c.newStream(0, 0), R: file}
}

func (c *Cipher) newStream(offset int64, tweak uint64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], tweak)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	return stream
}

func deriveBytes(secret, salt []byte, purpose string, length int) []byte {
	return requireSuccess(hkdf.Key(sha256.New, secret, salt, purpose, length))
}

func newBlockCipher(key []byte) cipher.Block { return requireSuccess(aes.NewCipher(key)) }

// deriveAEAD returns AES-256-GCM with random nonces, under a key that only purpose uses.
func deriveAEAD(secret []byte, purpose string) cipher.AEAD {
	return requireSuccess(cipher.NewGCMWithRandomNonce(newBlockCipher(deriveBytes(secret, nil, purpose, keySize))))
}

// requireSuccess takes the result of a constructor that fails only for an invalid size.
func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
