package tasks

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// waitForChecks returns once the permissions of a running task have been checked checkCount more times.
func waitForChecks(t *testing.T, cluster *testcluster.Cluster, checkCount float64) {
	const metric = `pumalo_task_permission_checks_total`
	expected := cluster.GetMetrics("peer1")[metric] + checkCount
	testcluster.WaitUntil(t, func() error {
		if count := cluster.GetMetrics("peer1")[metric]; count < expected {
			return fmt.Errorf("%s is %v, expected %v", metric, count, expected)
		}
		return nil
	})
}

// In each case the view has read its pointers before the first command, and has seen that command before the second.
func TestEachWayToLoseAPermissionReachesARunningTask(t *testing.T) {
	cases := []struct{ name, harmless, revoking string }{
		{"file", `true`, `chmod 600 shot/scene`},
		{"directory", `touch unrelated shot/unrelated`, `chmod 700 shot`},
		{"saved-file", `echo new >shot/scene`, `chmod 600 shot/scene`},
		{"hard-link", `ln shot/scene other/link`, `chmod 600 other/link`},
		{"moved-file", `mv shot/scene other`, `chmod 700 other`},
		{"moved-directory", `mv shot other`, `chmod 700 other`},
		{"replaced-file", `mv shot/scene other; echo new >shot/scene`, `chmod 600 shot/scene`},
		{"replaced-directory", `mv shot other; mkdir shot; echo new >shot/scene`, `chmod 600 shot/scene`},
	}
	cluster, root := startCluster(t)
	for _, c := range cases {
		root.MustRun(`mkdir -p $A/` + c.name + `/{shot,other}; echo scene >$A/` + c.name + `/shot/scene`)
	}
	task := startTask(t, root.WithUser(testshell.OrdinaryUID), ``)
	readScenes := func() {
		for _, c := range cases {
			task.assertOutput(`cat $A/`+c.name+`/shot/scene`, "scene")
		}
		waitForChecks(t, cluster, 2)
	}
	readScenes()
	for _, c := range cases {
		root.MustRun(`cd $B/` + c.name + `; ` + c.harmless)
	}
	readScenes()
	for _, c := range cases {
		root.MustRun(`cd $B/` + c.name + `; ` + c.revoking)
	}
	for _, c := range cases {
		waitForDenial(t, task, `$A/`+c.name+`/shot/scene`)
	}
}

func TestSleepingTaskReadsNoPointerOfAnUnchangedFile(t *testing.T) {
	const fileCount, metric = 200, `pumalo_task_polled_identities_total`
	cluster, sh := startCluster(t)
	sh.MustRun(fmt.Sprintf(`mkdir $A/shot; cd $A/shot; seq %d | xargs -P 8 -n 25 touch`, fileCount))
	startTask(t, sh, ``).assertOutput(`cat $A/shot/*`, "")
	// A check polls if the feed is late, as it can be on a busy machine. So this needs one quiet period, which has a check of files.
	testcluster.WaitUntil(t, func() error {
		before := cluster.GetMetrics("peer1")[metric]
		require.NotEmpty(t, sh.MustRun(`mktemp -p $B; mktemp -p $B/shot`))
		waitForChecks(t, cluster, 4)
		if count := cluster.GetMetrics("peer1")[metric] - before; before < fileCount || count >= fileCount/4 {
			return fmt.Errorf("%s has grown from %v by %v", metric, before, count)
		}
		return nil
	})
}
