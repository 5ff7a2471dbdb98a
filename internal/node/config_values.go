package node

import (
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
)

// ByteSize is a number of bytes whose text has a unit, such as "200GiB". It is also a command-line flag.
type ByteSize int64

// Set parses text.
func (s *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return errkind.Invalid.Errorf("%q is not a size such as \"512MiB\" or \"200GB\"", text)
	}
	*s = ByteSize(size)
	return nil
}

// String uses the largest unit that represents the size exactly.
func (s ByteSize) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for ; s != 0 && s%1024 == 0 && len(units) > 1; s /= 1024 {
		units = units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// Type names the value in a flag's help text.
func (ByteSize) Type() string { return "size" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Duration is a time.Duration whose text has a unit, such as "30s".
type Duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := history.ParseDuration(string(text))
	*d = Duration(duration)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }
