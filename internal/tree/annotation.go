package tree

import (
	"bytes"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// This file has what a transaction records for the change feed.

// RecordRemoval attributes the removal of name, which SetEntry has drafted in directory, to the current Author.
func (c *Change) RecordRemoval(directory Node, name string) {
	drafted := c.drafts[directory.Identity]
	drafted.removals = append(drafted.removals, version.Removal{Name: name, Author: c.Author.User, Host: c.Author.Host})
}

// annotateDrafts sets the Annotation of each drafted root. The feed starts only at a format level whose peers all read those.
func (c *Change) annotateDrafts() {
	message, hasFeed := c.Message, c.snapshot.tree.Ring.HasFeed()
	for _, drafted := range c.order {
		root := drafted.root
		if root == nil {
			continue
		}
		var removals []version.Removal
		for _, removal := range drafted.removals {
			if (removal.Author != root.Author || removal.Host != root.Host) && drafted.entries[removal.Name].Identity.IsZero() {
				removals = append(removals, removal)
			}
		}
		if root.Annotation = nil; hasFeed && (message != "" || len(removals) > 0) {
			root.Annotation, message = &version.Annotation{Message: message, Removals: removals}, ""
		}
	}
}

// listChangedDirectories returns pointer.Transaction.Directories.
func (c *Change) listChangedDirectories() (directories []id.Identity) {
	add := func(directory id.Identity) {
		if len(directories) == 0 || directories[len(directories)-1] != directory {
			directories = append(directories, directory)
		}
	}
	for _, drafted := range c.order {
		// Without a root, or where a name changes, the transaction also swaps the directory.
		switch root := drafted.root; {
		case drafted.base.IsDirectory(), root != nil && root.Kind == version.KindDirectory:
			add(drafted.base.Identity)
		case root == nil, !drafted.base.Exists():
		case !root.RecordsAllNames():
			return nil
		case !root.ParentDirectory.IsZero():
			add(root.ParentDirectory)
		default:
			for _, link := range root.Links {
				add(link.Directory)
			}
		}
	}
	slices.SortFunc(directories, func(first, second id.Identity) int { return bytes.Compare(first[:], second[:]) })
	return slices.Compact(directories)
}
