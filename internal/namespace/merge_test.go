package namespace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// draftDirectory adds a directory to the root, unless the name is in use.
func draftDirectory(t *testing.T, change *tree.Change, name string) tree.Node {
	root, err := change.Load(t.Context(), id.RootIdentity)
	require.NoError(t, err)
	existing, err := change.Lookup(t.Context(), root, name)
	require.NoError(t, err)
	if !existing.Exists() {
		created := change.Create(&version.Root{Identity: id.NewIdentity(), Kind: version.KindDirectory})
		change.SetEntry(root, version.Entry{Name: name, Identity: created.Identity, Kind: version.KindDirectory})
		change.Modify(root).LinkCount++
	}
	return root
}

func TestOnlyChangesToOtherNamesMerge(t *testing.T) {
	for _, testCase := range []struct {
		concurrentName                         string
		concurrentMode                         uint32
		expectedBuildCount, expectedEntryCount int
	}{{"other", 0o1777, 1, 2}, {"shot", 0o1777, 2, 1}, {"other", 0o700, 2, 2}} {
		synctest.Test(t, func(t *testing.T) {
			namespaces, buildCount := namespacetest.Start(t, namespacetest.Options{PeerCount: 4}).Namespaces, 0
			_, _, err := namespaces[0].Tree.Update(t.Context(), func(change *tree.Change) (err error) {
				change.AllowMerges()
				draftDirectory(t, change, "shot")
				if buildCount++; buildCount == 1 {
					_, _, err = namespaces[1].Tree.Update(t.Context(), func(concurrent *tree.Change) error {
						concurrent.Modify(draftDirectory(t, concurrent, testCase.concurrentName)).Mode = testCase.concurrentMode
						return nil
					})
				}
				return err
			})
			require.NoError(t, err)
			require.Equal(t, testCase.expectedBuildCount, buildCount)

			snapshot, err := namespaces[2].Tree.Pin(t.Context())
			require.NoError(t, err)
			root, err := snapshot.Load(t.Context(), id.RootIdentity)
			require.NoError(t, err)
			children, err := snapshot.List(t.Context(), root, "", 10)
			require.NoError(t, err)
			require.Len(t, children, testCase.expectedEntryCount)
			require.EqualValues(t, testCase.expectedEntryCount, root.Root.Sequence)
			require.EqualValues(t, 2+testCase.expectedEntryCount, root.Root.LinkCount)
			require.Equal(t, testCase.concurrentMode, root.Root.Mode)
		})
	}
}

func TestMergeKeepsConcurrentlySetTimes(t *testing.T) {
	setTime := time.Unix(1234, 0)
	for _, attributes := range []namespace.Attributes{{AccessTime: &setTime}, {ModifyTime: &setTime}} {
		synctest.Test(t, func(t *testing.T) {
			namespaces := namespacetest.Start(t, namespacetest.Options{PeerCount: 4}).Namespaces
			var edited tree.Node
			change, _, err := namespaces[0].Tree.Update(t.Context(), func(change *tree.Change) error {
				change.AllowMerges()
				root, err := change.Load(t.Context(), id.RootIdentity)
				require.NoError(t, err)
				if change.Modify(root).Mode = 0o700; !edited.Exists() {
					edited, err = namespaces[1].EditAttributes(t.Context(), &namespace.Credentials{}, id.RootIdentity, attributes.Apply)
				}
				return err
			})
			require.NoError(t, err)
			merged := change.GetResult(id.RootIdentity).Root
			require.WithinDuration(t, edited.Root.AccessTime, merged.AccessTime, 0)
			require.WithinDuration(t, edited.Root.ModifyTime, merged.ModifyTime, 0)
		})
	}
}

func TestConcurrentAttributesMergeUnlessBothSetThem(t *testing.T) {
	setXattr := func(root *version.Root, value int64) {
		root.Xattrs = []version.Xattr{{Name: "user.state", Value: []byte{byte(value)}}}
	}
	setAccessTime := func(root *version.Root, value int64) { root.AccessTime = time.Unix(value, 0) }
	for _, setAttribute := range []func(*version.Root, int64){setXattr, setAccessTime} {
		for _, isSetByBoth := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				namespaces, buildCount := namespacetest.Start(t, namespacetest.Options{PeerCount: 4}).Namespaces, 0
				change, _, err := namespaces[0].Tree.Update(t.Context(), func(change *tree.Change) (err error) {
					change.AllowMerges()
					if root := change.Modify(draftDirectory(t, change, "shot")); isSetByBoth {
						setAttribute(root, 2)
					}
					if buildCount++; buildCount == 1 {
						_, _, err = namespaces[1].Tree.Update(t.Context(), func(concurrent *tree.Change) error {
							setAttribute(concurrent.Modify(draftDirectory(t, concurrent, "other")), 1)
							return nil
						})
					}
					return err
				})
				require.NoError(t, err)

				// The second build and the second value both exist only if the change sets the attribute itself.
				expectedCount := map[bool]int{false: 1, true: 2}[isSetByBoth]
				require.Equal(t, expectedCount, buildCount)
				merged := change.GetResult(id.RootIdentity).Root
				expected := *merged
				setAttribute(&expected, int64(expectedCount))
				require.Equal(t, expected.Xattrs, merged.Xattrs)
				require.WithinDuration(t, expected.AccessTime, merged.AccessTime, 0)
				require.EqualValues(t, 2, merged.Content.Size)
			})
		}
	}
}
