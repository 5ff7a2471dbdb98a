package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	// Fewer than minCompressionSize bytes take no longer on a link than in the encoder.
	minCompressionSize = 16 << 10
	// Data is compressed if one of its samples has under maxEntropyBits for each byte. Random ones have 7.6.
	entropySampleCount, entropySampleSize, maxEntropyBits = 4, 512, 7
	codecConcurrency                                      = 4

	// A link that delivers fastLinkBytes within ratePeriod, which is 2 Gbit/s, is faster than compression for fastLinkDuration.
	fastLinkBytes    = 64_000_000
	ratePeriod       = 250 * time.Millisecond
	fastLinkDuration = time.Hour
)

// compressionPolicy decides whether this peer accepts compressed data. The zero value is ready for concurrent use.
type compressionPolicy struct {
	mu                             sync.Mutex
	periodBytes                    int
	periodEndTime, fastLinkEndTime time.Duration
}

func (p *compressionPolicy) shouldCompress(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now >= p.fastLinkEndTime
}

func (p *compressionPolicy) recordResponse(now time.Duration, size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.periodEndTime {
		p.periodBytes, p.periodEndTime = 0, now+ratePeriod
	}
	if p.periodBytes += size; p.periodBytes >= fastLinkBytes {
		p.fastLinkEndTime = now + fastLinkDuration
	}
}

// codec compresses data for the wire. It allocates its tables on first use.
type codec struct {
	getEncoder func() *zstd.Encoder
	getDecoder func() *zstd.Decoder
}

func newCodec() *codec {
	return &codec{ // The constructors fail only for invalid options.
		getEncoder: sync.OnceValue(func() *zstd.Encoder {
			encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
				zstd.WithEncoderCRC(false), zstd.WithWindowSize(blockslice.MaxBlockSize), zstd.WithEncoderConcurrency(codecConcurrency))
			return encoder
		}),
		getDecoder: sync.OnceValue(func() *zstd.Decoder {
			decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(blockslice.MaxBlockSize), zstd.WithDecoderConcurrency(codecConcurrency))
			return decoder
		}),
	}
}

// isCompressible guesses, in a few microseconds, whether compressData would return a result.
func isCompressible(data []byte) bool {
	if len(data) < minCompressionSize || len(data) > blockslice.MaxBlockSize {
		return false
	}
	for index := range entropySampleCount {
		sample := data[(2*index+1)*len(data)/(2*entropySampleCount):][:entropySampleSize]
		if compress.ShannonEntropyBits(sample) < maxEntropyBits*entropySampleSize {
			return true
		}
	}
	return false
}

// compressData returns nil unless it saves an eighth.
func (c *codec) compressData(data []byte) []byte {
	buffer := blockBuffers.Get().(*[blockslice.MaxBlockSize]byte)
	defer blockBuffers.Put(buffer)
	if compressed := c.getEncoder().EncodeAll(data, buffer[:0]); len(compressed) <= len(data)-len(data)/8 {
		return slices.Clone(compressed)
	}
	return nil
}

// decodeData returns the plain data of result. It is empty if the compressed data is invalid, and then fails verification.
func (c *codec) decodeData(result *replicationpb.FetchResult) []byte {
	if !result.IsCompressed {
		return result.Data
	}
	data, err := c.getDecoder().DecodeAll(result.Data, nil)
	if err != nil {
		return nil
	}
	return data
}
