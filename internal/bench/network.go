package bench

import (
	"context"
	"crypto/rand"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	addressPollInterval = 200 * time.Millisecond
	tcpSourceCount      = 8
	tcpBufferSize       = 256 << 10
)

// NetworkOptions configure a Network.
type NetworkOptions struct {
	// Address is the HOST:PORT at which the other machines reach this one. Port 0 selects a free port.
	Address string
	// ReportTimeout is how long machine 0 waits for a message that is due.
	ReportTimeout time.Duration
	// ExcludedMachines get only ReportTimeout after the last message of the other machines.
	ExcludedMachines []int
}

// Network connects the machines of a Run by TCP. Unlike Run.WaitForMachines, waiting puts no load on the file system,
// and a machine whose mount hangs still reports. Machine 0 disconnects a machine that is late, and continues without it.
type Network struct {
	NetworkOptions
	run *Run
	// connections holds, by machine index, those of the other machines on machine 0, and elsewhere that of machine 0.
	connections map[int]*connection
	joins       chan *connection
	// addresses holds those of the machines that joined, by machine index.
	addresses map[int]string
	// tcpPayload is random, in case a tunnel compresses.
	tcpPayload [tcpBufferSize]byte
}

// request starts each connection. It asks for ByteCount bytes, or if that is zero, to join the run.
type request struct {
	RunName      string
	MachineIndex int
	ByteCount    int64
}

type connection struct {
	net.Conn
	encoder *gob.Encoder
	decoder *gob.Decoder
	request request
}

func newConnection(ctx context.Context, socket net.Conn) *connection {
	context.AfterFunc(ctx, func() { socket.Close() })
	return &connection{Conn: socket, encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket)}
}

// ConnectMachines returns when every machine has joined, or after joinTimeout. Machine 0 publishes its address in the
// run's directory. The end of ctx closes the Network.
func (r *Run) ConnectMachines(ctx context.Context, options NetworkOptions, joinTimeout time.Duration) (*Network, error) {
	host, port, err := net.SplitHostPort(options.Address)
	if err != nil {
		return nil, err
	}
	listenAddress := options.Address
	if net.ParseIP(host) == nil {
		listenAddress = ":" + port // A machine may resolve its own name to a loopback address.
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	options.Address = net.JoinHostPort(host, port)
	n := &Network{NetworkOptions: options, run: r, connections: map[int]*connection{}, joins: make(chan *connection)}
	rand.Read(n.tcpPayload[:])
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go n.serveConnection(ctx, newConnection(ctx, socket))
		}
	}()
	if r.MachineIndex == 0 {
		err = n.acceptMachines(ctx, joinTimeout)
	} else {
		err = n.joinRun(ctx)
	}
	if err != nil {
		return nil, err
	}
	n.addresses, err = Exchange(n, time.Now(), n.Address, func(addresses map[int]string) map[int]string { return addresses })
	return n, err
}

