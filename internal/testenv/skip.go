// Package testenv relates a test to its machine: what it does without a prerequisite, and when it may start processes.
package testenv

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

// StrictVariable turns a missing prerequisite into a failure unless it is empty. .ci/run sets it.
const StrictVariable = "PUMALO_TEST_STRICT"

// ReportMissing logs a missing prerequisite without which the test checks less, and fails the test under StrictVariable.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv(StrictVariable) != "" {
		t.Fatalf(StrictVariable+" is set, and a prerequisite is missing: "+format, arguments...)
	}
	t.Logf(format, arguments...)
}

// SkipMissing is ReportMissing, and then skips the test. It is for every program, device and privilege that CI has.
func SkipMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	ReportMissing(t, format, arguments...)
	t.SkipNow() //nolint:forbidigo // the replacement
}

// SkipOptional skips the test in CI too. docs/testing.md lists the reasons for which it may.
func SkipOptional(t testing.TB, format string, arguments ...any) {
	t.Helper()
	t.Skipf(format, arguments...) //nolint:forbidigo // the replacement
}

// RequireRoot calls SkipMissing unless the effective user is root.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		SkipMissing(t, "the test needs root")
	}
}

// RequireKeyring calls SkipOptional unless this process may use the kernel's keyring, which a container may not.
func RequireKeyring(t testing.TB) {
	t.Helper()
	if _, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_USER_KEYRING, true); err != nil {
		SkipOptional(t, "the test needs the kernel's keyring: %v", err)
	}
}

// RequirePrograms calls SkipMissing unless each program is on PATH.
func RequirePrograms(t testing.TB, programs ...string) {
	t.Helper()
	checkPrograms(t, SkipMissing, programs)
}

// RequireOptionalPrograms calls SkipOptional unless each program is on PATH.
func RequireOptionalPrograms(t testing.TB, programs ...string) {
	t.Helper()
	checkPrograms(t, SkipOptional, programs)
}

func checkPrograms(t testing.TB, skip func(testing.TB, string, ...any), programs []string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			skip(t, "the test needs the program %s", program)
		}
	}
}
