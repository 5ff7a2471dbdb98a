package taskview

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParseCommand(t *testing.T) {
	for commandLine, expected := range map[string][]string{
		"pumalo|run|make|-j|": {"make", "-j"},
		"pumalo|--socket|run|run|--at=job|--write|--|--|--|x|": {"--", "x"},
		"pumalo|run|--at|job|run||":                            {"run", ""},
		"pumalo|run|" + strings.Repeat("x", 3000) + "|y|":      {strings.Repeat("x", maxCommandBytes) + truncationMark},
		"pumalo|run|--at":                                      nil,
		"":                                                     nil,
	} {
		assert.Equal(t, expected, parseCommand(strings.ReplaceAll(commandLine, "|", "\x00")), commandLine)
	}
}
