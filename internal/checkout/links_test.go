package checkout_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

// checkOpen waits until peer's table has expired, as the commands do.
func checkOpen(t *testing.T, peer *namespace.Namespace, user *namespace.Credentials, entry namespace.Entry, file tree.Node) error {
	policy.WaitForPeers(t.Context())
	return peer.Policy.CheckOpen(t.Context(), user, policy.Entry{Directory: entry.Directory, Name: entry.Name}, file)
}

func createNode(t *testing.T, peer *namespace.Namespace, treePath string, node namespace.NewNode) tree.Node {
	entry, _ := locate(peer, treePath)
	created, err := peer.Create(t.Context(), users[0], entry, node)
	require.NoError(t, err)
	return created
}

func linkFile(t *testing.T, peer *namespace.Namespace, user *namespace.Credentials, file tree.Node, treePath string) error {
	entry, _ := locate(peer, treePath)
	_, err := peer.Link(t.Context(), user, entry, file.Identity)
	return err
}

// Ana and Ben each try to bring one file under a checkout of their own, at random offsets in time.
func TestRacingUsersNeverBothHoldALinkedFile(t *testing.T) {
	for _, race := range []string{"two checkouts", "a link and a checkout", "a link and a move", "two moves"} {
		t.Run(race, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
				random := rand.New(rand.NewPCG(1, 2))
				for round := range 60 {
					top := fmt.Sprint("/top/", round)
					for _, name := range []string{"", "/own0", "/own1", "/free0", "/free1"} {
						createNode(t, peers[0], top+name, newDirectory)
					}
					file := createNode(t, peers[0], top+"/free1/file", newFile)
					require.NoError(t, linkFile(t, peers[0], users[0], file, top+"/free0/file"))
					checkOut := func(index int, name string) error {
						paths := []string{fmt.Sprint(top, name, index)}
						_, err := checkout.New(peers[1+index]).CheckOut(t.Context(), users[index], paths, "")
						return err
					}
					takeFile := func(index int) error {
						source, _ := locate(peers[0], fmt.Sprint(top, "/free", index))
						target, _ := locate(peers[0], fmt.Sprint(top, "/own", index, "/new"))
						var err error
						switch {
						case index == 0 && (race == "a link and a checkout" || race == "a link and a move"):
							_, err = peers[1].Link(t.Context(), users[0], target, file.Identity)
						case race == "a link and a move" || race == "two moves":
							_, err = peers[1+index].Rename(t.Context(), users[index], source, target, namespace.RenameReplace)
						default:
							err = checkOut(index, "/free")
						}
						return err
					}
					require.NoError(t, checkOut(0, "/own"))
					require.NoError(t, checkOut(1, "/own"))
					var errs [2]error
					var racers sync.WaitGroup
					for index := range errs {
						delay := time.Duration(random.Int64N(int64(15 * time.Millisecond)))
						racers.Go(func() {
							time.Sleep(delay)
							errs[index] = takeFile(index)
						})
					}
					racers.Wait()
					require.NotEqual(t, errs[0] == nil, errs[1] == nil, "round %d: %v", round, errs)
					for index, takeErr := range errs {
						_, current := locate(peers[0], top+fmt.Sprint("/free", index, "/file"))
						if takeErr != nil {
							require.ErrorIs(t, takeErr, errkind.CheckedOut)
							_, err := saveFile(t.Context(), peers[0], users[index], current)
							require.ErrorIs(t, err, errkind.CheckedOut)
							_, err = saveFile(t.Context(), peers[0], users[1-index], current)
							require.NoError(t, err)
						}
					}
				}
			})
		})
	}
}

// A peer of 0.2.0 did not list the hard links of a directory that moved into a checkout.
func TestCheckoutOfAnEarlierReleaseIsRepaired(t *testing.T) {
	var formatLevel atomic.Int32
	formatLevel.Store(2)
	runAtFormatLevel(t, &formatLevel, func(t *testing.T, peers []*namespace.Namespace) {
		createNode(t, peers[0], "/top/shot", newDirectory)
		require.NoError(t, linkFile(t, peers[0], users[0], createNode(t, peers[0], "/top/shot/scene", newFile), "/top/link"))
		require.NoError(t, peers[0].Policy.Update(t.Context(), func(_ *policy.Table, edit *policy.Edit) error {
			edit.SetCheckout("/top/shot", &policypb.Checkout{Path: []byte("/top/shot"), Uid: users[0].UID})
			return nil
		}))
		formatLevel.Store(3)
		_, file := locate(peers[0], "/top/link")
		_, err := saveFile(t.Context(), peers[1], users[1], file)
		require.ErrorIs(t, err, errkind.CheckedOut)
	})
}

// The file has two names from format level 2, so only the lists of the checkouts show where it is.
func TestNestedCheckoutsEachHoldALinkThatMovesIn(t *testing.T) {
	cases := map[string]struct{ source, target, checkedIn string }{
		"the inner one remains":       {"/top/free", "/top/outer/shot", "/top/outer"},
		"the outer one remains":       {"/top/free/inner", "/top/outer/shot/inner", "/top/outer/shot/inner"},
		"a move within the outer one": {"/top/outer/free", "/top/outer/shot", "/top/outer"},
	}
	for name, move := range cases {
		t.Run(name, func(t *testing.T) {
			var formatLevel atomic.Int32
			formatLevel.Store(2)
			runAtFormatLevel(t, &formatLevel, func(t *testing.T, peers []*namespace.Namespace) {
				free := strings.TrimSuffix(move.source, "/inner")
				for _, directory := range []string{"/top/outer", "/top/outer/shot", "/top/outer/shot/inner", free, free + "/inner"} {
					createNode(t, peers[0], directory, newDirectory)
				}
				require.NoError(t, linkFile(t, peers[0], users[0], createNode(t, peers[0], free+"/inner/scene", newFile), "/top/link"))
				formatLevel.Store(3)
				registry := checkout.New(peers[0])
				_, err := registry.CheckOut(t.Context(), users[0], []string{"/top/outer", "/top/outer/shot/inner"}, "")
				require.NoError(t, err)
				source, _ := locate(peers[0], move.source)
				target, _ := locate(peers[0], move.target)
				_, err = peers[0].Rename(t.Context(), users[0], source, target, namespace.RenameExchange)
				require.NoError(t, err)
				_, err = registry.CheckIn(t.Context(), users[0], []string{move.checkedIn}, false)
				require.NoError(t, err)
				_, file := locate(peers[0], "/top/link")
				_, err = saveFile(t.Context(), peers[1], users[1], file)
				require.ErrorIs(t, err, errkind.CheckedOut)
			})
		})
	}
}

func TestOpenRightAfterAMoveIntoACheckoutIsRefused(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		createNode(t, peers[0], "/top/held", newDirectory)
		entry := policy.Entry{Directory: createNode(t, peers[0], "/top/shot", newDirectory).Identity, Name: "scene"}
		file := createNode(t, peers[0], "/top/shot/scene", newFile)
		_, err := checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{"/top/held"}, "")
		require.NoError(t, err)
		require.NoError(t, checkOpen(t, peers[1], users[1], namespace.Entry{Directory: entry.Directory, Name: entry.Name}, file))

		source, _ := locate(peers[0], "/top/shot")
		target, _ := locate(peers[0], "/top/held/shot")
		_, err = peers[0].Rename(t.Context(), users[0], source, target, namespace.RenameReplace)
		require.NoError(t, err)
		require.ErrorIs(t, peers[1].Policy.CheckOpen(t.Context(), users[1], entry, file), errkind.CheckedOut)
	})
}
