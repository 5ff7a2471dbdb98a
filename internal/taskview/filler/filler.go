// Package filler fills the kernel's caches of a view ahead of its task. Only a lookup creates an entry, so a child
// process makes the task's calls, on several threads. The peer cannot: if it were killed while one of its threads
// waited for its own reply, it would never exit.
//
// The child runs as root, which reveals nothing: the kernel checks a user's permissions on every cached entry, and the
// view lets it cache none to which a user has lost access.
package filler

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/profile"
)

// Process is the child, which starts on its first use and ends with its parent. The zero value is ready.
type Process struct {
	mu        sync.Mutex
	socket    *os.File // nil while no child runs
	processID atomic.Uint32
}

// GetProcessID returns the ID of the child, or zero.
func (p *Process) GetProcessID() uint32 { return p.processID.Load() }

// Start starts the child unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.startLocked()
}

func (p *Process) startLocked() error {
	if p.socket != nil {
		return nil
	}
	own, other, err := openSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	defer other.Close()
	child := &exec.Cmd{Path: "/proc/self/exe", Args: []string{childName}, Dir: "/", Stdin: other, Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	if err := child.Start(); err != nil {
		return errors.Join(err, own.Close())
	}
	p.socket = own
	p.processID.Store(uint32(child.Process.Pid))
	go func() {
		_ = child.Wait() // The next use starts another.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.processID.Store(0)
		_, p.socket = own.Close(), nil
	}()
	return nil
}

func openSocketPair(kind int) (own, other *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(ends[0]), childName), os.NewFile(uintptr(ends[1]), childName), nil
}

// Fill looks up accesses below root and reads their ranges. It returns when the child has finished or ended.
func (p *Process) Fill(root *os.File, accesses []profile.Access) error {
	own, other, err := openSocketPair(unix.SOCK_STREAM)
	if err != nil {
		return err
	}
	defer own.Close()
	if err := cmp.Or(p.sendDescriptors(root, other), other.Close()); err != nil {
		return err
	}
	if _, err = own.Write(encodeAccesses(accesses)); err == nil {
		err = unix.Shutdown(int(own.Fd()), unix.SHUT_WR)
	}
	_, readErr := io.ReadAll(own)
	return cmp.Or(err, readErr)
}

func (p *Process) sendDescriptors(root, stream *os.File) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	raw, err := root.SyscallConn()
	if err := cmp.Or(err, p.startLocked()); err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.Sendmsg(int(p.socket.Fd()), []byte{0}, unix.UnixRights(int(descriptor), int(stream.Fd())), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
	return cmp.Or(controlErr, err)
}
