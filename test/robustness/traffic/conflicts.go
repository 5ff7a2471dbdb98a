package traffic

import (
	"github.com/pumalo/pumalo/test/robustness/history"
)

// readRefusedSave sometimes looks for the bytes of save, if it was refused as stale, in the list of conflicts.
func (w *worker) readRefusedSave(save *history.Operation) {
	if save.ErrorCode != "ESTALE" || drawPercent(75) {
		return
	}
	operation := history.Operation{Kind: history.ReadRefused, Method: save.Method, Key: save.Key, Call: save.Call, Expected: save.Value, RetainedUntil: save.Call + w.Retention}
	w.recordCall(operation, func(operation *history.Operation) error {
		conflicts, err := w.client.ListConflicts(w.ctx)
		for _, conflict := range conflicts {
			if err == nil && operation.Value != save.Value && conflict.Path == "/"+save.Key && conflict.Size == save.Size {
				operation.Value, err = decodeContent(w.readVersion(conflict.VersionID))
			}
		}
		return err
	})
}
