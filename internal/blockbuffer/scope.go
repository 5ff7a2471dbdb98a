package blockbuffer

import "sync"

// Scope holds the references of one operation, such as a READ, until Close. A function that takes a Scope returns bytes
// that are valid until then. The nil *Scope is never closed, so its bytes are valid forever.
//
// The zero value is open. It is safe for concurrent use.
type Scope struct {
	// FillsPageCache states that the kernel keeps a copy of what the operation reads, and so is unlikely to read it again.
	FillsPageCache bool

	mu       sync.Mutex
	buffers  []*Buffer
	inline   [4]*Buffer
	isClosed bool
}

// Adopt takes over the caller's reference to b. A closed Scope releases it at once.
func (s *Scope) Adopt(b *Buffer) {
	if s == nil || b == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		b.Release()
		return
	}
	if s.buffers == nil {
		s.buffers = s.inline[:0]
	}
	s.buffers = append(s.buffers, b)
}

// Retain is Buffer.Retain for the duration of s.
func (s *Scope) Retain(b *Buffer) bool {
	isRetained := b.Retain()
	if isRetained {
		s.Adopt(b)
	}
	return isRetained
}

// Allocate is the function Allocate for the duration of s. Without a Scope it takes nothing from the pools.
func (s *Scope) Allocate(size int) ([]byte, *Buffer) {
	if s == nil {
		return make([]byte, size), nil
	}
	data, b := Allocate(size)
	s.Adopt(b)
	return data, b
}

// Close releases the references. It may be called again.
func (s *Scope) Close() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.buffers {
		b.Release()
	}
	clear(s.inline[:])
	s.buffers, s.isClosed = nil, true
}
