package main

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/pumalo/pumalo/client"
)

// environment is what every command shares: its streams, the global flags and its connections to peers.
type environment struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	socketPath string        // --socket
	timeout    time.Duration // --timeout; a client applies it to each request
	isJSON     bool          // --json, on commands that call addJSONFlag

	hasStarted bool // the command line was accepted and RunE has been called
	clients    []*client.Client
}

// connect returns a client for a command that has no PATH argument. The working directory selects the mount.
// The client is closed when the command returns.
func (e *environment) connect(ctx context.Context) (*client.Client, error) {
	peer, _, err := e.connectToPaths(ctx, nil)
	return peer, err
}

// connectToPath returns a client and the path from the tree's root for one PATH argument.
func (e *environment) connectToPath(ctx context.Context, argument string) (*client.Client, string, error) {
	peer, treePaths, err := e.connectToPaths(ctx, []string{argument})
	if err != nil {
		return nil, "", err
	}
	return peer, treePaths[0], nil
}

// connectToPaths is connectToPath for several PATH arguments, which must not be in mounts of different peers.
func (e *environment) connectToPaths(ctx context.Context, arguments []string) (*client.Client, []string, error) {
	table, workingDirectory, err := loadMountTable()
	if err != nil {
		return nil, nil, err
	}
	treePaths, mountSocketPath, err := table.TranslatePaths(workingDirectory, arguments)
	if err != nil {
		return nil, nil, err
	}
	socketPath, socketErr := table.ChooseSocket(e.socketPath, mountSocketPath)
	conditions, err := table.FindPathConditions(workingDirectory, arguments)
	if err := cmp.Or(socketErr, err); err != nil {
		return nil, nil, err
	}
	options := []client.Option{client.WithTimeout(e.timeout), client.WithUmask(processUmask)}
	for _, condition := range conditions {
		options = append(options, client.WithPathCondition(condition.Path, condition.InodeNumber))
	}
	peer, err := client.Dial(ctx, socketPath, options...)
	if err != nil {
		return nil, nil, err
	}
	e.clients = append(e.clients, peer)
	return peer, treePaths, nil
}

func (e *environment) closeClients() {
	for _, peer := range e.clients {
		_ = peer.Close() // every request has been answered
	}
}