func (n *Network) acceptMachines(ctx context.Context, timeout time.Duration) error {
	if err := n.run.sendMessage("address", []byte(n.Address)); err != nil {
		return err
	}
	for expired := time.After(timeout); len(n.connections) < n.run.MachineCount-1; {
		select {
		case c := <-n.joins:
			n.connections[c.request.MachineIndex] = c
		case <-expired:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (n *Network) joinRun(ctx context.Context) error {
	address, err := n.run.receiveMessage(ctx, "address", 0, addressPollInterval)
	if err == nil {
		n.connections[0], err = n.sendRequest(ctx, string(address), 0)
	}
	return err
}

func (n *Network) sendRequest(ctx context.Context, address string, byteCount int64) (*connection, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := newConnection(ctx, socket)
	return c, c.encoder.Encode(request{n.run.RunName, n.run.MachineIndex, byteCount})
}

func (n *Network) serveConnection(ctx context.Context, c *connection) {
	err := c.decoder.Decode(&c.request)
	if err != nil || c.request.RunName != n.run.RunName || c.request.MachineIndex >= n.run.MachineCount {
		c.Close()
		return
	}
	if c.request.ByteCount == 0 {
		select {
		case n.joins <- c:
			return
		case <-time.After(n.ReportTimeout): // The run has started without that machine.
		case <-ctx.Done():
		}
	}
	defer c.Close()
	for remaining := c.request.ByteCount; remaining > 0 && err == nil; remaining -= tcpBufferSize {
		_, err = c.Write(n.tcpPayload[:min(remaining, tcpBufferSize)])
	}
}

// Exchange is a barrier. Machine 0 passes the messages, by machine index, to reduce, and every machine returns the
// result. The messages are due at dueTime, or when machine 0 calls if that is later.
func Exchange[Message, Result any](n *Network, dueTime time.Time, message Message, reduce func(map[int]Message) Result) (result Result, err error) {
	if n.run.MachineIndex != 0 {
		if err = n.connections[0].encoder.Encode(message); err == nil {
			err = n.connections[0].decoder.Decode(&result)
		}
		if err != nil {
			err = fmt.Errorf("machine 0 has ended or has continued without machine %d: %w", n.run.MachineIndex, err)
		}
		return result, err
	}
	messages := map[int]Message{0: message}
	var mutex sync.Mutex
	var included, excluded sync.WaitGroup
	// SetDeadline fails only on a closed connection, whose read fails too.
	for machineIndex, c := range n.connections {
		_ = c.SetDeadline(time.Now().Add(max(0, time.Until(dueTime)) + n.ReportTimeout))
		group := &included
		if slices.Contains(n.ExcludedMachines, machineIndex) {
			group = &excluded
		}
		group.Go(func() {
			var received Message
			err := c.decoder.Decode(&received)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				n.run.PrintProgress("continuing without machine %d: %v", machineIndex, err)
				return
			}
			messages[machineIndex] = received
		})
	}
	included.Wait()
	for _, c := range n.connections {
		_ = c.SetDeadline(time.Now().Add(n.ReportTimeout))
	}
	excluded.Wait()
	result = reduce(messages)
	for machineIndex, c := range n.connections {
		_ = c.SetDeadline(time.Now().Add(n.ReportTimeout))
		if _, hasReported := messages[machineIndex]; !hasReported || c.encoder.Encode(result) != nil {
			c.Close()
			delete(n.connections, machineIndex)
		}
	}
	return result, nil
}

// WaitForMachines is Exchange without data.
func (n *Network) WaitForMachines(dueTime time.Time) error {
	_, err := Exchange(n, dueTime, true, func(map[int]bool) bool { return true })
	return err
}

// ReceiveBytes receives byteCount bytes over plain TCP, in equal parts from tcpSourceCount other machines at once. If
// all machines call it, each also sends byteCount bytes. The only machine of a run receives from itself.
func (n *Network) ReceiveBytes(ctx context.Context, byteCount int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	indexes := slices.Sorted(maps.Keys(n.addresses))
	position := slices.Index(indexes, n.run.MachineIndex)
	return RunParallel(ctx, tcpSourceCount, tcpSourceCount, func(index int) error {
		address := n.addresses[indexes[(position+1+index*(len(indexes)-1)/tcpSourceCount)%len(indexes)]]
		remaining := byteCount/tcpSourceCount + 1
		c, err := n.sendRequest(ctx, address, remaining)
		for buffer := make([]byte, tcpBufferSize); remaining > 0 && err == nil; remaining -= tcpBufferSize {
			_, err = io.ReadFull(c, buffer[:min(remaining, tcpBufferSize)])
		}
		if err != nil {
			return fmt.Errorf("receive from %s: %w", address, err)
		}
		return nil
	})
}

// findInterface returns the name of the interface that connects this machine to the others, or "" if that is loopback.
func (n *Network) findInterface() string {
	interfaces, _ := net.Interfaces() // After an error there are no interface counters.
	for _, c := range n.connections {
		for _, candidate := range interfaces {
			addresses, _ := candidate.Addrs()
			for _, address := range addresses {
				if network, isIP := address.(*net.IPNet); isIP && !network.IP.IsLoopback() && network.IP.Equal(c.LocalAddr().(*net.TCPAddr).IP) {
					return candidate.Name
				}
			}
		}
		break
	}
	return ""
}

// BuildReport is Run.BuildReport over the Network. Of ExcludedMachines only the wrong answers count. addMissing is called
// for each other machine that has not reported. Calls that are still in progress may continue to record.
func (n *Network) BuildReport(workload string, addMissing func(*Recorder)) (*Report, error) {
	own := machineResult{&Recorder{}, &History{}}
	own.Recorder.Merge(&n.run.Recorder)
	own.History.Merge(&n.run.History)
	report := own.Recorder.BuildReport(workload, n.run.Options, len(n.run.mounts))
	_, err := Exchange(n, time.Now(), own, func(results map[int]machineResult) bool {
		var recorder Recorder
		var history History
		var missingMachines []int
		for machineIndex := range n.run.MachineCount {
			result, hasReported := results[machineIndex]
			isExcluded := slices.Contains(n.ExcludedMachines, machineIndex)
			if !hasReported {
				if missingMachines = append(missingMachines, machineIndex); !isExcluded {
					recorder.AddFailure(TimedOut, "machine %d did not report", machineIndex)
					addMissing(&recorder)
				}
				continue
			}
			if isExcluded {
				result.Recorder = &Recorder{Failures: result.Recorder.Failures, Examples: result.Recorder.Examples}
				delete(result.Recorder.Failures, CallFailed)
				delete(result.Recorder.Failures, TimedOut)
			}
			recorder.Merge(result.Recorder)
			history.Merge(result.History)
		}
		if len(missingMachines) > 0 {
			// A missing machine may have saved the generations of a file that has no recorded saves.
			history.Observations = slices.DeleteFunc(history.Observations, func(o Observation) bool { return o.Damage == "" && history.Saves[o.Path] == nil })
		}
		history.Check(&recorder, n.run.MaxClockSkew)
		report = recorder.BuildReport(workload, n.run.Options, n.run.GetMountCount())
		report.MissingMachines = missingMachines
		return true
	})
	return report, err
}
