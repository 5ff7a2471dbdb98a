package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const (
	extractConcurrency = 16
	// maxRunLength is the number of small files of one directory that one goroutine writes. Creating a file takes the
	// directory's lock, so goroutines gain most in different directories.
	maxRunLength = 64
	// incompleteMode is the mode of a directory until it is finished. The sticky bit has no effect on a private
	// directory, so a resumed export takes it as a mark. Directories that existed before keep their other attributes.
	incompleteMode   = unix.S_ISVTX | 0o700
	absentDescriptor = -1
)

// Extractor writes the events of an export to a local directory. It follows no symlink below the top. The callbacks
// are called concurrently.
type Extractor struct {
	Directory string
	// Overwrites replaces a local file that differs, instead of reporting it as a problem.
	Overwrites bool
	// IsDryRun makes the same comparisons and calls, and changes nothing.
	IsDryRun bool
	// ListsMissing prepares DeleteMissing.
	ListsMissing bool
	// ReadExtent passes the bytes of part of a version to consume, in order.
	ReadExtent func(ctx context.Context, version []byte, extent *localapipb.Extent, consume func([]byte) error) error
	// ListPastNames, which may be nil, returns the names that the directory at relativePath had at an earlier commit.
	ListPastNames func(ctx context.Context, relativePath string, index id.CommitIndex) (map[string]bool, error)
	// OnFile is called for everything but a directory, once it is in place.
	OnFile func(event *localapipb.StreamEvent, wasUnchanged bool)
	// OnProblem is called for an entry that is left out.
	OnProblem func(relativePath string, err error)
	// OnDroppedXattrs is called for an entry whose extended attributes the local file system does not support.
	OnDroppedXattrs func()

	// HasUnreadableEntries is set by Run if the export lacks an entry that the caller may not read.
	HasUnreadableEntries bool

	startTime    time.Time
	mu           sync.Mutex
	missingPaths []string // guarded by mu

	writers errgroup.Group
	// fail ends the export. It is called before a directory is released, so an unfinished one gets no attributes.
	fail context.CancelCauseFunc
	// openDirectories is indexed by depth. It has nil for a directory that is left out.
	openDirectories []*localDirectory
	run             []pendingFile // of the last open directory
	linkSources     map[string]*linkSource
}

// localDirectory gets its attributes when its last user releases it, because creating entries changes its
// modification time and needs write permission.
type localDirectory struct {
	descriptor int // absentDescriptor in a dry run that would create the directory
	event      *localapipb.StreamEvent
	parent     *localDirectory
	isCreated  bool // by this export, or by one that was interrupted
	// mergedPermissions, if not nil, are those that a directory which existed before is changed to.
	mergedPermissions *localapipb.Permissions
	// takesSourceACLs is set if the ACLs of its source follow mergedPermissions.
	takesSourceACLs bool
	userCount       atomic.Int32
	// hasProblems is set if an entry in or below the directory is left out.
	hasProblems atomic.Bool

	// olderNames are those that the directory had before this export. keptNames are the ones that it leaves as they are.
	olderNames map[string]bool
	// exportedNames are those of olderNames that this export has, and earlierRecord is the record that preceded it.
	exportedNames map[string]bool
	earlierRecord *localapipb.FetchRecord
	// foldedAliases has, by foldName, the exported names that resolve to an entry which is listed under another spelling.
	foldedAliases map[string]bool
	// nameFilter has all names of this export.
	nameFilter localapipb.NameFilter
	mu         sync.Mutex
	keptNames  []string
}

// addProblem notes that the entry name was left out.
func (d *localDirectory) addProblem(name string) {
	if d.markProblem(); d.olderNames[name] {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.keptNames = append(d.keptNames, name)
	}
}

// markProblem accepts a nil directory.
func (d *localDirectory) markProblem() {
	for ; d != nil; d = d.parent {
		d.hasProblems.Store(true)
	}
}

