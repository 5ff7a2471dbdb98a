// Package coordinator synchronizes the processes of a benchmark over plain TCP, without a file system or agreeing
// clocks. Member 0 is the coordinator. It continues without a member that is late to join, disconnects or is silent.
package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	dialRetryInterval = 200 * time.Millisecond
	// The time from a barrier's release to Group.StartTime lets the release reach every member.
	minStartDelay, startDelayPerMember = 50 * time.Millisecond, 2 * time.Millisecond
)

// Options describe one member.
type Options struct {
	// RunName, Settings and Count must equal those of member 0.
	RunName, Settings string
	Index, Count      int
	// Name identifies the member in reports.
	Name string
	// CoordinatorAddress is the HOST:PORT of member 0's listener.
	CoordinatorAddress string
	// JoinTimeout bounds the time between the starts of member 0 and another member.
	JoinTimeout time.Duration
	// SilenceTimeout is how long a barrier waits for a member that sends no heartbeat.
	SilenceTimeout time.Duration
	// HandleStream reads what another member writes to the result of its DialStream.
	HandleStream  func(*gob.Decoder)
	PrintProgress func(format string, arguments ...any)
}

// Group is one member's view of a run. It is not safe for concurrent use.
type Group struct {
	Options
	// MemberIndexes are those of the members that reached the last barrier, in ascending order.
	MemberIndexes []int
	// StartTime is shortly after the last barrier, and the same instant on all members.
	StartTime time.Time
	// Members holds all that have joined, by index.
	Members map[int]Member
	// DropReasons holds, on member 0, why each absent member is absent.
	DropReasons map[int]string

	// connections holds, by index, those of the other members on member 0, and elsewhere that of member 0.
	connections map[int]*connection
	joins       chan join
	joinEnded   chan struct{}
}

// Member is the name and the listener of a member. An empty Host is that of the coordinator.
type Member struct {
	Name, Host string
	Port       int
}

type requestKind int

const (
	joinRequest requestKind = iota
	streamRequest
	bytesRequest
)

// request starts each connection.
type request struct {
	Kind              requestKind
	RunName, Settings string
	Index, Count      int
}

type join struct {
	request
	*connection
}

// Join returns when every member has joined, or member 0's JoinTimeout has passed. The end of ctx closes listener and
// all connections.
func Join(ctx context.Context, listener net.Listener, options Options) (*Group, error) {
	context.AfterFunc(ctx, func() { listener.Close() })
	g := &Group{Options: options, DropReasons: map[int]string{}, connections: map[int]*connection{}, joins: make(chan join), joinEnded: make(chan struct{})}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go g.serveConnection(newConnection(ctx, socket))
		}
	}()
	var err error
	if g.Index == 0 {
		g.acceptMembers(ctx)
	} else {
		err = g.connectToCoordinator(ctx)
	}
	close(g.joinEnded)
	if err != nil {
		return nil, err
	}
	self := Member{Name: g.Name, Port: listener.Addr().(*net.TCPAddr).Port}
	if ip := g.GetLocalIP(); g.Index != 0 && ip != nil {
		self.Host = ip.String()
	}
	g.Members, err = Broadcast(ctx, g, self, func(members map[int]Member) map[int]Member { return members })
	return g, err
}

func (g *Group) serveConnection(c *connection) {
	var received request
	if c.decoder.Decode(&received) == nil && received.RunName == g.RunName {
		switch received.Kind {
		case joinRequest:
			select {
			case g.joins <- join{received, c}:
				return
			case <-g.joinEnded:
			}
		case streamRequest:
			g.HandleStream(c.decoder)
		case bytesRequest:
			serveBytes(c)
		}
	}
	c.Close()
}

// acceptMembers answers each join request with the reason for its refusal, which is empty if it is accepted.
func (g *Group) acceptMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, g.JoinTimeout)
	defer cancel()
	for len(g.connections) < g.Count-1 && ctx.Err() == nil {
		select {
		case j := <-g.joins:
			refusal := ""
			if j.Settings != g.Settings || j.Count != g.Count {
				refusal = fmt.Sprintf("it has %d mounts with %s, but machine 0 has %d with %s", j.Count, j.Settings, g.Count, g.Settings)
			} else if j.Index < 1 || j.Index >= g.Count || g.connections[j.Index] != nil {
				refusal = fmt.Sprintf("index %d is in use or outside 1..%d", j.Index, g.Count-1)
			}
			if j.send(refusal) != nil || refusal != "" {
				j.Close()
				continue
			}
			j.startHeartbeats(g.SilenceTimeout)
			g.connections[j.Index] = j.connection
		case <-ctx.Done():
		}
	}
	for index := 1; index < g.Count; index++ {
		if g.connections[index] == nil {
			g.DropReasons[index] = fmt.Sprintf("did not join within %v", g.JoinTimeout)
		}
	}
}

// connectToCoordinator retries, because member 0 may not have started or may still be in an earlier run.
func (g *Group) connectToCoordinator(ctx context.Context) error {
	for deadline := time.Now().Add(g.JoinTimeout); ; {
		var refusal string
		c, err := g.dial(ctx, g.CoordinatorAddress, joinRequest)
		if err == nil {
			timer := time.AfterFunc(g.SilenceTimeout, func() { c.Close() })
			err = c.decoder.Decode(&refusal)
			if timer.Stop(); err != nil {
				c.Close()
			}
		}
		switch {
		case refusal != "":
			return errkind.Invalid.Errorf("the coordinator refused this machine: %s", refusal)
		case err == nil:
			c.startHeartbeats(g.SilenceTimeout)
			g.connections[0] = c
			return nil
		case time.Now().After(deadline) || bench.SleepUntil(ctx, time.Now().Add(dialRetryInterval)) != nil:
			return fmt.Errorf("join run %s at %s within %v: %w", g.RunName, g.CoordinatorAddress, g.JoinTimeout, cmp.Or(ctx.Err(), err))
		}
	}
}

