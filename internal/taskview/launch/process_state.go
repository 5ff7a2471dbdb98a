package launch

import (
	"cmp"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queryPersonality makes personality(2) change nothing.
const queryPersonality = 0xffffffff

// processState is what the Go runtime, unshare(1), or the exec of a program with a capability changes in a process.
type processState struct {
	// ignoredSignals and blockedSignals have the bit n-1 for the signal n.
	ignoredSignals, blockedSignals             uint64
	stackLimit, parentDeathSignal, personality uint64
}

// terminatingSignals end a process by default, and the runtime does not need them.
var terminatingSignals = []unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGABRT, unix.SIGUSR1, unix.SIGUSR2, unix.SIGPIPE,
	unix.SIGALRM, unix.SIGTERM, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGVTALRM, unix.SIGIO, unix.SIGPWR}

// parentDeathSignal belongs to the main thread, which runs the initializers.
var parentDeathSignal = func() (number int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&number)), 0)
	return number
}()

// readProcessState returns the state that this process inherited.
func readProcessState() (state processState) {
	var err error
	if state.ignoredSignals, state.blockedSignals, err = readInheritedSignals(); err != nil {
		var mask unix.Sigset_t // What the runtime has left is all that remains.
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, nil, &mask)
		state.blockedSignals = *(*uint64)(unsafe.Pointer(&mask))
	}
	var stackLimit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_STACK, &stackLimit) // It fails only for an invalid address.
	personality, _, _ := unix.RawSyscall(unix.SYS_PERSONALITY, queryPersonality, 0, 0)
	state.stackLimit, state.parentDeathSignal, state.personality = stackLimit.Cur, uint64(parentDeathSignal), uint64(personality)
	return state
}

// restoreSignalActions gives the terminating signals the action that they will have in the command. The runtime's handler discards
// SIGUSR1, SIGALRM and others, and loses a SIGTERM that another thread has received at an exec. signal.Ignore would omit SIGSEGV.
func (s processState) restoreSignalActions() {
	for index := range uintptr(signalCount) {
		if number := unix.Signal(index + 1); s.ignoredSignals&(1<<index) != 0 {
			setSignalHandler(number, ignoreHandler)
		} else if slices.Contains(terminatingSignals, number) && !isIgnored(index+1) {
			setSignalHandler(number, defaultHandler)
		}
	}
}

// isIgnored matters in a stripped program, which knows no ignoredSignals, but in which SIGHUP and SIGINT are still ignored.
func isIgnored(number uintptr) bool {
	var action [4]uint64
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, number, 0, uintptr(unsafe.Pointer(&action)), signalCount/8, 0, 0)
	return *(*uintptr)(unsafe.Pointer(&action)) == ignoreHandler
}

// restore sets the state that an exec by the calling thread passes on, except for the ignored signals.
func (s processState) restore() error {
	var stackLimit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_STACK, &stackLimit)
	stackLimit.Cur = s.stackLimit
	var mask unix.Sigset_t
	*(*uint64)(unsafe.Pointer(&mask)) = s.blockedSignals
	_, _, _ = unix.RawSyscall(unix.SYS_PERSONALITY, uintptr(s.personality), 0, 0) // A seccomp filter may refuse it.
	return cmp.Or(os.NewSyscallError("getrlimit", err),
		os.NewSyscallError("setrlimit", unix.Setrlimit(unix.RLIMIT_STACK, &stackLimit)),
		os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(s.parentDeathSignal), 0, 0, 0)),
		os.NewSyscallError("rt_sigprocmask", unix.PthreadSigmask(unix.SIG_SETMASK, &mask, nil)))
}
