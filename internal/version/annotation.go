package version

import (
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// annotationFlag is set in the format version of a root that has an Annotation.
	annotationFlag = 0x80

	// MaxMessageBytes limits Annotation.Message.
	MaxMessageBytes = 4096
)

// Annotation describes the commit that installed a root. The next version does not inherit it.
type Annotation struct {
	// Message is in the first root of its transaction, and applies to all of them.
	Message string
	// Removals has the names that the commit removed from this directory for other authors than the root's.
	Removals []Removal
}

// Removal attributes the removal of a directory entry.
type Removal struct{ Name, Author, Host string }

// CheckMessage fails unless message fits an Annotation.
func CheckMessage(message string) error {
	if len(message) > MaxMessageBytes {
		return errkind.Invalid.Errorf("the message has %d bytes, and the limit is %d: shorten it", len(message), MaxMessageBytes)
	}
	return nil
}

// GetMessage accepts a nil Annotation.
func (a *Annotation) GetMessage() string {
	if a == nil {
		return ""
	}
	return a.Message
}

// GetRemover returns who removed name from the directory, in the commit that installed r.
func (r *Root) GetRemover(name string) (author, host string) {
	if r.Annotation != nil {
		for _, removal := range r.Annotation.Removals {
			if removal.Name == name {
				return removal.Author, removal.Host
			}
		}
	}
	return r.Author, r.Host
}

// appendTo encodes a, unless it is nil, and flags that in the header at the start of buffer:
//
//	message | removal count | (name | author | host)...
func (a *Annotation) appendTo(buffer []byte) []byte {
	if a == nil {
		return buffer
	}
	buffer[len(rootMagic)] |= annotationFlag
	buffer = binary.AppendUvarint(appendBytes(buffer, a.Message), uint64(len(a.Removals)))
	for _, removal := range a.Removals {
		buffer = appendBytes(appendBytes(appendBytes(buffer, removal.Name), removal.Author), removal.Host)
	}
	return buffer
}

// getBlockFormatVersion returns the format version of a block that has a header, without annotationFlag and nonceFlag.
func getBlockFormatVersion(block []byte) byte {
	if hasMagic(block, rootMagic) {
		return block[len(rootMagic)] &^ (annotationFlag | nonceFlag)
	}
	return block[len(rootMagic)]
}

func (d *decoder) readAnnotation() *Annotation {
	if d.err != nil || d.block[len(rootMagic)]&annotationFlag == 0 {
		return nil
	}
	a := &Annotation{Message: string(d.readBytes("message length", MaxMessageBytes))}
	for range d.readCount("removal count", 3) {
		a.Removals = append(a.Removals, Removal{Name: string(d.readBytes("removed name length", MaxNameLength)),
			Author: string(d.readBytes("author length", len(d.block))), Host: string(d.readBytes("host length", len(d.block)))})
	}
	if a.Message == "" && len(a.Removals) == 0 {
		d.fail("the annotation has neither a message nor a removal")
	}
	return a
}
