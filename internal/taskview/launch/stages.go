package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Creating a mount namespace needs CAP_SYS_ADMIN. A caller that lacks it executes the peer's launcher, which has it as a
// file capability. Where there is none, or the kernel ignores it, unshare(1) provides a user namespace, in which other
// users' files belong to nobody. Either stage ends with no capability, and with no_new_privs.

const (
	// The stages are named by their first argument.
	launcherStage      = "--run-in-launcher"
	userNamespaceStage = "--run-in-user-namespace"

	// These are the exit codes of every pumalo command, and then those of a shell.
	exitFailure, exitPathNotFound          = 1, 5
	exitNotExecutable, exitCommandNotFound = 126, 127
)

// parentDeathSignal belongs to the main thread, which runs the initializers.
var parentDeathSignal = func() (number int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&number)), 0)
	return number
}()

// execute replaces the process by the command in arguments. It exits if the command cannot be executed. After any other
// error the calling goroutine may be in the new mount namespace.
func (c taskSocket) execute(reply Reply, layout Layout, arguments []string) error {
	runtime.LockOSThread()
	defer runtime.KeepAlive(reply)
	var stackLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_STACK, &stackLimit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	p := plan{Layout: layout, stagingDirectory: reply.StagingDirectory, arguments: arguments, environment: os.Environ(),
		connection: c.descriptor, sentinel: int(reply.Sentinel.Fd()), view: int(reply.View.Fd()), program: int(reply.Launcher.Fd()),
		stackLimit: int(stackLimit.Cur), parentDeathSignal: int(parentDeathSignal)}
	switch {
	case getCapabilities().Effective&(1<<unix.CAP_SYS_ADMIN) != 0:
		if err := p.enterNamespace(); err != nil {
			return err
		}
		return p.executeCommand()
	case p.program >= 0:
		stored, err := p.store()
		if err != nil {
			return err
		}
		// It fails if, for example, the capability is outside of the caller's bounding set.
		_ = syscall.Exec(getDescriptorPath(p.program), []string{"pumalo", launcherStage, strconv.Itoa(stored)}, nil)
		_, _ = unix.Close(stored), reply.Launcher.Close()
	}
	var err error
	if p.program, err = unix.Open("/proc/self/exe", unix.O_PATH, 0); err != nil {
		return os.NewSyscallError("open", err)
	}
	return p.executeInUserNamespace()
}

func (p *plan) executeInUserNamespace() error {
	stored, err := p.store()
	if err != nil {
		return err
	}
	// A process with several threads cannot enter a user namespace itself.
	const unshare = "/usr/bin/unshare"
	arguments := []string{unshare, "--map-current-user", "--keep-caps", getDescriptorPath(p.program), userNamespaceStage, strconv.Itoa(stored)}
	return fmt.Errorf("execute %s: %w", unshare, syscall.Exec(unshare, arguments, nil))
}

// runStage must be safe for any plan, because any user can execute the launcher. It can mount only what the user could
// already reach, in a new namespace that propagates nothing, and for a process that can gain no privilege.
func runStage(stage, planDescriptor string) error {
	descriptor, err := strconv.Atoi(planDescriptor)
	if err != nil {
		return errMalformedPlan
	}
	stored := os.NewFile(uintptr(descriptor), "plan")
	encoded, err := io.ReadAll(stored)
	if err := cmp.Or(err, stored.Close()); err != nil {
		return err
	}
	p, err := decodePlan(encoded)
	if err != nil {
		return err
	}
	// The descriptors must precede the namespace, or one could name a mount in it, and uncover what is below that.
	if err := p.setInherited(false); err != nil {
		return err
	}
	capabilities := getCapabilities()
	if capabilities.Permitted&(1<<unix.CAP_SYS_ADMIN) == 0 && stage == launcherStage {
		return p.executeInUserNamespace()
	}
	capabilities.Effective = capabilities.Permitted & (1 << unix.CAP_SYS_ADMIN)
	if err := cmp.Or(os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)), setCapabilities(capabilities)); err != nil {
		return err
	}
	if err := cmp.Or(p.enterNamespace(), setCapabilities(unix.CapUserData{})); err != nil {
		return err
	}
	return p.executeCommand()
}

// getCapabilities returns the first 32 capabilities of the thread.
func getCapabilities() unix.CapUserData {
	var sets [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) // A failure gives none.
	return sets[0]
}

// setCapabilities sets the first 32 capabilities of the thread, and clears the others.
func setCapabilities(capabilities unix.CapUserData) error {
	sets := [2]unix.CapUserData{capabilities}
	return os.NewSyscallError("capset", unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
}

// executeCommand searches PATH as execvp does, in the view.
func (p *plan) executeCommand() error {
	var stackLimit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_STACK, &stackLimit)
	stackLimit.Cur = uint64(p.stackLimit)
	if err := cmp.Or(err, unix.Setrlimit(unix.RLIMIT_STACK, &stackLimit), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(p.parentDeathSignal), 0, 0, 0)); err != nil {
		return fmt.Errorf("restore the stack limit and the parent-death signal: %w", err)
	}
	var failure error = unix.ENOENT
	for _, path := range p.listCandidates() {
		err := syscall.Exec(path, p.arguments, p.environment)
		if errors.Is(err, unix.ENOEXEC) {
			err = syscall.Exec("/bin/sh", append([]string{"/bin/sh", path}, p.arguments[1:]...), p.environment)
		}
		if errors.Is(err, unix.ENOENT) || path != p.arguments[0] && unix.Access(path, unix.F_OK) != nil {
			continue
		}
		if failure = err; !errors.Is(err, unix.EACCES) {
			break
		}
	}
	exitWithError(fmt.Errorf("execute %q: %w", p.arguments[0], failure), exitNotExecutable, exitCommandNotFound)
	return nil
}

func exitWithError(err error, exitCode, notFoundExitCode int) {
	if fmt.Fprintln(os.Stderr, "pumalo run:", err); errors.Is(err, unix.ENOENT) {
		exitCode = notFoundExitCode
	}
	os.Exit(exitCode)
}

func (p *plan) listCandidates() (paths []string) {
	name, searchPath := p.arguments[0], "/bin:/usr/bin"
	if name == "" || strings.Contains(name, "/") {
		return []string{name}
	}
	for _, variable := range p.environment {
		if value, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			searchPath = value
			break
		}
	}
	for directory := range strings.SplitSeq(searchPath, ":") {
		paths = append(paths, cmp.Or(directory, ".")+"/"+name)
	}
	return paths
}
