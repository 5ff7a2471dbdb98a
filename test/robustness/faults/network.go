package faults

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/localcluster"
)

// link is one direction between two nodes, each of which has its own IP address.
type link struct{ source, destination *localcluster.Node }

// HasPrivateNetwork reports whether this process has another network namespace than its parent.
func HasPrivateNetwork() bool {
	own, ownErr := os.Readlink("/proc/self/ns/net")
	parent, parentErr := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", os.Getppid()))
	return ownErr == nil && parentErr == nil && own != parent
}

func partitionBothWays(i *Injector, side []*localcluster.Node) (heal func() error, err error) {
	return i.dropLinks(func(l link) bool { return l.crosses(side) })
}

// partitionOneWay drops either what side sends or what it receives.
func partitionOneWay(i *Injector, side []*localcluster.Node) (heal func() error, err error) {
	dropsOutput := i.Random.IntN(2) == 0
	return i.dropLinks(func(l link) bool { return l.crosses(side) && slices.Contains(side, l.source) == dropsOutput })
}

// partitionRingOnly lets every peer reach both sides, and so a deposed leader too.
func partitionRingOnly(i *Injector, side []*localcluster.Node) (heal func() error, err error) {
	return i.dropLinks(func(l link) bool { return l.crosses(side) && l.source.Role == l.destination.Role })
}

func isolateEachNode(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	return i.dropLinks(func(l link) bool { return slices.Contains(nodes, l.source) || slices.Contains(nodes, l.destination) })
}

func dropRandomLinks(i *Injector, _ []*localcluster.Node) (heal func() error, err error) {
	return i.dropLinks(func(link) bool { return i.Random.IntN(5) == 0 })
}

// splitCluster puts the members and most peers on two sides, which divides the witnesses and readers too. The other peers
// reach both sides. A third of the splits are one-way.
func splitCluster(i *Injector, nodes []*localcluster.Node) (heal func() error, err error) {
	sides, isOneWay := map[*localcluster.Node]int{}, i.Random.IntN(3) == 0
	for _, node := range nodes {
		if slices.Contains(i.Cluster.GetRingMembers(), node) || i.Random.IntN(4) != 0 {
			sides[node] = 1 + i.Random.IntN(2)
		}
	}
	return i.dropLinks(func(l link) bool {
		return sides[l.source] == 1 && sides[l.destination] == 2 || sides[l.source] == 2 && sides[l.destination] == 1 && !isOneWay
	})
}

// resumeMajorityApart pauses a majority until the other members are standbys. It then resumes and commits, cut off from
// those and from some of their readers.
func resumeMajorityApart(i *Injector, _ []*localcluster.Node) (heal func() error, err error) {
	majority, readers := selectMajority(i), selectMountedPeers(i)
	resume, err := pauseNodes(i, majority)
	if err == nil {
		heal, err = i.dropLinks(func(l link) bool {
			return l.crosses(majority) && (l.source.Role == l.destination.Role || l.crosses(readers))
		})
		i.waitForStandby()
	}
	return heal, errors.Join(err, resume())
}

func (l link) crosses(side []*localcluster.Node) bool {
	return slices.Contains(side, l.source) != slices.Contains(side, l.destination)
}

// dropLinks drops the packets on the selected links. If the reverse link is not selected, it keeps the TCP segments
// without data, so that the reverse direction continues to deliver messages.
func (i *Injector) dropLinks(isSelected func(link) bool) (heal func() error, err error) {
	selected := map[link]bool{}
	for _, source := range i.Cluster.Nodes {
		for _, destination := range i.Cluster.Nodes {
			if l := (link{source, destination}); source != destination && isSelected(l) {
				selected[l] = true
			}
		}
	}
	var rules strings.Builder
	for l := range selected {
		fmt.Fprintf(&rules, "ip saddr %s ip daddr %s ", getIPAddress(l.source), getIPAddress(l.destination))
		if !selected[link{l.destination, l.source}] {
			rules.WriteString("ip length > 64 ")
		}
		rules.WriteString("drop\n")
	}
	heal = func() error { return runFirewallScript("delete table ip pumalo\n") }
	return heal, runFirewallScript("table ip pumalo {\nchain input {\ntype filter hook input priority 0\n" + rules.String() + "}\n}\n")
}

func runFirewallScript(script string) error {
	if !HasPrivateNetwork() {
		return errors.New("firewall rules need a private network namespace")
	}
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

func getIPAddress(node *localcluster.Node) netip.Addr {
	return netip.MustParseAddrPort(node.Address).Addr()
}
