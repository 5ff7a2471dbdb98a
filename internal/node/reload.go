package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/keeper/presence"
	"github.com/pumalo/pumalo/internal/namespace"
)

// A reload first lets the installed program check the configuration. It then brings the mounts to rest, and executes that
// program in this process (succession.go), which resumes them as it would after a crash. See docs/formats/keeper.md.

const (
	reloadSocketSuffix = ".reload"
	// reloadSucceeded is the reply on that socket. Any other is the text of an error.
	reloadSucceeded = "ok"
	// CheckReloadCommand is the subcommand of `pumalo peer` that prints a ReloadCheck. It takes --config.
	CheckReloadCommand = "check-reload"

	checkTimeout = 30 * time.Second
	// handoverRetryInterval doubles up to maxHandoverRetryInterval.
	handoverRetryInterval, maxHandoverRetryInterval = 20 * time.Millisecond, 2 * time.Second
)

// errReloading ends Run, which then executes the installed program.
var errReloading = errors.New("the peer is reloading")

// ReloadCheck is what must be equal before and after a reload.
type ReloadCheck struct {
	JournalVersion  int    `json:"journal_version"`
	ProtocolVersion int    `json:"protocol_version"`
	Name            string `json:"name"`
	Socket          string `json:"socket"`
	Mount           string `json:"mount"`
	DataDirectory   string `json:"data_directory"`
}

// CheckReload fails if this program could not start with config, as far as that shows beside a running peer.
func CheckReload(config *Config) (ReloadCheck, error) {
	credentials, err := loadCredentials(config)
	if err != nil {
		return ReloadCheck{}, err
	}
	return newReloadCheck(config, credentials.Name), nil
}

func newReloadCheck(config *Config, name string) ReloadCheck {
	return ReloadCheck{journal.FormatVersion, keeper.ProtocolVersion, name, config.Peer.Socket, config.Peer.Mount, config.DataDirectory}
}

// RequestReload reloads the peer at socketPath, and returns once that serves again.
func RequestReload(ctx context.Context, socketPath string) error {
	var connection net.Conn
	err := keeper.WithShortAddress(socketPath+reloadSocketSuffix, func(address string) (err error) {
		connection, err = net.Dial("unix", address)
		return err
	})
	switch {
	case errors.Is(err, os.ErrPermission):
		return errkind.AccessDenied.Errorf("only root and the peer's own user may reload the peer at %q", socketPath)
	case err != nil && presence.IsExpectingPeer(socketPath):
		return errkind.Unavailable.Errorf("the peer at %q is already reloading, or its mounts await its start after a crash", socketPath)
	case err != nil:
		return errkind.Unavailable.Errorf("no peer that can reload is running at %q; start or restart it: %w", socketPath, errors.Unwrap(err))
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	switch reply, _ := io.ReadAll(connection); { // A missing reply stands for any error.
	case string(reply) == reloadSucceeded:
		return nil
	case len(reply) > 0:
		return errors.New(string(reply))
	}
	return cmp.Or(ctx.Err(), errkind.Unavailable.Errorf("the peer's process ended before it had answered; its log has the cause"))
}

// serveReloads handles one request after another, from the socket and from SIGHUP.
func (p *peer) serveReloads() error {
	var listener *net.UnixListener
	path := p.config.Peer.Socket + reloadSocketSuffix
	if err := keeper.WithShortAddress(path, func(address string) (err error) {
		_ = os.Remove(address) // Listen reports a file that is still there.
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: address}); err == nil {
			listener.SetUnlinkOnClose(false)
			err = os.Chmod(address, 0o600)
		}
		return err
	}); err != nil {
		return err
	}
	requests := make(chan *net.UnixConn)
	p.startTask(func(ctx context.Context) {
		select {
		case <-p.succession.isReady:
		case <-ctx.Done():
		}
		for ctx.Err() == nil && p.lifetime.Err() == nil {
			select {
			case connection := <-requests:
				p.reload(connection)
			case <-p.succession.hangups:
				p.reload(nil)
			case <-ctx.Done():
			}
		}
	})
	go func() {
		for connection, err := listener.AcceptUnix(); err == nil; connection, err = listener.AcceptUnix() {
			if keeper.CheckSameUser(connection) != nil {
				_ = connection.Close() // It has connected before the chmod.
				continue
			}
			select {
			case requests <- connection:
			case <-p.lifetime.Done():
				sendReloadReply(connection, errors.New("the peer is already reloading or stopping"))
			}
		}
	}()
	p.addCleanup(func() error { return errors.Join(listener.Close(), os.RemoveAll(path)) })
	return nil
}

