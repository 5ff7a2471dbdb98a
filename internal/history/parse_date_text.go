package history

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/lazyregexp"
)

var (
	// clockPattern captures a time of day, and what precedes and follows it.
	clockPattern = lazyregexp.New(`^(.*?)(?:^| )(noon|\d\d?(?:(?::\d\d){1,2}(?:[.,]\d+)?(?: ?[ap]m)?| ?[ap]m))(?: |$)(.*)$`)
	dayPattern   = lazyregexp.New(`^(\d\d?)(?:st|nd|rd|th|\.)?$`)
	yearPattern  = lazyregexp.New(`^\d{4}$`)
	zonePattern  = lazyregexp.New(`^(?:` + zoneSyntax + `)$`)
)

// matchesName reports whether word is name, or an abbreviation of at least three letters.
func matchesName(word string, name fmt.Stringer) bool {
	word = strings.TrimSuffix(word, ".")
	return len(word) >= 3 && strings.HasPrefix(strings.ToLower(name.String()), word)
}

func findName[Value interface {
	~int
	fmt.Stringer
}](word string, first, last Value) (Value, bool) {
	for value := first; value <= last; value++ {
		if matchesName(word, value) {
			return value, true
		}
	}
	return 0, false
}

// rewriteNamedMonth converts normalized text with the name of a month, as date, git and ls print it, to the form of
// timePattern. Without a year it is the latest such date up to now. Other text is returned unchanged.
func rewriteNamedMonth(text string, now time.Time) (string, error) {
	dateText, clock, zone := text, "00:00", ""
	if match := clockPattern().FindStringSubmatch(text); match != nil {
		dateText, clock = match[1]+" "+match[3], match[2]
	}
	var year, dayNumber int
	var month time.Month
	var weekdays []time.Weekday
	for word := range strings.FieldsSeq(dateText) {
		word = strings.TrimSuffix(word, ",")
		namedMonth, isMonth := findName(word, time.January, time.December)
		weekday, isWeekday := findName(word, time.Sunday, time.Saturday)
		switch dayMatch := dayPattern().FindStringSubmatch(word); {
		case isMonth && month == 0:
			month = namedMonth
		case isWeekday:
			weekdays = append(weekdays, weekday)
		case dayMatch != nil && dayNumber == 0:
			dayNumber, _ = strconv.Atoi(dayMatch[1])
		case yearPattern().MatchString(word) && year == 0:
			year, _ = strconv.Atoi(word)
		case word == "at":
		case zonePattern().MatchString(word) && zone == "":
			zone = " " + word
		default:
			return text, nil
		}
	}
	if month == 0 || dayNumber == 0 {
		return text, nil
	}
	if year == 0 {
		if year = now.Year(); month > now.Month() || month == now.Month() && dayNumber > now.Day() {
			year--
		}
	}
	date := time.Date(year, month, dayNumber, 0, 0, 0, 0, time.UTC)
	for _, weekday := range weekdays {
		if date.Day() == dayNumber && weekday != date.Weekday() {
			return "", errkind.Invalid.Errorf("%s is a %s, not a %s", date.Format(time.DateOnly), date.Weekday(), weekday)
		}
	}
	return fmt.Sprintf("%04d-%d-%d %s%s", year, month, dayNumber, clock, zone), nil
}
