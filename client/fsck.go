package client

import (
	"context"

	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// CheckOptions modify Check.
type CheckOptions struct {
	// ReadData has every peer read all of its blocks and verify their hashes.
	ReadData bool
}

// CheckReport is the result of Check.
type CheckReport struct {
	CommitIndex               CommitIndex
	FileCount, DirectoryCount int64
	VersionCount              int64 // the retained versions, current ones included
	VerifiedBytes             int64 // read by CheckOptions.ReadData

	ProblemCount int64
	Problems     []Problem // at most 200 of each kind
}

// Problem is one finding of Check. Path and VersionID are zero where they are unknown.
type Problem struct {
	Kind      string // such as "missing_block"; docs/retention.md lists the kinds
	Path      string
	VersionID VersionID
	Detail    string
}

// Check checks the current tree and the blocks of every retained version. Problems are part of the report, not errors.
// The client's timeout does not apply; ctx ends it. Only root and the peer's own user may call it.
func (c *Client) Check(ctx context.Context, options CheckOptions) (CheckReport, error) {
	var response fsckpb.Report
	if err := c.callWithoutTimeout(ctx, localapipb.CheckMethod, &localapipb.CheckRequest{ReadData: options.ReadData}, &response); err != nil {
		return CheckReport{}, err
	}
	report := CheckReport{
		CommitIndex: CommitIndex(response.CommitIndex), FileCount: response.FileCount, DirectoryCount: response.DirectoryCount,
		VersionCount: response.VersionCount, VerifiedBytes: response.VerifiedBytes, ProblemCount: response.ProblemCount,
	}
	for _, encoded := range response.Problems {
		problem := Problem{Kind: encoded.Kind, Path: string(encoded.Path), Detail: encoded.Detail}
		copy(problem.VersionID[:], encoded.Version)
		report.Problems = append(report.Problems, problem)
	}
	return report, nil
}
