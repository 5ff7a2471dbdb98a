// Package rpctest has the behavior that every rpc.Transport must show, as a test suite.
package rpctest

import "bytes"

// Message is an rpc.Message whose encoding is Data itself.
type Message struct {
	Data []byte
}

// SizeVT implements rpc.Message.
func (m *Message) SizeVT() int { return len(m.Data) }

// MarshalToSizedBufferVT implements rpc.Message.
func (m *Message) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.Data), nil
}

// UnmarshalVT implements rpc.Message.
func (m *Message) UnmarshalVT(data []byte) error { return m.UnmarshalVTUnsafe(bytes.Clone(data)) }

// UnmarshalVTUnsafe implements rpc.Message.
func (m *Message) UnmarshalVTUnsafe(data []byte) error {
	m.Data = data
	return nil
}
