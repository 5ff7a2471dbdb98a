package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/node"
)

const (
	// startTimeout limits the start of one node, and the ring's election.
	startTimeout = 2 * time.Minute

	pollInterval     = 20 * time.Millisecond
	maxLogTailLength = 2 << 10
)

var readinessClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Start starts those of nodes that are not running, and returns once all of them are ready. It needs no ring majority.
func (c *Cluster) Start(ctx context.Context, nodes ...*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(maxRingSize, 2*runtime.GOMAXPROCS(0)))
	for _, described := range nodes {
		group.Go(func() error { return c.startNode(ctx, described) })
	}
	err := group.Wait()
	return errors.Join(err, c.saveManifest())
}

func (c *Cluster) startNode(ctx context.Context, described *Node) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var child *os.Process
	exited := make(chan error, 1)
	defer func() {
		if err != nil && child != nil {
			_ = child.Signal(syscall.SIGTERM) // it may have exited
		}
	}()
	for phase := "not started"; ; {
		if errors.Is(ctx.Err(), context.Canceled) {
			return ctx.Err()
		} else if ctx.Err() != nil {
			return errkind.Unavailable.Errorf("%s did not become ready (%s); its log is %s", described.Name, phase, described.LogPath)
		}
		// A process that was just killed still holds its lock, so the lock is checked on every poll.
		pid, err := described.FindPID()
		switch {
		case err != nil:
			return err
		case pid != 0:
			if getProcessState(pid) == statePaused {
				return errkind.Unavailable.Errorf("%s is paused: resume it with `kill -CONT %d`", described.Name, pid)
			}
			var isReady bool
			if phase, isReady = checkReadiness(ctx, described); isReady {
				return nil
			}
		case child == nil:
			if child, err = c.spawnProcess(described, exited); err != nil {
				return fmt.Errorf("start %s: %w", described.Name, err)
			}
		case len(exited) > 0:
			return fmt.Errorf("%s ended during its start (%w); %s ends with:\n%s", described.Name, <-exited, described.LogPath, described.ReadLogTail())
		}
		goroutine.Sleep(ctx, pollInterval)
	}
}

// spawnProcess starts a node in its own session, and sends to exited once it has ended.
func (c *Cluster) spawnProcess(described *Node, exited chan<- error) (*os.Process, error) {
	log, err := os.OpenFile(described.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.Executable, described.Role, "run", "--config", described.ConfigPath)
	command.Dir, command.Stdout, command.Stderr = "/", log, log
	command.Env = slices.Concat(c.getRuntimeLimits(described), os.Environ(), []string{"NOTIFY_SOCKET="}, c.Environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.StopWithParent {
		command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}
	started := make(chan error)
	go func() {
		// Pdeathsig is sent when the starting thread ends, so the thread stays reserved while the child runs.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // ProcessState describes success too
			exited <- errors.New(command.ProcessState.String())
		}
	}()
	err = <-started
	return command.Process, err
}

// getRuntimeLimits gives each of many peers a share of the cores. With a thread and an allocator cache for every core,
// 1,000 peers on 32 cores would take 25,000 of Linux's default 32,768 process IDs (journal/local-cluster.md).
func (c *Cluster) getRuntimeLimits(described *Node) []string {
	const oversubscription, minCoreCount = 16, 1
	sharerCount := len(c.GetPeers())
	if described.Mount != "" {
		sharerCount = len(c.GetMounts())
	}
	if described.config.Peer == nil || sharerCount <= oversubscription {
		return nil
	}
	return []string{fmt.Sprint("GOMAXPROCS=", max(minCoreCount, oversubscription*runtime.GOMAXPROCS(0)/sharerCount))}
}

func checkReadiness(ctx context.Context, described *Node) (phase string, isReady bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+described.MetricsAddress+node.ReadyPath, nil)
	if err != nil {
		return err.Error(), false
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxLogTailLength))
	return strings.TrimSpace(string(body)), response.StatusCode == http.StatusOK
}

// Process states, as letters of /proc/PID/status.
const (
	stateAbsent = 0
	statePaused = 'T'
	stateZombie = 'Z'
)

func getProcessState(pid int) byte {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, state, _ := bytes.Cut(status, []byte("\nState:\t")); len(state) > 0 {
		return state[0]
	}
	return stateAbsent
}

// ReadLogTail returns the last lines of the node's log, or the reason why it cannot be read.
func (n *Node) ReadLogTail() string {
	log, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lineStart := bytes.LastIndexByte(log[:max(len(log)-maxLogTailLength, 0)], '\n') + 1
	return strings.TrimSpace(string(log[lineStart:]))
}
