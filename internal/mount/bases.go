package mount

import (
	"fmt"
	"hash/maphash"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Applications read a file, close it, and save much later, often by temporary file and rename. So a save names the
// content that its process read last under that name, its base, rather than only what its descriptor opened.

var pathSeed = maphash.MakeSeed()

// getBaseKey returns the key of the caller's base for entry.
func (r *request) getBaseKey(entry dentry) entryKey {
	pathHash := maphash.String(pathSeed, r.fs.inodes.getPath(entry.parent))
	r.getThread().getBases().followPath(entry.getKey(), pathHash, r.fs.Namespace.GetCachedSaveRules())
	return entry.getKey()
}

// checkBaseOnOpen refuses an open for writing if the caller's base is outdated, and records the base of a reader.
func (r *request) checkBaseOnOpen(handle *fileHandle, node tree.Node, intent openIntent) error {
	bases, key := handle.bases, handle.entry
	handle.base = namespace.GetBase(node)
	if !intent.writes {
		bases.recordRead(key, handle.base, r.fs.inodes.getContent(handle.inode).lookupTime, r.fs.Namespace.GetCachedSaveRules())
		return nil
	}
	rules, err := r.fs.Namespace.GetSaveRules(r)
	if err != nil {
		return err
	}
	rule, base := rules.Classify(key.name), bases.get(key)
	// A database reads through its read-write descriptor. A scene editor saves what it has in memory through one.
	readsFirst := intent.reads && !intent.truncates && !intent.isNew && rule != namespace.RuleScene
	switch {
	case readsFirst && node.Root.Content.Size == 0:
		// Two renderers can claim one frame by touching its empty file in this way. Either may then write it.
		bases.delete(key)
		return nil
	case intent.isNew, readsFirst:
	case rule == namespace.RuleDescriptorOnly, intent.appends && !intent.truncates:
		return nil
	default:
		if err := base.Check(node); err != nil {
			return err
		}
	}
	if readsFirst || rule == namespace.RuleScene || base != (namespace.Base{}) {
		bases.set(key, handle.base, rules)
	}
	return nil
}

// advanceBase records that the opener knows the present content of the file, because it saved or locked it.
// replaced is the content before a save, which another descriptor of the opener may have made.
func (h *fileHandle) advanceBase(inodes *inodeTable, replaced ...namespace.Base) {
	entry := inodes.getDentry(h.inode)
	isRenamed := entry.parent != nil && entry.getKey() != h.entry
	h.mu.Lock()
	defer h.mu.Unlock()
	node := h.file.GetState().Node
	if next := namespace.GetBase(node); next != h.base {
		for _, previous := range slices.Compact(append(replaced, h.base)) {
			h.bases.advance(h.entry, previous, next, node.Root.LinkCount > 1 || isRenamed)
		}
		h.base = next
	}
}

// baseCheck applies the caller's bases to an unlink or rename.
type baseCheck struct {
	bases *baseTable
	rules *namespace.SaveRules
}

func (r *request) newBaseCheck() (baseCheck, error) {
	rules, err := r.fs.Namespace.GetSaveRules(r)
	return baseCheck{r.getThread().getBases(), rules}, err
}

// getRemovedEntry returns the entry for a name that is unlinked or renamed away. Only scene files are checked.
func (c baseCheck) getRemovedEntry(key entryKey) namespace.Entry {
	entry := c.getReplacedEntry(key)
	if c.rules.Classify(key.name) != namespace.RuleScene {
		entry.Base = namespace.Base{}
	}
	return entry
}

// getReplacedEntry returns the entry for the target of a rename.
func (c baseCheck) getReplacedEntry(key entryKey) namespace.Entry {
	entry := namespace.Entry{Directory: key.directory, Name: key.name}
	if c.rules.Classify(key.name) != namespace.RuleDescriptorOnly {
		entry.Base = c.bases.get(key)
	}
	return entry
}

// recordRemoval records that the caller has unlinked a name or renamed it away. A scene that makes way for its
// temporary file keeps its base, which refuses the rest of that save if someone else takes the name first.
func (c baseCheck) recordRemoval(key entryKey) {
	if _, isSaving := c.bases.findTemporaryFile(key); !isSaving || c.rules.Classify(key.name) != namespace.RuleScene {
		c.bases.delete(key)
	}
}

// recordPlacement records that the caller has put node under a name.
func (c baseCheck) recordPlacement(key entryKey, node tree.Node) {
	isTracked := c.bases.get(key) != namespace.Base{} || c.rules.Classify(key.name) == namespace.RuleScene
	if isTracked && node.Exists() && node.Root.Kind == version.KindFile {
		c.bases.set(key, namespace.GetBase(node), c.rules)
	} else {
		c.bases.delete(key)
	}
}

// keepRefusedFile lists the temporary file of a refused save under `pumalo conflicts`, because applications delete
// it after the error. It returns refusal, with the outcome added to its text.
func (r *request) keepRefusedFile(refusal error, temporary entryKey, saved dentry) error {
	snapshot, err := r.fs.tree.Pin(r)
	lookup := func(key entryKey) (node tree.Node) {
		if err == nil {
			node, err = snapshot.Load(r, key.directory)
		}
		if err == nil {
			node, err = snapshot.Lookup(r, node, key.name)
		}
		return node
	}
	refused, winner := lookup(temporary), lookup(saved.getKey())
	credentials := r.getCredentials()
	if err != nil || !refused.Exists() || refused.Root.Kind != version.KindFile || credentials.CheckAccess(refused.Root, namespace.AccessRead) != nil {
		return refusal
	}
	request := namespace.SaveRequest{Content: refused.Root.Content, SourceIndex: snapshot.GetIndex(), Path: path.Join(r.fs.inodes.getPath(saved.parent), saved.name)}
	kept, err := r.fs.Namespace.KeepRefusedSave(r, credentials, request, winner)
	if err != nil {
		return errkind.Stale.Errorf("%w; the refused content is only in %q: %w", refusal, temporary.name, err)
	}
	return fmt.Errorf("%w; the refused content is kept as version %s", refusal, kept)
}

// keepRefusedScene is keepRefusedFile for a save that was refused as it moved the previous scene out of the way.
func (r *request) keepRefusedScene(refusal error, bases *baseTable, scene dentry) error {
	temporary, isFound := bases.findTemporaryFile(scene.getKey())
	if !isFound {
		return refusal
	}
	return r.keepRefusedFile(refusal, temporary, scene)
}
