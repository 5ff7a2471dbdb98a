package traffic

import (
	"errors"
	"fmt"
	"os"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// stepImport exports a directory with one scene, edits that, and imports it. Only the record of the export keeps the import from
// replacing a later save.
func (w *worker) stepImport(directory string) {
	localDirectory, err := os.MkdirTemp("", "pumalo-import-")
	if err != nil {
		return
	}
	defer os.RemoveAll(localDirectory)
	key, value := drawKey(directory), drawValue(multiBlockSize)
	read := w.exportValue(key, localDirectory, scenePath)
	if read.Outcome != history.Succeeded || os.WriteFile(localDirectory+scenePath, encodeContent(value), fileMode) != nil {
		return
	}
	w.recordChange(history.Swap, "client import", key, read.Value, value, func(*history.Operation) error {
		return runTransfer(func(options client.TransferOptions) (client.TransferResult, error) {
			return w.client.Import(w.ctx, localDirectory, "/"+key, options)
		})
	})
}

// stepExport exports a directory while others publish and restore it.
func (w *worker) stepExport(directory string) {
	if localDirectory, err := os.MkdirTemp("", "pumalo-export-"); err == nil {
		defer os.RemoveAll(localDirectory)
		w.exportValue(drawKey(directory), localDirectory, publishedPaths...)
	}
}

// exportValue exports key to localDirectory, where the files at relativePaths must have one value.
func (w *worker) exportValue(key, localDirectory string, relativePaths ...string) *history.Operation {
	return w.recordRead("client export", key, func() (value history.Value, err error) {
		if err := runTransfer(func(options client.TransferOptions) (client.TransferResult, error) {
			return w.client.Export(w.ctx, "/"+key, localDirectory, options)
		}); err != nil {
			return history.Absent, err
		}
		for index, relativePath := range relativePaths {
			fileValue, err := decodeContent(os.ReadFile(localDirectory + relativePath))
			if err != nil {
				return history.Absent, fmt.Errorf("%w: a complete export has no valid %s: %s", errInvalidContent, relativePath, err.Error())
			}
			if index > 0 && fileValue != value {
				return history.Absent, fmt.Errorf("%w: one export has the values %d and %d", errInvalidContent, value, fileValue)
			}
			value = fileValue
		}
		return value, nil
	})
}

// runTransfer replaces client.ErrIncomplete by the error of an entry that was left out.
func runTransfer(transfer func(client.TransferOptions) (client.TransferResult, error)) error {
	var skipErr error
	_, err := transfer(client.TransferOptions{Overwrite: true, OnSkip: func(_ string, err error) { skipErr = err }})
	if errors.Is(err, client.ErrIncomplete) {
		return skipErr
	}
	return err
}
