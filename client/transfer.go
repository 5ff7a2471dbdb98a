package client

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
)

// ErrIncomplete reports an import or export that reached its end, but left entries out.
var ErrIncomplete = errors.New("the copy is incomplete")

// TransferOptions selects what Import and Export do. Its functions may be nil, and are never called concurrently.
type TransferOptions struct {
	// Overwrite replaces a file that differs at the destination. Without it that file is left out.
	Overwrite bool
	// Delete then removes what the source lacks from the destination, as far as Overwrite could replace it. It removes nothing if an
	// entry of the source could not be read.
	Delete bool
	// DryRun makes the same calls and returns the same counts, and changes nothing. It does not predict a lack of space.
	DryRun bool
	// Base is as in PublishOptions, except that Import leaves a stale file out. Export ignores it.
	Base string
	// OnProgress is called with the files finished and the bytes sent since its last call.
	OnProgress func(fileCount, byteCount int64)
	// OnSkip is called for each entry that is left out, with its path below the transferred directory.
	OnSkip func(relativePath string, err error)
	// OnWrite is called with the path of each entry of WrittenCount, and OnDelete with each that is deleted. That of a directory
	// ends with a slash.
	OnWrite, OnDelete func(relativePath string)
}

// TransferResult describes a publish, import or export, also one that failed.
type TransferResult struct {
	// CommitIndex is the exported one, or that of the last transaction. It is zero if nothing had to be saved.
	CommitIndex CommitIndex

	WrittenCount   int64 // everything but directories
	UnchangedCount int64 // the same, if the destination had it already
	SkippedCount   int64 // entries that were left out; a directory counts once
	ByteCount      int64 // the content of the written files, without holes
	// DroppedXattrCount is the number of entries with ACLs or extended attributes that the destination cannot store.
	DroppedXattrCount int64
	DeletedCount      int64 // everything but directories
}

// transferRecorder accumulates a TransferResult. It is safe for concurrent use.
type transferRecorder struct {
	options TransferOptions
	// hasSkippedDeletions is set at the end of a transfer with Delete whose source was not read whole.
	hasSkippedDeletions bool

	mu        sync.Mutex
	result    TransferResult
	firstSkip error
	isSkipped map[string]bool // A batch that is sent again repeats its refusals.
}

func (r *transferRecorder) addResult(part TransferResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.CommitIndex = max(r.result.CommitIndex, part.CommitIndex)
	r.result.WrittenCount += part.WrittenCount
	r.result.UnchangedCount += part.UnchangedCount
	r.result.ByteCount += part.ByteCount
	r.result.DroppedXattrCount += part.DroppedXattrCount
	if r.options.OnProgress != nil {
		r.options.OnProgress(part.WrittenCount+part.UnchangedCount, 0)
	}
}

func (r *transferRecorder) addWrittenPath(relativePath string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.options.OnWrite != nil {
		r.options.OnWrite(relativePath)
	}
}

func (r *transferRecorder) addDeletion(relativePath string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !strings.HasSuffix(relativePath, "/") {
		if r.result.DeletedCount++; r.options.OnProgress != nil {
			r.options.OnProgress(1, 0)
		}
	}
	if r.options.OnDelete != nil {
		r.options.OnDelete(relativePath)
	}
}

// addTransferredBytes reports content that has passed to or from the peer, also if it is only compared.
func (r *transferRecorder) addTransferredBytes(byteCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.options.OnProgress != nil {
		r.options.OnProgress(0, int64(byteCount))
	}
}

func (r *transferRecorder) addSkip(relativePath string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isSkipped[relativePath] {
		return
	} else if r.isSkipped == nil {
		r.isSkipped = map[string]bool{}
	}
	r.isSkipped[relativePath] = true
	if r.result.SkippedCount++; r.firstSkip == nil {
		r.firstSkip = addPath(err, relativePath)
	}
	if r.options.OnSkip != nil {
		r.options.OnSkip(relativePath, err)
	}
}

// finish returns the result of a transfer that has ended with err.
func (r *transferRecorder) finish(err error) (TransferResult, error) {
	if err == nil && r.firstSkip != nil {
		err = fmt.Errorf("%w (entries left out: %d); the first is %s", ErrIncomplete, r.result.SkippedCount, r.firstSkip.Error())
		if r.hasSkippedDeletions {
			err = fmt.Errorf("%w; nothing was deleted, because the source could not be read whole", err)
		}
	}
	return r.result, err
}

func checkLocalDirectory(localDirectory string) error {
	if localDirectory == "" {
		return errkind.Invalid.Errorf("the path of the local directory is empty")
	}
	return nil
}
