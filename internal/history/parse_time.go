package history

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/lazyregexp"
	"github.com/pumalo/pumalo/internal/quantity"
)

const (
	day = 24 * time.Hour

	// zoneSyntax matches a UTC offset, or the abbreviation of a time zone.
	zoneSyntax = `z|utc|[a-z]{2,4}t|msk|wib|wita|[+-]\d\d(?::?\d\d)?`
)

var (
	errNotTime = errkind.Invalid.Errorf("not a time")

	// timePattern captures a date, a time of day, and a UTC offset with a second zone or else a zone's abbreviation, each of which is optional.
	timePattern = lazyregexp.New(`^(\d{4}[-/]\d\d?[-/]\d\d?|today|yesterday|(?:last )?(?:sun|mon|tues|wednes|thurs|fri|satur)day)?` +
		`(?:(?:^|[t _-]| at |, )(noon|\d\d?(?:(?::\d\d){1,2}(?:[.,]\d+)?(?: ?[ap]m)?| ?[ap]m))` +
		`(?: ?(z|utc|[+-]\d\d(?::?\d\d)?)(?: (` + zoneSyntax + `))?| (` + zoneSyntax + `))?)?$`)
	// dateWordPattern matches the last words that look like the abbreviation of a zone.
	dateWordPattern  = lazyregexp.New(` (sat|last|next|past|oct|sept|night)$`)
	meridiemReplacer = strings.NewReplacer(" a.m.", " am", " p.m.", " pm")

	bareNumberPattern    = lazyregexp.New(`^\d+$`)
	ambiguousDatePattern = lazyregexp.New(`^\d\d?(/\d\d?(/\d+)?|[.-]\d\d?[.-]\d{4})( .*)?$`)
)

func normalizeText(text string) string {
	return strings.Join(strings.Fields(strings.ToLower(text)), " ")
}

// isTimeSyntax reports whether text has the form of a duration or a time, valid or not.
func isTimeSyntax(text string) bool {
	_, isAge := parseAge(text)
	_, err := parseTime(text, time.Time{})
	return isAge || !errors.Is(err, errNotTime)
}

// parseAge parses a duration before the present, such as "90m", "1d12h", "2 hours ago" or "yesterday".
func parseAge(text string) (age time.Duration, isAge bool) {
	if text = normalizeText(text); text == "yesterday" {
		return day, true
	}
	return quantity.SumDurationTerms(strings.TrimSuffix(text, "ago"))
}

// AddTimeZone rewrites a WHEN that is a calendar time in RFC 3339, so that it keeps the time zone of now when a peer
// with another zone resolves it. It returns any other WHEN unchanged.
func AddTimeZone(when string, now time.Time) (string, error) {
	timestamp, err := parseTime(when, now)
	if errors.Is(err, errNotTime) {
		return when, nil
	}
	if _, offset := timestamp.Zone(); offset%60 != 0 { // RFC 3339 has no seconds in an offset.
		timestamp = timestamp.UTC()
	}
	return timestamp.Format(time.RFC3339Nano), err
}

// DependsOnTimeZone reports whether when is a calendar time without a zone of its own.
func DependsOnTimeZone(when string) bool {
	now := time.Now()
	first, err := parseTime(when, now.UTC())
	second, _ := parseTime(when, now.In(time.FixedZone("", 1)))
	return err == nil && !first.Equal(second)
}

