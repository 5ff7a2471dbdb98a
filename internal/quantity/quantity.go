// Package quantity parses the sizes, rates, counts and durations that users type. It refuses every text that has two
// common readings.
package quantity

import (
	"math/big"
	"strconv"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/lazyregexp"
)

// numberSyntax is a decimal number without a sign, an exponent or group separators.
const numberSyntax = `\d+\.?\d*|\.\d+`

var (
	numberPattern = lazyregexp.New(`^(?:` + numberSyntax + `)(?:[eE][+-]?\d+)?$`)
	sizePattern   = lazyregexp.New(`^(` + numberSyntax + `)\s*(?i:(?:([kmgtpe])(i?))?(b?))$`)

	commaPattern   = lazyregexp.New(`\d,\d`)
	bitUnitPattern = lazyregexp.New(`(?:[KMGTPE]i?b|(?i:bits?|bps))$`)
)

// newSyntaxError names the likely cause of a text that is not the expected quantity.
func newSyntaxError(text, expected string) error {
	switch {
	case commaPattern().MatchString(text):
		return errkind.Invalid.Errorf("%q has a comma, which may separate decimals or thousands; write 1.5 or 1500", text)
	case strings.HasPrefix(strings.TrimSpace(text), "-"):
		return errkind.Invalid.Errorf("%q is negative, expected %s", text, expected)
	}
	return errkind.Invalid.Errorf("%q is not %s", text, expected)
}

// ParseSize returns the bytes of a text such as "1.5TiB" or "200 GB". A prefix without an "i" is a power of 1000.
func ParseSize(text string) (int64, error) {
	return parseBytes(text, strings.TrimSpace(text), `a size such as "512MiB" or "200GB"`)
}

// ParseRate returns the bytes per second of a size, which "/s" may follow.
func ParseRate(text string) (int64, error) {
	size := strings.TrimSuffix(strings.TrimSpace(text), "/s")
	if bitUnitPattern().MatchString(size) {
		return 0, errkind.Invalid.Errorf(`%q has a unit that may mean bits, expected bytes per second such as "50MB/s"`, text)
	}
	return parseBytes(text, size, `a rate such as "50MiB/s"`)
}

func parseBytes(text, size, expected string) (int64, error) {
	match := sizePattern().FindStringSubmatch(size)
	if match == nil {
		return 0, newSyntaxError(text, expected)
	}
	value, isValid := new(big.Rat).SetString(match[1])
	prefix, base := strings.ToLower(match[2]), big.NewRat(1000, 1)
	switch {
	case !isValid:
		return 0, newSyntaxError(text, expected)
	case match[3] != "":
		base.SetInt64(1024)
	case prefix == "" && strings.Contains(match[1], "."):
		return 0, errkind.Invalid.Errorf("%q has a decimal point and no unit above bytes, expected %s", text, expected)
	}
	for range strings.Index(" kmgtpe", prefix) {
		value.Mul(value, base)
	}
	byteCount := new(big.Int).Quo(value.Num(), value.Denom())
	switch {
	case !byteCount.IsInt64():
		return 0, errkind.Invalid.Errorf("%q is too large, expected less than 8EiB", text)
	case byteCount.Sign() == 0 && value.Sign() != 0: // Zero selects a default.
		return 0, errkind.Invalid.Errorf("%q is less than one byte", text)
	}
	return byteCount.Int64(), nil
}

// ParseCount parses a whole number. It is decimal even with a leading zero.
func ParseCount(text string) (uint64, error) {
	count, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, newSyntaxError(text, "a whole decimal number below 2^64")
	}
	return count, nil
}

// ParseNumber parses a finite decimal number.
func ParseNumber(text string) (float64, error) {
	number, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || !numberPattern().MatchString(strings.TrimSpace(text)) {
		return 0, newSyntaxError(text, "a number such as 20 or 0.5")
	}
	return number, nil
}
