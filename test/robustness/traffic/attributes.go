package traffic

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

const (
	xattrName = "user.value"
	// variableModeBits leave the owner's access as it is.
	variableModeBits = 0o077
	// An owner's value is its user ID, and groupIDFactor times that is its group ID.
	maxOwnerID, groupIDFactor = 60_000, 2
)

// attribute is a register on a file or directory, which neither a save nor a change of another attribute may reset.
// Its initial value is history.Absent.
type attribute struct {
	name      string
	drawValue func() history.Value
	setValue  func(filePath string, value history.Value) error
	getValue  func(filePath string) (history.Value, error)
}

func drawInlineValue() history.Value { return drawValue(inlineSize) }

var (
	modeAttribute       = attribute{"mode", func() history.Value { return rand.N[history.Value](variableModeBits + 1) }, setMode, getMode}
	extendedAttribute   = attribute{"xattr", drawInlineValue, setXattr, getXattr}
	accessTimeAttribute = attribute{"atime", drawInlineValue, setAccessTime, getAccessTime}
	ownerAttribute      = attribute{"owner", func() history.Value { return 2 + rand.N[history.Value](maxOwnerID) }, setOwner, getOwner}
)

// listAttributes returns the registers on filePath. A file has no time, which would be committed with its open writes.
func listAttributes(filePath string) (attributes []attribute) {
	switch parent := path.Dir(filePath); {
	case path.Base(parent) == namesDirectory:
		attributes = []attribute{modeAttribute, extendedAttribute, accessTimeAttribute}
	case path.Base(path.Dir(parent)) == lockedDirectory:
		attributes = []attribute{modeAttribute, extendedAttribute}
	default:
		return nil
	}
	if unix.Geteuid() == 0 {
		attributes = append(attributes, ownerAttribute)
	}
	return attributes
}

func (a attribute) formatKey(filePath string) string { return filePath + "#" + a.name }

// stepFileAttribute uses the files that stepLockedFile saves.
func (w *worker) stepFileAttribute(directory string) {
	if filePath := directory + "/" + lockMethods[rand.N(len(lockMethods))].name; unix.Access(filePath, unix.F_OK) == nil {
		w.stepAttribute(filePath)
	}
}

func (w *worker) stepAttribute(filePath string) {
	attributes := listAttributes(filePath)
	drawn := attributes[rand.N(len(attributes))]
	if value := drawn.drawValue(); drawPercent(25) {
		w.recordChange(history.Write, "mount "+drawn.name, drawn.formatKey(filePath), 0, value, func(*history.Operation) error { return drawn.setValue(filePath, value) })
	}
	w.readAttribute(filePath, drawn)
}

func (w *worker) readAttribute(filePath string, read attribute) *history.Operation {
	return w.recordRead("mount "+read.name, read.formatKey(filePath), func() (history.Value, error) { return read.getValue(filePath) })
}

func getInitialMode(filePath string) uint32 {
	if path.Base(path.Dir(filePath)) == namesDirectory {
		return directoryMode
	}
	return fileMode
}

func setMode(filePath string, value history.Value) error {
	return unix.Chmod(filePath, getInitialMode(filePath)^uint32(value))
}

func getMode(filePath string) (history.Value, error) {
	var status unix.Stat_t
	err := unix.Stat(filePath, &status)
	return history.Value(status.Mode&^unix.S_IFMT ^ getInitialMode(filePath)), err
}

func setOwner(filePath string, value history.Value) error {
	return unix.Chown(filePath, int(value), groupIDFactor*int(value))
}

func getOwner(filePath string) (history.Value, error) {
	var status unix.Stat_t
	err := unix.Stat(filePath, &status)
	if err == nil && status.Uid != 0 && status.Gid != groupIDFactor*status.Uid {
		err = fmt.Errorf("%w: no chown set user %d and group %d", errInvalidContent, status.Uid, status.Gid)
	}
	return history.Value(status.Uid), err
}

func setXattr(filePath string, value history.Value) error {
	return unix.Setxattr(filePath, xattrName, encodeValue(value), 0)
}

func getXattr(filePath string) (history.Value, error) {
	buffer := make([]byte, valueSize)
	_, err := unix.Getxattr(filePath, xattrName, buffer)
	if errors.Is(err, unix.ENODATA) {
		err = fs.ErrNotExist
	}
	return decodeValue(buffer), err
}

func setAccessTime(filePath string, value history.Value) error {
	return unix.UtimesNano(filePath, []unix.Timespec{unix.NsecToTimespec(int64(value)), {Nsec: unix.UTIME_OMIT}})
}

func getAccessTime(filePath string) (history.Value, error) {
	var status unix.Stat_t
	if err := unix.Stat(filePath, &status); err != nil || status.Atim.Nano() >= 1<<valueBitCount { // the time of creation
		return history.Absent, err
	}
	return history.Value(status.Atim.Nano()), nil
}
