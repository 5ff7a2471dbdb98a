package openfile

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/testenv"
)

// The differential test runs random calls of one user's processes on a fake kernel, and compares the saved file with
// what a local disk would have. Only overlapping truncating saves may differ from that. Offsets and sizes count pages.

var sequenceCount = flag.Int("sequences", 1000, "the number of seeds of each comparison with a local disk")

const localProcessCount = 3

type callKind uint8

const (
	callOpen callKind = iota
	callWrite
	callWriteAt
	callTruncate
	callAllocate
	callSync
	callClose
	callSleep
)

// localCall is a system call of a process, which has at most one descriptor.
type localCall struct {
	processIndex int
	kind         callKind
	intent       Intent
	// pageIndex is the offset of callWriteAt, and the size of callTruncate and callAllocate.
	pageIndex int
	write     writeID
}

func (c localCall) String() string {
	flags := ""
	for index, isSet := range []bool{c.intent.Reads, c.intent.Writes, c.intent.Appends, c.intent.Truncates} {
		if isSet {
			flags += "RWAT"[index : index+1]
		}
	}
	return fmt.Sprintf("%c %s", 'a'+c.processIndex, []string{
		"open " + flags, fmt.Sprint("write w", c.write), fmt.Sprintf("pwrite w%d at %d", c.write, c.pageIndex),
		fmt.Sprint("ftruncate ", c.pageIndex), fmt.Sprint("fallocate ", c.pageIndex), "fsync", "close", "sleep",
	}[c.kind])
}

var initialPages = []writeID{1, 2}

func generateCalls(random *rand.Rand) (calls []localCall) {
	var isOpen [localProcessCount]bool
	for index := range 6 + random.IntN(18) {
		call := localCall{processIndex: random.IntN(localProcessCount), pageIndex: random.IntN(5), write: writeID(10 + index)}
		call.kind = chooseOne(random, callWrite, callWrite, callWrite, callWrite, callWriteAt, callTruncate, callTruncate, callAllocate, callSync, callClose, callClose, callSleep)
		switch {
		case !isOpen[call.processIndex]:
			call.kind, call.intent = callOpen, Intent{Reads: true}
			if random.IntN(8) > 0 {
				call.intent = Intent{Reads: random.IntN(4) == 0, Writes: true, Appends: random.IntN(2) == 0, Truncates: random.IntN(3) == 0}
			}
		case call.kind == callTruncate && random.IntN(2) == 0:
			call.pageIndex = 0
		case call.kind == callAllocate:
			call.pageIndex++
		}
		isOpen[call.processIndex], calls = call.kind != callClose, append(calls, call)
	}
	for _, processIndex := range random.Perm(localProcessCount) {
		calls = append(calls, localCall{processIndex: processIndex, kind: callClose})
	}
	return normalizeCalls(calls)
}

// normalizeCalls removes the calls that lack a suitable descriptor, and closes the descriptors that are left.
func normalizeCalls(calls []localCall) (valid []localCall) {
	var intents [localProcessCount]Intent
	for _, call := range calls {
		switch intent := &intents[call.processIndex]; {
		case call.kind == callSleep:
		case (call.kind == callOpen) != (*intent == Intent{}):
			continue
		case call.kind == callOpen, call.kind == callClose:
			*intent = call.intent
		case !intent.Writes, call.kind == callWriteAt && intent.Appends:
			continue
		}
		valid = append(valid, call)
	}
	for processIndex, intent := range intents {
		if intent != (Intent{}) {
			valid = append(valid, localCall{processIndex: processIndex, kind: callClose})
		}
	}
	return valid
}

func resizePages(pages []writeID, size int) []writeID {
	return append(slices.Clone(pages), make([]writeID, size)...)[:size]
}

