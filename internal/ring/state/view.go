package state

import (
	"container/heap"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/id"
)

var errNoRow = errors.New("the identity has no history row in the generation")

// rowVisitor receives rows in key order, until it returns false. replacingIndex is the index of the identity's preceding
// row, or notReplaced.
type rowVisitor func(row historyRow, replacingIndex id.CommitIndex) bool

// historyView is a snapshot of the database, with the generations that hold its history.
type historyView struct {
	iterator    *pebble.Iterator
	generations []generation
}

// openView returns a view that has every commit up to index.
func (s *Store) openView(index id.CommitIndex) (historyView, error) {
	if s.writtenIndex.Load() < uint64(index) {
		if err := s.WritePending(); err != nil {
			return historyView{}, err
		}
	}
	s.viewSemaphore <- struct{}{}
	defer func() { <-s.viewSemaphore }()
	// A generation leaves the list after the base has its rows, and before it is dropped. NewIter reads no file.
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	iterator, err := s.database.NewIter(nil)
	return historyView{iterator, s.generations.all}, err
}

func (v historyView) close() error { return v.iterator.Close() }

// followLinks visits the rows of one identity from start on. It begins in the generation of startIndex, and reads only
// the generations that have a row of the identity. It returns errNoRow if the first has none, unless that is the base.
func (v historyView) followLinks(start rowKey, startIndex id.CommitIndex, visit rowVisitor) error {
	iterator, bounds := v.iterator, getIdentityRange(start.identity)
	row := linkedRow{previousIndex: startIndex}
	row.Index = notReplaced
	for {
		current, laterIndex := v.generations[findGeneration(v.generations, row.previousIndex)], row.Index
		iterator.SetBounds(current.appendKey(nil, rowKey{start.identity, laterIndex - 1}), current.appendKey(nil, bounds.end))
		startKey := current.appendKey(nil, start)
		// The row before start tells when the first visited row was replaced.
		isValid := iterator.SeekLT(startKey) || iterator.Error() == nil && iterator.SeekGE(startKey)
		for ; isValid; isValid = iterator.Next() {
			replacingIndex := row.Index
			if err := row.decode(iterator.Key(), iterator.Value()); err != nil || row.Index <= start.index && !visit(row.historyRow, replacingIndex) {
				return err
			}
		}
		if err := iterator.Error(); err != nil || current == baseGeneration {
			return err
		}
		if row.Index == laterIndex {
			return fmt.Errorf("read identity %s in generation %d: %w", start.identity, current, errNoRow)
		}
	}
}

// scanHistory visits the rows in bounds, of a view that has every commit up to index.
func (s *Store) scanHistory(index id.CommitIndex, bounds keyRange, visit rowVisitor) error {
	view, err := s.openView(index)
	if err != nil {
		return err
	}
	return errors.Join(view.scanRange(bounds, visit), view.close())
}

// scanRange merges the rows in bounds of all the view's generations.
func (v historyView) scanRange(bounds keyRange, visit rowVisitor) error {
	var cursors cursorHeap
	for _, scanned := range v.generations {
		iterator, err := v.iterator.Clone(pebble.CloneOptions{
			IterOptions: &pebble.IterOptions{LowerBound: scanned.appendKey(nil, bounds.start), UpperBound: scanned.appendKey(nil, bounds.end)},
		})
		if err != nil {
			return err
		}
		defer iterator.Close() // it only repeats an error that readRow has returned
		cursor := &rowCursor{iterator: iterator}
		if iterator.First() {
			cursors = append(cursors, cursor)
		}
		if err := cursor.readRow(); err != nil {
			return err
		}
	}
	heap.Init(&cursors)
	for previous := (rowKey{index: notReplaced}); len(cursors) > 0; heap.Fix(&cursors, 0) {
		cursor := cursors[0]
		if cursor.row.identity != previous.identity {
			previous.index = notReplaced
		}
		if isCopy := cursor.row.Index == previous.index; !isCopy && !visit(cursor.row.historyRow, previous.index) {
			return nil
		}
		previous = cursor.row.getKey()
		if !cursor.iterator.Next() {
			heap.Pop(&cursors)
		}
		if err := cursor.readRow(); err != nil {
			return err
		}
	}
	return nil
}

// rowCursor is a position in one generation.
type rowCursor struct {
	iterator *pebble.Iterator
	row      linkedRow
}

func (c *rowCursor) readRow() error {
	if !c.iterator.Valid() {
		return c.iterator.Error()
	}
	return c.row.decode(c.iterator.Key(), c.iterator.Value())
}

// cursorHeap implements heap.Interface.
type cursorHeap []*rowCursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(i, j int) bool {
	return (*h)[i].row.getKey().compare((*h)[j].row.getKey()) < 0
}
func (h *cursorHeap) Swap(i, j int)   { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*rowCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
