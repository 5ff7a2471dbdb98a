package checkout_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// Users change a small tree through random peers, whose caches are therefore outdated in every way. A change must be
// refused exactly if a model that knows only paths refuses it. With an odd seed the cluster passes through the format levels.
func TestRefusalsAgreeWithAModelOfPaths(t *testing.T) {
	const stepCount = 2500
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			var formatLevel atomic.Int32
			formatLevel.Store(3 - 2*int32(seed%2))
			runAtFormatLevel(t, &formatLevel, func(t *testing.T, peers []*namespace.Namespace) {
				model := pathModel{t: t, reader: peers[0], random: rand.New(rand.NewPCG(seed, 0)), holders: map[string]uint32{}}
				refusalCount := 0
				for step := range stepCount {
					if formatLevel.Load() < 3 && (step == stepCount/10 || step == stepCount/2) {
						formatLevel.Add(1)
					}
					peer, user := peers[model.random.IntN(len(peers))], users[model.random.IntN(len(users))]
					description, isRefused, err := model.runStep(peer, user, formatLevel.Load() > 1)
					if err == nil || errors.Is(err, errkind.CheckedOut) {
						require.Equal(t, isRefused, err != nil,
							"step %d, %s by %s, with checkouts %v: %v", step, description, user.User, model.holders, err)
					}
					if errors.Is(err, errkind.CheckedOut) {
						refusalCount++
					}
				}
				require.Greater(t, refusalCount, 100)
				require.Greater(t, model.linkedCount, 20)
			})
		})
	}
}

type pathModel struct {
	t *testing.T
	// reader resolves the paths, so that the other peers learn nothing from that.
	reader  *namespace.Namespace
	random  *rand.Rand
	holders map[string]uint32
	// files has the identity at each path that is not a directory's.
	files map[string]id.Identity
	// linkedCount is the number of steps that only another name of a file forbids.
	linkedCount int
}

func isWithin(inner, outer string) bool { return strings.HasPrefix(inner+"/", outer+"/") }

// drawPath returns a path whose parent exists.
func (m *pathModel) drawPath() (drawn string, entry namespace.Entry, node tree.Node) {
	drawn = "/top"
	for range 1 + min(m.random.IntN(6), 2) {
		drawn = path.Join(drawn, string(rune('a'+m.random.IntN(3))))
		if entry, node = locate(m.reader, drawn); !node.IsDirectory() {
			break
		}
	}
	return drawn, entry, node
}

func (m *pathModel) listFiles(snapshot *tree.Snapshot, directoryPath string, directory tree.Node) {
	children, err := snapshot.List(m.t.Context(), directory, "", 100)
	require.NoError(m.t, err)
	for _, child := range children {
		if child.IsDirectory() {
			m.listFiles(snapshot, path.Join(directoryPath, child.Name), child.Node)
		} else {
			m.files[path.Join(directoryPath, child.Name)] = child.Identity
		}
	}
}

// isHeld reports whether another user has treePath, an ancestor or, with includesBelow, a path below it.
func (m *pathModel) isHeld(user *namespace.Credentials, treePath string, includesBelow bool) bool {
	for held, uid := range m.holders {
		if uid != user.UID && (isWithin(treePath, held) || includesBelow && isWithin(held, treePath)) {
			return true
		}
	}
	return false
}

// hasHeldFile reports whether another user holds, under any name, a file at or below top whose path isIncluded accepts.
func (m *pathModel) hasHeldFile(user *namespace.Credentials, top string, isIncluded func(string) bool) bool {
	for filePath, file := range m.files {
		for otherPath, other := range m.files {
			if isWithin(filePath, top) && isIncluded(filePath) && other == file && m.isHeld(user, otherPath, false) {
				m.linkedCount++
				return true
			}
		}
	}
	return false
}

func (m *pathModel) isChangeRefused(user *namespace.Credentials, top string, includesBelow bool) bool {
	return m.isHeld(user, top, includesBelow) || m.hasHeldFile(user, top, func(string) bool { return true })
}

