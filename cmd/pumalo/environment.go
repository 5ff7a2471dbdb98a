package main

import (
	"context"
	"io"
	"time"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/mounttable"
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
	treePaths, mountSocketPath, err := translatePaths(arguments)
	if err != nil {
		return nil, nil, err
	}
	peer, err := client.Dial(ctx, mounttable.ChooseSocket(e.socketPath, mountSocketPath), client.WithTimeout(e.timeout))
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
