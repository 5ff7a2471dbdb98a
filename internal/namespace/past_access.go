package namespace

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Reading the past needs the permissions of today as well as those of the past. For each name on a past path they are:
//
//   - those of the current file or directory at that path, if it has the same type
//   - those of the current version of the same identity, wherever it is now, or of its last version if it was deleted
//   - for a deleted file, those of the file that a save by rename has put in its place, unless the caller
//     owns the deleted file and the replacement is another user's
//   - search permission on the current ancestors of that identity, if it has moved or was found by its version ID
//
// See journal/past-permissions.md.

const (
	allAccess = AccessRead | AccessWrite | AccessExecute
	// historyReadConcurrency bounds the requests for the last versions of deleted identities.
	historyReadConcurrency = 16
)

// PastEntry is a name in a past tree, with the names that lead to it. It is immutable, and holds no content.
type PastEntry struct {
	// Parent is nil for the root directory, and for a version that was found by its ID.
	Parent *PastEntry
	Name   string

	identity    id.Identity // zero if the name was unused
	kind        version.Kind
	permissions acl.Permissions
}

// NewPastEntry returns the entry for node, which may not exist, under name in parent.
func NewPastEntry(parent *PastEntry, name string, node tree.Node) *PastEntry {
	entry := &PastEntry{Parent: parent, Name: name}
	if root := node.Root; root != nil {
		entry.identity, entry.kind, entry.permissions = node.Identity, root.Kind, acl.GetPermissions(root)
		entry.permissions.ACL = slices.Clone(entry.permissions.ACL)                  // It shares the memory of the root block.
		if file, _ := findXattr(root, fileXattr); len(file) == len(entry.identity) { // An overwritten version is part of that file's past.
			entry.identity = id.Identity(file)
		}
	}
	return entry
}

// PastAccess is what today's permissions leave of the access to a PastEntry.
type PastAccess struct {
	// Granted is the caller's access. IsReachable is false, and Granted empty, if the caller may not search an ancestor.
	Granted     Access
	IsReachable bool
	// Revoked is the access that some user had in the past and may have lost.
	Revoked Access

	atPath tree.Node // in the current tree
}

// Check fails with errkind.AccessDenied unless the entry is reachable and every bit of access is granted.
func (a PastAccess) Check(access Access) error {
	if !a.IsReachable || access&^a.Granted != 0 {
		return errkind.AccessDenied.Errorf("permission denied by the current permissions, which also apply to earlier versions")
	}
	return nil
}

// CheckPastAccess fails unless today's permissions let credentials reach entry and have access to it.
func (n *Namespace) CheckPastAccess(ctx context.Context, credentials *Credentials, entry *PastEntry, access Access) error {
	if credentials.IsRoot() {
		return nil
	}
	accesses, err := n.GetPastAccess(ctx, credentials, entry)
	if err != nil {
		return err
	}
	return accesses[0].Check(access)
}

// GetPastAccess evaluates entries together. Without a ring majority it uses the newest permissions that are known.
func (n *Namespace) GetPastAccess(ctx context.Context, credentials *Credentials, entries ...*PastEntry) ([]PastAccess, error) {
	return n.GetPastAccessInWalk(ctx, credentials, nil, entries)
}

// GetPastAccessInWalk is GetPastAccess for one step of a walk. It takes the directories above the parents of entries from
// ancestors, which may be nil.
func (n *Namespace) GetPastAccessInWalk(ctx context.Context, credentials *Credentials, ancestors *AncestorAccessCache, entries []*PastEntry,
) (accesses []PastAccess, err error) {
	var evaluation pastEvaluation
	generation := ancestors.getGeneration()
	err = n.readNewestTree(ctx, func(ctx context.Context, newest newestTree) error {
		evaluation = n.newPastEvaluation(credentials, newest)
		generation.copyGrandparents(entries, evaluation.accesses)
		accesses, err = evaluation.listAccesses(ctx, entries)
		return err
	})
	if err == nil {
		generation.addDirectories(evaluation.accesses)
	}
	return accesses, tree.ClassifyBlockError(err)
}

type pastEvaluation struct {
	*Namespace
	newestTree
	credentials *Credentials
	accesses    map[*PastEntry]PastAccess

	directoryChanges map[directoryCommit]directoryChange
	nextHolders      map[replacementStep]tree.Node
	sharedStepCount  int
}

func (n *Namespace) newPastEvaluation(credentials *Credentials, newest newestTree) pastEvaluation {
	return pastEvaluation{Namespace: n, credentials: credentials, newestTree: newest,
		accesses:         map[*PastEntry]PastAccess{nil: {Granted: allAccess, IsReachable: true}},
		directoryChanges: map[directoryCommit]directoryChange{}, nextHolders: map[replacementStep]tree.Node{}}
}

