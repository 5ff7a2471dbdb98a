package faults

import (
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/faulthook"
	"github.com/pumalo/pumalo/internal/localcluster"
)

const (
	maxSyncDelay = 1500 * time.Millisecond
	maxClockStep = 72 * time.Hour
)

func slowDisks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	delay := i.drawDuration(maxSyncDelay)
	heal = func() error {
		return i.editSettings(nodes, func(settings *faulthook.Settings) { settings.MaxSyncDelay = 0 })
	}
	return heal, i.editSettings(nodes, func(settings *faulthook.Settings) { settings.MaxSyncDelay = delay })
}

// fillDisks makes writes fail with ENOSPC. A node may exit for that reason, and is then restarted as by systemd.
func fillDisks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	heal = func() error {
		err := i.editSettings(nodes, func(settings *faulthook.Settings) { settings.IsDiskFull = false })
		time.Sleep(10 * faulthook.PollInterval)
		return errors.Join(err, i.Cluster.Start(i.ctx, nodes...))
	}
	return heal, i.editSettings(nodes, func(settings *faulthook.Settings) { settings.IsDiskFull = true })
}

// stepClocks steps the nodes' wall clocks forward or backward by the same amount, and later back again.
func stepClocks(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	offset := i.drawDuration(2*maxClockStep) - maxClockStep
	heal = func() error {
		return i.editSettings(nodes, func(settings *faulthook.Settings) { settings.ClockOffset = 0 })
	}
	return heal, i.editSettings(nodes, func(settings *faulthook.Settings) { settings.ClockOffset = offset })
}

// corruptAnswers makes peers alter every block and slice that they send.
func corruptAnswers(i *Injector, peers []*localcluster.Node) (heal func() error, err error) {
	heal = func() error {
		defer time.Sleep(10 * faulthook.PollInterval)
		return i.editSettings(peers, func(settings *faulthook.Settings) { settings.CorruptsBlocks = false })
	}
	return heal, i.editSettings(peers, func(settings *faulthook.Settings) { settings.CorruptsBlocks = true })
}

// selectByLastEvent returns a function that selects the peers that had event last.
func selectByLastEvent(event faulthook.Event) func(*Injector) []*localcluster.Node {
	return func(i *Injector) []*localcluster.Node {
		peers, lastTimes := shuffleItems(i.Random, i.Cluster.GetPeers()), map[*localcluster.Node]time.Time{}
		for _, peer := range peers {
			_, lastTimes[peer] = faulthook.ReadEvent(peer.DataDirectory, event)
		}
		slices.SortStableFunc(peers, func(a, b *localcluster.Node) int { return lastTimes[b].Compare(lastTimes[a]) })
		return peers[:i.drawCount()]
	}
}

// CountEvents returns how often the peers' fault hooks have had each event.
func (i *Injector) CountEvents() map[faulthook.Event]int64 {
	counts := map[faulthook.Event]int64{}
	for _, peer := range i.Cluster.GetPeers() {
		for _, event := range faulthook.Events {
			count, _ := faulthook.ReadEvent(peer.DataDirectory, event)
			counts[event] += count
		}
	}
	return counts
}

func (i *Injector) editSettings(nodes []*localcluster.Node, edit func(*faulthook.Settings)) error {
	i.settingsMutex.Lock()
	defer i.settingsMutex.Unlock()
	return forEachNode(nodes, func(node *localcluster.Node) error {
		settings := i.settings[node.Name]
		edit(&settings)
		i.settings[node.Name] = settings
		return faulthook.WriteSettings(node.DataDirectory, settings)
	})
}
