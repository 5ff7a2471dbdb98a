package testenv

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// ExpectFailure runs check, which returns nil only for the right result, although a known bug prevents that result.
// knownIssue is the name of the bug's file in journal/bugs, without ".md". An error or a timeout skips the test, and a
// pass is logged, so neither fails the run. check runs on another goroutine, and must not use t.
func ExpectFailure(t testing.TB, knownIssue string, timeout time.Duration, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- check(ctx) }()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = fmt.Errorf("no result within %s", timeout)
	}
	if err != nil {
		SkipOptional(t, "known issue %s: %v", knownIssue, err)
	}
	t.Logf("passed, although known issue %s is open", knownIssue)
}
