package client

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// Conflict is content that was not saved, or that may have been overwritten unread. Its bytes are kept for the
// retention period.
type Conflict struct {
	// Reason is "stale", "lock_lost", "checked_out", "quota", "no_space", "denied", "killed", "stopped", "failed" or "overwritten";
	// see `pumalo conflicts --help`.
	Reason       string
	Path         string
	Time         time.Time
	VersionID    VersionID // holds the bytes; zero if they were not kept
	Size         int64
	Author, Host string

	// The version that was current instead, and who saved it. They are zero if there was none. An overwritten file has
	// only the author and host.
	WinnerVersionID          VersionID
	WinnerAuthor, WinnerHost string
}

// ListConflicts returns the calling user's conflicts from every workstation, newest first. Root gets everyone's.
func (c *Client) ListConflicts(ctx context.Context) ([]Conflict, error) {
	return c.ListConflictsBelow(ctx, "/")
}

// ListConflictsBelow is ListConflicts for those at or below treePath, as typed or with its symlinks resolved.
func (c *Client) ListConflictsBelow(ctx context.Context, treePath string) ([]Conflict, error) {
	var response localapipb.ConflictList
	directory := strings.TrimSuffix(path.Clean("/"+treePath), "/")
	request := &localapipb.Target{}
	if directory != "" {
		request.Path = []byte(treePath)
	}
	if err := c.callRead(ctx, localapipb.ListConflictsMethod, request, &response); err != nil {
		return nil, err
	}
	response.Conflicts = slices.DeleteFunc(response.Conflicts, func(conflict *localapipb.Conflict) bool {
		isBelow := len(response.CanonicalPath) > 0 && strings.HasPrefix(string(conflict.CanonicalPath)+"/", strings.TrimSuffix(string(response.CanonicalPath), "/")+"/")
		return !isBelow && !strings.HasPrefix(path.Clean("/"+string(conflict.Path))+"/", directory+"/")
	})
	conflicts := make([]Conflict, len(response.Conflicts))
	for index, message := range response.Conflicts {
		conflicts[index] = Conflict{
			Reason: message.Reason, Path: string(message.Path), Time: time.Unix(0, message.UnixNano), Size: message.Size,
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
	// LogPatterns name files whose sequential writes are appends, as if they were opened with O_APPEND.
	LogPatterns []string
}

// GetSaveRules returns the cluster's current rules.
func (c *Client) GetSaveRules(ctx context.Context) (SaveRules, error) {
	var response localapipb.SaveRules
	err := c.callRead(ctx, localapipb.GetSaveRulesMethod, &localapipb.Empty{}, &response)
	return SaveRules{response.ScenePatterns, response.DescriptorOnlyPatterns, response.LogPatterns}, err
}

// SetSaveRules replaces the cluster's rules, which reach every mount within ten seconds. The caller must be root or
// the user that runs the peer.
func (c *Client) SetSaveRules(ctx context.Context, rules SaveRules) error {
	request := &localapipb.SaveRules{ScenePatterns: rules.ScenePatterns, DescriptorOnlyPatterns: rules.DescriptorOnlyPatterns, LogPatterns: rules.LogPatterns}
	return c.callWrite(ctx, localapipb.SetSaveRulesMethod, request, &localapipb.Empty{})
}
