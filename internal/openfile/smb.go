package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// An SMB client is a process that stands for all programs of one user on one machine, and that outlives its connections. Unlike a
// program, it can hold a scene without having a base for it: after a change of its address, or a reboot of the gateway. So it is
// taken to hold an unknown version of each scene. See journal/samba.md.

// SMBClientFlag is set in the process ID of an SMB client, and in none of the kernel's.
const SMBClientFlag = 1 << 31

// IsSMBClient reports whether processID has SMBClientFlag.
func IsSMBClient(processID uint32) bool { return processID&SMBClientFlag != 0 }

func (p *process) mayHoldUnknownVersion(known base, rule namespace.SaveRule) bool {
	return IsSMBClient(p.id) && rule == namespace.RuleScene && !known.isKnown()
}

// resolveCaller gives an smbd's call on the handle to its opener. smbd's worker threads and its exit have any user ID.
func (h *Handle) resolveCaller(caller Caller) Caller {
	if IsSMBClient(caller.ProcessID) && IsSMBClient(h.opener.id) {
		caller.ProcessID, caller.Credentials = h.opener.id, h.credentials
	}
	return caller
}

// checkFirstSMBChange refuses a stale save at its first write or truncation. smbd opens a file read-write both to read and to
// overwrite it, and Windows does not pass the result of a close to the program. The caller holds editMu.
func (h *Handle) checkFirstSMBChange(ctx context.Context, change edit) (err error) {
	isRewrite := h.rule == namespace.RuleScene || (h.rule != namespace.RuleDescriptorOnly && change.affected == byteRange{0, endOfFile})
	if !IsSMBClient(h.opener.id) || h.changes != nil || !isRewrite {
		return nil
	}
	t := h.file.table
	h.file.group.waitForCluster(func() {
		current, loadErr := t.loadCurrent(ctx, h.file.GetIdentity())
		if err = loadErr; err == nil && current.Exists() {
			err = t.checkBase(ctx, h.credentials, h.getOpenerBase(), h.rule, current)
		}
	})
	return err
}

// listInterruptedOverwrite lists the version that changes, which may be a part of a save, are about to replace.
func (h *Handle) listInterruptedOverwrite(ctx context.Context, changes *changeSet) error {
	t := h.file.table
	current, err := t.loadDisplaced(ctx, h.file.GetIdentity())
	if err != nil || !current.node.Exists() || current.node.Root.Content.Size == 0 || changes.base.Check(current.node) != nil {
		return err
	}
	return t.recordOverwrite(ctx, h.credentials, h.getName(), current)
}

// examineUnknownRemoval notes someone else's scene that an SMB client without a base is about to move aside or unlink.
func (c entryChange) examineUnknownRemoval(ctx context.Context, used *usedName) error {
	current, err := c.table.loadName(ctx, used.Name)
	if used.unread = nil; err == nil && current.node.Exists() && current.node.Root.Kind == version.KindFile && !c.table.isOwnVersion(c.credentials, current.node) {
		used.unread = current
	}
	return err
}
