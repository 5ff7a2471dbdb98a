package mount

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
)

func TestBaseTableIsBoundedAndKeepsScenes(t *testing.T) {
	var registry baseRegistry
	table := registry.getTable(uint32(os.Getpid()))
	rules := &namespace.SaveRules{ScenePatterns: []string{"*.blend"}}
	base := namespace.Base{Identity: id.NewIdentity(), ContentSequence: 1}
	scene, texture := entryKey{id.RootIdentity, "shot.blend"}, entryKey{id.RootIdentity, "wood.tx"}
	table.set(scene, base, rules)
	table.set(texture, base, rules)
	readOthers := func(first, last int) {
		for index := first; index < last; index++ {
			table.set(entryKey{id.RootIdentity, strconv.Itoa(index)}, base, rules)
		}
	}

	readOthers(0, basesPerGeneration)
	require.Equal(t, base, table.get(texture))
	readOthers(basesPerGeneration, 3*basesPerGeneration)
	require.Zero(t, table.get(texture))
	require.Equal(t, base, table.get(scene))

	saved := namespace.Base{Identity: base.Identity, ContentSequence: 2}
	table.advance(scene, base, saved, false)
	require.Equal(t, saved, table.get(scene))
	table.advance(scene, base, namespace.Base{Identity: base.Identity, ContentSequence: 3}, false)
	require.Equal(t, saved, table.get(scene), "a save that did not start from the base must not advance it")
}

func TestReadThatBeganBeforeAnOwnSaveKeepsTheSavedBase(t *testing.T) {
	table := &baseTable{generations: [3]map[entryKey]namespace.Base{{}, {}, {}}}
	key := entryKey{id.RootIdentity, "shot.usda"}
	replaced, saved := namespace.Base{ContentSequence: 1}, namespace.Base{ContentSequence: 2}
	table.set(key, saved, nil)

	table.recordRead(key, replaced, time.Now().Add(-time.Hour), nil)
	require.Equal(t, saved, table.get(key))
	table.recordRead(key, replaced, time.Now(), nil) // The replaced file has been renamed back.
	require.Equal(t, replaced, table.get(key))
}
