package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// cell is one identity, by its position, at one commit index.
type cell struct {
	index    id.CommitIndex
	position int
}

type scopeModel struct {
	*historyModel
	// promised has what each record that has not been deleted must keep readable.
	promised map[string][]cell
	// lingering has the cells of the deleted scopes that a hold or a pin may still keep.
	lingering, hasExpired map[cell]bool
	// held is nil without a hold, and otherwise has the versions that have been readable during it.
	held map[id.Version]bool
}

func (m *scopeModel) isReadable(c cell) bool {
	packed, err := m.ReadAt(c.index, m.identities[c.position:][:1])
	if err != nil {
		require.ErrorIs(m.t, err, errkind.Expired)
		return false
	}
	pointers, _ := ringpb.UnpackPointers(packed)
	require.Equal(m.t, m.states[c.index][c.position], pointers[0].Version, "%+v", c)
	return true
}

func (m *scopeModel) drawCells(t *rapid.T) (cells []cell, identities []id.Identity) {
	index := id.CommitIndex(rapid.IntRange(1, len(m.states)-1).Draw(t, "index"))
	if keys := slices.Sorted(maps.Keys(m.promised)); len(keys) > 0 && rapid.Bool().Draw(t, "isPinned") {
		index = m.promised[rapid.SampledFrom(keys).Draw(t, "pinnedBy")][0].index
	}
	for position, mask := 0, rapid.IntRange(1, 1<<len(m.identities)-1).Draw(t, "mask"); position < len(m.identities); position++ {
		if mask&(1<<position) != 0 {
			cells, identities = append(cells, cell{index, position}), append(identities, m.identities[position])
		}
	}
	return cells, identities
}

func (m *scopeModel) areReadable(cells []cell) bool {
	return !slices.ContainsFunc(cells, func(c cell) bool { return !m.isReadable(c) })
}

func (m *scopeModel) commitWrite(write pointer.RecordWrite) bool {
	return m.commit(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
}

func (m *scopeModel) checkAnswers(t *rapid.T) {
	horizon, promised := m.GetSummary().Horizon, slices.Concat(slices.Collect(maps.Values(m.promised))...)
	readable, listed := map[id.Version]bool{}, map[id.Version]bool{}
	for index := id.CommitIndex(1); int(index) < len(m.states); index++ {
		for position, version := range m.states[index] {
			c := cell{index, position}
			isReadable := m.isReadable(c)
			if isExpected := index >= horizon || slices.Contains(promised, c); isExpected || !m.lingering[c] {
				require.Equal(t, isExpected, isReadable, "%+v", c)
			}
			require.False(t, isReadable && m.hasExpired[c], "%+v has returned", c)
			if m.hasExpired[c] = !isReadable; isReadable && !version.IsZero() {
				readable[version] = true
			}
		}
	}
	for _, identity := range m.identities {
		packed, err := m.ReadHistory(identity, id.CommitIndex(len(m.states)-1), len(m.states))
		require.NoError(t, err)
		history, _ := ringpb.UnpackPointers(packed)
		for _, entry := range history {
			listed[entry.Version] = true
		}
	}
	delete(listed, id.Version{})
	require.Equal(t, readable, listed)
	if m.held != nil {
		maps.Copy(m.held, readable)
		readable = m.held
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(readable)), m.scanRetained())
}

func TestScopesAgreeWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &scopeModel{promised: map[string][]cell{}, lingering: map[cell]bool{}, hasExpired: map[cell]bool{}, historyModel: &historyModel{
			testStore: newTestStore(t), identities: []id.Identity{{1}, {2}, {0xf0}}, states: [][]id.Version{make([]id.Version, 3)}, times: []time.Duration{0}}}
		defer func() { require.NoError(t, m.Close()) }()
		swap := func(t *rapid.T) {
			i := rapid.IntRange(0, len(m.identities)-1).Draw(t, "identity")
			next := rapid.SampledFrom([]id.Version{{1, byte(len(m.states)), byte(len(m.states) >> 8)}, {}}).Draw(t, "version")
			require.True(t, m.commit(&pointer.Transaction{Swaps: []pointer.Swap{{Identity: m.identities[i], Expected: m.states[len(m.states)-1][i], New: next}}}))
			m.states[len(m.states)-1][i] = next
		}
		swap(t)
		t.Repeat(map[string]func(*rapid.T){
			"swap": swap, "swapAgain": swap,
			"addScope": func(t *rapid.T) {
				cells, identities := m.drawCells(t)
				var members []pointer.ScopeMember
				for _, identity := range identities {
					members = append(members, pointer.GetScopeMember(identity))
				}
				key := fmt.Sprint(pointer.ScopeKeyPrefix, len(m.states))
				isExpected := m.areReadable(cells)
				if require.Equal(t, isExpected, m.commitWrite(pointer.RecordWrite{Key: key, Value: pointer.EncodeScope(members), PinnedIndex: cells[0].index})); isExpected {
					m.promised[key] = cells
				}
			},
			"addPin": func(t *rapid.T) {
				cells, _ := m.drawCells(t)
				index, key := cells[0].index, fmt.Sprint(rapid.SampledFrom([]string{pointer.PinKeyPrefix, "snapshot/"}).Draw(t, "prefix"), len(m.states))
				cells = slices.DeleteFunc([]cell{{index, 0}, {index, 1}, {index, 2}}, func(c cell) bool { return !m.isReadable(c) })
				_, err := m.ReadAt(index, nil)
				isExpected := err == nil || len(cells) > 0 && key[0] == pointer.PinKeyPrefix[0]
				if require.Equal(t, isExpected, m.commitWrite(pointer.RecordWrite{Key: key, PinnedIndex: index})); isExpected {
					m.promised[key] = cells
				}
			},
			"delete": func(t *rapid.T) {
				if len(m.promised) == 0 {
					t.Skip()
				}
				key := rapid.SampledFrom(slices.Sorted(maps.Keys(m.promised))).Draw(t, "key")
				require.True(t, m.commitWrite(pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: pointer.AnyRevision}))
				for _, c := range m.promised[key] {
					m.lingering[c] = true
				}
				delete(m.promised, key)
				m.applyBatch(m.newBatch())
			},
			"copy": func(t *rapid.T) {
				cells, identities := m.drawCells(t)
				require.Equal(t, m.areReadable(cells), m.commit(&pointer.Transaction{SourceIndex: cells[0].index, SourceIdentities: identities,
					RecordWrites: []pointer.RecordWrite{{Key: "marker", ExpectedRevision: pointer.AnyRevision}}}))
			},
			"toggleHold": func(t *rapid.T) {
				write := pointer.RecordWrite{Key: pointer.RetentionHoldKey, ExpectedRevision: pointer.AnyRevision}
				if m.held == nil {
					m.held = map[id.Version]bool{}
				} else {
					write.Action, m.held = pointer.DeleteRecord, nil
				}
				require.True(t, m.commitWrite(write))
				m.applyBatch(m.newBatch())
			},
			"expire": func(*rapid.T) {
				m.expireHistory()
				if m.held == nil && !slices.ContainsFunc(slices.Collect(maps.Keys(m.promised)), func(key string) bool { return key[0] == pointer.PinKeyPrefix[0] }) {
					clear(m.lingering)
				}
			},
			"prune": func(t *rapid.T) {
				_, err := m.Prune(t.Context())
				require.NoError(t, err)
				m.reopen()
			},
			"": m.checkAnswers,
		})
	})
}

func TestMalformedScopeIsRefused(t *testing.T) {
	s := newTestStore(t)
	defer s.Close()
	s.swapKeys(1, 1)
	valid := pointer.EncodeScope([]pointer.ScopeMember{1, 2})
	for _, write := range []pointer.RecordWrite{
		{PinnedIndex: 1}, {PinnedIndex: 1, Value: valid[:10]}, {PinnedIndex: 1, Value: pointer.EncodeScope([]pointer.ScopeMember{2, 1})},
		{Value: valid}, {PinnedIndex: 1, Value: valid, ExpectedRevision: pointer.AnyRevision},
	} {
		write.Key = pointer.ScopeKeyPrefix + "a"
		require.Len(t, s.applyBatch(s.newBatch(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})).Refusals, 1, "%+v", write)
	}
}
