package testcluster

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

const maxCrashReportLength = 8 << 10

// crashPattern also matches the panics that go-fuse, net/http, fmt and log/slog recover.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|panic in FS handler|http: panic serving|\(PANIC=|!PANIC: |LogValue panicked`)

// CheckLog fails the test if a node's log reports a panic, recovered or not, or a data race.
func CheckLog(t testing.TB, nodeName string, log []byte) {
	t.Helper()
	if match := crashPattern.FindIndex(log); match != nil {
		t.Errorf("%s panicked or has a data race:\n%s", nodeName, bytes.TrimSpace(log[match[0]:min(len(log), match[0]+maxCrashReportLength)]))
	}
}

// CheckClusterLogs is CheckLog for each node of the local cluster in directory.
func CheckClusterLogs(t testing.TB, directory string) {
	t.Helper()
	entries, _ := os.ReadDir(directory) // The cluster may not have been created.
	for _, entry := range entries {
		log, _ := os.ReadFile(filepath.Join(directory, entry.Name(), "node.log"))
		CheckLog(t, entry.Name(), log)
	}
}
