package taskview

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/taskview/launch"
	"github.com/pumalo/pumalo/internal/taskview/launcher"
)

// revocationTimeout bounds how long other users' descriptors delay the peer's start. The search then continues.
const revocationTimeout = 5 * time.Second

// startLauncher creates the peer's launcher, and revokes those of 0.2.0.
func (s *Server) startLauncher() {
	logger := s.Mount.Logger
	created, err := launcher.New(s.DataDirectory)
	if err != nil {
		logger.Warn("creating the task launcher failed, so tasks run in user namespaces", "directory", s.DataDirectory, "error", err)
	} else {
		s.launcher = created
		s.background.Go(func() { s.acceptConnections(created.Listener, created.ServeConnection) })
	}
	searched := make(chan struct{})
	go func() {
		defer close(searched)
		if revokedCount := launcher.RevokeOldLaunchers(s.DataDirectory); revokedCount > 0 {
			logger.Info("removed the capability from task launchers of 0.2.0", "count", revokedCount)
		}
	}()
	select {
	case <-searched:
	case <-time.After(revocationTimeout):
	}
}

// offerLauncher returns the caller's second reply. The peer attaches mounts or the caller gets them, but never both,
// because whoever has a detached mount can mount other file systems on it.
func (s *Server) offerLauncher(connection *net.UnixConn, caller *unix.Ucred, request launch.Request,
	mounts launch.Reply,
) (launch.Reply, error) {
	grant := s.launcher.AddGrant(caller, func(namespace launcher.Namespace) error {
		ctx, cancel := s.newRequestContext(request)
		defer cancel()
		return runAttacher(ctx, []*os.File{namespace.File, mounts.Sentinel, mounts.View}, launch.Attachment{
			SocketPath: s.Mount.SocketPath, WritePaths: request.WritePaths,
			UserID: caller.Uid, GroupID: caller.Gid, Groups: namespace.Groups,
		})
	})
	sendReply(connection, launch.Reply{Launcher: s.launcher.File}, nil)
	waitForCaller(connection)
	if isUsed, err := s.launcher.EndGrant(grant); isUsed {
		return launch.Reply{IsAttached: true}, err
	}
	return mounts, nil
}

// runAttacher mounts in a child process, while the caller's next stage starts. A thread of the peer must not call into
// the peer's own mounts: after a kill it would wait for the reply forever.
func runAttacher(ctx context.Context, files []*os.File, attachment launch.Attachment) error {
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Env, command.ExtraFiles = []string{launch.AttacherName}, []string{"GOMAXPROCS=1"}, files
	command.Stdin = bytes.NewReader(attachment.Encode())
	output, err := readOutput(ctx, command)
	if err != nil {
		return errkind.Unavailable.Errorf("mount the view in the task's namespace: %w", err)
	}
	return launch.DecodeAttacherResult(output)
}

// readOutput returns at the end of ctx even if command outlasts its kill. The attacher does while it waits for a user's
// own FUSE file system, which a write path can lead through.
func readOutput(ctx context.Context, command *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	command.Stdout = &output
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case err := <-exited:
		return output.Bytes(), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func getDescriptorPath(file *os.File) string { return launch.GetDescriptorPath(int(file.Fd())) }