// parseTime parses a calendar time, such as "2027-01-08T14:30:00Z", "2027-01-08 14:30", "2:30pm", "yesterday 17:00",
// "last monday noon" or the output of date. now supplies the default date and time zone. The default time of day is 00:00. A duration before the
// present is not a calendar time, and neither is "yesterday" alone.
func parseTime(text string, now time.Time) (time.Time, error) {
	text, err := rewriteNamedMonth(meridiemReplacer.Replace(normalizeText(text)), now)
	if err != nil {
		return time.Time{}, err
	}
	match := timePattern().FindStringSubmatch(text)
	switch {
	case bareNumberPattern().MatchString(text):
		return time.Time{}, errkind.Invalid.Errorf("a number alone is ambiguous: write @%[1]s for a commit index, or a duration such as %[1]sm", text)
	case ambiguousDatePattern().MatchString(text):
		return time.Time{}, errkind.Invalid.Errorf("the order of day and month is ambiguous: write the date as YYYY-MM-DD")
	case match != nil && match[3] != "" && dateWordPattern().MatchString(text):
		return time.Time{}, errkind.Invalid.Errorf("write the day before the time of day")
	case match == nil || text == "" || text == "yesterday":
		return time.Time{}, errNotTime
	}
	if match[5] == "gmt" {
		match[3], match[5] = "z", ""
	}
	if match[3] != "" {
		offset, err := parseOffset(match[3])
		if err != nil {
			return time.Time{}, err
		}
		if second, err := parseOffset(match[4]); err == nil && second != offset {
			return time.Time{}, errkind.Invalid.Errorf("%q and %q are different time zones: write only the UTC offset", strings.ToUpper(match[3]), strings.ToUpper(match[4]))
		}
		now = now.In(time.FixedZone("", offset))
	}
	date, dateErr := parseDate(match[1], now)
	clockText := strings.Replace(strings.ReplaceAll(cmp.Or(match[2], "00:00"), " ", ""), "noon", "12:00", 1)
	clock, clockErr := parseField("time of day", clockText, "15:04:05", "15:04", "3:04:05PM", "3:04PM", "3PM")
	if err := cmp.Or(dateErr, clockErr); err != nil {
		return time.Time{}, err
	}
	wallClock := time.Date(date.Year(), date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), time.UTC)
	return resolveWallClock(wallClock, now.Location(), match[5])
}

// parseOffset returns seconds east of UTC.
func parseOffset(text string) (int, error) {
	zone, err := parseField("UTC offset", strings.Replace(text, "utc", "z", 1), "Z07:00", "Z0700", "Z07")
	_, offset := zone.Zone()
	return offset, err
}

func parseField(name, text string, layouts ...string) (time.Time, error) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, strings.ToUpper(text)); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, errkind.Invalid.Errorf("%q is not a valid %s", text, name)
}

// parseDate takes the name of a weekday for the latest such day, today included unless "last" precedes it.
func parseDate(text string, now time.Time) (time.Time, error) {
	today := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, time.UTC)
	switch text {
	case "", "today":
		return today, nil
	case "yesterday":
		return today.Add(-day), nil
	}
	text, isBeforeToday := strings.CutPrefix(text, "last ")
	if isBeforeToday {
		today = today.Add(-day)
	}
	for dayCount := range 7 {
		if date := today.AddDate(0, 0, -dayCount); strings.EqualFold(date.Weekday().String(), text) {
			return date, nil
		}
	}
	return parseField("date", text, "2006-1-2", "2006/1/2")
}

// resolveWallClock returns the one timestamp at which the clocks of location show the fields of wallClock, which is in
// UTC. At a daylight saving transition time.Date would silently pick one of two. abbreviation, if not empty, must be that of
// location at that time: the same letters name different zones elsewhere.
func resolveWallClock(wallClock time.Time, location *time.Location, abbreviation string) (time.Time, error) {
	var moments []time.Time
	for _, distance := range []time.Duration{-day, day} {
		_, offset := wallClock.Add(distance).In(location).Zone()
		timestamp := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if name, actualOffset := timestamp.Zone(); actualOffset == offset && (abbreviation == "" || strings.EqualFold(name, abbreviation)) {
			moments = append(moments, timestamp)
		}
	}
	switch {
	case len(moments) == 0 && abbreviation != "":
		return time.Time{}, errkind.Invalid.Errorf("%s is not this machine's time zone at that time: write a UTC offset such as -0800 instead", strings.ToUpper(abbreviation))
	case len(moments) == 0:
		return time.Time{}, errkind.Invalid.Errorf("that local time does not exist, because a daylight saving change skipped it")
	case len(moments) == 2 && !moments[0].Equal(moments[1]):
		return time.Time{}, errkind.Invalid.Errorf("that local time is ambiguous, because a daylight saving change repeated it: write %s or %s",
			moments[0].Format(time.RFC3339), moments[1].Format(time.RFC3339))
	}
	return moments[0], nil
}