// takesOverFile reports whether a move would give a file that another user holds a name in a checkout.
func (m *pathModel) takesOverFile(user *namespace.Credentials, source, target string) bool {
	return m.hasHeldFile(user, source, func(filePath string) bool {
		movedPath := target + strings.TrimPrefix(filePath, source)
		return slices.ContainsFunc(slices.Collect(maps.Keys(m.holders)), func(held string) bool { return isWithin(movedPath, held) })
	})
}

func (m *pathModel) runStep(peer *namespace.Namespace, user *namespace.Credentials, allowsCheckouts bool) (string, bool, error) {
	ctx := m.t.Context()
	snapshot, err := m.reader.Tree.Pin(ctx)
	require.NoError(m.t, err)
	_, top := locate(m.reader, "/top")
	m.files = map[string]id.Identity{}
	m.listFiles(snapshot, "/top", top)
	first, entry, node := m.drawPath()
	second, target, targetNode := m.drawPath()
	switch action := m.random.IntN(16); {
	case !node.Exists() && action < 15 && strings.Count(first, "/") < 4 && (action < 8 || path.Dir(first) == "/top"):
		_, err = peer.Create(ctx, user, entry, newDirectory)
		return "mkdir " + first, m.isHeld(user, first, false), err
	case !node.Exists() && (action%4 == 0 || len(m.files) == 0):
		_, err = peer.Create(ctx, user, entry, newFile)
		return "create " + first, m.isHeld(user, first, true), err
	case !node.Exists():
		second = slices.Sorted(maps.Keys(m.files))[m.random.IntN(len(m.files))]
		_, err = peer.Link(ctx, user, entry, m.files[second])
		return "link " + second + " " + first, m.isHeld(user, first, true) || m.isChangeRefused(user, second, false), err
	case action < 3 && allowsCheckouts:
		isRefused := m.isChangeRefused(user, first, true)
		if _, err = checkout.New(peer).CheckOut(ctx, user, []string{first}, ""); err == nil {
			m.holders[first] = user.UID
		}
		return "checkout " + first, isRefused, err
	case action < 4:
		for _, held := range slices.Sorted(maps.Keys(m.holders)) {
			if m.holders[held] == user.UID && m.random.IntN(2) == 0 && err == nil {
				_, err = checkout.New(peer).CheckIn(ctx, user, []string{held}, false)
				delete(m.holders, held)
			}
		}
		return "checkin", false, err
	case action < 8 && node.Identity != targetNode.Identity:
		mode := namespace.RenameReplace
		isRefused := m.isHeld(user, first, true) || m.isHeld(user, second, true) || m.takesOverFile(user, first, second)
		if targetNode.Exists() && action < 7 {
			mode, isRefused = namespace.RenameExchange, isRefused || m.takesOverFile(user, second, first)
		}
		_, err = peer.Rename(ctx, user, entry, target, mode)
		return fmt.Sprint("rename ", first, " ", second, " in mode ", mode), isRefused, err
	case action < 11 && node.IsDirectory():
		_, err = peer.RemoveDirectory(ctx, user, entry)
		return "rmdir " + first, m.isHeld(user, first, true), err
	case action < 11:
		_, err = peer.Unlink(ctx, user, entry)
		return "unlink " + first, m.isHeld(user, first, true), err
	case node.IsDirectory():
		attributes := namespace.Attributes{ModifyTime: new(time.Now()), TimesArePresent: true}
		_, err = peer.EditAttributes(ctx, user, node.Identity, attributes.Apply)
		return "touch " + first, m.isHeld(user, first, false), err
	case action < 13:
		return "open " + first, m.isChangeRefused(user, first, false), checkOpen(m.t, peer, user, entry, node)
	}
	_, err = saveFile(ctx, peer, user, node)
	return "save " + first, m.isChangeRefused(user, first, false), err
}