func (g *Group) dial(ctx context.Context, address string, kind requestKind) (*connection, error) {
	socket, err := (&net.Dialer{Timeout: g.SilenceTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := newConnection(ctx, socket)
	return c, c.send(request{kind, g.RunName, g.Settings, g.Index, g.Count})
}

func (g *Group) dialMember(ctx context.Context, index int, kind requestKind) (*connection, error) {
	coordinatorHost, _, err := net.SplitHostPort(g.CoordinatorAddress)
	if err != nil {
		return nil, err
	}
	member := g.Members[index]
	return g.dial(ctx, net.JoinHostPort(cmp.Or(member.Host, coordinatorHost), strconv.Itoa(member.Port)), kind)
}

// DialStream connects to the HandleStream of the member with index, until ctx ends.
func (g *Group) DialStream(ctx context.Context, index int) (*gob.Encoder, error) {
	c, err := g.dialMember(ctx, index, streamRequest)
	if err != nil {
		return nil, err
	}
	return c.encoder, nil
}

// GetSuccessor returns the member that follows this one by distance in MemberIndexes, cyclically.
func (g *Group) GetSuccessor(distance int) int {
	return g.MemberIndexes[(slices.Index(g.MemberIndexes, g.Index)+distance)%len(g.MemberIndexes)]
}

// GetLocalIP returns the address at which other machines reach this one, or nil if all connections use loopback.
func (g *Group) GetLocalIP() net.IP {
	for _, c := range g.connections {
		if ip := c.LocalAddr().(*net.TCPAddr).IP; !ip.IsLoopback() {
			return ip
		}
	}
	return nil
}

// Exchange is a barrier. Member 0 passes the messages, by index, to reduce, whose result gives each member's reply.
// It waits for a member as long as that sends heartbeats, so the callers must bound their own steps.
func Exchange[Message, Reply any](ctx context.Context, g *Group, message Message, reduce func(map[int]Message) func(index int) Reply) (reply Reply, err error) {
	if g.Index != 0 {
		if err = g.exchangeWithCoordinator(message, &reply); err != nil {
			err = cmp.Or(ctx.Err(), fmt.Errorf("the coordinator has ended or has continued without %s: %w", g.Name, err))
		}
		return reply, err
	}
	messages := map[int]Message{0: message}
	var mutex sync.Mutex
	g.callMembers(func(index int, c *connection) error {
		var decoded Message
		received, err := c.receive()
		if err == nil {
			err = decodePayload(received.Payload, &decoded)
		}
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			messages[index] = decoded
		}
		return err
	})
	if err := ctx.Err(); err != nil {
		return reply, err
	}
	g.MemberIndexes = slices.Sorted(maps.Keys(messages))
	getReply := reduce(messages)
	g.StartTime = time.Now().Add(minStartDelay + time.Duration(len(messages))*startDelayPerMember)
	g.callMembers(func(index int, c *connection) error {
		defer time.AfterFunc(g.SilenceTimeout, func() { c.Close() }).Stop()
		payload, err := encodePayload(getReply(index))
		if err != nil {
			return err
		}
		return c.send(envelope{Payload: payload, MemberIndexes: g.MemberIndexes, StartDelay: time.Until(g.StartTime)})
	})
	return getReply(0), nil
}

// Broadcast is Exchange with one reply for all members.
func Broadcast[Message, Reply any](ctx context.Context, g *Group, message Message, reduce func(map[int]Message) Reply) (Reply, error) {
	return Exchange(ctx, g, message, func(messages map[int]Message) func(int) Reply {
		reply := reduce(messages)
		return func(int) Reply { return reply }
	})
}

// WaitForMembers is Exchange without data.
func (g *Group) WaitForMembers(ctx context.Context) error {
	_, err := Broadcast(ctx, g, true, func(map[int]bool) bool { return true })
	return err
}

func (g *Group) exchangeWithCoordinator(message, reply any) error {
	payload, err := encodePayload(message)
	if err != nil {
		return err
	}
	c := g.connections[0]
	// A send can block on a silent coordinator, and its failure also fails receive.
	go func() { _ = c.send(envelope{Payload: payload}) }()
	received, err := c.receive()
	if err != nil {
		return errors.Join(err, c.Close())
	}
	g.MemberIndexes, g.StartTime = received.MemberIndexes, time.Now().Add(received.StartDelay)
	return decodePayload(received.Payload, reply)
}

// callMembers runs call for all connections at once, and drops the members for which it fails.
func (g *Group) callMembers(call func(index int, c *connection) error) {
	errs := make([]error, g.Count)
	var calls sync.WaitGroup
	for index, c := range g.connections {
		calls.Go(func() { errs[index] = call(index, c) })
	}
	calls.Wait()
	for index, err := range errs {
		if err != nil {
			g.PrintProgress("continuing without mount %d (%s): %v", index, g.Members[index].Name, err)
			g.DropReasons[index] = err.Error()
			g.connections[index].Close()
			delete(g.connections, index)
		}
	}
}

func encodePayload(value any) ([]byte, error) {
	var payload bytes.Buffer
	err := gob.NewEncoder(&payload).Encode(value)
	return payload.Bytes(), err
}

func decodePayload(payload []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(payload)).Decode(value)
}
