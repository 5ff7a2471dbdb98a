package client

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/transfer"
)

// These keep a request within localapipb.MaxBatchMetadataBytes.
const (
	maxMissingNamesPerEntry = 16_384
	maxDeletionRequestBytes = localapipb.MaxBatchMetadataBytes / 2
)

// findMissingNames notes the names that the destination of directory has, and that its scan did not find.
func (s *batchSender) findMissingNames(ctx context.Context, directory transfer.Entry) error {
	var names [][]byte
	for entry, err := range s.client.List(ctx, s.path+"/"+directory.Path) {
		if errors.Is(err, ErrAccessDenied) || errors.Is(err, ErrNotFound) {
			s.recorder.addSkip(directory.Path+"/", err)
			return nil
		} else if err != nil {
			return err
		}
		if directory.LacksName(entry.Name) {
			names = append(names, []byte(entry.Name))
		}
	}
	for chunk := range slices.Chunk(names, maxMissingNamesPerEntry) {
		s.missingNames = append(s.missingNames, &localapipb.MissingNames{RelativePath: []byte(directory.Path), Source: directory.TransferEntry, Names: chunk})
	}
	return nil
}

// deleteMissingNames follows the last batch of an import.
func (s *batchSender) deleteMissingNames(ctx context.Context) error {
	if s.isSourceIncomplete.Load() {
		s.recorder.hasSkippedDeletions = true
		return nil
	}
	for remaining := s.missingNames; len(remaining) > 0; {
		request := &localapipb.DeletionRequest{Path: []byte(s.path), BaseWhen: []byte(s.baseWhen), IsDryRun: s.recorder.options.DryRun,
			StepTimeoutNanoseconds: int64(s.client.timeout)}
		for byteCount := 0; len(remaining) > 0 && byteCount < maxDeletionRequestBytes; remaining = remaining[1:] {
			request.Directories, byteCount = append(request.Directories, remaining[0]), byteCount+remaining[0].SizeVT()
		}
		_, err := s.client.runWritingStream(ctx, localapipb.OpenDeletionMethod, request, func(event *localapipb.StreamEvent) {
			if s.recorder.addResult(TransferResult{CommitIndex: CommitIndex(event.Result.CommitIndex)}); len(event.Result.Refusals) == 0 {
				s.recorder.addDeletion(string(event.Path))
			}
			for _, refusal := range event.Result.Refusals {
				s.recorder.addSkip(string(event.Path), errkind.Kind(refusal.ErrorKind).Errorf("not deleted: %s", refusal.Message))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
