package service

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// getDisplacedIdentity returns that of a directory at the top of a restore. It has, named by their identities, the entries that the next
// tree lacks or has elsewhere. So a moved file keeps its identity, whatever the order of the batches.
func (s session) getDisplacedIdentity() id.Identity {
	return version.NewDisplacedIdentity(s.MapIdentity(nil))
}

// getDisplacedName returns a name that no user can have given to a file of the backup.
func (s session) getDisplacedName() string {
	return bulk.StagingPrefix + s.getDisplacedIdentity().String()
}

// ReadRoots returns the current root block of each identity.
func (s *Service) ReadRoots(ctx context.Context, request *backuppb.ByteStrings) (*backuppb.ByteStrings, error) {
	identities, err := decodeAll(request.Values, id.IdentityFromBytes)
	if err != nil {
		return nil, err
	}
	current, err := s.tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	nodes, err := current.LoadSurviving(ctx, identities)
	response := &backuppb.ByteStrings{Values: make([][]byte, len(nodes))}
	for index, node := range nodes {
		if node.Exists() {
			response.Values[index] = node.Root.Encode()
		}
	}
	return response, err
}

// restoredEntry is a decoded backuppb.RestoredEntry.
type restoredEntry struct {
	directory, identity id.Identity
	name                string
	template            *version.Root // nil to displace identity
	base                namespace.Base
	// mayExist is false if no earlier batch can have created identity.
	mayExist bool
}

func decodeRestoredEntry(message *backuppb.RestoredEntry, isFirstTree bool) (entry restoredEntry, err error) {
	identities, err := decodeAll([][]byte{message.Directory, message.Identity}, id.IdentityFromBytes)
	if err != nil {
		return entry, err
	}
	entry = restoredEntry{directory: identities[0], identity: identities[1], name: string(message.Name), mayExist: true}
	if message.BaseContentSequence != 0 {
		entry.base = namespace.Base{Identity: entry.identity, ContentSequence: message.BaseContentSequence}
	}
	if len(message.Root) > 0 {
		entry.template, err = decodeTemplate(message.Root)
		entry.mayExist = !isFirstTree || err == nil && entry.template.LinkCount > 1
	}
	return entry, err
}

// CommitBatch gives each name the identity, content and attributes of its entry, in one transaction. upload, which may be nil, has the
// blocks. A repetition changes nothing.
func (s *Service) CommitBatch(ctx context.Context, batch *backuppb.RestoreBatch, upload storage.Upload) error {
	opened, err := s.checkSession(ctx, batch.Session)
	if err != nil {
		return err
	}
	entries := make([]restoredEntry, len(batch.Entries))
	var loaded []id.Identity
	for index, message := range batch.Entries {
		if entries[index], err = decodeRestoredEntry(message, batch.IsFirstTree); err != nil {
			return fmt.Errorf("%q: %w", message.Name, err)
		}
		if index == 0 || entries[index].directory != entries[index-1].directory {
			loaded = append(loaded, entries[index].directory)
		}
		if entries[index].mayExist {
			loaded = append(loaded, entries[index].identity)
		}
	}
	_, _, err = s.Namespace.Update(ctx, newRestoreCredentials(), func(change *namespace.Change) error {
		change.RequireUpload(upload)
		if err := change.Preload(ctx, loaded); err != nil {
			return err
		}
		draft := &batchDraft{session: opened, change: change, versions: s.tree.Versions, modifyTimes: map[id.Identity]time.Time{}, names: map[id.Identity]map[id.Identity]string{}}
		for _, entry := range entries {
			if err := draft.applyEntry(ctx, entry); err != nil {
				return fmt.Errorf("restore %q: %w", entry.name, err)
			}
		}
		return draft.restoreModifyTimes(ctx)
	})
	return err
}

// batchDraft is one attempt to commit a batch.
type batchDraft struct {
	session
	change   *namespace.Change
	versions *version.Store
	// modifyTimes has the time that each directory with a changed entry is to have.
	modifyTimes map[id.Identity]time.Time
	// names has the names of the subdirectories that a directory had before this change.
	names map[id.Identity]map[id.Identity]string
}

// lookupEntry precedes every change of an entry.
func (d *batchDraft) lookupEntry(ctx context.Context, directory id.Identity, name string) (namespace.Location, error) {
	target, err := d.change.LookupEntry(ctx, namespace.Entry{Directory: directory, Name: name})
	if _, isKnown := d.modifyTimes[directory]; err == nil && !isKnown {
		d.modifyTimes[directory] = target.Parent.Root.ModifyTime
	}
	return target, err
}

