package repository

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	s3Scheme = "s3://"
	// defaultRegion is what servers other than Amazon's accept.
	defaultRegion = "us-east-1"
	// requestTimeout ends a transfer of one object that has stalled.
	requestTimeout = 15 * time.Minute
)

// destination stores objects, each of which is durable and complete once it has its name.
type destination struct {
	// Name is the absolute path or the URL.
	Name        string
	bucket      *blob.Bucket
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
	if _, statErr := os.Stat(directory); err == nil && mayCreate && errors.Is(statErr, fs.ErrNotExist) {
		err = atomicfile.CreateDirectory(vfs.Default, directory)
	}
	d := &destination{Name: directory, isDirectory: true}
	if err == nil {
		d.bucket, err = fileblob.OpenBucket(directory, &fileblob.Options{DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
	}
	return d, d.describeError("open", "", err)
}

func openS3(ctx context.Context, name string) (*destination, error) {
	bucketName, prefix, _ := strings.Cut(strings.TrimPrefix(name, s3Scheme), "/")
	if bucketName == "" {
		return nil, errkind.Invalid.Errorf("the destination %q has no bucket, expected s3://BUCKET/PREFIX", name)
	}
	d := &destination{Name: s3Scheme + path.Join(bucketName, path.Clean("/"+prefix))}
	// Segments are authenticated, and not every server implements the SDK's own checksums.
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion(defaultRegion),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err == nil {
		client := s3.NewFromConfig(settings, func(options *s3.Options) { options.UsePathStyle = options.BaseEndpoint != nil })
		d.bucket, err = s3blob.OpenBucket(ctx, client, bucketName, &s3blob.Options{RequestChecksumCalculation: settings.RequestChecksumCalculation})
	}
	if prefix = strings.TrimPrefix(path.Clean("/"+prefix), "/"); err == nil && prefix != "" {
		d.bucket = blob.PrefixedBucket(d.bucket, prefix+"/")
	}
	return d, d.describeError("open", "", err)
}

// describeError gives err, which may be nil, its kind and the object's full name.
func (d *destination) describeError(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	name, code := strings.TrimSuffix(d.Name+"/"+key, "/"), gcerrors.Code(err)
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && d.isDirectory {
		err = errno
	}
	switch {
	case errors.Is(err, context.Canceled):
		return errkind.Canceled.Errorf("%w", context.Canceled)
	case errno == syscall.ENOSPC || errno == syscall.EDQUOT:
		return errkind.NoSpace.Errorf("the destination is full: %s %q: %w", verb, name, err)
	case code == gcerrors.NotFound || errno == syscall.ENOENT:
		return errkind.NotFound.Errorf("%q does not exist", name)
	case code == gcerrors.FailedPrecondition:
		return errkind.Exists.Errorf("%q exists", name)
	case errno == syscall.EIO && verb == "read":
		return errkind.Corrupt.Errorf("read %q: %w", name, err)
	}
	return errkind.Internal.Errorf("%s %q: %w", verb, name, err)
}

// putObject fails with errkind.Exists if mustBeNew is set and key is in use.
func (d *destination) putObject(ctx context.Context, key string, data []byte, mustBeNew bool) (err error) {
	defer func() { err = d.describeError("write", key, err) }()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var file *os.File // fileblob syncs nothing
	writer, err := d.bucket.NewWriter(ctx, key, &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: mustBeNew,
		BeforeWrite: func(convert func(any) bool) error {
			convert(&file)
			return nil
		}})
	if err != nil {
		return err
	}
	if _, err = writer.Write(data); err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		cancel() // Close then discards the object.
	}
	if err = cmp.Or(err, writer.Close()); err != nil {
		return err
	}
	return d.syncDirectory(path.Dir(key))
}

// syncDirectory makes the names below prefix, and prefix itself, durable.
func (d *destination) syncDirectory(prefix string) error {
	if !d.isDirectory {
		return nil
	}
	if err := atomicfile.SyncDirectory(vfs.Default, filepath.Join(d.Name, prefix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(vfs.Default, d.Name)
}

// readObject reads to the end if length is negative. The result is short if the object is.
func (d *destination) readObject(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reader, err := d.bucket.NewRangeReader(ctx, key, offset, length, nil)
	if err != nil {
		return nil, d.describeError("read", key, err)
	}
	defer reader.Close()
	if remaining := max(reader.Size()-offset, 0); length < 0 || length > remaining {
		length = remaining
	}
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
	if err := d.bucket.Delete(ctx, key); gcerrors.Code(err) != gcerrors.NotFound {
		return d.describeError("delete", key, err)
	}
	return nil
}

// listObjects returns the objects below prefix, which ends with a slash, in key order.
func (d *destination) listObjects(ctx context.Context, prefix string) (objects []objectInfo, err error) {
	if d.isDirectory {
		objects, err = d.listDirectory(prefix)
		return objects, d.describeError("list", prefix, err)
	}
	for iterator := d.bucket.List(&blob.ListOptions{Prefix: prefix}); ; {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		object, err := iterator.Next(pageContext)
		if cancel(); errors.Is(err, io.EOF) {
			return objects, nil
		} else if err != nil {
			return nil, d.describeError("list", prefix, err)
		}
		objects = append(objects, objectInfo{object.Key, object.Size, object.ModTime})
	}
}

// listDirectory replaces fileblob's listing, which reports an unreadable directory as empty and fails if a file is renamed meanwhile.
func (d *destination) listDirectory(prefix string) (objects []objectInfo, err error) {
	entries, err := os.ReadDir(filepath.Join(d.Name, prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			objects = append(objects, objectInfo{prefix + entry.Name(), info.Size(), info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, err
}