func sendReloadReply(requester io.WriteCloser, err error) {
	reply := reloadSucceeded
	if err != nil {
		reply = err.Error()
	}
	_, _ = io.WriteString(requester, reply) // The requester may be gone.
	_ = requester.Close()
}

// reload ends Run, or reports why the peer goes on. requester is nil for a signal.
func (p *peer) reload(requester *net.UnixConn) {
	p.logger.Info("reloading", "program", p.succession.Program)
	err := p.checkInstalledProgram()
	if err == nil {
		err = p.succession.prepareReload(p.config, requester)
	}
	if err == nil {
		err = p.handOverMounts(p.lifetime)
	}
	if err == nil {
		if err := p.blocks.SaveLocations(); err != nil {
			p.logger.Warn("cannot save the bucket locations, so the next process looks them up", "error", err)
		}
		p.abort(errReloading)
		return
	}
	p.succession.closeFiles()
	p.logger.Warn("the reload was refused", "error", err)
	if requester != nil {
		sendReloadReply(requester, fmt.Errorf("the peer was not reloaded, and goes on as before: %w", err))
	}
}

func (p *peer) checkInstalledProgram() error {
	ctx, cancel := context.WithTimeout(p.lifetime, checkTimeout)
	defer cancel()
	program := p.succession.Program
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, program, "peer", CheckReloadCommand, "--config", p.succession.ConfigPath)
	command.Stderr, command.WaitDelay = &diagnostics, time.Second
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s cannot start with %s (%w): %s", program, p.succession.ConfigPath, err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	var next ReloadCheck
	if err := json.Unmarshal(output, &next); err != nil {
		return fmt.Errorf("%s does not support reloads; restart the peer instead: %w", program, err)
	}
	if current := newReloadCheck(p.config, p.credentials.Name); next != current {
		return fmt.Errorf("only a restart can change %+v to %+v", current, next)
	}
	return nil
}

// handOverMounts leaves every request to the next process. After an error the mounts are served as before.
func (p *process) handOverMounts(ctx context.Context) error {
	if p.keeper == nil {
		return nil
	}
	timeout := p.getTimeout()
	deadline := time.Now().Add(timeout)
	for interval := handoverRetryInterval; ; interval = min(2*interval, maxHandoverRetryInterval) {
		err := p.keeper.CheckResumable()
		if err == nil && p.mounted != nil {
			resumeStarts := p.taskServer.PauseStarts(ctx)
			if err = p.mounted.HandOver(ctx); err != nil {
				resumeStarts()
			}
		}
		if err == nil {
			p.keeper.Freeze()
			p.isHandedOver.Store(true)
			return nil
		}
		if time.Until(deadline) < interval || !goroutine.Sleep(ctx, interval) {
			return fmt.Errorf("the mount has not come to rest within %s: %w", timeout, err)
		}
	}
}

func (p *process) getTimeout() time.Duration {
	return cmp.Or(time.Duration(p.config.Peer.Timeout), namespace.DefaultTimeout)
}

// addFinalCleanup is addCleanup for a step that gives up something which the next process of a reload goes on with.
func (p *process) addFinalCleanup(cleanup func() error) {
	p.addCleanup(func() error {
		if p.isHandedOver.Load() {
			return nil
		}
		return cleanup()
	})
}

// notifyHangups takes SIGHUP from whoever has been notified of it.
func notifyHangups() chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Ignore(syscall.SIGHUP)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}