func (d *batchDraft) restoreModifyTimes(ctx context.Context) error {
	for identity, modifyTime := range d.modifyTimes {
		directory, err := d.change.Load(ctx, identity)
		if err == nil && !directory.Root.ModifyTime.Equal(modifyTime) {
			err = d.change.Modify(ctx, directory, func(_ *namespace.Credentials, root *version.Root) error {
				root.ModifyTime = modifyTime
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newForeignFileError(node tree.Node) error {
	return errkind.Exists.Errorf("%q on %q has saved it during the restore, which overwrites nothing; move it out of the directory, and repeat the restore", node.Root.Author, node.Root.Host)
}

func (d *batchDraft) applyEntry(ctx context.Context, entry restoredEntry) error {
	target, err := d.lookupEntry(ctx, entry.directory, entry.name)
	switch isInPlace := target.Node.Identity == entry.identity; {
	case err != nil:
		return err
	case entry.template == nil && isInPlace:
		return d.displaceEntry(ctx, target)
	case entry.template == nil:
		return nil
	case isInPlace:
		return d.updateNode(ctx, target.Node, entry)
	case target.Node.Exists():
		if err := d.displaceEntry(ctx, target); err != nil {
			return err
		}
		return d.applyEntry(ctx, entry)
	}
	var existing tree.Node
	if entry.mayExist {
		if existing, err = d.change.Load(ctx, entry.identity); err != nil {
			return err
		}
	}
	switch {
	case !existing.Exists() && entry.base != namespace.Base{}:
		return namespace.NewStaleError(existing)
	case !existing.Exists():
		root := &version.Root{Identity: entry.identity, Kind: entry.template.Kind, Device: entry.template.Device, Content: entry.template.Content}
		_, err = d.change.Create(ctx, target, root, copyAttributes(entry.template))
		return err
	case existing.IsDirectory():
		err = d.moveDirectory(ctx, existing, target)
	default:
		if err = checkUnedited(existing); err == nil {
			err = d.change.Link(ctx, target, existing)
		}
	}
	if err != nil {
		return err
	}
	return d.applyEntry(ctx, entry)
}

// checkUnedited fails if another author has saved a file that the restore has created.
func checkUnedited(node tree.Node) error {
	if !node.IsDirectory() && node.Root.Author != restoreAuthor && node.Root.ContentSequence == node.Root.Sequence {
		return newForeignFileError(node)
	}
	return nil
}

func (d *batchDraft) updateNode(ctx context.Context, node tree.Node, entry restoredEntry) error {
	template := entry.template
	hasSameContent := node.IsDirectory() || node.Root.Content.Equal(template.Content)
	if _, isKnown := d.modifyTimes[node.Identity]; isKnown {
		d.modifyTimes[node.Identity] = template.ModifyTime
	}
	if hasSameContent && node.Root.HasSameAttributes(template) && node.Root.ModifyTime.Equal(template.ModifyTime) && node.Root.AccessTime.Equal(template.AccessTime) {
		return nil
	}
	if !hasSameContent {
		if err := checkUnedited(node); err != nil {
			return err
		} else if err := entry.base.Check(node); err != nil {
			return err
		}
	}
	d.change.SetDirectory(entry.directory)
	return d.change.Modify(ctx, node, func(credentials *namespace.Credentials, root *version.Root) error {
		if !hasSameContent {
			root.Content = template.Content
		}
		return copyAttributes(template)(credentials, root)
	})
}

func (d *batchDraft) displaceEntry(ctx context.Context, source namespace.Location) error {
	if !d.IsRestored(source.Node.Identity) {
		return newForeignFileError(source.Node)
	} else if err := checkUnedited(source.Node); err != nil {
		return err
	}
	displaced, err := d.lookupEntry(ctx, d.top, d.getDisplacedName())
	if err == nil && !displaced.Node.Exists() {
		_, err = d.change.Create(ctx, displaced, &version.Root{Identity: d.getDisplacedIdentity(), Kind: version.KindDirectory},
			copyAttributes(&version.Root{Mode: closedMode, AccessTime: d.change.GetTime(), ModifyTime: d.change.GetTime()}))
	}
	if err != nil {
		return err
	}
	target, err := d.lookupEntry(ctx, d.getDisplacedIdentity(), source.Node.Identity.String())
	if err == nil {
		source, err = d.lookupEntry(ctx, source.Parent.Identity, source.Name)
	}
	switch {
	case err != nil:
		return err
	case target.Node.Exists(): // another name of the same file
		return d.change.Remove(ctx, source, false, namespace.Base{})
	}
	return d.change.Rename(ctx, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameNoReplace)
}

// moveDirectory cannot form a cycle, because the ancestors of target are in their final positions.
func (d *batchDraft) moveDirectory(ctx context.Context, moved tree.Node, target namespace.Location) error {
	parent, name := moved.Root.ParentDirectory, moved.Identity.String()
	if parent != d.getDisplacedIdentity() {
		if err := d.readSubdirectoryNames(ctx, parent); err != nil {
			return err
		}
		name = d.names[parent][moved.Identity]
	}
	source, err := d.lookupEntry(ctx, parent, name)
	if err != nil {
		return err
	} else if source.Node.Identity != moved.Identity {
		return bulk.ErrDirectoryMoved
	}
	return d.change.Rename(ctx, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameNoReplace)
}

func (d *batchDraft) readSubdirectoryNames(ctx context.Context, directory id.Identity) error {
	if d.names[directory] != nil {
		return nil
	}
	node, err := d.change.Load(ctx, directory)
	if err == nil {
		err = tree.RequireDirectory(node)
	}
	if err != nil {
		return err
	}
	d.names[directory] = map[id.Identity]string{}
	return tree.ClassifyBlockError(d.versions.DiffEntries(ctx, version.Content{}, node.Root.Content, func(_, entry version.Entry) error {
		if entry.Kind == version.KindDirectory {
			d.names[directory][entry.Identity] = entry.Name
		}
		return nil
	}))
}
