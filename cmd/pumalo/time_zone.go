package main

import (
	"encoding/binary"
	"os"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

// errUnknownTimeZone is set if TZ names no zone. Package time would silently use UTC.
var errUnknownTimeZone error

func init() {
	rule := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if rule == "" || rule == "UTC" || time.Local.String() != "UTC" {
		return
	}
	if location := loadPOSIXTimeZone(rule); location != nil {
		time.Local = location
	} else {
		errUnknownTimeZone = errkind.Invalid.Errorf("TZ is %q, which is neither a known time zone nor a POSIX rule such as PST8PDT", rule)
	}
}

// loadPOSIXTimeZone returns nil unless rule is one such as CET-1CEST,M3.5.0,M10.5.0/3. Package time parses those only as
// the footer of a zone file, so this builds a file of version 2 with no transition and one unnamed zone.
func loadPOSIXTimeZone(rule string) *time.Location {
	const headerPadding, zoneBytes = 15, 6 + 1
	counts, _ := binary.Append(nil, binary.BigEndian, [6]uint32{4: 1, 5: 1})
	block := "TZif2" + string(make([]byte, headerPadding)) + string(counts) + string(make([]byte, zoneBytes))
	location, err := time.LoadLocationFromTZData(rule, []byte(block+block+"\n"+rule+"\n"))
	if err != nil {
		return nil
	}
	if name, _ := time.Now().In(location).Zone(); name == "" {
		return nil
	}
	return location
}
