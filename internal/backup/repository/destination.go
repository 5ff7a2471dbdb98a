package repository

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

var (
	errObjectNotFound = errors.New("the object does not exist")
	errObjectExists   = errors.New("the object exists")
)

// objectStore is a directory or a bucket. A missing object gives errObjectNotFound or ENOENT.
type objectStore interface {
	// put fails with errObjectExists if mustBeNew is set and key is in use.
	put(ctx context.Context, key string, data []byte, mustBeNew bool) error
	// openRange returns the bytes from offset on, at most length unless that is negative, and their count.
	openRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error)
	remove(ctx context.Context, key string) error
	list(ctx context.Context, prefix string) ([]objectInfo, error)
	// syncDirectory makes the names below prefix, and prefix itself, durable.
	syncDirectory(prefix string) error
}

// requestTimeout ends a transfer of one object that has stalled.
const requestTimeout = 15 * time.Minute

// destination stores objects, each of which is durable and complete once it has its name.
type destination struct {
	// Name is the absolute path or the URL.
	Name        string
	store       objectStore
	isDirectory bool
}

type objectInfo struct {
	key        string
	size       int64
	modifyTime time.Time
}

// IsDirectory reports whether name is a local path, as opposed to a URL.
func IsDirectory(name string) bool { return !strings.Contains(name, "://") }

func openDestination(ctx context.Context, name string, mayCreate bool) (*destination, error) {
	switch {
	case strings.HasPrefix(name, s3Scheme) && !strings.Contains(name, "?"):
		return openS3(ctx, name)
	case name == "" || !IsDirectory(name) || strings.HasPrefix(name, "s3:"):
		return nil, errkind.Invalid.Errorf("the destination is %q, expected a directory or s3://BUCKET/PREFIX", name)
	}
	directory, err := filepath.Abs(name)
	d := &destination{Name: directory, isDirectory: true}
	if err == nil {
		d.store, err = openDirectoryStore(directory, mayCreate)
	}
	return d, d.describeError("open", "", err)
}

// describeError gives err, which may be nil, its kind and the object's full name.
func (d *destination) describeError(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	name := strings.TrimSuffix(d.Name+"/"+key, "/")
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && d.isDirectory {
		err = errno
	}
	switch {
	case errors.Is(err, context.Canceled):
		return errkind.Canceled.Errorf("%w", context.Canceled)
	case errno == syscall.ENOSPC || errno == syscall.EDQUOT:
		return errkind.NoSpace.Errorf("the destination is full: %s %q: %w", verb, name, err)
	case errors.Is(err, errObjectNotFound) || errno == syscall.ENOENT:
		return errkind.NotFound.Errorf("%q does not exist", name)
	case errors.Is(err, errObjectExists):
		return errkind.Exists.Errorf("%q exists", name)
	case errno == syscall.EIO && verb == "read":
		return errkind.Corrupt.Errorf("read %q: %w", name, err)
	}
	return errkind.Internal.Errorf("%s %q: %w", verb, name, err)
}

// putObject fails with errkind.Exists if mustBeNew is set and key is in use.
func (d *destination) putObject(ctx context.Context, key string, data []byte, mustBeNew bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return d.describeError("write", key, d.store.put(ctx, key, data, mustBeNew))
}

// readObject reads to the end if length is negative. The result is short if the object is.
func (d *destination) readObject(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reader, length, err := d.store.openRange(ctx, key, offset, length)
	if err != nil {
		return nil, d.describeError("read", key, err)
	}
	defer reader.Close()
	if length > maxObjectBytes {
		return nil, errkind.Corrupt.Errorf("%q has %d bytes, expected at most %d", d.Name+"/"+key, length, maxObjectBytes)
	}
	data := make([]byte, length)
	_, err = io.ReadFull(reader, data)
	return data, d.describeError("read", key, err)
}

// deleteObject succeeds if key does not exist.
func (d *destination) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := d.describeError("delete", key, d.store.remove(ctx, key)); errkind.Of(err) != errkind.NotFound {
		return err
	}
	return nil
}

// listObjects returns the objects below prefix, which ends with a slash, in key order.
func (d *destination) listObjects(ctx context.Context, prefix string) ([]objectInfo, error) {
	objects, err := d.store.list(ctx, prefix)
	return objects, d.describeError("list", prefix, err)
}
