package rpc

import "time"

// FrameHeaderSize is the number of bytes that precede each message on a connection.
const FrameHeaderSize = 16

// SilenceTimeout is how long a connection with outstanding requests may deliver nothing before it is closed.
const SilenceTimeout = 3 * time.Second
