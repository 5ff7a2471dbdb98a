package simnet

import (
	"cmp"
	"time"
)

// RateOptions configures the model of link rates. journal/crowd-model.md describes the model.
type RateOptions struct {
	// SegmentBytes is the unit in which connections share a link. The default is 64 KiB.
	SegmentBytes int
	// WindowBytes limits the unacknowledged bytes in each direction of a connection. The default is 1 MiB.
	WindowBytes int
	// DialDelay is how long the first request on a connection waits before it is sent.
	DialDelay time.Duration
	// Resolution rounds each delivery up to a multiple of itself. Under testing/synctest only goroutines that wake at the
	// same instant run in parallel, so a coarser one saves wall time. Keep it below the one-way delay.
	Resolution time.Duration
}

// Links describes an endpoint's attachment to the network. A rate of zero is unlimited.
type Links struct {
	Zone                                         string
	UplinkBytesPerSecond, DownlinkBytesPerSecond float64
}

// endpointLinks is an endpoint's state in the model of link rates.
type endpointLinks struct {
	zone             string
	uplink, downlink rateLink
	dialed           map[connectionKey]*connection
	connectionCount  int // dialed and accepted
}

// rateLink is a FIFO queue that is served at a fixed rate. Its times are relative to shaper.startTime.
type rateLink struct {
	bytesPerSecond float64
	idleTime       time.Duration // when the last queued segment will have left
	byteCount      uint64
}

// reserveInterval queues size bytes at now, and returns when their first and last byte leave.
func (l *rateLink) reserveInterval(now time.Duration, size int) (startTime, endTime time.Duration) {
	l.byteCount += uint64(size)
	startTime = max(now, l.idleTime)
	if l.bytesPerSecond > 0 {
		l.idleTime = startTime + max(1, time.Duration(float64(size)*float64(time.Second)/l.bytesPerSecond))
	}
	return startTime, max(startTime, l.idleTime)
}

// EnableLinkRates makes later messages cross the sender's uplink, the link between the zones and the receiver's
// downlink, in addition to their delay. Call it at most once.
func (n *Network) EnableLinkRates(options RateOptions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	options.SegmentBytes, options.WindowBytes = cmp.Or(options.SegmentBytes, 64<<10), cmp.Or(options.WindowBytes, 1<<20)
	options.Resolution = max(options.Resolution, 1)
	n.shaper = &shaper{RateOptions: options, network: n, startTime: time.Now(), zoneLinks: map[[2]string]*rateLink{}, wakeup: make(chan struct{}, 1)}
}

// SetZoneRate limits the sum of what one zone sends to another. It requires EnableLinkRates.
func (n *Network) SetZoneRate(from, to string, bytesPerSecond float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.shaper.getZoneLink(from, to).bytesPerSecond = bytesPerSecond
}

// GetZoneBytes returns the bytes that one zone has sent to another. It requires EnableLinkRates.
func (n *Network) GetZoneBytes(from, to string) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.shaper.getZoneLink(from, to).byteCount
}

// SetLinks sets the endpoint's rates for segments that are not yet queued, and its zone for new connections.
func (e *Endpoint) SetLinks(links Links) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.links.zone = links.Zone
	e.links.uplink.bytesPerSecond, e.links.downlink.bytesPerSecond = links.UplinkBytesPerSecond, links.DownlinkBytesPerSecond
}

// CountConnections returns the connections that the endpoint has dialed or accepted since EnableLinkRates.
func (e *Endpoint) CountConnections() int {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	return e.links.connectionCount
}
