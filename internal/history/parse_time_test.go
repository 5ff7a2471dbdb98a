package history

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/quantity"
)

func TestParseTime(t *testing.T) {
	location, err := time.LoadLocation("America/New_York")
	require.NoError(t, err)
	now := time.Date(2027, 1, 8, 22, 0, 0, 0, location) // a Friday
	for text, expected := range map[string]string{
		"2027-01-07T14:30:00Z":                 "2027-01-07T14:30:00Z",
		"2027-01-07T14:30:00.000001+05:30":     "2027-01-07T14:30:00.000001+05:30",
		"2027-01-07 14:30:05 -0800":            "2027-01-07T14:30:05-08:00",
		"2027-01-07 14:30":                     "2027-01-07T14:30:00-05:00",
		"2026/7/4_9:05":                        "2026-07-04T09:05:00-04:00",
		"2027-01-07":                           "2027-01-07T00:00:00-05:00",
		"14:30":                                "2027-01-08T14:30:00-05:00",
		"1:00 UTC":                             "2027-01-09T01:00:00Z",
		" 2:30 PM ":                            "2027-01-08T14:30:00-05:00",
		"12am":                                 "2027-01-08T00:00:00-05:00",
		"Yesterday at 5pm":                     "2027-01-07T17:00:00-05:00",
		"wednesday noon":                       "2027-01-06T12:00:00-05:00",
		"Thu Jan  7 15:39:10 UTC 2027":         "2027-01-07T15:39:10Z",
		"Thu Jan  7 03:39:10 PM EST 2027":      "2027-01-07T15:39:10-05:00",
		"Thu 07 Jan 2027 03:39:10\u202fPM EST": "2027-01-07T15:39:10-05:00",
		"Thu  7 Jan 15:39:10 GMT 2027":         "2027-01-07T15:39:10Z",
		"Thu, 07 Jan 2027 15:39:10 +0100":      "2027-01-07T15:39:10+01:00",
		"Thu Jan 7 15:39:10 2027 -0800":        "2027-01-07T15:39:10-08:00",
		"Thu Jan  7 15:39:10 -03 2027":         "2027-01-07T15:39:10-03:00",
		"Sun Nov  1 01:30:00 EDT 2026":         "2026-11-01T01:30:00-04:00",
		"Sun Nov  1 01:30:00 EST 2026":         "2026-11-01T01:30:00-05:00",
		"Dec 31 23:59":                         "2026-12-31T23:59:00-05:00",
		"January 7th, 2027 at 2:30 p.m.":       "2027-01-07T14:30:00-05:00",
		"7 January":                            "2027-01-07T00:00:00-05:00",
		"2027-01-07 14:30:05 +0300 +03":        "2027-01-07T14:30:05+03:00",
		"2027-01-07 14:30:05.5 +0100 CET":      "2027-01-07T14:30:05.5+01:00",
		"2027-01-07 14:30 EST":                 "2027-01-07T14:30:00-05:00",
		"friday":                               "2027-01-08T00:00:00-05:00",
		"last friday":                          "2027-01-01T00:00:00-05:00",
		"Last Thursday, 5pm":                   "2027-01-07T17:00:00-05:00",
		"2026-11-01 02:00":                     "2026-11-01T02:00:00-05:00",
	} {
		timestamp, err := parseTime(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, timestamp.Format(time.RFC3339Nano), text)
	}
	for text, expectedCause := range map[string]string{
		"1234":                        "@1234 for a commit index",
		"01/02/2027 14:00":            "order of day and month",
		"2027-02-30":                  "not a valid date",
		"Thu Jan 7 15:39:10 IST 2027": "IST is not this machine's time zone",
		"2027-01-07 14:30 UTC +01:00": "different time zones",
		"2027-01-07 14:30 +0100 UTC":  "different time zones",
		"Fri Jan 7 15:39:10 UTC 2027": "is a Thursday, not a Friday",
		"Feb 30 2026":                 "not a valid date",
		"25:00":                       "not a valid time of day",
		"13pm":                        "not a valid time of day",
		"2026-11-01 01:30":            "2026-11-01T01:30:00-04:00 or 2026-11-01T01:30:00-05:00",
		"2026-03-08 02:30":            "does not exist",
	} {
		_, err := parseTime(text, now)
		require.ErrorIs(t, err, errkind.Invalid, text)
		require.ErrorContains(t, err, expectedCause, text)
	}
}

func TestNoWordAfterAZoneIsIgnored(t *testing.T) {
	for _, text := range []string{"17:00 UTC yesterday", "17:00 +0100 friday", "17:00z sat", "17:00 UTC pm"} {
		_, err := parseTime(text, time.Now())
		require.Error(t, err, text)
	}
	_, err := parseTime("Fri Jan  8 14:30:00 WITA 2027", time.Now().In(time.FixedZone("WITA", 8*60*60)))
	require.NoError(t, err)
}

func TestParseAge(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"90m": 90 * time.Minute, "1.5h": 90 * time.Minute, "1 hour 30 mins ago": 90 * time.Minute, "1d12h": 36 * time.Hour,
		"2-days-ago": 2 * day, "yesterday": day, "500ms": time.Second / 2, "99999999999999999999w": quantity.MaxDuration,
		"an hour ago": time.Hour, "A day ago": day, "half an hour ago": 30 * time.Minute, "two hours and a minute ago": 121 * time.Minute, "an-hour": 0,
		"": 0, "ago": 0, "5": 0, "-5m": 0, "4k": 0,
	} {
		age, isAge := parseAge(text)
		require.Equal(t, expected, age, text)
		require.Equal(t, expected != 0, isAge, text)
	}
}

func TestIsRelativeTime(t *testing.T) {
	for when, expected := range map[string]bool{"2s": true, "Now": true, "9:00": true, "last friday": true, "Jan 7": true,
		"2027-01-07 9:00": false, "Jan 7 2027": false, "@12": false, "review": false} {
		require.Equal(t, expected, IsRelativeTime(when), when)
	}
}

func TestSnapshotNameIsNeverAnotherWhen(t *testing.T) {
	for _, name := range []string{"final", "010-review", "v1.2", "daily-2027-01-08", "monday-review", "last-friday", "jan-8", "may", "5pm-cut", "5pmedit", "納品"} {
		require.NoError(t, checkSnapshotName(name))
	}
	for _, name := range []string{"", "now", "NOW", "last-known", "Yesterday", "monday", "3d", "12", "2027-01-08", "@1", "a/b", "..", "a\n", "\xff"} {
		require.ErrorIs(t, checkSnapshotName(name), errkind.Invalid, name)
	}
}

func FuzzParseTime(f *testing.F) {
	for _, text := range []string{"2027-01-07T14:30:00.5+05:30", "yesterday 5pm", "1h 30m ago", "Thu Jan  7 03:39:10 PM EST 2027", "an hour and two minutes"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		age, isAge := parseAge(text)
		require.GreaterOrEqual(t, age, time.Duration(0))
		if _, err := parseTime(text, time.Unix(1e9, 0)); err != nil || isAge {
			require.ErrorIs(t, err, errkind.Invalid, "no text is both a duration and a time")
		}
	})
}
