package quantity

import (
	"strconv"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/lazyregexp"
)

const (
	day = 24 * time.Hour
	// MaxDuration keeps a sum of terms from overflowing.
	MaxDuration = 200 * 365 * day
)

var (
	termPattern   = lazyregexp.New(`^(\d+(?:\.\d+)?)[ _-]?([a-z]+)[ _-]?`)
	durationUnits = map[string]time.Duration{
		"ms": time.Millisecond,
		"s":  time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
		"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
		"h": time.Hour, "hr": time.Hour, "hrs": time.Hour, "hour": time.Hour, "hours": time.Hour,
		"d": day, "day": day, "days": day,
		"w": 7 * day, "week": 7 * day, "weeks": 7 * day,
	}
	// The words that these rewrite are separated by spaces, so that no snapshot's name reads as a duration.
	numberWordReplacer = strings.NewReplacer(" half an hour", " 30m", " a ", " 1 ", " an ", " 1 ", " one ", " 1 ", " two ", " 2 ",
		" three ", " 3 ", " four ", " 4 ", " five ", " 5 ", " six ", " 6 ", " seven ", " 7 ", " eight ", " 8 ", " nine ", " 9 ", " ten ", " 10 ")
	conjunctionReplacer = strings.NewReplacer(", and ", " ", " and ", " ", ", ", " ")

	// monthPattern matches the unit M, which is a month for systemd and others, unless hours precede it.
	monthPattern = lazyregexp.New(`^[^hH]*\d[ _-]?M(?:[^a-zA-Z]|$)`)
)

// ParseDuration is time.ParseDuration without a negative sign, and with days, weeks and words, as in "7d" or "2 weeks".
func ParseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil && duration >= 0 {
		return duration, nil
	}
	duration, isValid := SumDurationTerms(text)
	switch {
	case !isValid:
		return 0, newSyntaxError(text, `a duration with a unit, such as "30s", "48h" or "7d"`)
	case duration == MaxDuration:
		return 0, errkind.Invalid.Errorf("%q is too long, expected less than 200 years", text)
	}
	return duration, CheckDurationUnits(text)
}

// CheckDurationUnits fails if a text that SumDurationTerms accepts has an ambiguous unit.
func CheckDurationUnits(text string) error {
	if monthPattern().MatchString(text) {
		return errkind.Invalid.Errorf("%q has the unit M, which may mean minutes or months; write m for minutes, or a number of days", text)
	}
	return nil
}

// SumDurationTerms parses terms such as "1d12h" or "two hours and 5 minutes", in either case. The sum stops at MaxDuration.
func SumDurationTerms(text string) (sum time.Duration, isValid bool) {
	text = strings.Join(strings.Fields(strings.ToLower(text)), " ")
	for text = numberWordReplacer.Replace(" " + conjunctionReplacer.Replace(text))[1:]; text != ""; isValid = true {
		term := termPattern().FindStringSubmatch(text)
		if term == nil || durationUnits[term[2]] == 0 {
			return 0, false
		}
		count, _ := strconv.ParseFloat(term[1], 64) // an overflow gives +Inf
		sum = time.Duration(min(float64(sum)+count*float64(durationUnits[term[2]]), float64(MaxDuration)))
		text = text[len(term[0]):]
	}
	return sum, isValid
}
