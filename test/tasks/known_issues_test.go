package tasks

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestChmodReachesARunningTaskWithinFiveSeconds(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`echo scene >$A/scene`)
	task := startTask(t, root.WithUser(testshell.OrdinaryUID), ``)
	task.assertOutput(`cat $A/scene`, "scene")
	root.MustRun(`chmod 600 $B/scene`)
	time.Sleep(5 * time.Second)
	output := task.runLine(`cat $A/scene 2>&1 || true`)
	testenv.ExpectFailure(t, "chmod-reaches-a-task-late", testcluster.Timeout, func(context.Context) error {
		if !strings.Contains(output, "Permission denied") {
			return fmt.Errorf("cat printed %q, expected a refusal", output)
		}
		return nil
	})
}
