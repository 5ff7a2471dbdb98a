package ring

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

// The entries of a member's data directory. See docs/formats/ring.md.
const (
	logDirectory         = "log"
	stateDirectory       = "state"
	incomingDirectory    = "incoming"    // a state that is being written
	receivedDirectory    = "received"    // a complete state that replaces stateDirectory
	checkpointsDirectory = "checkpoints" // states that are being sent
	spoolDirectory       = "spool"       // the entries that follow a state which is being received
	registersDirectory   = "registers"   // see package seal
	supersededFileName   = "superseded"  // exists once a restore or recovery has replaced this ring
	sealFileName         = "seal"
	damagedSuffix        = ".damaged" // the last log or state that was found damaged
)

// dataDirectory is a member's locked data directory.
type dataDirectory struct {
	fs   vfs.FS
	root string
	lock io.Closer
}

func lockDataDirectory(config Config) (*dataDirectory, error) {
	d := &dataDirectory{fs: config.FS, root: config.Directory}
	err := atomicfile.CreateDirectory(d.fs, d.root)
	if err != nil {
		return nil, err
	}
	if d.lock, err = d.fs.Lock(d.getPath("LOCK")); err != nil {
		return nil, errkind.Unavailable.Errorf("another process uses the ring directory %s: %w", d.root, err)
	}
	return d, nil
}

func (d *dataDirectory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.root}, names...)...)
}

// contains reports true unless name certainly does not exist.
func (d *dataDirectory) contains(name string) bool {
	_, err := d.fs.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// sumFileSizes returns the bytes in the subdirectory name. What is missing or unreadable counts as empty.
func (d *dataDirectory) sumFileSizes(name string) (size uint64) {
	fileNames, _ := d.fs.List(d.getPath(name))
	for _, fileName := range fileNames {
		if info, err := d.fs.Stat(d.getPath(name, fileName)); err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

// replace durably moves the subdirectory source to target, which it removes first.
func (d *dataDirectory) replace(source, target string) error {
	if err := d.fs.RemoveAll(d.getPath(target)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(source), d.getPath(target)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fs, d.root)
}

// receiveState lets produce fill incomingDirectory, and then makes that the state which the member opens next.
func (d *dataDirectory) receiveState(produce func() error) error {
	path := d.getPath(incomingDirectory)
	if err := errors.Join(d.fs.RemoveAll(path), d.fs.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(produce(), atomicfile.SyncDirectory(d.fs, path)); err != nil {
		return errors.Join(err, d.fs.RemoveAll(path))
	}
	return d.replace(incomingDirectory, receivedDirectory)
}

// installReceivedState completes receiveState. The state must not be open.
func (d *dataDirectory) installReceivedState() error {
	if !d.contains(receivedDirectory) {
		return nil
	}
	return d.replace(receivedDirectory, stateDirectory)
}

// writeIncomingFile durably writes one file of a checkpoint to incomingDirectory.
func (d *dataDirectory) writeIncomingFile(name string, _ int64, content io.Reader) error {
	if !fs.ValidPath(name) || name == "." || d.fs.PathBase(name) != name {
		return errkind.Invalid.Errorf("%q is not the name of a checkpoint file", name)
	}
	file, err := d.fs.Create(d.getPath(incomingDirectory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Gradual writeback keeps the final sync from stalling the Raft log on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}

// isDamage reports whether err, from opening a log or state, proves that stored bytes are wrong or missing. Any other
// error, such as a full disk, a failed read or a later format version, leaves the data in place.
func isDamage(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return errors.Is(err, errkind.Corrupt) && !errors.Is(err, errkind.Unsupported) && (!isSystemError || errno == syscall.ENOENT)
}
