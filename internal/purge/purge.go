// Package purge removes a path with all of its versions. It deletes the current names, gives the ring tombstones for the
// identities and versions, and has package gc erase the blocks that no other retained version contains.
package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	removalsPerTransaction   = 2048
	tombstonesPerTransaction = 1 << 16
	// maxRemovalRounds bounds how often a purge removes the names that a running program keeps adding.
	maxRemovalRounds = 8
)

// Config holds the dependencies of a Purger.
type Config struct {
	Namespace *namespace.Namespace
	Collector *gc.Collector
	Fetch     retention.FetchFunc
	// Quotas has the directories that a purge only empties, and counts the usage afterwards.
	Quotas *quota.Service
}

// Purger has no state of its own, and is safe for concurrent use. Its callers check that the user is an administrator.
type Purger struct {
	Config
	tree *tree.Tree
}

// New returns a Purger.
func New(config Config) *Purger { return &Purger{Config: config, tree: config.Namespace.Tree} }

// Request names what to purge.
type Request struct {
	Credentials *namespace.Credentials
	Path        string
	// AcceptsDataLoss allows the removal of versions that were current in the last 24 hours.
	AcceptsDataLoss bool
	// ConfirmedIndex, if not zero, is the tree of the plan that the user has seen.
	ConfirmedIndex id.CommitIndex
}

// Plan reports what Purge would remove now. The report is empty if only the erasure of an earlier purge would be repeated.
func (p *Purger) Plan(ctx context.Context, request Request) (*purgepb.Report, error) {
	found, err := p.planFirstRound(ctx, request)
	if err != nil {
		return nil, err
	}
	return found.report, nil
}

func (p *Purger) planFirstRound(ctx context.Context, request Request) (*plan, error) {
	snapshot, err := p.pinTree(ctx)
	if err != nil {
		return nil, err
	}
	found, err := p.planRequest(ctx, snapshot, request)
	if err != nil || len(found.tombstones)+len(found.removals) > 0 {
		return found, err
	}
	wasPurged := slices.ContainsFunc(found.earlierPurges, func(event audit.Event) bool { return string(event.Path) == found.targets.path })
	switch {
	case wasPurged || found.keepsDeletedMember:
	case len(found.report.OutsidePaths) > 0:
		err = errkind.NotFound.Errorf("%q: everything that it has held has another path, such as %q; purge that",
			request.Path, found.report.OutsidePaths[0])
	default:
		err = errkind.NotFound.Errorf("%q: nothing to purge, now or in retained history", request.Path)
	}
	return found, err
}

func (p *Purger) planRequest(ctx context.Context, snapshot *tree.Snapshot, request Request) (*plan, error) {
	targets, err := p.findTargets(ctx, snapshot, request)
	if err != nil {
		return nil, err
	}
	return p.buildPlan(ctx, snapshot, targets)
}

// Purge removes the path, and returns once every reachable peer has erased its data. If it is interrupted after the
// tombstones, the peers finish by themselves.
func (p *Purger) Purge(ctx context.Context, request Request) (*purgepb.Report, error) {
	var found *plan
	var erasure *gc.Erasure
	var recount errgroup.Group
	purgeContext := ctx
	// Under the hold no other cycle marks, so none can miss a block that a version shares with a purged one.
	err := retention.RunWithHold(ctx, p.tree.Ring, func(ctx context.Context, hold *retention.Hold) (err error) {
		if found, err = p.removeCurrentNames(ctx, request); err != nil {
			return err
		}
		if err := p.commitTombstones(ctx, hold, request, found); err != nil {
			return errkind.MarkPartial(err, "the current names are removed, and their history may be; repeat the purge")
		}
		recount.Go(func() error { return p.Quotas.Recount(purgeContext) })
		if erasure, err = p.Collector.Erase(ctx, hold, found.watched); err != nil {
			return errkind.OutcomeUnknown.Errorf("the versions are removed, and the peers will keep trying to erase their blocks: %w", err)
		}
		return nil
	})
	if err == nil {
		err = erasure.Wait(ctx)
	}
	if recountErr := recount.Wait(); err == nil && recountErr != nil {
		err = errkind.OutcomeUnknown.Errorf("the purge is complete, but quotas count its bytes until `pumalo du --recount`: %w", recountErr)
	}
	if err != nil {
		return nil, err
	}
	report := found.report
	report.SharingFiles, report.UnsavedCopyCount = p.describeSharingFiles(ctx, erasure.SharingVersions), erasure.UnsavedCopyCount
	report.PeerCount, report.FailedPeerCount, report.DeletedBytes = erasure.Report.PeerCount, erasure.Report.SkippedPeerCount, erasure.Report.DeletedBytes
	return report, nil
}

