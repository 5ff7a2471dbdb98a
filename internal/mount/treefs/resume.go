package treefs

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/tree"
)

// resumeRetryInterval separates the attempts of the work that follows a resumption, during an outage.
const resumeRetryInterval = time.Second

// listingRecord is the part of a Listing that outlives the process.
type listingRecord struct {
	record journal.Record
	// requestID is that of the OPENDIR.
	handleID, requestID uint64
	// lacksRoot is set from the restoration of a started listing until its next request.
	lacksRoot bool
}

func (l *Listing) codeRecord(c *journal.Codec, codeOwnerFields func(*journal.Codec)) {
	hasDirectory := l.Directory.Exists()
	journal.CodeIntegers(c, &l.handleID, &l.requestID)
	if c.CodeFlags(&l.isStarted, &hasDirectory); hasDirectory {
		c.CodeArray(l.Directory.Identity[:])
		c.CodePointer(&l.Directory.Pointer)
	}
	if codeOwnerFields != nil {
		codeOwnerFields(c)
	}
}

// RegisterListing records that the reply to the request gives the kernel l as handleID.
func (r *Request[State]) RegisterListing(l *Listing, handleID uint64) {
	l.handleID, l.requestID = handleID, r.ID
	r.saveListing(l)
}

func (r *Request[State]) saveListing(l *Listing) {
	r.fs.Kernel.Journal.Save(&l.record, journal.KindDirectoryHandle, 0, func(c *journal.Codec) { l.codeRecord(c, l.CodeOwnerFields) })
}

// ReleaseListing deletes the record of l.
func (fs *FileSystem[State]) ReleaseListing(l *Listing) { fs.Kernel.Journal.Delete(&l.record) }

// RestoreListings decodes each open directory of an earlier process into the result of newListing. That also returns the
// function which gives the listing its handle ID.
func (fs *FileSystem[State]) RestoreListings(inheritance *fusechannel.Inheritance, newListing func() (l *Listing, add func(handleID uint64))) {
	for _, inherited := range fs.Kernel.Journal.TakeRecords(journal.KindDirectoryHandle) {
		l, add := newListing()
		l.codeRecord(&inherited.Codec, l.CodeOwnerFields)
		if l.record, l.lacksRoot = inherited.Record, l.isStarted; inheritance.RequestIDs[l.requestID] {
			fs.ReleaseListing(l)
		} else {
			add(l.handleID)
		}
	}
}

// loadRestoredRoot lets a listing go on in the version with which an earlier process has started it.
func (r *Request[State]) loadRestoredRoot(l *Listing) (err error) {
	if !l.Directory.Identity.IsZero() {
		if l.Directory.Root, err = r.fs.Tree.LoadRoot(r, l.Directory.Pointer.Version); err != nil {
			return tree.ClassifyBlockError(err)
		}
	}
	l.lacksRoot = false
	r.rewind(l)
	return nil
}

// RepeatUntilSuccess runs task in the background, until it has succeeded or the file system has ended.
func (fs *FileSystem[State]) RepeatUntilSuccess(task func(context.Context) error) {
	go func() {
		for isDone := false; !isDone; {
			ctx, cancel := context.WithTimeout(fs.Lifetime, fs.Timeout)
			err := task(ctx)
			cancel()
			select {
			case <-fs.Kernel.Done():
				return
			default:
				isDone = err == nil || !goroutine.Sleep(fs.Lifetime, resumeRetryInterval)
			}
		}
	}()
}

// ObserveMissedPurges is ObservePurges for a resumed mount, whose kernel may have what was purged while no process served it.
func (fs *FileSystem[State]) ObserveMissedPurges() {
	fs.ObservePurges()
	fs.RepeatUntilSuccess(fs.invalidatePurged)
}
