package launch

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RunChild runs this program with arguments in a child that has the state that this process inherited, forwards signals
// to it, and returns how it has ended. The child is killed if this process ends first.
func RunChild(arguments []string) (syscall.WaitStatus, error) {
	runtime.LockOSThread() // The child inherits the signal mask of this thread, and is killed at its end.
	state := readProcessState()
	state.ignoredSignals &^= 1 << (unix.SIGCHLD - 1) // The kernel would discard the child's status.
	received := make(chan os.Signal, signalCount)
	for number := range unix.Signal(signalCount + 1) {
		if number > 0 && state.ignoredSignals&(1<<(number-1)) != 0 {
			signal.Ignore(number) // After a fork, the runtime resets each signal that it handles.
		} else if slices.Contains(terminatingSignals, number) && !isIgnored(uintptr(number)) {
			signal.Notify(received, number)
		}
	}
	if err := state.restore(); err != nil {
		return 0, err
	}
	child, err := os.StartProcess("/proc/self/exe", arguments, &os.ProcAttr{
		Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL},
	})
	if err != nil {
		return 0, err
	}
	go func() {
		for number := range received {
			if number != unix.SIGINT && number != unix.SIGQUIT || !isInForeground() { // The terminal sends these to the child too.
				_ = child.Signal(number) // It may have ended.
			}
		}
	}()
	result, err := child.Wait()
	if err != nil {
		return 0, err
	}
	return result.Sys().(syscall.WaitStatus), nil
}

// isInForeground reports whether this process is in the foreground process group of its controlling terminal.
func isInForeground() bool {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(terminal)
	group, err := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP)
	return err == nil && int(group) == unix.Getpgrp()
}

// ExitWithStatus ends this process with the exit code or the signal of status.
func ExitWithStatus(status syscall.WaitStatus) {
	if !status.Signaled() {
		os.Exit(status.ExitStatus())
	}
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // A core file would replace the child's.
	setSignalHandler(status.Signal(), defaultHandler)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, new(unix.Sigset_t), nil)
	_ = unix.Tgkill(unix.Getpid(), unix.Gettid(), status.Signal())
	os.Exit(128 + int(status.Signal())) // The first process of a PID namespace cannot signal itself.
}

// setSignalHandler bypasses the runtime. handler is defaultHandler or ignoreHandler.
func setSignalHandler(number unix.Signal, handler uintptr) {
	action := [4]uint64{} // The first field of struct sigaction is the handler.
	*(*uintptr)(unsafe.Pointer(&action)) = handler
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&action)), 0, signalCount/8, 0, 0)
}