// removeCurrentNames returns a plan whose identities are all deleted, so that they can get no further version.
func (p *Purger) removeCurrentNames(ctx context.Context, request Request) (_ *plan, err error) {
	found, err := p.planFirstRound(ctx, request)
	if err != nil {
		return nil, err
	}
	first, confirmed, hasRemoved := found.report, found, false
	if request.ConfirmedIndex != 0 && uint64(request.ConfirmedIndex) < first.CommitIndex {
		if confirmed, err = p.planRequest(ctx, p.tree.At(request.ConfirmedIndex), request); err != nil {
			return nil, fmt.Errorf("repeat the confirmed plan: %w", err)
		}
	}
	defer func() {
		if err != nil && hasRemoved && !errors.Is(err, errkind.OutcomeUnknown) { // No kind may state a refusal now.
			err = errkind.Internal.Errorf("stopped after removing current names, which `pumalo restore` brings back: %w", err)
		}
	}()
	credentials := &namespace.Credentials{User: request.Credentials.User}
	for round := 0; ; round++ {
		if count := found.report.RecentVersionCount; count > 0 && !request.AcceptsDataLoss {
			return nil, errkind.NotPermitted.Errorf("%d of the versions were current in the last 24 hours; removing those needs --accept-data-loss", count)
		}
		if err := p.checkConfirmed(ctx, confirmed, found); err != nil {
			return nil, err
		}
		if len(found.removals) == 0 {
			found.report.CurrentCount, found.report.Paths = first.CurrentCount, first.Paths
			return found, nil
		}
		if round == maxRemovalRounds {
			return nil, fmt.Errorf("%q: a program keeps adding or moving files there; stop it, and repeat the purge", request.Path)
		}
		// A checkout must refuse the purge before its first transaction.
		if _, err := p.Namespace.Policy.Refresh(ctx); err != nil {
			return nil, err
		}
		for removals := range slices.Chunk(found.removals[min(removalsPerTransaction, len(found.removals)):], removalsPerTransaction) {
			if err := p.commitRemovals(ctx, credentials, removals, errChecked); !errors.Is(err, errChecked) {
				return nil, err
			}
		}
		for removals := range slices.Chunk(found.removals, removalsPerTransaction) {
			if err := p.commitRemovals(ctx, credentials, removals, nil); err != nil {
				return nil, err
			}
			hasRemoved = true
		}
		snapshot, err := p.pinTree(ctx)
		if err != nil {
			return nil, err
		}
		if found, err = p.buildPlan(ctx, snapshot, found.targets); err != nil {
			return nil, err
		}
	}
}

// checkConfirmed fails if found removes more than confirmed, and than what was created at the path since.
func (p *Purger) checkConfirmed(ctx context.Context, confirmed, found *plan) error {
	if before, now := confirmed.targets, found.targets; before.path != now.path || before.parent != now.parent && !now.parent.IsZero() {
		return errkind.Stale.Errorf("the plan was for %q, and the path has led to another directory since", before.path)
	}
	if err := p.checkConfirmedPaths(ctx, confirmed, found); err != nil {
		return err
	}
	errGrown := errkind.Stale.Errorf("%q: something was moved or linked there after the plan was made", found.targets.path)
	isListed := maps.Clone(confirmed.isCovered)
	for _, removal := range confirmed.removals {
		isListed[removal.File] = true
	}
	for _, removal := range found.removals {
		if !isListed[removal.File] && !found.isCovered[removal.File] {
			return errGrown
		}
	}
	added := slices.DeleteFunc(slices.Collect(maps.Keys(found.isCovered)), func(identity id.Identity) bool { return isListed[identity] })
	for identities := range slices.Chunk(added, entriesPerChunk) {
		ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
		pointers, err := p.tree.Ring.ReadAt(ctx, id.CommitIndex(confirmed.report.CommitIndex), identities)
		if cancel(); err != nil {
			return err
		} else if slices.ContainsFunc(pointers, func(earlier pointer.Pointer) bool { return earlier.Index != 0 }) {
			return errGrown
		}
	}
	return nil
}

// checkConfirmedPaths fails if a file has had another path since confirmed, whether or not it still has that.
func (p *Purger) checkConfirmedPaths(ctx context.Context, confirmed, found *plan) error {
	isConfirmed := map[location.Name]bool{}
	for _, removal := range confirmed.removals {
		isConfirmed[location.Name{File: removal.File, Path: removal.Path}] = true
	}
	names := slices.Clone(found.removals)
	for file := range found.targets.filePaths {
		hasArrived := confirmed.isCovered[file] // A new file may have had a temporary name first.
		for _, later := range slices.Backward(found.subtree.lineages[file].revisions) {
			if uint64(later.Index) <= confirmed.report.CommitIndex {
				continue
			}
			laterNames, err := p.findNamesAt(ctx, later.Index, file, found.targets.parent)
			if err != nil {
				return err
			}
			if hasArrived {
				names = append(names, laterNames...)
			}
			hasArrived = hasArrived || slices.ContainsFunc(laterNames, func(name location.Name) bool { return found.targets.covers(name.Path) })
		}
	}
	for _, name := range names {
		if !found.targets.covers(name.Path) && !isConfirmed[location.Name{File: name.File, Path: name.Path}] {
			return errkind.Stale.Errorf("%q: the file was moved or linked to %q after the plan was made", found.targets.path, name.Path)
		}
	}
	return nil
}

