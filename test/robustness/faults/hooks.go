package faults

import (
	"errors"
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
