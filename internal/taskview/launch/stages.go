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
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// Creating a mount namespace needs CAP_SYS_ADMIN. A caller that lacks it executes the peer's launcher, which creates one
// for the peer to mount in, and then executes this program again. Where there is no launcher, or it has no effect, unshare(1)
// provides a user namespace, in which other users' files belong to nobody. The command then has no capability, and no_new_privs.
// No code of this package runs with a capability that the launcher has given.

const (
	// The stages are named by their first argument.
	afterLauncherStage = "--run-after-launcher"
	userNamespaceStage = "--run-in-user-namespace"

	// These are the exit codes of every pumalo command, and then those of a shell.
	exitFailure, exitUnavailable, exitPathNotFound = 1, 4, 5
	exitNotExecutable, exitCommandNotFound         = 126, 127
)

// execute replaces the process by the command. It exits if the command cannot be executed. After any other error the
// calling goroutine may be in the new mount namespace.
func (p *plan) execute(reply Reply) error {
	defer runtime.KeepAlive(reply)
	p.stagingDirectory, p.sentinel, p.view = reply.StagingDirectory, int(reply.Sentinel.Fd()), int(reply.View.Fd())
	switch {
	case reply.IsAttached:
		return p.executeCommand()
	case reply.Launcher != nil:
		// It fails if, for example, the peer's data directory is mounted noexec.
		_ = p.executeStage(afterLauncherStage, GetDescriptorPath(int(reply.Launcher.Fd())))
		return p.finishLaunch()
	case canCreateNamespace():
		if err := p.enterNamespace(); err != nil {
			return err
		}
		return p.executeCommand()
	}
	// A process with several threads cannot enter a user namespace itself.
	return p.executeStage(userNamespaceStage, "/usr/bin/unshare", "--map-current-user", "--keep-caps")
}

// finishLaunch waits for the peer to mount the view. If the launcher had no effect, the reply has the mounts instead.
func (p *plan) finishLaunch() error {
	reply, err := taskSocket{p.connection}.exchangeMessages([]byte(finishMessage), time.Duration(p.timeout))
	if err != nil {
		return err
	}
	return p.execute(reply)
}

// executeStage executes wrapper, which executes a stage of this program.
func (p *plan) executeStage(stage string, wrapper ...string) (err error) {
	if p.program < 0 {
		if p.program, err = unix.Open("/proc/self/exe", unix.O_PATH, 0); err != nil {
			return os.NewSyscallError("open", err)
		}
	}
	stored, err := p.store()
	if err != nil {
		return err
	}
	err = syscall.Exec(wrapper[0], append(wrapper, GetDescriptorPath(p.program), stage, strconv.Itoa(stored)), nil)
	return errors.Join(fmt.Errorf("execute %s: %w", wrapper[0], err), unix.Close(stored), p.setInherited(false))
}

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
	p.restoreSignalActions()
	if err := p.setInherited(false); err != nil {
		return err
	}
	if stage == afterLauncherStage {
		return p.finishLaunch()
	}
	var noCapabilities [2]unix.CapUserData
	err = cmp.Or(os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)), p.enterNamespace(),
		os.NewSyscallError("capset", unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0])))
	if err != nil {
		return err
	}
	return p.executeCommand()
}

func canCreateNamespace() bool {
	var sets [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) // A failure gives none.
	return sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0
}

// isLauncherUseful is false under no_new_privs, where the kernel ignores the launcher's capability.
func isLauncherUseful() bool {
	noNewPrivileges, _ := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0)
	return noNewPrivileges == 0 && !canCreateNamespace()
}

// executeCommand restores the caller's process state, and calls searchAndExecute.
func (p *plan) executeCommand() error {
	if p.WorkingDirectory != "" {
		if err := unix.Chdir(p.WorkingDirectory); err != nil {
			return fmt.Errorf("enter the working directory %q in the pinned tree: %w", p.WorkingDirectory, err)
		}
		if entered, err := mounttable.ReadInodeNumber(""); p.workingInodeNumber != 0 && (entered^p.workingInodeNumber)%(1<<mounttable.ViewNumberShift) != 0 {
			return cmp.Or(err, errWorkingDirectoryMoved)
		}
	}
	if err := p.restore(); err != nil {
		return fmt.Errorf("restore the state of the process: %w", err)
	}
	return p.searchAndExecute()
}

// searchAndExecute searches PATH as execvp does, in the view.
func (p *plan) searchAndExecute() error {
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
	if fmt.Fprintln(os.Stderr, "pumalo run:", err); errors.Is(err, unix.ENOENT) || errors.Is(err, errkind.NotFound) {
		exitCode = notFoundExitCode
	} else if errors.Is(err, errkind.Unavailable) {
		exitCode = exitUnavailable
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
