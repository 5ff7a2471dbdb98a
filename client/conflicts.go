package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// Conflict is a save that was refused as stale. Its bytes are kept for the retention period.
type Conflict struct {
	Path         string
	Time         time.Time
	VersionID    VersionID // holds the refused bytes, which only their author and root may read
	Size         int64
	Author, Host string

	// The version that was current at the refusal, and who saved it. Zero if the file had been deleted.
	WinnerVersionID          VersionID
	WinnerAuthor, WinnerHost string
}

// ListConflicts returns the calling user's refused saves from every workstation, newest first. Root gets everyone's.
func (c *Client) ListConflicts(ctx context.Context) ([]Conflict, error) {
	var response localapipb.ConflictList
	if err := c.callRead(ctx, localapipb.ListConflictsMethod, &localapipb.Empty{}, &response); err != nil {
		return nil, err
	}
	conflicts := make([]Conflict, len(response.Conflicts))
	for index, message := range response.Conflicts {
		conflicts[index] = Conflict{
			Path: string(message.Path), Time: time.Unix(0, message.UnixNano), Size: message.Size,
			Author: string(message.Author), Host: string(message.Host),
			WinnerAuthor: string(message.WinnerAuthor), WinnerHost: string(message.WinnerHost),
		}
		copy(conflicts[index].VersionID[:], message.Version)
		copy(conflicts[index].WinnerVersionID[:], message.WinnerVersion)
	}
	return conflicts, nil
}

// SaveRules is the cluster setting that says how strictly mounts check the saves of a file name. Patterns are those
// of path.Match, and match the name without regard to case.
type SaveRules struct {
	// ScenePatterns name files for which a process's own save counts as a read, and which it may not rename away or
	// unlink after someone else has saved them.
	ScenePatterns []string
	// DescriptorOnlyPatterns name files whose saves are checked only against the version that the descriptor opened.
	// They take precedence.
	DescriptorOnlyPatterns []string
}

// GetSaveRules returns the cluster's current rules.
func (c *Client) GetSaveRules(ctx context.Context) (SaveRules, error) {
	var response localapipb.SaveRules
	err := c.callRead(ctx, localapipb.GetSaveRulesMethod, &localapipb.Empty{}, &response)
	return SaveRules{response.ScenePatterns, response.DescriptorOnlyPatterns}, err
}

// SetSaveRules replaces the cluster's rules, which reach every mount within ten seconds. The caller must be root or
// the user that runs the peer.
func (c *Client) SetSaveRules(ctx context.Context, rules SaveRules) error {
	request := &localapipb.SaveRules{ScenePatterns: rules.ScenePatterns, DescriptorOnlyPatterns: rules.DescriptorOnlyPatterns}
	return c.callWrite(ctx, localapipb.SetSaveRulesMethod, request, &localapipb.Empty{})
}