// runOnLocalDisk returns the content that POSIX prescribes after calls.
func runOnLocalDisk(calls []localCall) []writeID {
	pages := slices.Clone(initialPages)
	var intents [localProcessCount]Intent
	var offsets [localProcessCount]int
	for _, call := range calls {
		index, offset := call.pageIndex, &offsets[call.processIndex]
		switch call.kind {
		case callOpen:
			if intents[call.processIndex], *offset = call.intent, 0; call.intent.Truncates {
				pages = nil
			}
		case callWrite:
			if index = *offset; intents[call.processIndex].Appends {
				index = len(pages)
			}
			fallthrough
		case callWriteAt:
			pages = resizePages(pages, max(len(pages), index+1))
			pages[index], *offset = call.write, index+1
		case callTruncate:
			pages = resizePages(pages, index)
		case callAllocate:
			pages = resizePages(pages, max(len(pages), index))
		}
	}
	return pages
}

// localWorkstation runs sequences of calls, each on a new file.
type localWorkstation struct {
	*fakeKernel
	t          *testing.T
	fileCount  int
	nameSuffix string
}

func startLocalWorkstation(t *testing.T) *localWorkstation {
	peer := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]
	k := &fakeKernel{ctx: t.Context(), namespace: peer, pageSize: 8, inodes: map[uint64]*fakeInode{}, processes: map[uint32]*fakeProcess{}}
	var err error
	k.table, err = New(Config{Namespace: peer, Kernel: k, System: k, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, k.table.Stop(context.Background())) })
	return &localWorkstation{fakeKernel: k, t: t}
}

// runCalls returns the content that is saved after calls, and the first error.
func (w *localWorkstation) runCalls(calls []localCall) (pages []writeID, firstErr error) {
	w.fileCount++
	name := Name{Directory: id.RootIdentity, Name: fmt.Sprint("file", w.fileCount, w.nameSuffix)}
	name.Path = "/" + name.Name
	var callers [localProcessCount]Caller
	var descriptions [localProcessCount]*description
	for index := range callers {
		callers[index] = newCaller(w.addProcess(nil, 0).id, superuser)
	}
	setUp := []localCall{{intent: truncatingIntent}, {kind: callWrite, write: initialPages[0]}, {kind: callWrite, write: initialPages[1]}, {kind: callClose}}
	w.mu.Lock()
	for _, call := range append(setUp, calls...) {
		err := w.runCall(call, callers[call.processIndex], name, &descriptions[call.processIndex])
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("%v: %w", call, err)
		}
		_ = w.send(func() error { synctest.Wait(); return nil })
	}
	w.forgetInodes()
	clear(w.processes)
	w.mu.Unlock()
	return decodePages([]byte(readCurrentContent(w.t, w.table, name.Name)), w.pageSize), firstErr
}

func (w *localWorkstation) runCall(call localCall, caller Caller, name Name, opened **description) (err error) {
	switch d := *opened; call.kind {
	case callOpen:
		*opened, err = w.openFile(caller, name, call.intent)
		require.NoError(w.t, err)
	case callWriteAt:
		d.offset = call.pageIndex
		fallthrough
	case callWrite:
		err = d.writePage(caller, call.write)
	case callTruncate:
		err = d.truncateFile(caller, call.pageIndex)
	case callAllocate:
		err = w.send(func() error { return d.handle.Allocate(w.ctx, caller, 0, w.getBytes(call.pageIndex), false, false) })
		d.inode.size = max(d.inode.size, call.pageIndex)
		d.inode.invalidateAttributes()
	case callSync:
		err = d.syncFile(caller)
	case callClose:
		if err = d.closeDescriptor(caller); err == nil {
			return d.releaseDescription()
		}
		_ = d.releaseDescription()
	case callSleep:
		err = w.send(func() error { time.Sleep(appendDelay + time.Millisecond); return nil })
	}
	return err
}

// rewrite is a truncating save: the changes through one descriptor that truncates the file to 0. Its fields index the calls.
type rewrite struct {
	start, end int
	// changes leaves out the appends that are committed on their own.
	changes, saves []int
}

