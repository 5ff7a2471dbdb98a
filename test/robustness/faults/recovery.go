package faults

import (
	"fmt"
	"time"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// recoveryTimeout is how long a cluster without faults may take to become healthy, unattended.
const recoveryTimeout = 3 * time.Minute

const standbyCheckCount, standbyCheckInterval = 3, 500 * time.Millisecond

// waitForRecovery waits until every peer reports a healthy cluster and, with needsRepair, until every retained block
// has three verified copies. It then records the end of the faults so far.
func (i *Injector) waitForRecovery(needsRepair bool) error {
	startTime := time.Now()
	defer func() {
		for _, fault := range i.unsettled {
			i.Recorder.End(fault, history.Succeeded)
		}
		i.unsettled = nil
	}()
	if err := forEachNode(i.Cluster.Nodes, checkRunning); err != nil {
		return err
	}
	peers := i.Cluster.GetPeers()
	if err := i.waitUntil(func() error { return forEachNode(peers, i.checkStatus) }); err != nil {
		return err
	}
	statusDuration := time.Since(startTime)
	if needsRepair {
		if err := i.waitUntil(func() error { return i.checkCopies(peers[len(peers)-1]) }); err != nil {
			return err
		}
	}
	i.Logf("healthy after %.1f s, repaired after %.1f s", statusDuration.Seconds(), time.Since(startTime).Seconds())
	return nil
}

func checkRunning(node *localcluster.Node) error {
	pid, err := node.FindPID()
	if err == nil && pid == 0 {
		return fmt.Errorf("%s exited by itself; its log ends with:\n%s", node.Name, node.ReadLogTail())
	}
	return err
}

func (i *Injector) getStatus(peer *localcluster.Node) (*client.Status, error) {
	connection, err := client.Dial(i.ctx, peer.Socket)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.GetStatus(i.ctx)
}

// waitForStandby reports whether a member answers current reads soon after the loss of the majority. None may do so if
// the leader had just dropped a survivor.
func (i *Injector) waitForStandby() bool {
	var ring any
	for range standbyCheckCount {
		time.Sleep(standbyCheckInterval)
		if status, err := i.getStatus(i.Cluster.GetPeers()[0]); err == nil {
			if ring = status.Ring; status.Ring.Leader == "" && status.Ring.MinorityReads.Reason == "" {
				return true
			}
		}
	}
	i.Logf("no standby: %+v", ring)
	return false
}

func (i *Injector) checkStatus(peer *localcluster.Node) error {
	status, err := i.getStatus(peer)
	if err != nil {
		return err
	}
	isHealthy := status.Ring.Leader != "" && len(status.Ring.Members) == len(i.Cluster.GetRingMembers()) &&
		status.PeerCount == len(i.Cluster.GetPeers()) && status.UnderReplicatedBuckets == 0 && status.RecreatedBuckets == 0
	for _, member := range status.Ring.Members {
		isHealthy = isHealthy && member.IsVoter && member.IsReachable && member.Problem == ""
	}
	if !isHealthy {
		return fmt.Errorf("%s reaches %d peers and reports %+v", peer.Name, status.PeerCount, status.Problems)
	}
	i.leader = status.Ring.Leader
	return nil
}

func (i *Injector) checkCopies(peer *localcluster.Node) error {
	connection, err := client.Dial(i.ctx, peer.Socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	startTime := time.Now()
	report, err := connection.Check(i.ctx, client.CheckOptions{ReadData: true})
	if err == nil && report.ProblemCount > 0 {
		err = fmt.Errorf("fsck reports %d problems, such as %+v", report.ProblemCount, report.Problems[:min(len(report.Problems), 3)])
		i.Logf("after %.1f s, %.300s", time.Since(startTime).Seconds(), err.Error())
	}
	return err
}

// waitUntil polls check until it returns nil, and returns its last error after recoveryTimeout.
func (i *Injector) waitUntil(check func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := check()
		if err == nil {
			return nil
		} else if time.Now().After(deadline) || i.ctx.Err() != nil {
			return fmt.Errorf("no recovery within %s: %w", recoveryTimeout, err)
		}
		time.Sleep(pause)
	}
}
