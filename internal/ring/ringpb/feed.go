package ringpb

import (
	"cmp"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// DecodeFeedPage decodes the answer to a FeedQuery with the given OmitsVersions.
func DecodeFeedPage(page *FeedPage, omitsVersions bool) (pointer.FeedPage, error) {
	decoded := pointer.FeedPage{LastIndex: id.CommitIndex(page.LastIndex), NewestIndex: id.CommitIndex(page.Header.GetCommitIndex()),
		OldestIndex: id.CommitIndex(page.OldestIndex), Commits: make([]pointer.FeedCommit, len(page.Rows))}
	swapSize, decodeSwap := SwapSize, func(data []byte) pointer.Swap {
		return pointer.Swap{Identity: id.Identity(data), Expected: id.Version(data[IdentitySize:]), New: id.Version(data[ConditionSize:])}
	}
	if omitsVersions {
		swapSize, decodeSwap = IdentitySize, func(data []byte) pointer.Swap { return pointer.Swap{Identity: id.Identity(data)} }
	}
	for position, row := range page.Rows {
		swaps, swapsErr := unpackElements(row.Swaps, swapSize, decodeSwap)
		directories, err := UnpackIdentities(row.Directories)
		if err = cmp.Or(err, swapsErr); err != nil {
			return pointer.FeedPage{}, err
		}
		decoded.Commits[position] = pointer.FeedCommit{Commit: pointer.Commit{Index: id.CommitIndex(row.CommitIndex), Time: time.Unix(0, row.UnixNano)},
			Swaps: swaps, Directories: directories, UnlinksDirectory: row.UnlinksDirectory}
	}
	return decoded, nil
}
