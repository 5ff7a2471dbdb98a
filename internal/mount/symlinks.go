package mount

import (
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// recordFollowedSymlink follows the lookup of symlink under name. It ignores a call that does not open, truncate, rename or
// unlink, and a target outside the mount.
func (r *request) recordFollowedSymlink(name string, symlink tree.Node) {
	call := process.ReadPathCall(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid))
	if !call.UsesContent || !slices.ContainsFunc(call.Paths, func(used process.Path) bool { return used.FollowsSymlink || path.Base(used.Text) != name }) {
		return
	}
	text, _ := symlink.Root.Content.GetInline()
	symlinkPath := r.getName(name).Path
	target, isBelowMountPoint := strings.CutPrefix(string(text), path.Clean(r.fs.Directory)+"/")
	if isBelowMountPoint {
		r.fs.openFiles.RecordFollowedSymlink(r.getCaller(), symlink, symlinkPath, path.Join("/", target))
	} else if !path.IsAbs(target) {
		r.fs.openFiles.RecordFollowedSymlink(r.getCaller(), symlink, symlinkPath, path.Join(path.Dir(symlinkPath), target))
	}
}
