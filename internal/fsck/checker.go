// Package fsck checks the tree at one commit, and the blocks of every retained version. It changes neither.
package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

// The kinds of problem. Scripts rely on these names.
const (
	missingBlock     = "missing_block"
	unavailableBlock = "unavailable_block"
	malformedBlock   = "malformed_block"
	underReplicated  = "under_replicated"
	corruptCopy      = "corrupt_copy"
	corruptFragment  = "corrupt_fragment"
	unverifiedPeer   = "unverified_peer"
	danglingEntry    = "dangling_entry"
	unreadableEntry  = "unreadable_entry"
	notRetained      = "not_retained"
	wrongKind        = "wrong_kind"
	wrongParent      = "wrong_parent"
	wrongLinkCount   = "wrong_link_count"
	unreachable      = "unreachable"
)

const maxProblemsPerGroup = 200

// problemGroup separates the damaged current versions, so that history cannot displace them from the report.
type problemGroup struct {
	kind      string
	isCurrent bool
}

// Config holds the dependencies of a Checker.
type Config struct {
	Ring      pointer.Ring
	Transport rpc.Transport
	Overlay   *overlay.Node
	Blocks    *replication.Service
	Store     *blockstore.Store
	Archive   *archive.Service
}

// Options modify one check.
type Options struct {
	// ReadData has every peer verify the hash of each block and fragment that it stores.
	ReadData bool
}

// Checker runs checks, and serves those of other peers. It is safe for concurrent use.
type Checker struct {
	config Config
}

// New returns a Checker that serves on config.Transport.
func New(config Config) *Checker {
	c := &Checker{config: config}
	rpc.Handle(config.Transport, verifyStoreMethod, c.handleVerifyStore)
	config.Overlay.HandleMulticast(listPeersTopic, func(context.Context, []byte) []byte { return []byte{1} })
	return c
}

// check is the state of one run.
type check struct {
	Config
	index    id.CommitIndex
	versions *version.Store

	mu sync.Mutex
	// nodes has the identities that exist at index and are readable. It is sorted once checkVersions has filled it.
	nodes []node
	// paths has a path, or "" until the tree walk finds one, for each identity that has or may get a problem.
	paths          map[id.Identity]string
	reportedBlocks map[id.Hash]bool
	// missingRoots saves the tree walk a second search for each. A peer makes only ten searches a second.
	missingRoots map[id.Version]bool
	// missingBlocks and hasMalformedNode are the damage that reportDamagedVersions attributes to versions.
	missingBlocks    map[id.Hash]bool
	hasMalformedNode bool
	damagedVersions  map[id.Version]bool
	problemCounts    map[problemGroup]int
	report           *fsckpb.Report
	// unavailableCause is why the missing blocks may still exist, and nil if they are lost.
	unavailableCause error
}

// Check checks the cluster as of now, and returns the problems in its report. It holds the retention hold, so it
// excludes garbage collection and other checks. Its memory is about 28 bytes per current file.
func (c *Checker) Check(ctx context.Context, options Options) (*fsckpb.Report, error) {
	run := &check{
		Config: c.config, versions: retention.NewVersionStore(c.config.Blocks.FetchUncached),
		paths: map[id.Identity]string{}, reportedBlocks: map[id.Hash]bool{}, problemCounts: map[problemGroup]int{}, report: &fsckpb.Report{},
		missingRoots: map[id.Version]bool{}, missingBlocks: map[id.Hash]bool{}, damagedVersions: map[id.Version]bool{},
	}
	// Verification quarantines corrupt copies, so it precedes counting them.
	if options.ReadData {
		if err := run.verifyStores(ctx); err != nil {
			return nil, err
		}
	}
	err := retention.RunWithHold(ctx, c.config.Ring, func(ctx context.Context, hold *retention.Hold) error {
		run.index, run.report.CommitIndex = hold.PinnedIndex, uint64(hold.PinnedIndex)
		if err := run.checkVersions(ctx); err != nil {
			return err
		}
		return run.checkTree(ctx)
	})
	if err != nil {
		return nil, err
	}
	for _, problem := range run.report.Problems {
		if len(problem.Path) == 0 && len(problem.Identity) > 0 {
			problem.Path = []byte(run.paths[id.Identity(problem.Identity)])
		}
	}
	slices.SortFunc(run.report.Problems, func(a, b *fsckpb.Problem) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), slices.Compare(a.Path, b.Path), cmp.Compare(a.Detail, b.Detail))
	})
	return run.report, nil
}

// CheckBlocksAreReadable runs a check, and fails if a retained block is on no reachable peer and not in the archive.
func (c *Checker) CheckBlocksAreReadable(ctx context.Context) error {
	report, err := c.Check(ctx, Options{})
	for _, problem := range report.GetProblems() {
		if problem.Kind == missingBlock || problem.Kind == unavailableBlock {
			return fmt.Errorf("%w: %s", replication.ErrBlockMissing, problem.Detail)
		}
	}
	return err
}

// subject is what a problem concerns. Each field may be zero.
type subject struct {
	identity id.Identity
	path     string
	version  id.Version
	// isCurrent is set for the current version of a damaged file.
	isCurrent bool
}

func (c *check) addProblem(kind string, target subject, format string, arguments ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.ProblemCount++
	group := problemGroup{kind, target.isCurrent}
	if c.problemCounts[group]++; c.problemCounts[group] > maxProblemsPerGroup {
		return
	}
	problem := &fsckpb.Problem{Kind: kind, Path: []byte(target.path), Detail: fmt.Sprintf(format, arguments...)}
	if !target.identity.IsZero() {
		problem.Identity = target.identity[:]
		c.paths[target.identity] = cmp.Or(target.path, c.paths[target.identity])
	}
	if !target.version.IsZero() {
		problem.Version = target.version[:]
	}
	c.report.Problems = append(c.report.Problems, problem)
}
