// Package faults injects random faults into a local cluster, and records them in its history. It stays within the fault
// model: it damages the disks of at most two ring members and two peers, or three once all data is archived,
// and then waits for their repair.
package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/faulthook"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/test/robustness/history"
)

const maxExtraDuration = 3 * time.Second

// Injector runs faults on one cluster, which has five ring members and at least five peers.
type Injector struct {
	Cluster  *localcluster.Cluster
	Recorder *history.Recorder
	Random   *rand.Rand
	// ClientPIDs are the traffic processes of each peer.
	ClientPIDs map[string][]int
	Logf       func(format string, arguments ...any)

	ctx    context.Context
	leader string
	// unsettled are the faults whose effects may persist.
	unsettled []*history.Operation

	settingsMutex sync.Mutex
	settings      map[string]faulthook.Settings
}

// resource is a set of the things that a fault manipulates. Concurrent faults have disjoint sets.
type resource uint8

const (
	memberProcesses resource = 1 << iota
	peerProcesses
	firewall
	wallClocks
)

// Fault is one kind of fault.
type Fault struct {
	Name string

	resources   resource
	selectNodes func(*Injector) []*localcluster.Node
	inject      func(*Injector, []*localcluster.Node) (heal func() error, err error)
	minDuration time.Duration

	restarts, losesData, losesMajority bool
	// isTransparent states that even the clients of the selected nodes must not notice the fault.
	isTransparent bool
}

// NeedsFirewall reports whether the fault may run only in a private network namespace.
func (f Fault) NeedsFirewall() bool { return f.resources&firewall != 0 }

// Run injects faults until deadline, and returns with a healthy cluster. It uses each fault once, in the given order,
// and then in random orders. Half of the time it combines one with another. Profiles and earlier readers are
// unreliable throughout.
func (i *Injector) Run(ctx context.Context, faults []Fault, deadline time.Time) error {
	if err := i.prepareCluster(ctx); err != nil {
		return err
	}
	for queue := slices.Clone(faults); time.Now().Before(deadline); queue = queue[1:] {
		if len(queue) == 0 {
			queue = shuffleItems(i.Random, faults)
		}
		round, second := []Fault{queue[0]}, faults[i.Random.IntN(len(faults))]
		if i.Random.IntN(2) == 0 && second.resources&round[0].resources == 0 && !second.losesMajority && !round[0].losesMajority {
			round = append(round, second)
		}
		if slices.ContainsFunc(round, func(fault Fault) bool { return fault.minDuration > time.Until(deadline)+majorityLossDuration }) {
			time.Sleep(time.Millisecond)
			continue
		}
		if err := i.runRound(round); err != nil {
			return err
		}
	}
	return i.waitForRecovery(true)
}

// RunOnce is Run for a single round of fault.
func (i *Injector) RunOnce(ctx context.Context, fault Fault) error {
	if err := i.prepareCluster(ctx); err != nil {
		return err
	}
	if err := i.runRound([]Fault{fault}); err != nil {
		return err
	}
	return i.waitForRecovery(false)
}

func (i *Injector) prepareCluster(ctx context.Context) error {
	i.ctx, i.settings = ctx, map[string]faulthook.Settings{}
	if err := i.editSettings(i.Cluster.GetPeers(), func(settings *faulthook.Settings) { settings.HasUnreliableHints = true }); err != nil {
		return err
	}
	return i.waitForRecovery(false)
}

func (i *Injector) runRound(round []Fault) error {
	if round[0].losesMajority { // P5 is judged on peers that are healthy
		if err := i.waitForRecovery(false); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, fault := range round {
		nodes := fault.selectNodes(i)
		record := history.Operation{Kind: history.Fault, Method: fault.Name, Restarts: fault.restarts, LosesData: fault.losesData}
		if !fault.isTransparent {
			record.Nodes = listNames(nodes)
		}
		begun := i.Recorder.Begin(record)
		i.unsettled = append(i.unsettled, begun)
		duration := fault.minDuration + i.drawDuration(maxExtraDuration)
		i.Logf("%.3f %s for %.1f s: %s", begun.Call.Seconds(), fault.Name, duration.Seconds(), strings.Join(listNames(nodes), " "))
		heal, err := fault.inject(i, nodes)
		group.Go(func() error {
			if err == nil {
				i.holdFault(fault, duration)
				err = heal()
			}
			if err != nil {
				return fmt.Errorf("fault %q: %w", fault.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	losesData := slices.ContainsFunc(round, func(fault Fault) bool { return fault.losesData })
	if losesData || i.Random.IntN(3) != 0 {
		if err := i.waitForRecovery(losesData); err != nil {
			return err
		}
	}
	time.Sleep(i.drawDuration(time.Second))
	return nil
}

func (i *Injector) holdFault(fault Fault, duration time.Duration) {
	if fault.losesMajority {
		defer i.Recorder.End(i.Recorder.Begin(history.Operation{Kind: history.NoMajority, Method: fault.Name}), history.Succeeded)
		if i.waitForStandby() {
			defer i.Recorder.End(i.Recorder.Begin(history.Operation{Kind: history.Standby, Method: fault.Name}), history.Succeeded)
		}
	}
	time.Sleep(duration)
}

func (i *Injector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(i.Random.Int64N(int64(limit)))
}

func shuffleItems[Item any](random *rand.Rand, items []Item) []Item {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

func listNames(nodes []*localcluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
