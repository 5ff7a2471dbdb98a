package node

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/pumalo/pumalo/internal/errkind"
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

// checkAmbiguousValues fails if a path in the configuration text fails CheckLiteralPath, or if a size, rate or duration is 0. A
// Config cannot tell that from a missing key, so text is decoded over values that are not zero.
func checkAmbiguousValues(text []byte) error {
	config, quantities := Config{Ring: &RingConfig{}, Peer: &PeerConfig{}}, map[string]reflect.Value{}
	for tableName, table := range map[string]any{"ring": config.Ring, "peer": config.Peer} {
		for field, value := range reflect.ValueOf(table).Elem().Fields() {
			switch value.Interface().(type) {
			case ByteSize, ByteRate, Duration:
				key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
				value.SetInt(1)
				quantities[tableName+"."+key] = value
			}
		}
	}
	text, err := DecodeText(text)
	if err == nil {
		err = toml.Unmarshal(text, &config)
	}
	for _, path := range []string{config.DataDirectory, config.CredentialsDirectory, config.Ring.RuntimeDirectory, config.Peer.Socket, config.Peer.Mount} {
		err = cmp.Or(err, CheckLiteralPath(path))
	}
	if err != nil {
		return err
	}
	for key, value := range quantities {
		if value.IsZero() {
			return fmt.Errorf("%s is 0, expected a positive value; remove the key to select its default", key)
		}
	}
	return nil
}

// CheckLiteralPath fails for a path whose first character only a shell expands. It would name a directory called "~" or "$HOME".
func CheckLiteralPath(path string) error {
	if strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$") {
		return errkind.Invalid.Errorf("the path %q starts with %q, which is not expanded; write an absolute path, or %q for that literal name", path, path[:1], "./"+path)
	}
	return nil
}
