package quantity_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/quantity"
)

// checkParser takes the expected value of each valid text, and the cause that the error of each invalid one names.
func checkParser[Value any](t *testing.T, parse func(string) (Value, error), values map[string]Value, causes map[string]string) {
	for text, expected := range values {
		value, err := parse(text)
		assert.NoError(t, err, text)
		assert.Equal(t, expected, value, text)
	}
	for text, cause := range causes {
		_, err := parse(text)
		assert.ErrorIs(t, err, errkind.Invalid, text)
		assert.ErrorContains(t, err, cause, text)
	}
}

func TestParseSize(t *testing.T) {
	checkParser(t, quantity.ParseSize, map[string]int64{
		"0": 0, "16": 16, "010": 10, "7B": 7, "1.5T": 1500e9, "1.5TiB": 3 << 39, "200 gb": 200e9, "4Ki": 4096, ".5MiB": 1 << 19, "5Tb": 5e12,
		"4.35GB": 4350e6, "1.1KiB": 1126, "9007199254740993": 9007199254740993, "7EiB": 7 << 60,
	}, map[string]string{
		"1,5T": "comma", "1,500GB": "comma", "1.000,5MB": "comma", "-1GB": "negative", "8EiB": "too large", "0.0001KB": "less than one byte",
		"1.5": "decimal point", "1.500B": "decimal point", "1.500.000": "not a size", "1 500GB": "not a size",
		"1e3": "not a size", "": "not a size",
		"GB": "not a size", "5iB": "not a size", "0x10": "not a size", "1_000": "not a size", "1Gbit": "not a size", "5GB/s": "not a size",
	})
}

func TestParseRate(t *testing.T) {
	checkParser(t, quantity.ParseRate, map[string]int64{"50MiB": 50 << 20, "50MB/s": 50e6, "50mb": 50e6, "1G": 1e9}, map[string]string{
		"100Mb": "bits", "1Gb/s": "bits", "100Mbps": "bits", "1 gbit/s": "bits", "2,5MB/s": "comma", "50MB/min": "not a rate",
	})
}

func TestParseCountAndNumber(t *testing.T) {
	checkParser(t, quantity.ParseCount, map[string]uint64{"0": 0, "010": 10, "08": 8}, map[string]string{
		"1,000": "comma", "-1": "negative", "0x10": "decimal", "1.000": "whole", "18446744073709551616": "below 2^64",
	})
	checkParser(t, quantity.ParseNumber, map[string]float64{"0.5": 0.5, "20": 20, "3e4": 30000}, map[string]string{
		"0,5": "comma", "-2": "negative", "NaN": "not a number", "inf": "not a number", "0x1p4": "not a number", "1e999": "not a number",
	})
}

func TestParseDuration(t *testing.T) {
	checkParser(t, quantity.ParseDuration, map[string]time.Duration{
		"0": 0, "1.5h": 90 * time.Minute, "1H30M": 90 * time.Minute, "7d": 168 * time.Hour, "two weeks": 336 * time.Hour,
		"5 Minutes": 5 * time.Minute,
	}, map[string]string{
		"1,5h": "comma", "-5s": "negative", "30": "with a unit", "3M": "months", "1M 2d": "months", "1 month": "not a duration",
		"99999w": "too long",
	})
}

func FuzzParseSize(f *testing.F) {
	for _, seed := range []string{"1.5TiB", "1,5T", ".5 kb", "9223372036854775807", "1\u212a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		size, err := quantity.ParseSize(text)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		require.NotContains(t, text, ",")
		reparsed, err := quantity.ParseSize(strconv.FormatInt(size, 10))
		require.NoError(t, err)
		require.Equal(t, size, reparsed)
	})
}
