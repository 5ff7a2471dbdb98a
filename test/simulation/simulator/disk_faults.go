package main

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

// damage counts the disks that have lost synced data since the cluster last converged.
type damage struct {
	peerCount, memberCount int
	hasUndetectableLoss    bool // on a ring member
}

// admitDamage records that the disk of m loses synced data, unless that would exceed the fault model: two peers, and a
// minority of the ring, in which at most one loss may leave a disk that looks intact.
func (m *machine) admitDamage(isDetectable bool) bool {
	d := m.cluster.damage
	switch {
	case m.role == rpc.RolePeer && d.peerCount < replication.CopyCount-1:
		d.peerCount++
	case m.role == rpc.RoleRing && d.memberCount < m.cluster.memberCount/2 && (isDetectable || !d.hasUndetectableLoss):
		d.memberCount++
		d.hasUndetectableLoss = d.hasUndetectableLoss || !isDetectable
	default:
		return false
	}
	trace.counts["damaged disks"]++
	trace.recordf(faultLevel, "damage the disk of %s", m)
	return true
}

func injectSlowDisk(m *machine) {
	m.disk.maxLatency = drawDuration(20*time.Millisecond, 10*time.Second)
	waitForFaultDuration()
	m.disk.maxLatency = defaultDiskLatency
}

func injectFullDisk(m *machine) {
	m.disk.isFull = true
	waitForFaultDuration()
	m.disk.isFull = false
}

// replaceDisk stops the node, with or without a reboot.
func (m *machine) replaceDisk(contents *vfs.MemFS) {
	drawElement([]func(){m.killProcess, m.cutPower})()
	m.disk.MemFS = contents
}

func injectWipedDisk(m *machine) {
	if m.admitDamage(true) {
		m.replaceDisk(vfs.NewCrashableMem())
		m.restartAfterOutage()
	}
}

func injectRollback(m *machine) {
	if m.admitDamage(false) {
		image := m.disk.cloneAfterPowerLoss()
		waitForFaultDuration()
		m.replaceDisk(image)
		m.restartAfterOutage()
	}
}

// injectCorruption counts as undetectable, because damage to the end of a log looks like a torn write.
func injectCorruption(m *machine) {
	if !m.admitDamage(false) {
		return
	}
	trace.recordf(faultLevel, "corrupt %s: %v", m, m.disk.flipBits("", drawElement([]float64{0.3, 1}), drawElement([]int{1, 1, 100})))
	// A member reads its files only when it starts, and latent damage would add up over the rounds.
	if m.role == rpc.RoleRing || drawBoolean(0.5) {
		m.killProcess()
		m.restartAfterOutage()
	}
}

// rollBackDecidingMember lets a bare majority commit, rolls one of its members back, and then connects that member
// only to the minority. Together they are a majority that has none of those commits.
func rollBackDecidingMember(c *cluster, _ []*machine) {
	members := drawSubset(c.listMachines(rpc.RoleRing), c.memberCount)
	minority, deciding, informed := members[:c.memberCount/2], members[c.memberCount/2], members[c.memberCount/2+1:]
	if deciding.isReserved || !deciding.admitDamage(false) {
		return
	}
	defer reserveMachines(deciding)()
	trace.recordf(faultLevel, "isolate %v, and after the rollback %v", minority, informed)
	restore := c.separateMachines(minority, c.listOthers(minority))
	image := deciding.disk.cloneAfterPowerLoss()
	time.Sleep(drawDuration(time.Second, 5*time.Second))
	deciding.replaceDisk(image)
	defer c.separateMachines(informed, c.listOthers(informed))()
	restore()
	deciding.startProcess()
	time.Sleep(drawDuration(2*time.Second, 30*time.Second))
}
