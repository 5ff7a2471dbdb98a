package localapipb

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/id"
)

// These keep an encoded FetchRecord within the 4 KiB that ext4 has for the extended attributes of an inode.
const (
	maxFetchBases     = 64
	maxFetchBaseBytes = 2560
	maxOwnCommits     = 128
	maxEarlierExports = 8
	maxFetchedValues  = 16
	maxDirectoryBases = 4
)

// maxDeletedNames bounds the record where it is a file.
const maxDeletedNames = 1 << 14

// hashText is never zero.
func hashText(text string) uint64 {
	hash := id.HashBlock([]byte(text))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// NewFetchBase returns the base for all files of a directory of the tree.
func NewFetchBase(directory id.Identity, directoryPath string, index id.CommitIndex) *FetchBase {
	return &FetchBase{Directory: directory.InodeNumber(), PathHash: hashText(path.Clean("/" + directoryPath)), CommitIndex: uint64(index)}
}

// WithName returns the base for one file of the directory.
func (b *FetchBase) WithName(name string) *FetchBase {
	return &FetchBase{Directory: b.Directory, PathHash: b.PathHash, NameHash: hashText(name), CommitIndex: b.CommitIndex, IsSaved: b.IsSaved, ClusterId: b.ClusterId}
}

// IsOfOtherCluster reports that the commit indexes and inode numbers of r, which may be nil, mean nothing in a cluster.
func (r *FetchRecord) IsOfOtherCluster(clusterID uint64) bool {
	return r.GetClusterId() != 0 && clusterID != 0 && r.ClusterId != clusterID
}

// hasSameDirectory also matches a directory that was renamed, and one that took another's path.
func (b *FetchBase) hasSameDirectory(other *FetchBase) bool {
	return b.Directory == other.Directory || b.PathHash == other.PathHash
}

// FindBase returns the newest base for the directory and name of key, else that of its directory, else nil.
func (r *FetchRecord) FindBase(key *FetchBase) *FetchBase {
	for _, nameHash := range [...]uint64{key.NameHash, 0} {
		for _, base := range slices.Backward(r.GetBases()) {
			if base.NameHash == nameHash && base.hasSameDirectory(key) {
				return base
			}
		}
	}
	return nil
}

// SetBase records that the file of base, or every file of its directory, was fetched at its commit index.
func (r *FetchRecord) SetBase(base *FetchBase) {
	r.Bases = slices.DeleteFunc(r.Bases, func(known *FetchBase) bool {
		return known.hasSameDirectory(base) && (base.NameHash == 0 || known.NameHash == base.NameHash)
	})
	r.appendBase(base)
}

func (r *FetchRecord) appendBase(base *FetchBase) {
	base = proto.CloneOf(base)
	base.ClusterId = 0
	for r.Bases = append(r.Bases, base); len(r.Bases) > maxFetchBases || (&FetchRecord{Bases: r.Bases}).SizeVT() > maxFetchBaseBytes; {
		r.shrinkBases()
	}
}

// shrinkBases merges the oldest base of a file into that of its directory. If there is none, it forgets the oldest directory.
// Neither lets a save that followed a fetch count as seen.
func (r *FetchRecord) shrinkBases() {
	position := slices.IndexFunc(r.Bases, func(base *FetchBase) bool { return base.NameHash != 0 })
	if position < 0 || position == len(r.Bases)-1 {
		r.Bases = r.Bases[1:]
		return
	}
	merged := r.Bases[position]
	if whole := r.FindBase(&FetchBase{Directory: merged.Directory, PathHash: merged.PathHash}); merged.IsSaved && (whole == nil || whole.CommitIndex <= merged.CommitIndex) {
		r.Bases = slices.Delete(r.Bases, position, position+1)
		return
	}
	key := &FetchBase{Directory: merged.Directory, PathHash: merged.PathHash, CommitIndex: merged.CommitIndex, LocalMode: merged.LocalMode,
		LacksXattrs: merged.LacksXattrs, AttributeIndex: merged.AttributeIndex}
	if whole := r.FindBase(key); whole == nil {
		r.Bases[position] = key
	} else {
		whole.lowerTo(merged)
		whole.LacksXattrs, whole.AttributeIndex = whole.LacksXattrs || merged.LacksXattrs, cmp.Or(whole.AttributeIndex, merged.AttributeIndex)
		r.Bases = slices.Delete(r.Bases, position, position+1)
	}
}

// lowerTo makes b hold for files that were fetched at either base. No commit index holds for two different directories.
func (b *FetchBase) lowerTo(other *FetchBase) {
	if b.CommitIndex = min(b.CommitIndex, other.CommitIndex); b.Directory != other.Directory {
		b.CommitIndex = 0
	}
}

// BeginFetch records that any file of the directory of base may now be from its commit index, or from an earlier fetch.
// hasFiles states that the local directory has files already, which without a base are of unknown origin.
func (r *FetchRecord) BeginFetch(base *FetchBase, hasFiles bool) {
	whole := r.FindBase(base)
	if whole != nil && whole.CommitIndex != 0 && !slices.Contains(r.EarlierExports, whole.CommitIndex) {
		r.EarlierExports = keepLast(append(r.EarlierExports, whole.CommitIndex), maxEarlierExports)
	}
	for _, known := range r.Bases {
		if known.hasSameDirectory(base) {
			known.lowerTo(base)
		}
	}
	if whole == nil && hasFiles {
		r.appendBase(&FetchBase{Directory: base.Directory, PathHash: base.PathHash})
	} else if whole == nil {
		r.appendBase(base)
	}
}

// FinishFetch records that the files of the directory of base are from its commit index, except for keptNames.
func (r *FetchRecord) FinishFetch(base *FetchBase, keptNames []string) {
	var kept []*FetchBase
	for _, name := range keptNames {
		key := base.WithName(name)
		known := proto.CloneOf(cmp.Or(r.FindBase(key), &FetchBase{Directory: base.Directory, PathHash: base.PathHash}))
		if known.Directory != base.Directory { // Under another path, only the inode of the new directory matches.
			kept = append(kept, &FetchBase{Directory: base.Directory, PathHash: base.PathHash, NameHash: key.NameHash})
		}
		known.NameHash, kept = key.NameHash, append(kept, known)
	}
	r.SetBase(base)
	r.HasOutdatedAttributes = r.HasOutdatedAttributes && len(keptNames) > 0
	if len(keptNames) == 0 {
		r.FetchedModes, r.FetchedGroups, r.FetchedAcls = nil, nil, nil
	}
	for _, known := range kept {
		r.appendBase(known)
	}
}

// SetDeletedNames records the local names that were fetched earlier, and that the last export lacked.
func (r *FetchRecord) SetDeletedNames(names []string) {
	r.DeletedNames = nil
	for _, name := range names[:min(len(names), maxDeletedNames)] {
		r.DeletedNames = append(r.DeletedNames, hashText(name))
	}
	slices.Sort(r.DeletedNames)
}

// HasDeletedName reports whether SetDeletedNames has recorded name.
func (r *FetchRecord) HasDeletedName(name string) bool {
	_, isFound := slices.BinarySearch(r.DeletedNames, hashText(name))
	return isFound
}

// NameFilter is a Bloom filter of the names of a directory. The zero value is empty.
type NameFilter [128]byte

func getFilterBits(name string) [2]uint64 {
	const bitCount = 8 * uint64(len(NameFilter{}))
	hash := hashText(name)
	return [2]uint64{hash >> 16 % bitCount, hash >> 32 % bitCount}
}

// AddName adds name to f.
func (f *NameFilter) AddName(name string) {
	for _, bit := range getFilterBits(name) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

// MayHaveExported is false only for a name that the last export lacked.
func (r *FetchRecord) MayHaveExported(name string) bool {
	for _, bit := range getFilterBits(name) {
		if len(r.ExportedNames) == len(NameFilter{}) && r.ExportedNames[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// AddFetchedAttributes records the permissions and the group of a copy that differ from those of its version.
func (r *FetchRecord) AddFetchedAttributes(mode, group *FetchedAttribute) {
	if mode.TreeValue != mode.LocalValue {
		r.FetchedModes = appendNewest(r.FetchedModes, mode)
	}
	if group.TreeValue != group.LocalValue {
		r.FetchedGroups = appendNewest(r.FetchedGroups, group)
	}
}

// AddFetchedACL records the hash of an access ACL that a copy has from its local directory, or from the file that it has replaced.
func (r *FetchRecord) AddFetchedACL(hash uint64) {
	hashes := append(slices.DeleteFunc(r.FetchedAcls, func(known uint64) bool { return known == hash }), hash)
	r.FetchedAcls = hashes[max(len(hashes)-maxFetchedValues, 0):]
}

// AddLink records a destination of the local directory, and forgets all but the last few.
func (r *FetchRecord) AddLink(link *SourceLink) {
	r.Links = appendNewest(r.Links, link)
	r.Links = r.Links[max(len(r.Links)-maxDirectoryBases, 0):]
}

// HasLink reports whether AddLink has recorded link. r may be nil.
func (r *FetchRecord) HasLink(link *SourceLink) bool {
	return slices.ContainsFunc(r.GetLinks(), func(known *SourceLink) bool {
		return known.ParentKey == link.ParentKey && known.Directory == link.Directory
	})
}

// AddUser records who has fetched files. Root's copies keep their owners.
func (r *FetchRecord) AddUser(uid, gid uint32) {
	if uid != 0 {
		r.Users = appendNewest(r.Users, &FetchingUser{Uid: uid, Gid: gid})
	}
}

// appendNewest moves or adds value to the end of the last maxFetchedValues values.
func appendNewest[T proto.Message](values []T, value T) []T {
	values = append(slices.DeleteFunc(values, func(known T) bool { return proto.Equal(known, value) }), value)
	return values[max(len(values)-maxFetchedValues, 0):]
}

// SetSavedBase is SetBase for a put over the version at replacedIndex, which saves no attribute of the local file and gives it none.
func (r *FetchRecord) SetSavedBase(base *FetchBase, replacedIndex uint64) {
	if known := r.FindBase(base); known != nil {
		base.IsSaved, base.LocalMode, base.LacksXattrs, base.AttributeIndex = known.IsSaved, known.LocalMode, known.LacksXattrs, known.AttributeIndex
		if isSeen := replacedIndex <= known.CommitIndex || !r.HasOutdatedAttributes && slices.Contains(r.OwnCommits, replacedIndex); !isSeen {
			base.AttributeIndex = cmp.Or(known.AttributeIndex, known.CommitIndex)
		}
	}
	r.SetBase(base)
}

// AdvanceBase records that the local directory had seen every file of the directory of base, as of its commit index.
func (r *FetchRecord) AdvanceBase(base *FetchBase) {
	for _, known := range r.Bases {
		if known.hasSameDirectory(base) && (known.Directory != base.Directory || known.CommitIndex < base.CommitIndex) {
			known.Directory, known.CommitIndex, known.File = base.Directory, base.CommitIndex, 0
		}
	}
	if r.FindBase(base) == nil {
		r.appendBase(base)
	}
}

func keepLast(indexes []uint64, count int) []uint64 { return indexes[max(len(indexes)-count, 0):] }

// AddOwnCommit records that the transaction at index, which had no other author, saved files of the local directory. Forgetting the oldest can only
// cause more refusals.
func (r *FetchRecord) AddOwnCommit(index id.CommitIndex) {
	r.OwnCommits = keepLast(append(r.OwnCommits, uint64(index)), maxOwnCommits)
}

// AddBatch records that the batch with result has saved files of the local directory, which is its entry at entryIndex.
// keptAttributes states that one of them has kept attributes that changed in the tree after its fetch.
func (r *FetchRecord) AddBatch(result *BatchResult, entryIndex uint32, keptAttributes bool) {
	if result.CommitIndex != 0 {
		r.addBatchCommit(id.CommitIndex(result.CommitIndex), result.ReplacesLink)
	}
	// Outdated attributes are recognized by the tree of the fetch.
	if r.HasOutdatedAttributes = r.HasOutdatedAttributes || keptAttributes; result.Bases[entryIndex] != nil && !r.HasOutdatedAttributes {
		r.AdvanceBase(result.Bases[entryIndex])
	}
}

// addBatchCommit is AddOwnCommit for a commit of which the peer has said whether it replaced a name of a hard link.
func (r *FetchRecord) addBatchCommit(index id.CommitIndex, replacesLink bool) {
	r.AddOwnCommit(index)
	if r.FirstExactCommit = cmp.Or(r.FirstExactCommit, uint64(index)); replacesLink {
		r.InexactCommits = append(r.InexactCommits, uint64(index))
	}
	r.InexactCommits = slices.DeleteFunc(r.InexactCommits, func(inexact uint64) bool { return !slices.Contains(r.OwnCommits, inexact) })
}

// ListExactCommits returns the own commits whose every version in the directory is that of a local file.
func (r *FetchRecord) ListExactCommits() []uint64 {
	return slices.DeleteFunc(slices.Clone(r.OwnCommits), func(index uint64) bool {
		return r.FirstExactCommit == 0 || index < r.FirstExactCommit || slices.Contains(r.InexactCommits, index)
	})
}

// ForgetChangedModes drops the fetched mode of each file that has been saved with another. modes has the local permissions by name.
func (r *FetchRecord) ForgetChangedModes(modes map[string]uint32) {
	if !slices.ContainsFunc(r.Bases, func(base *FetchBase) bool { return base.LocalMode != nil }) {
		return
	}
	modesByHash := map[uint64]uint32{}
	for name, mode := range modes {
		modesByHash[hashText(name)] = mode
	}
	for _, base := range r.Bases {
		if mode, isSaved := modesByHash[base.NameHash]; isSaved && mode != base.GetLocalMode() {
			base.LocalMode = nil
		}
	}
}
