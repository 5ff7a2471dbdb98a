package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// A task's redirected output is a log, so its truncation is published before the task has ended. Data files have such names
// too, so the content that it has replaced is listed as overwritten if the task does not finish.

// replacedOutput is the content that the output of a running task has replaced. It needs editMu.
type replacedOutput struct {
	*displacedVersion
	// taskID is the task's own process. lastWriterID is that of the last append, which may be its child.
	taskID, lastWriterID uint32
}

// StartJobOutput makes the handle, which is a standard stream of the starting task caller, a log's if it has the name of job
// output. It publishes what has been written through it.
func (h *Handle) StartJobOutput(ctx context.Context, caller Caller) error {
	f, t := h.file, h.file.table
	if !h.intent.Writes || (h.intent.Reads && !h.intent.Truncates) || h.rule != namespace.RuleDefault ||
		!t.Namespace.GetCachedSaveRules().IsJobOutput(h.getName().Name) {
		return nil
	}
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if h.isLog {
		if h.replacedOutput != nil { // A wrapper starts one task after another.
			h.replacedOutput.taskID = caller.ProcessID
		}
		return nil
	}
	if changes, replaced := h.changes, f.getNode(); changes != nil {
		if err := f.saveChanges(ctx, changes); err != nil {
			return err
		}
		if saved := f.group.lastSave; changes.truncatedSize < replaced.Root.Content.Size && saved.index > replaced.Pointer.Index {
			h.replacedOutput = &replacedOutput{displacedVersion: &displacedVersion{replaced, saved.index - 1}, taskID: caller.ProcessID}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.isLog, h.ownVersion, h.logOffset = true, tree.Node{}, f.state.Size
	return nil
}

// isEndOfKilledTask reports whether a close by caller leaves the handle's output unfinished. The caller holds editMu.
func (h *Handle) isEndOfKilledTask(caller Caller) bool {
	output := h.replacedOutput
	return output != nil && (caller.ProcessID == output.taskID || caller.ProcessID == output.lastWriterID) && h.file.table.System.WasKilled(caller.ThreadID)
}

// listReplacedOutput follows the end of a task that has not finished. Nobody awaits its result, so a failure is only logged. The
// caller holds editMu.
func (h *Handle) listReplacedOutput(ctx context.Context) {
	output, t := h.replacedOutput, h.file.table
	if h.replacedOutput = nil; output == nil {
		return
	}
	if err := t.recordOverwrite(ctx, h.credentials, h.getName(), output.displacedVersion); err != nil {
		t.Logger.Warn("listing the content that an unfinished task has replaced failed", "path", h.getName().Path, "error", err)
	}
}
