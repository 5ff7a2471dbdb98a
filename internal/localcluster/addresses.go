package localcluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// The ports lie below Linux's range for outgoing connections.
const (
	minPort, maxFirstPort = 10000, 29000
	maxProbeCount         = 100
)

// addressAllocator gives each node its own loopback IP address, counting up from a random one. With 16 million
// addresses, no other cluster or program takes the address of a stopped node, and a firewall can tell nodes apart.
type addressAllocator struct {
	ip   netip.Addr
	port uint16
}

func newAddressAllocator() *addressAllocator {
	return &addressAllocator{
		ip:   netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), byte(rand.N(256)), 0}),
		port: minPort + rand.N[uint16](maxFirstPort-minPort),
	}
}

// allocate skips the ports on which another program listens for all addresses.
func (a *addressAllocator) allocate() (address, metricsAddress string, err error) {
	a.ip = a.ip.Next()
	for range maxProbeCount {
		address, metricsAddress = netip.AddrPortFrom(a.ip, a.port).String(), netip.AddrPortFrom(a.ip, a.port+1).String()
		a.port += 2
		if err = cmp.Or(probeAddress(address), probeAddress(metricsAddress)); err == nil {
			return address, metricsAddress, nil
		}
	}
	return "", "", fmt.Errorf("find a free loopback port: %w", err)
}

func probeAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
