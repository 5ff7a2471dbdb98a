package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

const alwaysOnPeerCount = 3

// checkOrderlyShutdown stops every machine in a random order. A bare majority then elects a leader with only the always-on
// peers. After its commits, one of its members returns to the others with its disk from the shutdown.
func (w *workload) checkOrderlyShutdown() {
	peers, members := w.listMachines(rpc.RolePeer), drawSubset(w.listMachines(rpc.RoleRing), w.memberCount)
	alwaysOn := drawSubset(peers, alwaysOnPeerCount)
	setAlwaysOn := func(isAlwaysOn bool) {
		for _, m := range alwaysOn {
			m.killProcess()
			m.isAlwaysOn = isAlwaysOn
		}
		startProcesses(w.machines)
	}
	setAlwaysOn(true)
	defer setAlwaysOn(false)
	time.Sleep(20 * time.Second) // The peers become witnesses and registrars.
	for _, m := range drawSubset(w.machines, len(w.machines)) {
		m.shutDown()
		time.Sleep(drawDuration(time.Millisecond, 2*time.Second))
	}

	absent, deciding, majority := members[:w.memberCount/2], members[w.memberCount/2], members[w.memberCount/2:]
	sealedImage := deciding.disk.cloneAfterPowerLoss()
	startProcesses(slices.Concat(majority, alwaysOn))
	waitUntil(fmt.Sprintf("P5: %v commit with only %v", majority, alwaysOn), recoveryTimeout, func() error {
		status, err := w.administrator.GetStatus(context.Background())
		if err == nil && status.Leader == "" { // A member is named only once it has committed an entry.
			err = fmt.Errorf("the ring is %+v", status)
		}
		return err
	})
	startProcesses(peers)
	time.Sleep(drawDuration(10*time.Second, 20*time.Second))

	if deciding.admitDamage(false) {
		for _, m := range majority {
			m.shutDown()
		}
		deciding.disk.MemFS = sealedImage
		startProcesses(append(slices.Clip(absent), deciding))
		time.Sleep(drawDuration(10*time.Second, 20*time.Second))
	}
}

func startProcesses(machines []*machine) {
	for _, m := range machines {
		m.startProcess()
	}
}
