package testcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/health"
)

// GetRingStatus asks the members, and needs no peer.
func (c *Cluster) GetRingStatus() health.Ring {
	c.t.Helper()
	var status struct{ Ring health.Ring }
	output := c.Program.MustRun(c.t, "ring", "status", "--json", "--config", c.GetNode("ring1").ConfigPath)
	require.NoError(c.t, json.Unmarshal([]byte(output), &status))
	return status.Ring
}

// WaitUntilInSync returns the status of a ring whose members are all in sync, and whose witnesses all answer.
func (c *Cluster) WaitUntilInSync() (ring health.Ring) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		ring = c.GetRingStatus()
		isAnyBehind := slices.ContainsFunc(ring.Members, func(member health.RingMember) bool { return !member.IsInSync })
		if ring.Leader == "" || isAnyBehind || ring.CountReachableWitnesses() < len(ring.Witnesses) {
			return fmt.Errorf("the ring is %+v", ring)
		}
		return nil
	})
	return ring
}

// WaitUntilLeaderIsKnown returns once each of peerNames has had an answer from a leader. After an outage a peer refuses
// changes until its next probe finds one, and Restart returns before the election.
func (c *Cluster) WaitUntilLeaderIsKnown(peerNames ...string) {
	c.t.Helper()
	for _, name := range peerNames {
		connected := c.Connect(name)
		WaitUntil(c.t, func() error {
			_, err := connected.ListConflicts(c.t.Context()) // A standby does not answer this call.
			return err
		})
	}
}

// KillMajority kills a bare majority of the ring, with or without its leader, and returns their names once a standby answers.
//
// On an overloaded machine the leader can drop a slow member at any moment. If it has dropped a survivor just before the
// kill, the ring promises nothing, so the victims are restarted for another attempt.
func (c *Cluster) KillMajority(includesLeader bool) (victims []string) {
	c.t.Helper()
	return c.failMajority(includesLeader, c.Kill, c.Restart)
}

// PauseMajority is KillMajority with paused members.
func (c *Cluster) PauseMajority(includesLeader bool) (victims []string) {
	c.t.Helper()
	return c.failMajority(includesLeader, c.Pause, c.Resume)
}

func (c *Cluster) failMajority(includesLeader bool, fail, restore func(names ...string)) (victims []string) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); ; {
		ring := c.WaitUntilInSync()
		if victims = nil; includesLeader {
			victims = append(victims, ring.Leader)
		}
		for _, member := range ring.Members {
			if member.Name != ring.Leader && len(victims) <= len(ring.Members)/2 {
				victims = append(victims, member.Name)
			}
		}
		fail(victims...)
		var isReadable bool
		WaitUntil(c.t, func() error {
			ring = c.GetRingStatus()
			isReadable = ring.Leader == "" && ring.MinorityReads == health.MinorityReads{IsAvailable: true}
			if isReadable || slices.ContainsFunc(ring.Members, wasDropped) {
				return nil
			}
			return errors.New(ring.MinorityReads.Reason)
		})
		if isReadable {
			return victims
		}
		require.True(c.t, time.Now().Before(deadline), "a survivor was not in sync in each attempt: %+v", ring)
		restore(victims...)
	}
}

func wasDropped(member health.RingMember) bool {
	return member.IsReachable && (!member.IsInSync || strings.Contains(member.StandbyProblem, "excluded"))
}
