package launch

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// Recording is a peer's measurement of the tasks that descend from this process.
type Recording struct {
	// MountPoint shows the root of the tree, from which the paths of the report start.
	MountPoint string
	connection taskSocket
	timeout    time.Duration
}

// StartRecording asks the peer that Run would use for options.
func StartRecording(options Options) (*Recording, error) {
	table, err := mounttable.Load()
	if err != nil {
		return nil, err
	}
	workingDirectory, _ := unix.Getwd() // It is empty if the directory was removed.
	layout, socketPath, _, err := findPeer(table, workingDirectory, options)
	if err != nil {
		return nil, err
	}
	connection, err := requestRecording(socketPath, options.Timeout)
	if errors.Is(err, ErrNoPeer) || errors.Is(err, errConnectionLost) {
		waitThroughPause(socketPath, options.Timeout)
		connection, err = requestRecording(socketPath, options.Timeout)
	}
	if err != nil {
		return nil, err
	}
	return &Recording{MountPoint: layout.MountPoint, connection: connection, timeout: options.Timeout}, nil
}

func requestRecording(socketPath string, timeout time.Duration) (taskSocket, error) {
	connection, err := connect(socketPath)
	if err != nil {
		return connection, errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath+SocketSuffix, err)
	}
	if _, err = connection.exchangeMessages([]byte(StatisticsMessage), timeout); errors.Is(err, errkind.Invalid) {
		err = errkind.Invalid.Errorf("the peer at %q runs a release without --stats; reload or restart it with this release", socketPath)
	}
	if err != nil {
		return connection, errors.Join(err, unix.Close(connection.descriptor))
	}
	return connection, nil
}

// Finish ends the recording, and returns the JSON of a taskstats.Report.
func (r *Recording) Finish() ([]byte, error) {
	defer unix.Close(r.connection.descriptor)
	reply, err := r.connection.exchangeMessages([]byte(finishMessage), r.timeout)
	if errors.Is(err, errConnectionLost) {
		err = errkind.Unavailable.Errorf("the peer was stopped or reloaded during the task")
	}
	return reply.Report, err
}
