package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// contentUpload is the upload of one file's content, with the hashes of its blocks.
type contentUpload struct {
	storage.Upload
	content version.Content
	hashes  []id.Hash
}

func (u *contentUpload) Put(ctx context.Context, data []byte) (id.Hash, error) {
	hash, err := u.Upload.Put(ctx, data)
	u.hashes = append(u.hashes, hash)
	return hash, err
}

// uploadData appends data to base. The caller closes the upload.
func (p *peer) uploadData(ctx context.Context, base version.Content, data []byte) (*contentUpload, error) {
	upload := &contentUpload{Upload: p.Tree.NewUpload()}
	editor := p.Tree.Versions.NewFileEditor(base, upload)
	err := editor.WriteAt(ctx, data, base.Size)
	if err == nil {
		upload.content, err = editor.Flush(ctx)
	}
	if err != nil {
		upload.Close()
	}
	return upload, tree.ClassifyBlockError(err)
}

// readData reads a file in up to three ranges, in random order, so that it fetches and merges slices of blocks.
func (p *peer) readData(ctx context.Context, root *version.Root) ([]byte, error) {
	size := root.Content.Size
	data, offsets := make([]byte, size), []int64{0, size}
	for range rand.N(3) {
		offsets = append(offsets, rand.N(size+1))
	}
	slices.Sort(offsets)
	for _, index := range rand.Perm(len(offsets) - 1) {
		if _, err := p.Tree.Versions.ReadAt(ctx, root.Content, data[offsets[index]:offsets[index+1]], offsets[index]); err != nil {
			return nil, tree.ClassifyBlockError(err)
		}
	}
	return data, nil
}

// readContent reads and verifies a whole file. root is nil for a missing file.
func (p *peer) readContent(ctx context.Context, root *version.Root) (contentID, error) {
	if root == nil {
		return absentContent, nil
	}
	data, err := p.readData(ctx, root)
	if err != nil {
		return 0, err
	}
	content, err := identifyContent(data)
	requireNoError(err, "P3: a read on "+p.name+" returns the bytes of one version")
	return content, nil
}

func getFilePath(index int) string { return fmt.Sprint("files/", index) }

func (w *workload) readFile(ctx context.Context, p *peer, index int) (tree.Node, contentID, error) {
	callTime := w.advanceTime()
	location, err := p.Resolve(ctx, credentials, getFilePath(index), false)
	if err != nil {
		return tree.Node{}, 0, err
	}
	returnTime := w.advanceTime()
	content, err := p.readContent(ctx, location.Node.Root)
	if err == nil {
		operation := newRead(content, callTime, returnTime)
		w.registers[index] = append(w.registers[index], operation)
		trace.recordf(operationLevel, "%s read file %d of commit %d: %+v", p.name, index, location.Node.Pointer.Index, *operation)
	}
	return location.Node, content, err
}

func (w *workload) readRandomFile(ctx context.Context, p *peer) error {
	_, _, err := w.readFile(ctx, p, rand.N(len(w.registers)))
	return err
}

func (w *workload) writeFile(ctx context.Context, p *peer) error { return w.writeFileAfter(ctx, p, 0) }

// writeFileSlowly lets garbage collections run between an upload and its commit.
func (w *workload) writeFileSlowly(ctx context.Context, p *peer) error {
	delay := drawDuration(time.Second, time.Minute)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), delay+namespace.DefaultTimeout)
	defer cancel()
	return w.writeFileAfter(ctx, p, delay)
}

// writeFileAfter uploads new content and waits for delay. It then reads a file and replaces that version: by creating,
// deleting, saving in place or renaming onto it.
func (w *workload) writeFileAfter(ctx context.Context, p *peer, delay time.Duration) error {
	operation, initialDamage := &registerOperation{replacement: w.newContentID()}, w.damage
	upload, err := p.uploadData(ctx, version.Content{}, generateContent(operation.replacement))
	if err != nil {
		return err
	}
	defer upload.Close()
	time.Sleep(delay)
	index, startTime := rand.N(len(w.registers)), time.Now()
	var base tree.Node
	if base, operation.expected, err = w.readFile(ctx, p, index); err != nil {
		return err
	}
	if w.damage != initialDamage && initialDamage.peerCount > 0 {
		return nil // the convergence check did not cover these blocks, so new damage could exceed the fault model
	}
	commit, err := w.prepareWrite(ctx, p, index, base, upload, operation)
	if err != nil {
		return err
	}
	time.Sleep(drawDuration(time.Microsecond, 100*time.Millisecond))

	operation.callTime = w.advanceTime()
	w.registers[index] = append(w.registers[index], operation)
	saved, err := commit()
	operation.outcome, operation.returnTime = getOutcome(err), w.advanceTime()
	trace.recordf(operationLevel, "%s wrote file %d in commit %d as %s: %+v", p.name, index, saved.Pointer.Index, saved.Pointer.Version, *operation)
	if operation.outcome == outcomeStale {
		trace.counts["stale writes"]++
		return nil
	}
	if err == nil && saved.Exists() {
		trace.counts["saves"]++
		known := &knownVersion{saved.Pointer.Version, operation.replacement, startTime}
		w.versions = append(w.versions, known)
		w.checkCopyCounts(known, append(upload.hashes, id.Hash(known.version)))
	}
	return err
}

// prepareWrite selects a kind of write, and returns the call that performs operation.
func (w *workload) prepareWrite(ctx context.Context, p *peer, index int, base tree.Node, upload *contentUpload, operation *registerOperation) (commit func() (tree.Node, error), err error) {
	entry := namespace.Entry{Directory: w.fixtures["files"], Name: fmt.Sprint(index)}
	file := namespace.NewNode{Kind: version.KindFile, Mode: 0o666, Content: upload.content, Upload: upload.Upload}
	if !base.Exists() {
		return func() (tree.Node, error) { return p.Create(ctx, credentials, entry, file) }, nil
	}
	entry.Base = namespace.GetBase(base)
	switch kind := rand.N(10); {
	case kind == 0:
		operation.replacement = absentContent
		return func() (tree.Node, error) {
			_, err := p.Unlink(ctx, credentials, entry)
			return tree.Node{}, err
		}, nil
	case kind < 4:
		operation.isRename = true
		temporary := namespace.Entry{Directory: entry.Directory, Name: fmt.Sprint("temporary", operation.replacement)}
		_, err := p.Create(ctx, credentials, temporary, file)
		return func() (tree.Node, error) {
			result, err := p.Rename(ctx, credentials, temporary, entry, namespace.RenameReplace)
			return result.Node, err
		}, err
	default:
		request := namespace.SaveRequest{Replaces: base, Content: upload.content, Upload: upload.Upload, Path: getFilePath(index)}
		return func() (tree.Node, error) { return p.Save(ctx, credentials, request) }, nil
	}
}

// checkCopyCounts looks at the stores at the instant of an acknowledgement.
func (w *workload) checkCopyCounts(known *knownVersion, hashes []id.Hash) {
	for _, hash := range hashes {
		if holders := w.listHolders(hash); len(holders)+w.damage.peerCount < replication.CopyCount && w.isRetained(known.startTime) {
			reportViolationf("P1: content %d was acknowledged with only %d copies of block %s, on %v", known.content, len(holders), hash, holders)
		}
	}
}
