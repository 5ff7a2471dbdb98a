package client

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// MountPinned mounts the tree as it was at when (see At), read-only, and returns its commit index. localDirectory must
// be empty and belong to the caller. The mount keeps its versions retained, and lasts until UnmountPinned or until the
// peer is stopped.
func (c *Client) MountPinned(ctx context.Context, localDirectory, when string) (CommitIndex, error) {
	directory, err := resolveLocalPath(localDirectory)
	if err != nil {
		return 0, err
	}
	var response localapipb.MountPinnedResponse
	err = c.callWrite(ctx, localapipb.MountPinnedMethod, &localapipb.MountPinnedRequest{Directory: directory, When: []byte(when)}, &response)
	return CommitIndex(response.CommitIndex), err
}

// UnmountPinned removes the caller's pinned mount at localDirectory. Files that are open stay readable.
func (c *Client) UnmountPinned(ctx context.Context, localDirectory string) error {
	directory, err := resolveLocalPath(localDirectory)
	if pathErr, isPathError := errors.AsType[*fs.PathError](err); isPathError && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOTCONN)) &&
		filepath.Base(pathErr.Path) == filepath.Base(localDirectory) {
		directory = []byte(pathErr.Path) // The root of an expired mount has no attributes. Its ancestors are resolved.
	} else if err != nil {
		return err
	}
	return c.callWrite(ctx, localapipb.UnmountPinnedMethod, &localapipb.UnmountPinnedRequest{Directory: directory}, &localapipb.Empty{})
}

// resolveLocalPath returns an absolute path without symbolic links, which the peer does not follow.
func resolveLocalPath(localPath string) ([]byte, error) {
	resolved, err := filepath.Abs(localPath)
	if err == nil {
		resolved, err = filepath.EvalSymlinks(resolved)
	}
	return []byte(resolved), err
}
