package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

func runInProcess(t *testing.T, arguments ...string) (stdout, stderr string, exitCode int) {
	var stdoutBuffer, stderrBuffer strings.Builder
	exitCode = runCommandLine(t.Context(), arguments, strings.NewReader(""), &stdoutBuffer, &stderrBuffer)
	return stdoutBuffer.String(), stderrBuffer.String(), exitCode
}

func TestUsageErrorsNameTheirCause(t *testing.T) {
	t.Setenv(mounttable.SocketVariable, filepath.Join(t.TempDir(), "missing.sock"))
	versionID := strings.Repeat("ab", 32)
	for commandLine, expected := range map[string]string{
		"frobnicate":                     `unknown command "frobnicate"`,
		"put one":                        "too few arguments",
		"put a b c":                      `unexpected argument "c"`,
		"put a b --replaces=":            "--replaces",
		"put a b --replaces 1234":        "1234",
		"put - /directory/":              "standard input has no file name",
		"get":                            "expected PATH or --version",
		"get /f --json":                  "--json needs LOCAL",
		"get /f --at=":                   "WHEN is empty",
		"get a b --version " + versionID: "takes the place of PATH",
		"ls --timeout 0":                 "--timeout is 0s",
		"ls --recursive":                 "unknown flag",
		"stat ../outside":                "not inside a mount",
		"mv -T a b c":                    "-T takes one SOURCE",
		"top --interval 1h":              "--interval is 1h",
		"top --interval 1w":              "--interval is 168h",
		"join - --capacity 0":            "--capacity is 0",
		"join - --mount=~/studio":        `starts with "~"`,
		"cluster up --dir=~/cluster":     `starts with "~"`,
		"ls --timeout 7":                 "is not a duration",
		"save-rules":                     "expected a subcommand",
		"completion tcsh":                "expected bash, zsh or fish",
	} {
		stdout, stderr, exitCode := runInProcess(t, strings.Fields(commandLine)...)
		assert.Equal(t, exitUsage, exitCode, commandLine)
		assert.Empty(t, stdout, commandLine)
		assert.Contains(t, stderr, expected, commandLine)
		assert.Contains(t, stderr, "--help", commandLine)
	}
}

func TestMissingPeerIsUnavailableAndFlagOverridesEnvironment(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(mounttable.SocketVariable, directory+"/environment.sock")
	_, stderr, exitCode := runInProcess(t, "ls")
	assert.Equal(t, exitUnavailable, exitCode)
	assert.Contains(t, stderr, "environment.sock")
	assert.Contains(t, stderr, "Start the peer")
	_, stderr, _ = runInProcess(t, "ls", "--socket", directory+"/flag.sock")
	assert.Contains(t, stderr, "flag.sock")
}

func TestExitCodes(t *testing.T) {
	for err, expected := range map[error]int{
		errkind.Stale: 3, errkind.Unavailable: 4, context.DeadlineExceeded: 4, errkind.NotFound: 5, fs.ErrNotExist: 5,
		errkind.OutcomeUnknown: 6, errkind.AccessDenied: 1,
	} {
		exitCode, _ := classifyError(t.Context(), newRootCommand(&environment{}), fmt.Errorf("wrapped: %w", err))
		assert.Equal(t, expected, exitCode, err)
	}
}

func TestNamesPrintSafelyAndDistinctly(t *testing.T) {
	fragments := rapid.SampledFrom([]string{"a", "é", " ", "\n", "\t", "\x1b", "\x7f", "\xff", "\xfe", "\u202e", "\u009b", "\ufffd", "$'", "'", `\`, `\n`, `\xff`})
	names := rapid.Map(rapid.SliceOfN(fragments, 1, 4), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		texts, jsonTexts := map[string]bool{}, map[string]bool{}
		distinctNames := rapid.SliceOfDistinct(names, rapid.ID).Draw(t, "names")
		for _, name := range distinctNames {
			encoded, err := encodeJSON(jsonName(name), "")
			require.NoError(t, err)
			var decoded string
			require.NoError(t, json.Unmarshal(encoded, &decoded))
			for _, character := range formatName(name) + strings.TrimSuffix(string(encoded), "\n") {
				require.True(t, unicode.IsPrint(character), "name %q", name)
			}
			texts[formatName(name)], jsonTexts[decoded] = true, true
		}
		require.Len(t, texts, len(distinctNames))
		require.Len(t, jsonTexts, len(distinctNames))
	})
}

func TestBashReadsAQuotedNameBack(t *testing.T) {
	const name = "a\nb\x1b[2J\xffe'\\$HOME\u202e"
	output, err := exec.Command("bash", "-c", "printf %s "+formatName(name)).Output()
	require.NoError(t, err)
	assert.Equal(t, name, string(output))
}

func TestTokenMayStartWithAByteOrderMark(t *testing.T) {
	for _, argument := range []string{"-", "\ufeffpumalo1-AAAA"} {
		_, err := readToken(strings.NewReader("\ufeffpumalo1-AAAA\r\n"), argument)
		assert.ErrorContains(t, err, "truncated or altered", "the prefix is recognized")
	}
}

func TestGetParameterName(t *testing.T) {
	for useLine, expected := range map[string][]string{
		"put LOCAL PATH":                         {"LOCAL", "PATH", ""},
		"get {PATH | --version VERSION} [LOCAL]": {"PATH", "LOCAL", ""},
		"rm PATH...":                             {"PATH", "PATH", "PATH"},
		"top":                                    {""},
	} {
		for index, name := range expected {
			assert.Equal(t, name, getParameterName(useLine, index), "%s, argument %d", useLine, index)
		}
	}
}
