package fragmentstore

import "github.com/pumalo/pumalo/internal/archive/fragment"

// getTweak differs between the fragments of one block too.
func getTweak(h fragment.Header) uint64 {
	return getPrefix(h.Hash) ^ (uint64(h.Epoch)<<24 | uint64(h.Width)<<16 | uint64(h.DataCount)<<8 | uint64(h.Index))
}

// encodeFragments returns what the file must have at s.end for fragments.
func (s *segment) encodeFragments(fragments []fragment.Fragment) []byte {
	size := 0
	for _, f := range fragments {
		size += len(f.Encoded)
	}
	data := make([]byte, 0, size)
	for _, f := range fragments {
		data = append(data, f.Encoded[:fragment.HeaderSize]...)
		data = s.cipher.AppendEncrypted(data, f.Encoded[fragment.HeaderSize:], s.end+int64(len(data)), getTweak(f.Header))
	}
	return data
}

// decryptFragment replaces stored, which the file has at offset, by the encoding of its fragment.
func (s *segment) decryptFragment(stored []byte, h fragment.Header, offset int64) {
	s.cipher.Decrypt(stored[fragment.HeaderSize:], offset+fragment.HeaderSize, getTweak(h))
}

func (s *Store) needsEncryption(checked *segment) bool {
	return checked.cipher == nil && s.config.DiskKey.IsSet()
}

// StartEncryption has compaction rewrite every plaintext segment in the background. Config.DiskKey must be set. A
// repetition retries the segments that have failed.
func (s *Store) StartEncryption() { s.changeSignal.Notify() }
