package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	processes "github.com/pumalo/pumalo/internal/process"
)

// A peer keeps its process ID through a reload. The new program gets the old one and its configuration, and executes those
// again if it cannot start.

// successionVariable is the environment variable that has a succession as JSON.
const successionVariable = "PUMALO_RELOAD"

// succession is what a peer's program passes on to the next one in its process.
type succession struct {
	// Program is the path at which the program is installed.
	Program    string `json:"program"`
	ConfigPath string `json:"config_path"`
	// RequesterDescriptor is the socket of the command that awaits the result, or zero.
	RequesterDescriptor int `json:"requester_descriptor,omitempty"`
	// PreviousDescriptor is the program that has begun the reload, or zero. PreviousConfig is its configuration.
	PreviousDescriptor int    `json:"previous_descriptor,omitempty"`
	PreviousConfig     string `json:"previous_config,omitempty"`
	// Failure is set when the previous program gets the process back.
	Failure string `json:"failure,omitempty"`

	hangups chan os.Signal
	// isReady is closed once the peer has started. Only then may a reload change the other fields.
	isReady chan struct{}
}

// RunPeer is Run for the peer whose configuration is at configPath, which loadConfig loads. SIGHUP and RequestReload replace
// the process's program, and so does ErrRingReplaced.
func RunPeer(ctx context.Context, configPath string, loadConfig func() (*Config, error), logOutput io.Writer) error {
	s, err := loadSuccession(configPath)
	if err != nil {
		return err
	}
	config := new(Config)
	if s.Failure == "" {
		config, err = loadConfig()
	} else {
		err = toml.Unmarshal([]byte(s.PreviousConfig), config)
	}
	if err == nil {
		err = runProcess(ctx, config, s, logOutput)
	}
	switch {
	case ctx.Err() != nil || err == nil:
	case errors.Is(err, ErrRingReplaced):
		slog.Warn("restarting", "error", err)
		s.finishReload(err)
		err = errors.Join(err, s.execute(s.Program))
	case errors.Is(err, errReloading):
		err = s.execute(s.Program)
		fallthrough
	case s.canRollBack():
		s.Failure = err.Error()
		err = errors.Join(err, s.execute(fmt.Sprint("/proc/self/fd/", s.PreviousDescriptor)))
	}
	s.finishReload(errors.Join(errors.New("the peer has stopped"), err))
	return err
}

func loadSuccession(configPath string) (s *succession, err error) {
	s = &succession{hangups: notifyHangups(), isReady: make(chan struct{})}
	if text, isSet := os.LookupEnv(successionVariable); isSet {
		for _, childID := range processes.ListChildren(uint32(os.Getpid())) { // They end with the program that has started them.
			go unix.Wait4(int(childID), nil, 0, nil) //nolint:errcheck // Only their exit matters.
		}
		err = errors.Join(os.Unsetenv(successionVariable), json.Unmarshal([]byte(text), s))
		s.setDescriptorFlags(unix.FD_CLOEXEC)
		return s, err
	}
	if s.ConfigPath, err = filepath.Abs(configPath); err != nil {
		return nil, err
	}
	s.Program, err = findInstalledProgram()
	return s, err
}

// findInstalledProgram prefers the path by which this program was started, because an upgrade may replace a symlink on it.
func findInstalledProgram() (string, error) {
	path, _ := exec.LookPath(os.Args[0]) // No file matches after an error.
	found, foundErr := os.Stat(path)
	if own, err := os.Stat("/proc/self/exe"); err == nil && foundErr == nil && os.SameFile(found, own) {
		return filepath.Abs(path)
	}
	return os.Executable()
}

// canRollBack reports that a reload has started this program, and that it has not become ready.
func (s *succession) canRollBack() bool {
	return s != nil && s.PreviousDescriptor != 0 && s.Failure == ""
}

// prepareReload takes duplicates of what the next program needs. requester may be nil.
func (s *succession) prepareReload(config *Config, requester *net.UnixConn) (err error) {
	text, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	s.PreviousConfig = string(text)
	if s.PreviousDescriptor, err = unix.Open("/proc/self/exe", unix.O_PATH|unix.O_CLOEXEC, 0); err != nil || requester == nil {
		return os.NewSyscallError("open", err)
	}
	raw, err := requester.SyscallConn()
	if err != nil {
		return err
	}
	return errors.Join(raw.Control(func(descriptor uintptr) {
		s.RequesterDescriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}), err)
}

func (s *succession) setDescriptorFlags(flags int) {
	for _, descriptor := range []int{s.RequesterDescriptor, s.PreviousDescriptor} {
		if descriptor > 0 {
			_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, flags) // Its use reports an invalid one.
		}
	}
}

func (s *succession) closeFiles() {
	for _, descriptor := range []*int{&s.RequesterDescriptor, &s.PreviousDescriptor} {
		if *descriptor > 0 {
			_ = unix.Close(*descriptor) // Neither has buffered data.
		}
		*descriptor = 0
	}
	s.PreviousConfig, s.Failure = "", ""
}

// finishReload tells the requester of a reload, if there is one, that the peer is ready or has stopped with stopErr.
func (s *succession) finishReload(stopErr error) {
	err := stopErr
	if s.Failure != "" && stopErr == nil {
		err = fmt.Errorf("%s could not start, so the previous program goes on with its configuration: %s", s.Program, s.Failure)
		slog.Warn("the reload was undone", "error", err)
	}
	if s.RequesterDescriptor > 0 {
		sendReloadReply(os.NewFile(uintptr(s.RequesterDescriptor), "requester"), err)
		s.RequesterDescriptor = 0
	}
	s.closeFiles()
}

// execute returns only after a failure.
func (s *succession) execute(program string) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	signal.Ignore(syscall.SIGHUP) // Its default would end the next program before that handles it.
	s.setDescriptorFlags(0)
	return &os.PathError{Op: "execute", Path: program, Err: syscall.Exec(program, os.Args, append(os.Environ(), successionVariable+"="+string(text)))}
}
