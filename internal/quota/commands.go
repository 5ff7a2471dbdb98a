package quota

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxQuotaCount bounds each peer's table, and the metrics.
	maxQuotaCount       = 5000
	directoriesPerQuery = 1 << 14
	// anyCountIndex makes a query wait only for the accountant's first count.
	anyCountIndex = 1
)

// The methods that wait for a count take as long as the tree's size demands, and limit their other steps themselves.

type directory struct {
	tree.Node
	snapshot *tree.Snapshot
	path     string
}

func (s *Service) findDirectory(ctx context.Context, credentials *namespace.Credentials, given string) (found directory, err error) {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	if found.snapshot, err = s.Namespace.Tree.Pin(ctx); err != nil {
		return found, err
	}
	location, err := s.Namespace.ResolveAt(ctx, found.snapshot, credentials, given, true)
	if err != nil {
		return found, err
	}
	if err := credentials.CheckDirectory(location.Node, listAccess); err != nil {
		return found, fmt.Errorf("%q: %w", given, err)
	}
	found.Node = location.Node
	found.path, err = found.snapshot.FindPath(ctx, found.Identity)
	return found, err
}

func (s *Service) updateTable(ctx context.Context, build func(*policy.Table, *policy.Edit) error) error {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	return s.Namespace.Policy.Update(ctx, build)
}

func (s *Service) startAccounting(ctx context.Context) error {
	return s.updateTable(ctx, func(table *policy.Table, edit *policy.Edit) error {
		if !table.IsAccounting() {
			edit.StartAccounting()
		}
		return nil
	})
}

func (s *Service) newAuditWrites(credentials *namespace.Credentials, action audit.Action, quota *policypb.Quota) []pointer.RecordWrite {
	author := s.Namespace.GetAuthor(credentials)
	return []pointer.RecordWrite{audit.NewWrite(audit.Event{Action: action, Path: quota.Path, User: author.User, Host: author.Host, Detail: humanize.IBytes(uint64(quota.LimitBytes))})}
}

// SetQuota gives a directory a quota, or changes it. The caller checks that the user is an administrator.
func (s *Service) SetQuota(ctx context.Context, credentials *namespace.Credentials, given string, limitBytes int64) (*quotapb.QuotaStatus, error) {
	if limitBytes < 0 {
		return nil, errkind.Invalid.Errorf("the limit is %d bytes, expected at least 0", limitBytes)
	}
	found, err := s.findDirectory(ctx, &namespace.Credentials{PathConditions: credentials.PathConditions}, given)
	if err == nil {
		err = s.startAccounting(ctx)
	}
	if err != nil {
		return nil, err
	}
	answer, err := s.sendQuery(ctx, &quotapb.Query{Directories: [][]byte{found.Identity[:]}, MinCountIndex: anyCountIndex})
	if err != nil {
		return nil, err
	}
	usedBytes := sumUsage(answer.Directories[0])
	quota := &policypb.Quota{Directory: found.Identity[:], Path: []byte(found.path), LimitBytes: limitBytes}
	err = s.updateTable(ctx, func(table *policy.Table, edit *policy.Edit) error {
		quotas := table.ListQuotas()
		previous := quotas[found.Identity]
		if previous == nil && len(quotas) >= maxQuotaCount {
			return errkind.TooLarge.Errorf("the cluster has %d quotas, which is the limit; remove one first", len(quotas))
		}
		quota.UsedBytes, quota.Charges = max(usedBytes, previous.GetUsedBytes()), previous.GetCharges()
		edit.SetQuota(found.Identity, quota)
		edit.OtherWrites = s.newAuditWrites(credentials, audit.SetQuota, quota)
		return nil
	})
	policy.WaitForPeers(ctx)
	return &quotapb.QuotaStatus{Path: quota.Path, LimitBytes: limitBytes, UsedBytes: usedBytes}, err
}

// RemoveQuota removes the quota of a directory. The caller checks that the user is an administrator.
func (s *Service) RemoveQuota(ctx context.Context, credentials *namespace.Credentials, given string) error {
	found, findErr := s.findDirectory(ctx, &namespace.Credentials{PathConditions: credentials.PathConditions}, given)
	return s.updateTable(ctx, func(table *policy.Table, edit *policy.Edit) error {
		quotas := table.ListQuotas()
		for identity, quota := range quotas {
			// A directory that was removed just as it got its quota has only its recorded path.
			if identity == found.Identity || errkind.Of(findErr) == errkind.NotFound && string(quota.Path) == path.Clean("/"+given) {
				edit.SetQuota(identity, nil)
				edit.OtherWrites = s.newAuditWrites(credentials, audit.RemoveQuota, quota)
				return nil
			}
		}
		return cmp.Or(findErr, errkind.NotFound.Errorf("%q has no quota of its own; `pumalo quota list` shows the directories that do", found.path))
	})
}

// ListDirectories returns the directories that have a quota.
func (s *Service) ListDirectories(ctx context.Context) ([]id.Identity, error) {
	table, err := s.Namespace.Policy.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(table.ListQuotas())), nil
}

