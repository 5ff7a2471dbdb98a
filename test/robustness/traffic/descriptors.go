package traffic

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// openFile is a descriptor of which only the first page has been read, with a mapping unless that is nil.
type openFile struct {
	key        string
	value      history.Value
	openTime   time.Duration
	descriptor int
	mapping    []byte
}

// stepOpen opens a file for up to three retention periods.
func (w *worker) stepOpen(directory string) {
	if file := w.openForReading(drawKey(directory)); file != nil {
		w.openFiles.addItem(*file, file.openTime+rand.N(min(3*w.Retention, maxCatalogAge)))
	}
}

// openForReading returns nil if key is absent or unreadable.
func (w *worker) openForReading(key string) (file *openFile) {
	w.recordCall(history.Operation{Kind: history.Read, Method: "mount open", Key: key}, func(operation *history.Operation) error {
		descriptor, err := unix.Open(key, unix.O_RDONLY, 0)
		if err != nil {
			return err
		}
		header := make([]byte, valueSize)
		count, err := unix.Pread(descriptor, header, 0)
		if err != nil {
			_ = unix.Close(descriptor)
			return err
		}
		operation.Value = decodeValue(header[:count])
		file = &openFile{key: key, value: operation.Value, openTime: operation.Call, descriptor: descriptor}
		if drawPercent(50) {
			file.mapping, _ = unix.Mmap(descriptor, 0, int(getSize(file.value)), unix.PROT_READ, unix.MAP_SHARED) // fails for an empty file
		}
		return nil
	})
	return file
}

// stepDescriptorRead reads and closes the files whose time has come, and reads one page of another. Most blocks of a
// large file are thus first fetched long after it was replaced.
func (w *worker) stepDescriptorRead(string) {
	drawn, expired := w.openFiles.drawItem(w.getTime())
	for _, file := range expired {
		w.readAndClose(&file)
	}
	if drawn == nil {
		return
	}
	w.recordDescriptorRead("mount pread", drawn, func() (history.Value, error) {
		page := make([]byte, 4096)
		count, err := unix.Pread(drawn.descriptor, page, 0)
		if err != nil {
			return 0, err
		}
		value := decodeValue(page[:count])
		if !bytes.HasPrefix(encodeContent(value), page[:count]) {
			err = fmt.Errorf("%w: the first page does not belong to value %d", errInvalidContent, value)
		}
		return value, err
	})
}

func (w *worker) readAndClose(file *openFile) {
	defer unix.Close(file.descriptor)
	if file.mapping == nil {
		w.recordDescriptorRead("mount read", file, func() (history.Value, error) { return decodeContent(readDescriptor(file.descriptor)) })
		return
	}
	w.recordDescriptorRead("mount mmap", file, func() (history.Value, error) { return decodeContent(readMapping(file.mapping)) })
	_ = unix.Munmap(file.mapping) // fails only for an unknown mapping
}

func (w *worker) recordDescriptorRead(method string, file *openFile, read func() (history.Value, error)) {
	operation := history.Operation{Kind: history.ReadDescriptor, Method: method, Key: file.key, Expected: file.value, Since: file.openTime, RetainedUntil: history.Infinity}
	w.recordCall(operation, func(operation *history.Operation) (err error) {
		operation.Value, err = read()
		return err
	})
}