// findRewrites ends each at its close, or at its first save if endsAtSave is set.
func findRewrites(calls []localCall, isLog, endsAtSave bool) (rewrites []*rewrite) {
	var descriptors [localProcessCount]struct {
		*rewrite
		intent      Intent
		unsaved     []int
		hasAppended bool
	}
	for index, call := range calls {
		d := &descriptors[call.processIndex]
		if call.kind == callOpen {
			d.rewrite, d.intent, d.hasAppended = nil, call.intent, false
		}
		isEmptying, isLogger := call.intent.Truncates || (call.kind == callTruncate && call.pageIndex == 0), (d.hasAppended && !d.intent.Reads) || (isLog && d.intent.Appends)
		if isEmptying && d.rewrite == nil {
			d.rewrite = &rewrite{start: index, changes: slices.Clone(d.unsaved)}
			rewrites = append(rewrites, d.rewrite)
		}
		isAppend := call.kind == callWrite && d.intent.Appends && (isLogger || d.unsaved == nil)
		ownCalls := slices.DeleteFunc(slices.Clone(calls[:index]), func(other localCall) bool { return other.processIndex != call.processIndex })
		isExtending := call.kind == callAllocate && (call.pageIndex > len(runOnLocalDisk(calls[:index])) || (d.rewrite != nil && call.pageIndex > len(runOnLocalDisk(ownCalls))))
		if !isAppend && (isEmptying || isExtending || (call.kind >= callWrite && call.kind <= callTruncate)) {
			if d.unsaved = append(d.unsaved, index); d.rewrite != nil {
				d.changes = append(d.changes, index)
			}
		}
		if d.unsaved != nil && (isAppend || (isEmptying && isLogger) || call.kind == callSync || call.kind == callClose) {
			if d.unsaved = nil; d.rewrite != nil {
				d.saves, d.end = append(d.saves, index), index
			}
			if endsAtSave {
				d.rewrite = nil
			}
		}
		if d.hasAppended = d.hasAppended || isAppend; call.kind == callClose && d.rewrite != nil {
			d.end = index
		}
	}
	return rewrites
}

// isWholeRewrite reports whether pages are the version of own, which overlaps rival rewrites: "each publishes a whole version".
func isWholeRewrite(pages []writeID, calls []localCall, own *rewrite, rewrites []*rewrite) bool {
	rivals := slices.DeleteFunc(slices.Clone(rewrites), func(other *rewrite) bool { return other == own || other.start > own.end || other.end < own.start })
	if len(rivals) == 0 || (len(rivals) == 1 && slices.Max(rivals[0].changes) > slices.Max(own.changes) && slices.Max(rivals[0].saves) > slices.Max(own.saves)) {
		return false // A rival that is both changed and saved later replaces own.
	}
	withoutRivals := slices.Clone(calls)
	for _, rival := range rivals {
		for _, index := range rival.changes {
			withoutRivals[index].intent.Truncates, withoutRivals[index].write = false, 0
			if calls[index].kind != callOpen {
				withoutRivals[index].kind = callSync
			}
		}
	}
	diskPages, ownPages := runOnLocalDisk(calls), runOnLocalDisk(withoutRivals)
	for index, call := range withoutRivals {
		isOwn, isKept := slices.Contains(own.changes, index), slices.Contains(ownPages, call.write)
		// The write of a third descriptor may have gone to the version of a rival, once own has a version of its own.
		isRequired := isKept && (isOwn || (slices.Contains(diskPages, call.write) && (index > own.end || len(own.saves) == 1)))
		// A change through a third descriptor, which overwrites or cuts off a write, may have gone there too.
		isPermitted := isKept || slices.Contains(diskPages, call.write) || (index > own.start && index < own.end && call.write != 0)
		count := len(slices.DeleteFunc(slices.Clone(pages), func(write writeID) bool { return write != calls[index].write }))
		if calls[index].write != 0 && (count > 1 || (call.write != 0 && isRequired && count == 0) || (count == 1 && (call.write == 0 || !isPermitted))) {
			return false
		}
	}
	return !slices.ContainsFunc(pages, func(write writeID) bool { return slices.Contains(initialPages, write) })
}