// ListQuotas returns, in path order, the quotas of the directories that the user may list. While the accountant is being
// replaced, it returns the usage that is being enforced.
func (s *Service) ListQuotas(ctx context.Context, credentials *namespace.Credentials) (*quotapb.QuotaList, error) {
	list, query := &quotapb.QuotaList{}, &quotapb.Query{}
	table, err := s.Namespace.Policy.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.Namespace.Tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	for identity, quota := range table.ListQuotas() {
		quotaPath, isVisible, err := policy.FindQuotaPath(ctx, snapshot, credentials, quota)
		if err != nil {
			return nil, err
		}
		if isVisible {
			status := &quotapb.QuotaStatus{Path: []byte(quotaPath), LimitBytes: quota.LimitBytes, UsedBytes: quota.UsedBytes}
			list.Quotas, query.Directories = append(list.Quotas, status), append(query.Directories, identity[:])
		}
	}
	if len(list.Quotas) > 0 {
		queryContext, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		answer, _ := s.sendQuery(queryContext, query)
		for index := 0; answer.GetCountUnixNano() != 0 && index < len(list.Quotas); index++ {
			list.Quotas[index].UsedBytes = sumUsage(answer.Directories[index])
		}
	}
	slices.SortFunc(list.Quotas, func(a, b *quotapb.QuotaStatus) int { return bytes.Compare(a.Path, b.Path) })
	return list, ctx.Err()
}

// Recount returns once the usage, and every quota, reflects the purges and expiries before the call.
func (s *Service) Recount(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	table, err := s.Namespace.Policy.Refresh(readContext)
	if err != nil || !table.IsAccounting() {
		return err
	}
	// History expires without a commit, so only a new index sets a later count apart.
	commit, err := s.Namespace.Tree.CommitRecords(readContext, pointer.RecordWrite{Action: pointer.CheckRecord, Key: accountantKey, ExpectedRevision: pointer.AnyRevision})
	if err == nil {
		_, err = s.sendQuery(ctx, &quotapb.Query{MinCountIndex: uint64(commit.Index)})
	}
	return err
}

// GetDiskUsage returns the usage of a directory, of its subdirectories and of its users, the largest first. It leaves out
// every directory that the user may not list.
func (s *Service) GetDiskUsage(ctx context.Context, credentials *namespace.Credentials, given string) (*quotapb.DiskUsage, error) {
	found, err := s.findDirectory(ctx, credentials, given)
	if err != nil {
		return nil, err
	}
	names, directories, err := found.listVisibleDirectories(ctx, credentials)
	var reader *quotapb.Reader
	if !credentials.IsRoot() {
		reader = &quotapb.Reader{Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups, Top: found.Identity[:]}
	}
	if err := cmp.Or(err, s.startAccounting(ctx)); err != nil {
		return nil, err
	}
	result := &quotapb.DiskUsage{}
	var usages []*quotapb.Usage
	for chunk := range slices.Chunk(directories, directoriesPerQuery) {
		answer, err := s.sendQuery(ctx, &quotapb.Query{Directories: chunk, MinCountIndex: anyCountIndex, ListsUsers: usages == nil, Reader: reader})
		if err != nil {
			return nil, err
		}
		if reader != nil && !answer.IsForReader {
			return nil, errkind.Unsupported.Errorf("only root can read the usage until the peer that keeps it is upgraded")
		}
		usages, result.Users, result.CountUnixNano = append(usages, answer.Directories...), append(result.Users, answer.Users...), answer.CountUnixNano
	}
	for index, usage := range usages {
		usage.Name = []byte(names[index])
	}
	result.Total, result.Subdirectories = usages[0], usages[1:]
	for _, sorted := range [][]*quotapb.Usage{result.Subdirectories, result.Users} {
		slices.SortFunc(sorted, func(a, b *quotapb.Usage) int {
			return cmp.Or(cmp.Compare(sumUsage(b), sumUsage(a)), bytes.Compare(a.Name, b.Name))
		})
	}
	return result, nil
}

// listVisibleDirectories returns d, whose name is its path, and those of its subdirectories that the user may list.
func (d directory) listVisibleDirectories(ctx context.Context, credentials *namespace.Credentials) (names []string, fields [][]byte, err error) {
	var entries []version.Entry
	err = d.snapshot.VisitEntries(ctx, d.Node, func(entry version.Entry) error {
		if entry.Kind == version.KindDirectory {
			entries = append(entries, entry)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	nodes, err := d.snapshot.LoadMany(ctx, sliceutil.Map(entries, func(entry version.Entry) id.Identity { return entry.Identity }))
	names, fields = []string{d.path}, [][]byte{d.Identity[:]}
	for index := 0; err == nil && index < len(nodes); index++ {
		if credentials.CheckDirectory(nodes[index], listAccess) == nil {
			names, fields = append(names, entries[index].Name), append(fields, entries[index].Identity[:])
		}
	}
	return names, fields, err
}
