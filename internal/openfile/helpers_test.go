package openfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	superuser  = &namespace.Credentials{User: "root"}
	rootCaller = newCaller(1, superuser)
	newFile    = namespace.NewNode{Kind: version.KindFile, Mode: 0o644}
)

func newCredentials(uid uint32) *namespace.Credentials {
	return &namespace.Credentials{UID: uid, GID: uid, User: fmt.Sprint("user", uid)}
}

func createNode(t *testing.T, peer *namespace.Namespace, name string, node namespace.NewNode) tree.Node {
	created, err := peer.Create(t.Context(), superuser, namespace.Entry{Directory: id.RootIdentity, Name: name}, node)
	require.NoError(t, err)
	return created
}

// passiveWorkstation caches nothing. Its processes have no parent, and run until they are stored in exited.
type passiveWorkstation struct{ exited sync.Map }

func (*passiveWorkstation) InvalidateAttributes(uint64)      {}
func (*passiveWorkstation) InvalidatePages(uint64, int64)    {}
func (*passiveWorkstation) ResetPages(uint64, int64)         {}
func (*passiveWorkstation) StorePages(uint64, int64, []byte) {}
func (*passiveWorkstation) NotifyWatches(uint64)             {}
func (*passiveWorkstation) CanMapDirectHandles() bool        { return true }
func (*passiveWorkstation) WasKilled(uint32) bool            { return false }
func (*passiveWorkstation) HasOneThread(uint32) bool         { return true }

func (*passiveWorkstation) ConfirmSize(uint32, uint64) bool { return true }

func (*passiveWorkstation) MultiplexesThreads(uint32) bool { return false }

func (*passiveWorkstation) ListChildren(uint32) []uint32 { return nil }

func (*passiveWorkstation) IsExiting(uint32) bool { return false }

func (*passiveWorkstation) UsesBindMount(uint32, string) bool { return false }

func (*passiveWorkstation) HoldsOrphanedDescriptor(uint32, uint64) bool { return false }

func (*passiveWorkstation) WatchExit(uint32) ExitWatch                  { return new(fakeProcess) }
func (*passiveWorkstation) IsMappedWritable(uint64) bool                { return false }
func (*passiveWorkstation) IsFork(uint32) bool                          { return false }
func (*passiveWorkstation) ListSharedMappings(uint32) ([]uint64, error) { return nil, nil }

func (*passiveWorkstation) HoldsDescriptor(uint32, uint64, func(Intent, int64) bool) bool {
	return false
}

func (w *passiveWorkstation) ReadProcess(processID uint32) (parentID uint32, startTime uint64, err error) {
	if _, hasExited := w.exited.Load(processID); hasExited {
		return 0, 0, fs.ErrNotExist
	}
	return 0, 1, nil
}

func newTable(t *testing.T, peer *namespace.Namespace, baseLogPath string) *Table {
	workstation := new(passiveWorkstation)
	table, err := New(Config{Namespace: peer, Kernel: workstation, System: workstation, BaseLogPath: baseLogPath, BootID: "boot", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Stop(context.Background())) })
	return table
}

// startTables has a network delay that lets operations overlap.
func startTables(t *testing.T) (tables []*Table) {
	cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3})
	cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
	for _, peer := range cluster.Namespaces {
		tables = append(tables, newTable(t, peer, ""))
	}
	return tables
}

// runOnTables runs test on a fake clock.
func runOnTables(t *testing.T, test func(*testing.T, []*Table)) {
	synctest.Test(t, func(t *testing.T) { test(t, startTables(t)) })
}

func newCaller(processID uint32, credentials *namespace.Credentials) Caller {
	return Caller{ThreadID: processID, ProcessID: processID, Credentials: credentials}
}

func newRootName(name string) Name {
	return Name{Directory: id.RootIdentity, Name: name, Path: "/" + name}
}

func tryOpenFile(ctx context.Context, table *Table, caller Caller, name string, intent Intent) (handle *Handle, err error) {
	err = repeatIfStale(func() error {
		location, err := table.Namespace.Resolve(ctx, superuser, name, false)
		if err != nil {
			return err
		}
		file, _, err := table.Lookup(ctx, caller.ThreadID, location.Node)
		if err != nil {
			return err
		}
		defer file.Forget(1)
		handle, err = file.Open(ctx, caller, intent, func() Name { return newRootName(name) }, func() (tree.Node, error) { return table.loadCurrent(ctx, file.GetIdentity()) })
		return err
	})
	return handle, err
}

func lookUpFile(t *testing.T, table *Table, node tree.Node) *File {
	file, _, err := table.Lookup(t.Context(), 0, node)
	require.NoError(t, err)
	return file
}

// openFile returns a handle that is released when the test ends.
func openFile(t *testing.T, table *Table, caller Caller, name string, intent Intent) *Handle {
	handle, err := tryOpenFile(t.Context(), table, caller, name, intent)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, handle.Release(context.Background())) })
	return handle
}

func readHandle(t *testing.T, handle *Handle) string {
	size := handle.GetState().Size
	parts, err := handle.Read(t.Context(), make([]byte, size), 0, int(size), nil)
	assert.NoError(t, err)
	return string(slices.Concat(parts...))
}

func resolveNode(t *testing.T, table *Table, name string) tree.Node {
	location, err := table.Namespace.Resolve(t.Context(), superuser, name, false)
	require.NoError(t, err)
	return location.Node
}

func readCurrentContent(t *testing.T, table *Table, name string) string {
	content := resolveNode(t, table, name).Root.Content
	parts, err := table.tree.Versions.ReadSlices(t.Context(), content, 0, int(content.Size))
	require.NoError(t, err)
	return string(slices.Concat(parts...))
}

// saveFile replaces the content of an existing file.
func saveFile(t *testing.T, table *Table, caller Caller, name, content string) error {
	handle, err := tryOpenFile(t.Context(), table, caller, name, Intent{Writes: true, Truncates: true})
	if err != nil {
		return err
	}
	return errors.Join(handle.Write(t.Context(), caller, []byte(content), 0, WriteAtOffset), handle.Close(t.Context(), caller, 0), handle.Release(t.Context()))
}

func (*passiveWorkstation) ListMappers(uint64) []uint32 { return nil }