// addExportedName accepts a nil directory. Only the goroutine that reads the events calls it.
func (d *localDirectory) addExportedName(name string) {
	if d == nil {
		return
	}
	if d.nameFilter.AddName(name); d.olderNames[name] {
		d.exportedNames[name] = true
	} else if len(d.olderNames) > 0 && unix.Fstatat(d.descriptor, name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil {
		d.foldedAliases[foldName(name)] = true
	}
}

func (d *localDirectory) readOlderNames(readNames func(directory string) ([]string, error)) error {
	names, err := readNames(getDescriptorPath(d.descriptor))
	d.olderNames, d.exportedNames, d.foldedAliases = make(map[string]bool, len(names)), map[string]bool{}, map[string]bool{}
	for _, name := range names {
		d.olderNames[name] = true
	}
	return err
}

// beginFetch precedes the first file, so that the record also holds for an export that is killed.
func (d *localDirectory) beginFetch(isEmpty bool) error {
	if !isEmpty {
		if err := d.readOlderNames(RemoveAbandonedFiles); err != nil {
			return err
		}
	}
	if d.event.Base == nil { // from a peer of an earlier release
		return nil
	}
	return updateFetchRecord(getDescriptorPath(d.descriptor), d.event.Base.ClusterId, startAnywhere, func(record *localapipb.FetchRecord) {
		d.earlierRecord, record.ExportUnixNano = proto.CloneOf(record), time.Now().UnixNano()
		record.AddUser(uint32(os.Geteuid()), uint32(os.Getegid()))
		record.BeginFetch(d.event.Base, len(d.olderNames) > 0)
	})
}

// finishFetch follows the last file of a complete directory.
func (x *Extractor) finishFetch(ctx context.Context, d *localDirectory) error {
	if d.earlierRecord == nil {
		return nil
	}
	deletedNames := x.findDeletedNames(ctx, d)
	directoryBase, err := d.newDirectoryBase()
	if err != nil {
		return err
	}
	return updateFetchRecord(getDescriptorPath(d.descriptor), d.event.Base.ClusterId, startAnywhere, func(record *localapipb.FetchRecord) {
		record.FinishFetch(d.event.Base, d.keptNames)
		record.SetDeletedNames(deletedNames)
		record.SetDirectory(directoryBase)
		record.ExportedNames = d.nameFilter[:]
		if record.OnlyFetchedUnixNano = 0; len(d.exportedNames)+len(deletedNames) == len(d.olderNames) {
			record.OnlyFetchedUnixNano = time.Now().UnixNano()
		}
	})
}

// findDeletedNames returns the local names that were fetched earlier, and that this export lacks. Their bases are about to be replaced.
func (x *Extractor) findDeletedNames(ctx context.Context, d *localDirectory) (deletedNames []string) {
	record, whole := d.earlierRecord, d.earlierRecord.FindBase(d.event.Base)
	listFetchedNames := sync.OnceValues(func() (map[string]bool, error) {
		if whole.GetCommitIndex() == 0 || whole.IsSaved || x.ListPastNames == nil {
			return nil, nil
		}
		return x.ListPastNames(ctx, string(d.event.Path), id.CommitIndex(whole.CommitIndex))
	})
	wasFetched := func(name string) bool {
		if base := record.FindBase(d.event.Base.WithName(name)); record.HasDeletedName(name) || base.GetNameHash() != 0 && !base.IsSaved {
			return true
		}
		// After another error, a publish still looks the name up in the trees of the earlier exports.
		fetchedNames, err := listFetchedNames()
		if !errors.Is(err, errkind.Expired) && !errors.Is(err, errkind.NotFound) { // A renamed directory had another path.
			return fetchedNames[name]
		}
		// `cp -a` and chmod advance the change time of a fetched file. Only the name tells it from an older file that was moved in.
		var status unix.Stat_t
		return unix.Fstatat(d.descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT != unix.S_IFDIR &&
			record.OnlyFetchedUnixNano != 0 && min(status.Mtim.Nano(), status.Ctim.Nano()) <= record.OnlyFetchedUnixNano && record.MayHaveExported(name)
	}
	for name := range d.olderNames {
		if !d.exportedNames[name] && wasFetched(name) {
			deletedNames = append(deletedNames, name)
		}
	}
	return deletedNames
}

// linkSource is the first name of a file with several. isPresent is set before done is closed.
type linkSource struct {
	done      chan struct{}
	isPresent bool
	// isPlanned is set if a dry run would have written the file.
	isPlanned bool
}

type pendingFile struct {
	*localapipb.StreamEvent
	link *linkSource
}

// Run writes the events that readEvents passes to visit, and returns once all are written.
func (x *Extractor) Run(ctx context.Context, readEvents func(ctx context.Context, visit func(*localapipb.StreamEvent) error) error) error {
	ctx, x.fail = context.WithCancelCause(ctx)
	defer x.fail(nil)
	x.writers.SetLimit(extractConcurrency)
	x.linkSources, x.startTime = map[string]*linkSource{}, time.Now()
	if err := readEvents(ctx, func(event *localapipb.StreamEvent) error { return x.addEvent(ctx, event) }); err != nil {
		x.fail(err)
	}
	x.leaveDirectories(ctx, 0)
	_ = x.writers.Wait() // they report through fail
	return context.Cause(ctx)
}

func (x *Extractor) addEvent(ctx context.Context, event *localapipb.StreamEvent) error {
	if event.IsUnreadable {
		if depth := bytes.Count(event.Path, []byte("/")); depth < len(x.openDirectories) && x.openDirectories[depth] != nil {
			x.openDirectories[depth].addExportedName(path.Base(string(event.Path)))
			x.openDirectories[depth].addProblem(path.Base(string(event.Path)))
		}
		x.HasUnreadableEntries = true
		x.OnProblem(string(event.Path), errkind.AccessDenied)
		return nil
	}
	if err := x.checkEvent(event); err != nil {
		return err
	}
	entry, depth := event.Entry, int(event.Entry.Depth)
	isDirectory := getType(entry) == unix.S_IFDIR
	if isDirectory || depth != len(x.openDirectories) {
		x.leaveDirectories(ctx, depth)
	}
	if depth > 0 {
		x.openDirectories[depth-1].addExportedName(string(entry.Name))
	}
	switch {
	case depth == 0:
		return x.enterTop(event)
	case isDirectory:
		var directory *localDirectory
		if parent := x.openDirectories[depth-1]; parent != nil {
			var err error
			if directory, err = x.openDirectory(parent, string(entry.Name), event); err != nil {
				parent.markProblem()
			}
			x.reportError(event, err)
		}
		x.openDirectories = append(x.openDirectories, directory)
	case x.openDirectories[depth-1] != nil:
		file := pendingFile{event, x.linkSources[string(entry.LinkPath)]}
		if entry.HasLinks && len(entry.LinkPath) == 0 {
			file.link = &linkSource{done: make(chan struct{})}
			x.linkSources[string(event.Path)] = file.link
		}
		if x.run = append(x.run, file); len(x.run) == maxRunLength || len(event.Version) > 0 {
			x.startRun(ctx)
		}
	}
	return nil
}

// checkEvent keeps a peer's reply from naming anything outside of the local directory.
func (x *Extractor) checkEvent(event *localapipb.StreamEvent) error {
	entry := event.Entry
	if entry == nil || int(entry.Depth) > len(x.openDirectories) || (entry.Depth == 0) != (len(x.openDirectories) == 0) ||
		entry.Depth > 0 && (!isValidName(string(entry.Name)) || path.Base(string(event.Path)) != string(entry.Name)) {
		return errkind.Corrupt.Errorf("the peer sent an invalid name or depth for %q", event.Path)
	}
	return nil
}

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.Contains(name, "/")
}

func (x *Extractor) enterTop(event *localapipb.StreamEvent) error {
	parentPath, _ := path.Split(strings.TrimRight(x.Directory, "/"))
	if !x.IsDryRun {
		if err := os.MkdirAll(parentPath+".", 0o777); err != nil {
			return err
		}
	}
	top, err := x.openDirectory(nil, x.Directory, event)
	if err != nil {
		return &fs.PathError{Op: "create directory", Path: x.Directory, Err: err}
	}
	x.openDirectories = []*localDirectory{top}
	return nil
}

// openDirectory takes name for a path if parent is nil.
func (x *Extractor) openDirectory(parent *localDirectory, name string, event *localapipb.StreamEvent) (*localDirectory, error) {
	parentDescriptor, flags := unix.AT_FDCWD, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC
	if parent != nil {
		parentDescriptor, flags = parent.descriptor, flags|unix.O_NOFOLLOW
	}
	directory := &localDirectory{descriptor: absentDescriptor, event: event, parent: parent}
	var err error
	if !x.IsDryRun {
		err = directory.create(parentDescriptor, name, flags, x.Overwrites)
	} else if parentDescriptor != absentDescriptor {
		err = directory.openIfPresent(parentDescriptor, name, flags)
	}
	if err != nil {
		directory.close()
		return nil, err
	}
	if directory.userCount.Store(1); parent != nil {
		parent.userCount.Add(1)
	}
	return directory, nil
}

// create opens the directory, which it creates if it is missing.
func (d *localDirectory) create(parentDescriptor int, name string, flags int, overwrites bool) error {
	createErr := unix.Mkdirat(parentDescriptor, name, incompleteMode)
	if createErr != nil && !errors.Is(createErr, unix.EEXIST) {
		return createErr
	}
	descriptor, err := unix.Openat(parentDescriptor, name, flags, 0)
	if err != nil {
		return err
	}
	var status unix.Stat_t
	d.descriptor, d.isCreated = descriptor, createErr == nil || (unix.Fstat(descriptor, &status) == nil && status.Mode&(unix.S_ISVTX|0o777) == incompleteMode)
	if err := d.beginFetch(createErr == nil); err != nil || d.isCreated {
		return err
	}
	return d.mergePermissions(overwrites)
}

// openIfPresent is create for a dry run.
func (d *localDirectory) openIfPresent(parentDescriptor int, name string, flags int) error {
	descriptor, err := unix.Openat(parentDescriptor, name, flags, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return err
	}
	d.descriptor = descriptor
	return d.readOlderNames(func(directory string) ([]string, error) {
		file, err := os.Open(directory)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return listNames(file)
	})
}

func (d *localDirectory) close() {
	if d.descriptor != absentDescriptor {
		_ = unix.Close(d.descriptor) // It was only read.
	}
}

func (x *Extractor) leaveDirectories(ctx context.Context, depth int) {
	x.startRun(ctx)
	for _, directory := range x.openDirectories[depth:] {
		x.releaseDirectory(ctx, directory)
	}
	x.openDirectories = x.openDirectories[:depth]
}

func (x *Extractor) releaseDirectory(ctx context.Context, directory *localDirectory) {
	for ; directory != nil && directory.userCount.Add(-1) == 0; directory = directory.parent {
		if ctx.Err() == nil {
			x.reportError(directory.event, x.finishFetch(ctx, directory))
		}
		if directory.isCreated && ctx.Err() == nil {
			x.reportError(directory.event, x.setAttributes(directory.descriptor, directory.event.Entry))
		} else if directory.mergedPermissions != nil && ctx.Err() == nil {
			x.reportError(directory.event, unix.Fchmod(directory.descriptor, directory.mergedPermissions.Mode))
			if directory.takesSourceACLs {
				x.reportError(directory.event, x.setACLs(directory.descriptor, directory.event.Entry))
			}
		}
		if x.ListsMissing {
			x.noteMissingNames(directory)
		}
		directory.close()
	}
}

func (x *Extractor) startRun(ctx context.Context) {
	if len(x.run) == 0 {
		return
	}
	run, top, directory := x.run, x.openDirectories[0], x.openDirectories[len(x.openDirectories)-1]
	x.run = nil
	directory.userCount.Add(1)
	x.writers.Go(func() error {
		defer x.releaseDirectory(ctx, directory)
		for index := 0; index < len(run) && ctx.Err() == nil; index++ {
			file := run[index]
			err := x.writeFile(ctx, top, directory, file)
			if err != nil {
				directory.addProblem(string(file.Entry.Name))
			}
			if x.reportError(file.StreamEvent, err); file.link != nil && len(file.Entry.LinkPath) == 0 {
				file.link.isPresent = err == nil
				close(file.link.done)
			}
		}
		return nil
	})
}

// entryErrors concern one entry. Any other error, such as a full disk, ends the export.
var entryErrors = []error{errkind.Exists, fs.ErrExist, fs.ErrPermission, unix.ENOTDIR, unix.EISDIR, unix.ELOOP, unix.ENAMETOOLONG, unix.EFBIG, unix.EINVAL}

func (x *Extractor) reportError(event *localapipb.StreamEvent, err error) {
	switch {
	case err == nil:
	case slices.ContainsFunc(entryErrors, func(target error) bool { return errors.Is(err, target) }):
		x.OnProblem(string(event.Path), err)
	default:
		x.fail(fmt.Errorf("%q: %w", path.Join(x.Directory, string(event.Path)), err))
	}
}