func (e *pastEvaluation) listAccesses(ctx context.Context, entries []*PastEntry) ([]PastAccess, error) {
	if err := e.evaluateEntries(ctx, entries); err != nil {
		return nil, err
	}
	accesses := make([]PastAccess, len(entries))
	for index, entry := range entries {
		accesses[index] = e.accesses[entry]
	}
	return accesses, nil
}

// evaluateEntries adds entries and their ancestors to accesses. Each round takes those whose parent is known.
func (e *pastEvaluation) evaluateEntries(ctx context.Context, entries []*PastEntry) error {
	var rounds [][]*PastEntry
	roundCounts := map[*PastEntry]int{} // until the entry is known
	var schedule func(*PastEntry) int
	schedule = func(entry *PastEntry) int {
		if _, isKnown := e.accesses[entry]; !isKnown && roundCounts[entry] == 0 {
			round := schedule(entry.Parent)
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round], roundCounts[entry] = append(rounds[round], entry), round+1
		}
		return roundCounts[entry]
	}
	for _, entry := range entries {
		schedule(entry)
	}
	for _, pending := range rounds {
		atPath, sameIdentity, err := e.loadSuccessors(ctx, pending)
		for index := 0; err == nil && index < len(pending); index++ {
			e.accesses[pending[index]], err = e.evaluateEntry(ctx, pending[index], atPath[index], sameIdentity[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadSuccessors returns the current node at the path of each entry, and the current or last one of its identity.
func (e *pastEvaluation) loadSuccessors(ctx context.Context, entries []*PastEntry) (atPath, sameIdentity []tree.Node, err error) {
	identities := make([]id.Identity, 2*len(entries))
	for index, entry := range entries {
		identities[len(entries)+index] = entry.identity
		if directory := e.accesses[entry.Parent].atPath; directory.IsDirectory() {
			found, _, err := e.Tree.Versions.LookupEntry(ctx, directory.Root.Content, entry.Name)
			if err != nil {
				return nil, nil, err
			}
			if e.current != nil && len(entries) == 1 && entry.kind == version.KindFile && found.Kind == entry.kind {
				e.Tree.PrefetchNeighbors(directory, found)
			}
			if found.Kind == entry.kind || entry.identity.IsZero() {
				identities[index] = found.Identity
			}
		} else if entry.identity == id.RootIdentity {
			identities[index] = id.RootIdentity
		}
	}
	nodes, err := e.loadNodes(ctx, identities)
	if err != nil {
		return nil, nil, err
	}
	atPath, sameIdentity = nodes[:len(entries)], nodes[len(entries):]
	var group errgroup.Group // A derived context would make each lookup on a mount start another FUSE reader.
	group.SetLimit(historyReadConcurrency)
	for index := range entries {
		if node := &sameIdentity[index]; !node.Exists() {
			group.Go(func() error { return e.loadLastVersion(ctx, node) })
		}
	}
	return atPath, sameIdentity, group.Wait()
}

// loadNodes loads each identity once. A zero identity gives a node that does not exist.
func (e *pastEvaluation) loadNodes(ctx context.Context, identities []id.Identity) ([]tree.Node, error) {
	var distinct []id.Identity
	positions := make(map[id.Identity]int, len(identities))
	for _, identity := range identities {
		if _, isListed := positions[identity]; !isListed && !identity.IsZero() {
			positions[identity], distinct = len(distinct), append(distinct, identity)
		}
	}
	loaded, err := e.load(ctx, distinct)
	if err != nil {
		return nil, err
	}
	nodes := make([]tree.Node, len(identities))
	for index, identity := range identities {
		if !identity.IsZero() {
			nodes[index] = loaded[positions[identity]]
		}
	}
	return nodes, nil
}

// loadLastVersion gives a deleted node the root of its last retained version. It skips those in which the restore of a backup
// has displaced the node, because no user has made them private.
func (e *pastEvaluation) loadLastVersion(ctx context.Context, node *tree.Node) error {
	index := node.Pointer.Index
	if e.current == nil { // The reachable members, if any, may lack the deletion.
		index = min(index, e.lastKnownIndex)
	}
	for isFound := node.Exists(); !isFound && index != 0; isFound = !node.Root.IsDisplaced() {
		pointers, err := e.Tree.Ring.ReadHistory(ctx, node.Identity, index, 2)
		if err != nil && !errors.Is(err, errkind.Expired) {
			return err
		}
		position := slices.IndexFunc(pointers, func(committed pointer.Pointer) bool { return !committed.Version.IsZero() })
		if position < 0 {
			break
		}
		if node.Root, err = e.Tree.Versions.LoadRoot(ctx, pointers[position].Version); err != nil {
			return err
		}
		index = pointers[position].Index - 1
	}
	return nil
}

func (e *pastEvaluation) evaluateEntry(ctx context.Context, entry *PastEntry, atPath, sameIdentity tree.Node) (PastAccess, error) {
	parent := e.accesses[entry.Parent]
	access := PastAccess{Granted: allAccess, IsReachable: parent.Granted&AccessExecute != 0, atPath: atPath}
	if parent.Revoked&AccessExecute != 0 {
		access.Revoked = allAccess
	}
	replacement, forCaller, err := e.findReplacement(ctx, sameIdentity)
	if err != nil {
		return access, err
	}
	restricted, err := e.restrictAccess(ctx, entry, access, sameIdentity, replacement)
	if err != nil || forCaller.Identity == replacement.Identity {
		return restricted, err
	}
	access.Revoked = restricted.Revoked // It covers all users, because the kernel shares its entries between them.
	return e.restrictAccess(ctx, entry, access, sameIdentity, forCaller)
}

// restrictAccess returns access without what access.atPath, sameIdentity and replacement deny.
func (e *pastEvaluation) restrictAccess(ctx context.Context, entry *PastEntry, access PastAccess, sameIdentity, replacement tree.Node) (PastAccess, error) {
	for _, current := range [...]tree.Node{access.atPath, sameIdentity, replacement} {
		if current.Exists() && (!entry.identity.IsZero() || current.IsDirectory()) {
			access.Granted &= e.getGrantedAccess(current.Root)
			access.Revoked |= entry.getRevokedAccess(current.Root)
		}
	}
	for _, current := range [...]tree.Node{sameIdentity, replacement} {
		if current.Exists() && current.Identity != id.RootIdentity {
			if err := e.applyDirectories(ctx, entry, location.GetDirectories(current.Root), &access); err != nil {
				return access, err
			}
		}
	}
	if !access.IsReachable {
		access.Granted = 0
	}
	return access, nil
}

// applyDirectories restricts access unless one of directories, which have the names of a file, is on the path of entry or can be reached.
func (e *pastEvaluation) applyDirectories(ctx context.Context, entry *PastEntry, directories []id.Identity, access *PastAccess) error {
	if len(directories) == 0 || entry.Parent != nil && slices.Contains(directories, entry.Parent.identity) {
		return nil
	}
	isReachable, isPublic := false, false
	for index := 0; index < len(directories) && (!isReachable || !isPublic); index++ {
		canSearch, canAllSearch, err := e.checkAncestors(ctx, directories[index])
		if err != nil {
			return err
		}
		isReachable, isPublic = isReachable || canSearch, isPublic || canAllSearch
	}
	if access.IsReachable = access.IsReachable && isReachable; !isPublic {
		access.Revoked = allAccess
	}
	return nil
}

// checkAncestors reports whether the caller, and every user, may search directory and its current ancestors.
func (e *pastEvaluation) checkAncestors(ctx context.Context, directory id.Identity) (canSearch, canAllSearch bool, err error) {
	canSearch, canAllSearch = true, true
	for isVisited := map[id.Identity]bool{}; !directory.IsZero() && !isVisited[directory]; { // The root is its own parent.
		nodes, err := e.load(ctx, []id.Identity{directory})
		if err != nil {
			return false, false, err
		}
		node := nodes[0]
		if err := e.loadLastVersion(ctx, &node); err != nil || !node.Exists() {
			return canSearch, canAllSearch, err
		}
		canSearch = canSearch && e.getGrantedAccess(node.Root)&AccessExecute != 0
		canAllSearch = canAllSearch && Access(acl.GetPermissions(node.Root).GetPublicAccess())&AccessExecute != 0
		isVisited[directory], directory = true, node.Root.ParentDirectory
	}
	return canSearch, canAllSearch, nil
}

// getGrantedAccess gives the owner everything, since the owner may change the mode. Whoever may read a file may
// execute its earlier versions.
func (e *pastEvaluation) getGrantedAccess(current *version.Root) (granted Access) {
	if e.credentials.IsOwnerOrRoot(current) {
		return allAccess
	}
	for _, access := range [...]Access{AccessRead, AccessExecute} {
		if e.credentials.CheckAccess(current, access) == nil {
			granted |= access
		}
	}
	if current.Kind != version.KindDirectory && granted&AccessRead != 0 {
		granted |= AccessExecute
	}
	return granted
}

// getRevokedAccess returns the access that the entry gave some user, and that current may not.
func (e *PastEntry) getRevokedAccess(current *version.Root) Access {
	past, present := e.permissions, acl.GetPermissions(current)
	if len(past.ACL)+len(present.ACL) > 0 {
		return Access(acl.FindLostAccess(past, present))
	}
	pastBits := past.Mode
	if current.UID != past.UID || current.GID != past.GID { // Any user may now be in the group, or among the others.
		pastBits = ((past.Mode>>6 | past.Mode>>3 | past.Mode) & 0o7) * 0o11
	}
	lostBits := pastBits &^ current.Mode
	return Access(lostBits>>3|lostBits) & allAccess
}
