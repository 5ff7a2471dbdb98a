package version

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/pumalo/pumalo/internal/id"
)

// Link states that a file has NameCount names in Directory. Package location maintains and interprets links.
type Link struct {
	Directory id.Identity
	NameCount uint32
}

// Origin names the content from which a file was restored. The zero value is none.
type Origin struct {
	Identity        id.Identity
	ContentSequence uint64
}

// GetOrigin returns the Origin of a file that is restored from r.
func (r *Root) GetOrigin() Origin {
	if r.Origin != (Origin{}) {
		return r.Origin
	}
	return Origin{r.Identity, r.ContentSequence}
}

// RecordsAllNames reports whether ParentDirectory or Links accounts for every name.
func (r *Root) RecordsAllNames() bool {
	var nameCount uint32
	for _, link := range r.Links {
		nameCount += link.NameCount
	}
	return !r.ParentDirectory.IsZero() || nameCount >= r.LinkCount
}

func (r *Root) hasPlacement() bool { return len(r.Links) > 0 || r.Origin != (Origin{}) }

// appendPlacement encodes Links and Origin, unless r has neither:
//
//	link count | (directory (16) | name count)... | origin's content sequence | origin's identity (16), if that is not 0
func (r *Root) appendPlacement(buffer []byte) []byte {
	if !r.hasPlacement() {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(r.Links)))
	for _, link := range r.Links {
		buffer = binary.AppendUvarint(append(buffer, link.Directory[:]...), uint64(link.NameCount))
	}
	if buffer = binary.AppendUvarint(buffer, r.Origin.ContentSequence); r.Origin.ContentSequence != 0 {
		buffer = append(buffer, r.Origin.Identity[:]...)
	}
	return buffer
}

func (d *decoder) readPlacement(r *Root) {
	var previous id.Identity
	for range d.readCount("number of linked directories", len(id.Identity{})+1) {
		var link Link
		d.readInto(link.Directory[:])
		if link.NameCount = d.readUint32("name count"); link.NameCount == 0 || bytes.Compare(link.Directory[:], previous[:]) <= 0 {
			d.fail("directory %s has %d names and follows %s, expected at least 1 name and ascending order", link.Directory, link.NameCount, previous)
		}
		if d.err != nil {
			return
		}
		r.Links, previous = append(r.Links, link), link.Directory
	}
	if r.Origin.ContentSequence = d.readUvarint("origin's content sequence", math.MaxUint64); r.Origin.ContentSequence != 0 {
		d.readInto(r.Origin.Identity[:])
	}
}
