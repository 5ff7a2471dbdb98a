package mount

import (
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
)

// request is one FUSE request on the live mount.
type request struct {
	treefs.Request[inodeState]
	fs               *fileSystem
	changesDirectory bool
	// systemCall is read for a lookup that moves a directory. isLastAttempt reports that the kernel will not repeat it.
	systemCall    string
	isLastAttempt bool
}

// isRemovingTree reports that the caller unlinks name through a descriptor of its directory, as shutil.rmtree and its like do.
// Editors unlink a path.
func (r *request) isRemovingTree(name string) bool {
	paths := process.ReadPathCall(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid)).Paths
	return len(paths) == 1 && paths[0].Text == name && paths[0].HasDescriptor
}

func (r *request) getCaller() openfile.Caller {
	thread := r.GetThread()
	caller := openfile.Caller{ThreadID: r.Caller.Pid, ProcessID: thread.ProcessID, Credentials: &thread.Credentials}
	if thread.IsSMBServer {
		return r.fs.smbClients.getClient(caller)
	}
	return caller
}
