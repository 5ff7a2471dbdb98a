package treefs

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/tree"
)

// StartPredictions connects the mount to package readahead and to the load profiles. registerer may be nil.
func (fs *FileSystem[State]) StartPredictions(config profile.RecorderConfig, registerer prometheus.Registerer) {
	fs.predictor = readahead.New(fs.Lifetime, readahead.NewSource(fs.Tree), fs.CacheBytes, registerer)
	config.Predictor = fs.predictor
	fs.Accesses = fs.Profiles.NewRecorder(config)
}

// getGroupID returns the callers that are predicted together. On a pinned mount those are all, since a view's filler reads for its tasks.
func (r *Request[State]) getGroupID(view nodes.PastView) uint32 {
	if view.Moving != nil {
		return 0
	}
	return r.GetThread().ProcessGroupID
}

func (r *Request[State]) getPredictedCaller() readahead.Caller {
	view := r.Inode.View
	if r.Inode.Kind == nodes.PastFile {
		if directory := r.fs.Inodes.GetEntry(r.Inode).Parent; directory != nil {
			view = directory.View
		}
	}
	return readahead.Caller{TaskKey: readahead.TaskKey{GroupID: r.getGroupID(view), Index: view.GetIndex()}, ThreadID: r.Caller.Pid}
}

// listPositions implements readahead.Locator for located.
func (fs *FileSystem[State]) listPositions(located *nodes.Inode[State]) (positions []readahead.Position) {
	for entry := fs.Inodes.GetEntry(located); entry.Parent != nil && !entry.Parent.IsSynthetic() && len(positions) < nodes.MaxDepth; entry = fs.Inodes.GetEntry(entry.Parent) {
		positions = append(positions, readahead.Position{Directory: entry.Parent.Identity, Name: entry.Name})
	}
	return positions
}

func (r *Request[State]) locateInode() []readahead.Position { return r.fs.listPositions(r.Inode) }

// RecordRead precedes the READ of a range of the request's file.
func (r *Request[State]) RecordRead(file tree.Node, offset, length int64) {
	r.fs.predictor.RecordRead(r.getPredictedCaller(), file, readahead.Range{Offset: offset, Length: length}, r.locateInode)
}

// RecordListing notes that a program starts to list the request's directory, whose version is directory.
func (r *Request[State]) RecordListing(directory tree.Node) {
	r.fs.predictor.RecordListing(r.getPredictedCaller(), directory, r.locateInode)
}

// RecordReader notes that the caller has opened a current file only for reading.
func (r *Request[State]) RecordReader(file tree.Node) {
	caller := r.getPredictedCaller()
	r.fs.Kernel.Postpone(r.ID, func() { r.fs.predictor.RecordOpen(caller, file) })
}

// RecordWriter notes that the caller opens a current file for writing.
func (r *Request[State]) RecordWriter(opened *nodes.Inode[State]) {
	if entry := r.fs.Inodes.GetEntry(opened); entry.Parent != nil {
		r.fs.predictor.RecordWrite(r.getPredictedCaller(), entry.Parent.Identity, opened.Identity)
		r.fs.Accesses.RecordWrite(r.GetThread().ProcessID, r.fs.Inodes.GetEntryPath(entry))
	}
}
