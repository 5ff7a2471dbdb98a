package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/node"
)

// clientResumeLead is how much earlier than its peer a suspended client resumes.
const clientResumeLead = 100 * time.Millisecond

func (i *Injector) newStartAction(nodes []*localcluster.Node) func() error {
	return func() error { return i.Cluster.Start(i.ctx, nodes...) }
}

func killNodes(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	return i.newStartAction(nodes), i.Cluster.Kill(i.ctx, nodes...)
}

func stopNodes(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	return i.newStartAction(nodes), i.Cluster.Stop(i.ctx, nodes...)
}

// rebootNodes also deletes what a ring member keeps on tmpfs, and the key that a peer keeps in the kernel's keyring.
func rebootNodes(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	heal, err = killNodes(i, nodes)
	return heal, errors.Join(err, forEachNode(nodes, removeVolatileState))
}

func removeVolatileState(described *localcluster.Node) error {
	encryption.RemoveKeyringSecret(described.DataDirectory)
	config, err := node.LoadConfig(described.ConfigPath)
	if err != nil || config.Ring == nil {
		return err
	}
	return os.RemoveAll(config.Ring.RuntimeDirectory)
}

func pauseNodes(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	heal = func() error {
		return forEachNode(nodes, func(described *localcluster.Node) error { return described.SendSignal(syscall.SIGCONT) })
	}
	err = forEachNode(nodes, func(described *localcluster.Node) error { return described.SendSignal(syscall.SIGSTOP) })
	return heal, errors.Join(err, i.waitUntil(func() error { return forEachNode(nodes, checkPaused) }))
}

func checkPaused(described *localcluster.Node) error {
	pid, err := described.FindPID()
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range paths {
		if status, err := os.ReadFile(path); err == nil && strings.Contains(string(status), "\nState:\tR") {
			return fmt.Errorf("%s still has a running thread", described.Name)
		}
	}
	return err
}

func (i *Injector) signalClients(peers []*localcluster.Node, signal syscall.Signal) error {
	return forEachNode(peers, func(peer *localcluster.Node) (err error) {
		for _, pid := range i.ClientPIDs[peer.Name] {
			err = errors.Join(err, syscall.Kill(pid, signal))
		}
		return err
	})
}

// suspendWorkstations pauses peers together with their clients. The clients resume first, so that calls which start
// after other workstations' saves reach the kernel's caches, and a peer whose read lease has expired.
func suspendWorkstations(i *Injector, peers []*localcluster.Node) (heal func() error, err error) {
	if err := i.signalClients(peers, syscall.SIGSTOP); err != nil {
		return nil, err
	}
	resumePeers, err := pauseNodes(i, peers)
	return func() error {
		err := i.signalClients(peers, syscall.SIGCONT)
		time.Sleep(clientResumeLead)
		return errors.Join(err, resumePeers())
	}, err
}

func forEachNode(nodes []*localcluster.Node, action func(*localcluster.Node) error) (err error) {
	for _, described := range nodes {
		err = errors.Join(err, action(described))
	}
	return err
}