// describeDifference is empty if the result of calls is permitted.
func (w *localWorkstation) describeDifference(calls []localCall) string {
	pages, err := w.runCalls(calls)
	expected, isLog := runOnLocalDisk(calls), w.nameSuffix == ".log"
	isOneOf := func(rewrites []*rewrite) bool {
		return slices.ContainsFunc(rewrites, func(own *rewrite) bool { return isWholeRewrite(pages, calls, own, rewrites) })
	}
	if err == nil && (slices.Equal(pages, expected) || isOneOf(findRewrites(calls, isLog, false)) || isOneOf(findRewrites(calls, isLog, true))) {
		return ""
	}
	return fmt.Sprintf("saved %v, expected %v, error %v", pages, expected, err)
}

// reduceCalls returns a sequence with a difference, from which no call can be removed.
func (w *localWorkstation) reduceCalls(calls []localCall) []localCall {
	for index := range calls {
		if reduced := normalizeCalls(slices.Delete(slices.Clone(calls), index, index+1)); len(reduced) < len(calls) && w.describeDifference(reduced) != "" {
			return w.reduceCalls(reduced)
		}
	}
	return calls
}

func (w *localWorkstation) checkCalls(calls []localCall) {
	if w.describeDifference(calls) != "" {
		calls = w.reduceCalls(calls)
		w.t.Errorf("%q: %s", calls, w.describeDifference(calls))
	}
}

func TestLocalWritersMatchALocalDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := startLocalWorkstation(t)
		for seed := range *sequenceCount {
			w.checkCalls(generateCalls(rand.New(rand.NewPCG(uint64(seed), 0))))
		}
	})
}

func TestAppendFollowsAnUnsavedWriteAfterARivalTruncation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startLocalWorkstation(t).checkCalls(normalizeCalls([]localCall{
			{processIndex: 0, intent: Intent{Writes: true, Appends: true, Truncates: true}},
			{processIndex: 1, intent: Intent{Writes: true}},
			{processIndex: 2, intent: Intent{Writes: true, Truncates: true}},
			{processIndex: 1, kind: callWrite, write: 10},
			{processIndex: 2, kind: callSync},
			{processIndex: 0, kind: callWrite, write: 11},
			{processIndex: 1, kind: callClose},
		}))
	})
}

func TestThirdWriterBesideOverlappingRewrites(t *testing.T) {
	var difference string
	synctest.Test(t, func(t *testing.T) {
		difference = startLocalWorkstation(t).describeDifference([]localCall{
			{processIndex: 2, intent: Intent{Writes: true, Appends: true}},
			{processIndex: 2, kind: callTruncate, pageIndex: 2},
			{processIndex: 1, intent: Intent{Reads: true, Writes: true, Truncates: true}},
			{processIndex: 1, kind: callWrite, write: 10},
			{processIndex: 0, intent: Intent{Writes: true, Appends: true, Truncates: true}},
			{processIndex: 2, kind: callWrite, write: 11},
			{processIndex: 0, kind: callWrite, write: 12},
			{processIndex: 2, kind: callClose}, {processIndex: 0, kind: callClose}, {processIndex: 1, kind: callClose},
		})
	})
	testenv.ExpectFailure(t, "third-writer-beside-overlapping-saves", time.Minute, func(context.Context) error {
		if difference != "" {
			return errors.New(difference)
		}
		return nil
	})
}

func TestLocalLoggersMatchALocalDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := startLocalWorkstation(t)
		w.nameSuffix = ".log"
		for seed := range *sequenceCount {
			calls := generateCalls(rand.New(rand.NewPCG(uint64(seed), 1)))
			for index := range calls { // The log rule would turn the sequential writes of these descriptors into appends.
				intent := &calls[index].intent
				intent.Appends = intent.Appends || intent.Truncates || (intent.Writes && !intent.Reads)
			}
			w.checkCalls(normalizeCalls(calls))
		}
	})
}
