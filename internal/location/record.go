// Package location answers where a file lives. A file lives in every directory that has a name of it.
//
// Each version of a file records those directories, and each link, unlink and rename makes a new version. So the answer for
// any retained commit index costs no walk. The record is incomplete for a hard link from before format level 3, and for any
// file from before level 2: the functions that take a snapshot then search for the missing names.
package location

import (
	"bytes"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// MaxLinkCount is that of ext4. It keeps the record within a root block.
const MaxLinkCount = 65_000

// GetDirectories returns the directories that root records, without repetitions. Each has a name of the file or directory.
func GetDirectories(root *version.Root) []id.Identity {
	links := getLinks(root)
	directories := make([]id.Identity, len(links))
	for index, link := range links {
		directories[index] = link.Directory
	}
	return directories
}

// IsComplete reports whether GetDirectories accounts for every name.
func IsComplete(root *version.Root) bool { return root.RecordsAllNames() }

func getLinks(root *version.Root) []version.Link {
	if !root.ParentDirectory.IsZero() {
		return []version.Link{{Directory: root.ParentDirectory, NameCount: 1}}
	}
	return root.Links
}

// setLinks stores a file's only name as its ParentDirectory, which every format level since 2 has.
func setLinks(root *version.Root, links []version.Link) {
	root.ParentDirectory, root.Links = id.Identity{}, nil
	if len(links) == 1 && root.LinkCount == 1 {
		root.ParentDirectory = links[0].Directory
	} else if len(links) > 0 {
		root.Links = links
	}
}

func findLink(links []version.Link, directory id.Identity) (index int, isFound bool) {
	return slices.BinarySearchFunc(links, directory, func(link version.Link, key id.Identity) int {
		return bytes.Compare(link.Directory[:], key[:])
	})
}

// insertName may modify links.
func insertName(links []version.Link, directory id.Identity) []version.Link {
	index, isFound := findLink(links, directory)
	if !isFound {
		links = slices.Insert(links, index, version.Link{Directory: directory})
	}
	links[index].NameCount++
	return links
}

// AddName records a name of a file in directory, as far as the format level of source allows. root.LinkCount must include it.
func AddName(source *tree.Tree, root *version.Root, directory id.Identity) {
	switch {
	case root.LinkCount == 1 && source.RecordsFileParents():
		setLinks(root, insertName(nil, directory))
	case root.LinkCount > 1 && (len(root.Links) > 0 || source.RecordsLinks()): // A record shows the level before a check-in does.
		setLinks(root, insertName(slices.Clone(getLinks(root)), directory))
	default:
		setLinks(root, nil)
	}
}

// RemoveName is the inverse of AddName. Unless AddName follows, root.LinkCount must exclude the name.
func RemoveName(root *version.Root, directory id.Identity) {
	links := slices.Clone(getLinks(root))
	if index, isFound := findLink(links, directory); isFound {
		if links[index].NameCount--; links[index].NameCount == 0 {
			links = slices.Delete(links, index, index+1)
		}
	}
	setLinks(root, links)
}

// SetNames replaces the record of a file. directories has one element for each name. It needs format level 3.
func SetNames(root *version.Root, directories []id.Identity) {
	var links []version.Link
	for _, directory := range directories {
		links = insertName(links, directory)
	}
	setLinks(root, links)
}
