package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/pumalo/pumalo/internal/bench/ringload"
)

type member struct {
	name, clientURL, peerURL string
	process                  *exec.Cmd
}

// cluster implements ringload.System.
type cluster struct {
	program, directory string
	members            []*member
	connections        []*clientv3.Client
	leaderIndex        atomic.Int64 // the member that clients call
}

func (c *cluster) start(ctx context.Context, memberCount int) error {
	urls, err := findFreeURLs(2 * memberCount)
	if err != nil {
		return err
	}
	for i := range memberCount {
		c.members = append(c.members, &member{name: fmt.Sprint("etcd", i+1), clientURL: urls[2*i], peerURL: urls[2*i+1]})
	}
	for i := range c.members {
		if err := c.StartMember(ctx, i); err != nil {
			return err
		}
	}
	if _, err := c.Connect(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = c.WaitUntilHealthy(ctx)
	return err
}

func findFreeURLs(count int) (urls []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close() // stays open so that the ports differ
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return urls, nil
}

func (c *cluster) close() {
	for _, connection := range c.connections {
		_ = connection.Close()
	}
	for i, started := range c.members {
		if started.process != nil && started.process.Process != nil {
			_ = c.KillMember(context.Background(), i)
		}
	}
}

func (c *cluster) Connect() (ringload.Client, error) {
	connected := &client{leaderIndex: &c.leaderIndex}
	for _, target := range c.members {
		connection, err := clientv3.New(clientv3.Config{Endpoints: []string{target.clientURL}, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		connected.connections, c.connections = append(connected.connections, connection), append(c.connections, connection)
	}
	return connected, nil
}

func (c *cluster) WaitUntilHealthy(ctx context.Context) (leaderIndex int, err error) {
	var targetIndex uint64
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		leaderIndex, healthyCount := -1, 0
		for i, target := range c.members {
			statusContext, cancel := context.WithTimeout(ctx, time.Second)
			status, err := c.connections[i].Status(statusContext, target.clientURL)
			if cancel(); err != nil || status.RaftAppliedIndex < targetIndex {
				continue
			}
			if healthyCount++; status.Leader == status.Header.MemberId {
				leaderIndex = i
			}
			if targetIndex == 0 {
				targetIndex = status.RaftIndex
			}
		}
		if leaderIndex >= 0 && healthyCount == len(c.members) {
			c.leaderIndex.Store(int64(leaderIndex))
			for _, connection := range c.connections {
				connection.ActiveConnection().ResetConnectBackoff()
			}
			return leaderIndex, nil
		}
	}
	return 0, fmt.Errorf("wait for the etcd members: %w", ctx.Err())
}

func (c *cluster) GetPID(memberIndex int) int { return c.members[memberIndex].process.Process.Pid }

func (c *cluster) GetDataDirectory(memberIndex int) string {
	return filepath.Join(c.directory, c.members[memberIndex].name)
}

func (c *cluster) KillMember(_ context.Context, memberIndex int) error {
	process := c.members[memberIndex].process
	err := process.Process.Kill()
	_ = process.Wait() // reports the signal
	return err
}

func (c *cluster) StartMember(_ context.Context, memberIndex int) error {
	var peers []string
	for _, peer := range c.members {
		peers = append(peers, peer.name+"="+peer.peerURL)
	}
	started := c.members[memberIndex]
	started.process = exec.Command(c.program, "--name", started.name, "--data-dir", c.GetDataDirectory(memberIndex),
		"--listen-client-urls", started.clientURL, "--advertise-client-urls", started.clientURL,
		"--listen-peer-urls", started.peerURL, "--initial-advertise-peer-urls", started.peerURL,
		"--initial-cluster", strings.Join(peers, ","), "--max-txn-ops", "4096", "--quota-backend-bytes", fmt.Sprint(8<<30))
	return started.process.Start()
}
