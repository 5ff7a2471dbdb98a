package node

import (
	"strconv"
	"time"

	"github.com/pumalo/pumalo/internal/quantity"
)

// ByteSize is a number of bytes whose text has a unit, such as "200GiB".
type ByteSize int64

// String uses the largest unit that represents the size exactly.
func (s ByteSize) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for ; s != 0 && s%1024 == 0 && len(units) > 1; s /= 1024 {
		units = units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := quantity.ParseSize(string(text))
	*s = ByteSize(size)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// ByteRate is a number of bytes per second whose text has a unit, such as "50MiB/s".
type ByteRate int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *ByteRate) UnmarshalText(text []byte) error {
	rate, err := quantity.ParseRate(string(text))
	*r = ByteRate(rate)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (r ByteRate) MarshalText() ([]byte, error) { return ByteSize(r).MarshalText() }

// Duration is a time.Duration whose text has a unit, such as "30s".
type Duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := quantity.ParseDuration(string(text))
	*d = Duration(duration)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }
