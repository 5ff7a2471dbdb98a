package mount

import (
	"cmp"
	"errors"
	"io"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A thread that drops pages waits, uninterruptibly, for their READ and WRITE requests. If the daemon is killed meanwhile,
// that thread keeps the connection open, so the requests never end and the process never exits. The exit monitor is a
// child process that then aborts the connection. See journal/fault-tests.md.

const (
	exitMonitorName = "fuse-exit-monitor"
	// exitTimeout is how long the threads of an ending daemon may take to exit.
	exitTimeout = 2 * time.Second
)

func init() {
	if len(os.Args) == 2 && os.Args[0] == exitMonitorName {
		if err := monitorParentExit(os.Args[1]); err != nil {
			log.Fatalf("abort the mount of the killed peer at %q: %v", os.Args[1], err)
		}
		os.Exit(0)
	}
}

// startExitMonitor must precede the first call that drops the pages of an open file.
func (fs *fileSystem) startExitMonitor() {
	fs.exitMonitorOnce.Do(func() {
		if os.Geteuid() != 0 {
			return // Only root can abort a connection.
		}
		started := make(chan error)
		go fs.runExitMonitor(started)
		if err := <-started; err != nil {
			fs.Logger.Warn("starting the exit monitor failed", "error", err)
		}
	})
}

// runExitMonitor keeps the child process until the mount ends.
func (fs *fileSystem) runExitMonitor(started chan<- error) {
	runtime.LockOSThread() // Pdeathsig is sent when this thread ends, even if another never does.
	defer runtime.UnlockOSThread()
	monitor := exec.Cmd{Path: "/proc/self/exe", Args: []string{exitMonitorName, fs.SocketPath}, Dir: "/", Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGUSR1, Setpgid: true}}
	input, inputErr := monitor.StdinPipe()
	output, outputErr := monitor.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, monitor.Start()); err != nil {
		started <- err
		return
	}
	_, err := io.ReadAll(output)
	started <- err
	<-fs.Kernel.Done()
	_ = errors.Join(input.Close(), monitor.Wait()) // The monitor logs its own failure.
}

// monitorParentExit closes standard output once it is ready. Its input ends with the last thread of the parent.
func monitorParentExit(socketPath string) error {
	ending, ended := make(chan os.Signal, 1), make(chan error)
	signal.Notify(ending, syscall.SIGUSR1)
	_ = os.Stdout.Close()
	go func() {
		_, err := io.ReadAll(os.Stdin)
		ended <- err
	}()
	go func() {
		<-ending
		time.Sleep(exitTimeout)
		ended <- abortConnection(socketPath)
	}()
	return <-ended
}

func abortConnection(socketPath string) error {
	mounts, err := mountinfo.GetMounts(func(info *mountinfo.Info) (skip, stop bool) {
		return info.FSType != FileSystemType || info.Source != socketPath || !strings.Contains(info.VFSOptions, ",user_id=0,"), false
	})
	if len(mounts) == 0 {
		return err
	}
	// The descriptor keeps the dead mount in place, so that no program writes to the directory below it.
	root, err := unix.Open(mounts[0].Mountpoint, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if err := unix.Unmount(mounts[0].Mountpoint, unix.MNT_FORCE); !errors.Is(err, unix.EBUSY) {
		return err
	}
	return nil
}
