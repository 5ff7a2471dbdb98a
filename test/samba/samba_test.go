package samba

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
)

var measuresSpeed = flag.Bool("speed", false, "compare the gateway's speed with that of Samba on the local disk")

// TestGateway runs each check_ function of testdata/cases.py.
func TestGateway(t *testing.T) {
	_, shell := startGateway(t)
	source, err := os.ReadFile("testdata/cases.py")
	require.NoError(t, err)
	subtests := testenv.NewSubtestGroup(t)
	defer subtests.Wait()
	for index, match := range regexp.MustCompile(`(?m)^def (check_(\w+))`).FindAllStringSubmatch(string(source), -1) {
		subtests.Run(match[2], func(t *testing.T) {
			runCase(shell.WithTest(t).WithVariable("CASE_INDEX", strconv.Itoa(index)), "cases", match[1])
		})
	}
	subtests.Run("replaced_session", func(t *testing.T) {
		content := runCase(shell.WithTest(t), "cases", "replace_session_within_a_save")
		testenv.ExpectFailure(t, "replaced-smb-session-publishes-a-partial-file", time.Minute, func(context.Context) error {
			if content != "first" {
				return fmt.Errorf("the file has the content %q", content)
			}
			return nil
		})
	})
}

func TestReloadOfTheGatewayPeer(t *testing.T) {
	cluster, shell := startGateway(t)
	runCase(shell.WithVariable("PEER_CONFIG", cluster.GetNode("peer1").ConfigPath), "cases", "reload_peer_between_read_and_save")
}

func TestCrashOfTheGatewayPeer(t *testing.T) {
	cluster, shell := startGateway(t)
	shell = shell.WithVariable("PEER_PID", strconv.Itoa(cluster.GetNode("peer1").PID)).WithVariable("CLUSTER_DIRECTORY", cluster.Directory)
	runCase(shell, "cases", "kill_peer_within_a_save")
}

func TestSpeed(t *testing.T) {
	if !*measuresSpeed {
		testenv.SkipOptional(t, "the long form needs -speed")
	}
	_, shell := startGateway(t)
	shell.Timeout = 20 * time.Minute
	t.Log("\n" + runCase(shell, "speed", "print_times"))
}
