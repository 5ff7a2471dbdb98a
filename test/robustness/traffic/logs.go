package traffic

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// stepLog appends to or reads a file of fixed-size records.
func (w *worker) stepLog(directory string) {
	key := directory + "/log"
	if !w.WritesMount || drawPercent(40) {
		w.readLog(key, w.WritesMount, false)
		return
	}
	value := drawValue(inlineSize)
	w.recordCall(history.Operation{Kind: history.Append, Method: "mount O_APPEND", Key: key, Value: value}, func(*history.Operation) error {
		return writeFile(key, unix.O_CREAT|unix.O_APPEND, encodeValue(value))
	})
}

func (w *worker) readLog(key string, usesMount, recordsValues bool) *history.Operation {
	return w.recordCall(history.Operation{Kind: history.ReadLog, Method: formatMethod("read", usesMount), Key: key}, func(operation *history.Operation) (err error) {
		var content []byte
		if usesMount {
			content, err = readFile(key)
		} else {
			content, _, err = w.client.ReadFile(w.ctx, "/"+key)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		recordLogContent(operation, content, recordsValues)
		return nil
	})
}

func recordLogContent(operation *history.Operation, content []byte, recordsValues bool) {
	var values []history.Value
	for record := range slices.Chunk(content, valueSize) {
		values = append(values, decodeValue(record))
	}
	if operation.Size, operation.Value = int64(len(values)), history.HashValues(0, values...); recordsValues {
		operation.Values = values
	}
}
