// Package lazyregexp compiles a package's regular expressions at their first use, and not at the start of every command.
package lazyregexp

import (
	"regexp"
	"sync"
)

// New returns a function that returns regexp.MustCompile(expression).
func New(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
