package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// quotedNamePrefix starts a name in the shell's ANSI-C quoting. A name that itself starts with it is quoted too,
// so distinct names always have distinct output.
const quotedNamePrefix = "$'"

// addJSONFlag gives command a --json flag, which sets env.isJSON.
func (e *environment) addJSONFlag(command *cobra.Command) {
	command.Flags().BoolVar(&e.isJSON, "json", false, "print the result as JSON")
}

// printResult prints value as JSON with --json, and otherwise calls printText. Tab-separated cells of the text are
// aligned in columns. printText may ignore write errors, which printResult returns.
func (e *environment) printResult(value any, printText func(output io.Writer)) error {
	if e.isJSON {
		return e.printJSON(value)
	}
	buffer := bufio.NewWriter(e.stdout)
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	printText(table)
	if err := table.Flush(); err != nil {
		return err
	}
	return buffer.Flush()
}

// printJSON prints value as indented JSON. Fields that hold names or paths must have type jsonName.
func (e *environment) printJSON(value any) error {
	data, err := encodeJSON(value, "  ")
	if err == nil {
		_, err = e.stdout.Write(data)
	}
	return err
}

// encodeJSON returns value and a newline. It escapes every non-printing character, which encoding/json does not.
func encodeJSON(value any, indent string) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	escaped := make([]byte, 0, encoded.Len())
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsPrint(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, codeUnit)
		}
	}
	return escaped, nil
}

// printLine writes one formatted line. It ignores a write error: printResult reports one for results, and
// diagnostics have nowhere else to go.
func printLine(output io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintf(output, format+"\n", arguments...)
}

// jsonName is a name or path of arbitrary bytes. In JSON it is the name itself if that is valid UTF-8, and
// otherwise in ANSI-C quoting.
type jsonName string

func (n jsonName) MarshalText() ([]byte, error) {
	if name := string(n); !utf8.ValidString(name) || strings.HasPrefix(name, quotedNamePrefix) {
		return []byte(quoteName(name)), nil
	}
	return []byte(n), nil
}

// formatName returns a name or path for text output: as it is if every character prints, and otherwise in ANSI-C
// quoting, which can be pasted into bash or zsh.
func formatName(name string) string {
	if escapeText(name, "") != name || strings.HasPrefix(name, quotedNamePrefix) || strings.TrimSpace(name) != name {
		return quoteName(name)
	}
	return name
}

var quoteReplacer = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\n", `\n`, "\t", `\t`)

func quoteName(name string) string {
	return quotedNamePrefix + escapeText(quoteReplacer.Replace(name), "") + "'"
}

// sanitizeText makes a message of several lines safe for a terminal.
func sanitizeText(text string) string { return escapeText(text, "\n\t") }

// escapeText writes the bytes of invalid and non-printing characters, other than those in allowed, as \xNN.
func escapeText(text, allowed string) string {
	var escaped []byte
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		if !isInvalid && (unicode.IsPrint(character) || strings.ContainsRune(allowed, character)) {
			escaped = append(escaped, text[:size]...)
		} else {
			for index := range size {
				escaped = fmt.Appendf(escaped, `\x%02x`, text[index])
			}
		}
		text = text[size:]
	}
	return string(escaped)
}

// formatSize returns a byte count such as "1.5 GiB".
func formatSize(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// formatTime returns timestamp in the local time zone, in a form that WHEN accepts. It rounds up, so that the tree at the
// printed time has what happened at timestamp.
func formatTime(timestamp time.Time) string {
	return timestamp.Add(time.Second - 1).Local().Format(time.DateTime)
}
