package client

import (
	"context"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// CopyOptions selects what Copy does.
type CopyOptions struct {
	// Recursive copies a directory with everything below it, and a symlink as a symlink. Without it a symlink is followed, and
	// a directory fails with ErrIsDirectory.
	Recursive bool
	// Overwrite replaces the files that the destination has at the start. Without it they fail the copy with ErrExists.
	Overwrite bool
	// OnProgress, which may be nil, is called with the number of files copied since its last call.
	OnProgress func(fileCount int64)
}

// CopyResult describes a copy.
type CopyResult struct {
	SourceIndex CommitIndex
	// CommitIndex has made the copy visible. It is zero if an existing directory had all of it already.
	CommitIndex CommitIndex
	// WrittenCount excludes directories.
	WrittenCount int64
}

// Copy makes destination a copy of source, as of one commit, without moving data. It keeps what Import keeps. The whole copy
// appears in one commit or not at all. If source and destination are both directories, destination receives the entries of source,
// of which there may then be 90,000.
func (c *Client) Copy(ctx context.Context, source, destination string, options CopyOptions, readOptions ...ReadOption) (CopyResult, error) {
	request := &localapipb.CopyRequest{Source: &localapipb.StreamRequest{Target: newTarget(source, readOptions), StepTimeoutNanoseconds: int64(c.timeout)},
		Destination: []byte(destination), IsRecursive: options.Recursive, Overwrites: options.Overwrite}
	var result CopyResult
	stream, err := c.runWritingStream(ctx, localapipb.OpenCopyMethod, request, func(event *localapipb.StreamEvent) {
		result.CommitIndex = max(result.CommitIndex, CommitIndex(event.Result.CommitIndex))
		if result.WrittenCount += event.Result.WrittenCount; options.OnProgress != nil {
			options.OnProgress(event.Result.WrittenCount)
		}
	})
	if err != nil && result.CommitIndex == 0 {
		return CopyResult{}, err
	}
	result.SourceIndex = CommitIndex(stream.TargetIndex)
	return result, nil
}
