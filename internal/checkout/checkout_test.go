package checkout_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	users        = []*namespace.Credentials{{UID: 1, User: "ana"}, {UID: 2, User: "ben"}}
	newFile      = namespace.NewNode{Kind: version.KindFile, Mode: 0o666}
	newDirectory = namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777}
)

// runOnCluster gives test three peers on a fake clock, and the directory /top.
func runOnCluster(t *testing.T, test func(*testing.T, []*namespace.Namespace)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		_, err := cluster.Namespaces[0].Create(t.Context(), users[0], namespace.Entry{Directory: id.RootIdentity, Name: "top"}, newDirectory)
		require.NoError(t, err)
		test(t, cluster.Namespaces)
	})
}

// locate returns a zero location if a parent is missing.
func locate(peer *namespace.Namespace, treePath string) (namespace.Entry, tree.Node) {
	location, _ := peer.Resolve(context.Background(), users[0], treePath, false)
	return namespace.Entry{Directory: location.Parent.Identity, Name: location.Name}, location.Node
}

func saveFile(ctx context.Context, peer *namespace.Namespace, user *namespace.Credentials, file tree.Node) (tree.Node, error) {
	return peer.Save(ctx, user, namespace.SaveRequest{Replaces: file, Content: version.NewInlineContent([]byte(id.NewIdentity().String()))})
}

// Users change a small tree through random peers, whose caches are therefore outdated in every way. A change must be
// refused exactly if a model that knows only paths refuses it.
func TestRefusalsAgreeWithAModelOfPaths(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
				model := pathModel{random: rand.New(rand.NewPCG(seed, 0)), holders: map[string]uint32{}}
				refusalCount := 0
				for step := range 2500 {
					peer, user := peers[model.random.IntN(len(peers))], users[model.random.IntN(len(users))]
					description, isRefused, err := model.runStep(t.Context(), peers[0], peer, user)
					if err == nil || errors.Is(err, errkind.CheckedOut) {
						require.Equal(t, isRefused, err != nil, "step %d, %s by %s, with checkouts %v: %v", step, description, user.User, model.holders, err)
					}
					if errors.Is(err, errkind.CheckedOut) {
						refusalCount++
					}
				}
				require.Greater(t, refusalCount, 30)
			})
		})
	}
}

type pathModel struct {
	random  *rand.Rand
	holders map[string]uint32
}

func (m *pathModel) drawPath() string {
	drawn := "/top"
	for range 1 + m.random.IntN(3) {
		drawn = path.Join(drawn, string(rune('a'+m.random.IntN(3))))
	}
	return drawn
}

// isHeld reports whether another user has treePath, an ancestor or, with includesBelow, a path below it.
func (m *pathModel) isHeld(user *namespace.Credentials, treePath string, includesBelow bool) bool {
	for held, uid := range m.holders {
		if uid != user.UID && (strings.HasPrefix(treePath+"/", held+"/") || includesBelow && strings.HasPrefix(held, treePath+"/")) {
			return true
		}
	}
	return false
}

// runStep resolves paths on reader, so that peer learns nothing from that.
func (m *pathModel) runStep(ctx context.Context, reader, peer *namespace.Namespace, user *namespace.Credentials) (description string, isRefused bool, err error) {
	first, second := m.drawPath(), m.drawPath()
	entry, node := locate(reader, first)
	target, targetNode := locate(reader, second)
	switch action := m.random.IntN(12); {
	case entry.Directory.IsZero():
		return "", false, errkind.NotFound
	case !node.Exists() && action < 8:
		_, err = peer.Create(ctx, user, entry, newDirectory)
		return "mkdir " + first, m.isHeld(user, first, false), err
	case !node.Exists():
		_, err = peer.Create(ctx, user, entry, newFile)
		return "create " + first, m.isHeld(user, first, true), err
	case action == 0:
		isRefused = m.isHeld(user, first, true)
		if _, err = checkout.New(peer).CheckOut(ctx, user, []string{first}, ""); err == nil {
			m.holders[first] = user.UID
		}
		return "checkout " + first, isRefused, err
	case action == 1:
		for held, uid := range m.holders {
			if uid == user.UID && m.random.IntN(2) == 0 && err == nil {
				_, err = checkout.New(peer).CheckIn(ctx, user, []string{held}, false)
				delete(m.holders, held)
			}
		}
		return "checkin", false, err
	case action < 6 && !target.Directory.IsZero() && first != second:
		mode := namespace.RenameReplace
		if targetNode.Exists() && action < 4 {
			mode = namespace.RenameExchange
		}
		_, err = peer.Rename(ctx, user, entry, target, mode)
		return "rename " + first + " " + second, m.isHeld(user, first, true) || m.isHeld(user, second, true), err
	case action < 8 && node.IsDirectory():
		_, err = peer.RemoveDirectory(ctx, user, entry)
		return "rmdir " + first, m.isHeld(user, first, true), err
	case action < 7:
		_, err = peer.Unlink(ctx, user, entry)
		return "unlink " + first, m.isHeld(user, first, true), err
	case node.IsDirectory():
		_, err = peer.EditAttributes(ctx, user, node.Identity, namespace.Attributes{ModifyTime: new(time.Now()), TimesArePresent: true}.Apply)
		return "touch " + first, m.isHeld(user, first, false), err
	}
	_, err = saveFile(ctx, peer, user, node)
	return "save " + first, m.isHeld(user, first, false), err
}

// No save by another user may have a later commit index than the checkout.
func TestSaveThatRacesACheckoutCommitsBeforeItOrNever(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range 100 {
			treePath := fmt.Sprint("/top/", round)
			entry, _ := locate(peers[0], treePath)
			file, err := peers[1].Create(t.Context(), users[1], entry, newFile)
			require.NoError(t, err)
			var saver sync.WaitGroup
			var saveErr error
			saver.Go(func() {
				for saved := file; saveErr == nil && file.Root.Sequence < 1000; saved, saveErr = saveFile(t.Context(), peers[1], users[1], file) {
					file = saved
				}
			})
			time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
			_, err = checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{treePath}, "")
			require.NoError(t, err)
			saver.Wait()
			require.ErrorIs(t, saveErr, errkind.CheckedOut)
			records, err := peers[0].Tree.Ring.ReadRecords(t.Context(), []string{"policy/checkout" + treePath})
			require.NoError(t, err)
			require.Less(t, file.Pointer.Index, records[0].Revision)
		}
	})
}

// Contended operations are drafted by the directory's batcher, several users' in one transaction.
func TestRefusalInABatchAffectsOnlyItsOperation(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		_, err := checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{"/top"}, "")
		require.NoError(t, err)
		_, top := locate(peers[0], "/top")
		errs := make([]error, 240)
		var writers sync.WaitGroup
		for writer := range 24 {
			writers.Go(func() {
				for index := writer; index < len(errs); index += 24 {
					_, errs[index] = peers[index%3].Create(t.Context(), users[index%2], namespace.Entry{Directory: top.Identity, Name: fmt.Sprint(index)}, newFile)
				}
			})
		}
		writers.Wait()
		for index, err := range errs {
			if index%2 == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errkind.CheckedOut)
			}
		}
	})
}
