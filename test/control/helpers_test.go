// Package control_test tests checkouts, quotas and purge on real processes and mounts.
package control_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// startCluster returns once the new cluster has reached the format level that the commands need.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, testshell.Shell) {
	cluster, sh := testshell.StartCluster(t, options)
	cluster.WaitForFormatLevel()
	return cluster, sh
}

func waitForOutput(t *testing.T, sh testshell.Shell, script, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if result := sh.RunScript(script); strings.TrimSpace(result.Stdout) != expected {
			return fmt.Errorf("%s printed %q and %q, expected %q", script, result.Stdout, result.Stderr, expected)
		}
		return nil
	})
}