// findNamesAt returns the names that file had at index. likelyDirectory may be zero.
func (p *Purger) findNamesAt(ctx context.Context, index id.CommitIndex, file, likelyDirectory id.Identity) ([]location.Name, error) {
	past := p.tree.At(index)
	node, err := past.Load(ctx, file)
	if err != nil || !node.Exists() {
		return nil, err
	}
	return location.FindNames(ctx, past, []tree.Node{node}, cmp.Or(likelyDirectory, id.RootIdentity))
}

var errChecked = errors.New("the removals were only checked")

// commitRemovals skips each name that has changed since the plan, and each directory that has gained an entry. With
// errChecked as result it commits nothing.
func (p *Purger) commitRemovals(ctx context.Context, credentials *namespace.Credentials, removals []location.Name, result error) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	var identities []id.Identity
	for _, removal := range removals {
		identities = append(identities, removal.Directory, removal.File)
	}
	_, _, err := p.Namespace.Update(ctx, credentials, func(change *namespace.Change) error {
		change.AllowMerges()
		err := change.Preload(ctx, identities)
		for index := 0; err == nil && index < len(removals); index++ {
			err = draftRemoval(ctx, change, removals[index])
		}
		return cmp.Or(err, result)
	})
	return err
}

func draftRemoval(ctx context.Context, change *namespace.Change, removal location.Name) error {
	target, err := change.LookupEntry(ctx, namespace.Entry{Directory: removal.Directory, Name: path.Base(removal.Path)})
	if err == nil && target.Node.Identity == removal.File {
		err = change.Remove(ctx, target, target.Node.IsDirectory(), namespace.Base{})
	}
	if err == nil || errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.NotEmpty) {
		return nil
	}
	return fmt.Errorf("remove %q: %w", removal.Path, err)
}

// commitTombstones keeps their order, in which a directory follows its entries, so a repeated purge finds the rest.
func (p *Purger) commitTombstones(ctx context.Context, hold *retention.Hold, request Request, found *plan) error {
	author, report := p.Namespace.GetAuthor(request.Credentials), found.report
	writes := []pointer.RecordWrite{audit.NewWrite(audit.Event{
		Action: audit.Purge, Path: []byte(found.targets.path), User: author.User, Host: author.Host,
		Detail: fmt.Sprintf("%d versions of %d files and %d directories, %d conflicts, %s", report.VersionCount, report.FileCount, report.DirectoryCount,
			report.ConflictCount, humanize.IBytes(uint64(report.ByteCount))),
	})}
	for records := range slices.Chunk(found.subtree.listFormerAncestors(), entriesPerChunk/8) {
		if _, err := hold.Renew(ctx, records...); err != nil {
			return err
		}
	}
	for successors := range slices.Chunk(found.subtree.listFileSuccessors(), 16*entriesPerChunk) {
		if _, err := hold.Renew(ctx, namespace.NewFileSuccessorWrite(successors)); err != nil {
			return err
		}
	}
	if err := p.writeTombstones(ctx, hold, found, writes...); err != nil {
		return err
	}
	late, err := p.planLateConflicts(ctx, found)
	if err != nil {
		return err
	}
	return p.writeTombstones(ctx, hold, late)
}

// writeTombstones commits writes with the first tombstones of found.
func (p *Purger) writeTombstones(ctx context.Context, hold *retention.Hold, found *plan, writes ...pointer.RecordWrite) error {
	if err := p.writeSuccessors(ctx, hold, found.successors); err != nil {
		return err
	}
	for remaining := found.tombstones; len(remaining) > 0 || len(writes) > 0; writes = nil {
		if count := min(len(remaining), tombstonesPerTransaction); count > 0 {
			writes = append(writes, pointer.RecordWrite{Key: pointer.TombstoneKeyPrefix + id.NewIdentity().String(), Value: pointer.EncodeTombstones(remaining[:count])})
			remaining = remaining[count:]
		}
		if _, err := hold.Renew(ctx, append(writes, p.Collector.NewErasureDemand())...); err != nil {
			return err
		}
	}
	return nil
}
