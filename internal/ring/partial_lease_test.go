package ring_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
)

const readClass, otherClass pointer.NameClass = 7, 8

// partHolder is a holder whose identity is a busy directory, of which it leases readClass.
type partHolder struct {
	*holder
	known pointer.Pointer
}

func runWithPartHolder(t *testing.T, test func(*partHolder)) {
	runWithHolder(t, func(whole *holder) {
		h := &partHolder{holder: whole}
		for range 10 {
			h.changeClass(h.client, otherClass)
			h.requireCurrent(false)
		}
		require.False(h.t, h.readClasses(readClass))
		require.True(h.t, h.readClasses(readClass))
		test(h)
	})
}

func (h *partHolder) changeClass(client *ringclient.Client, class pointer.NameClass) {
	h.counter++
	transaction := newSwap(h.identity, h.counter-1, h.counter)
	transaction.EntryChanges = []pointer.EntryChange{{Directory: h.identity, Classes: []pointer.NameClass{class}}}
	_, err := client.Commit(h.newContext(), transaction)
	require.NoError(h.t, err)
}

// readClasses reports whether a lease confirms the known pointer. Otherwise the ring must answer with the current one.
func (h *partHolder) readClasses(classes ...pointer.NameClass) (isConfirmed bool) {
	pointers, index, err := h.reader.ReadParts(h.newContext(), []id.Identity{h.identity}, []pointer.PartialRead{{Known: h.known, Classes: classes}})
	require.NoError(h.t, err)
	if isConfirmed = index == 0 && pointers[0] == h.known; !isConfirmed {
		require.Equal(h.t, newVersion(h.counter), pointers[0].Version)
	}
	h.known = pointers[0]
	return isConfirmed
}

func (h *partHolder) countRevocations() uint64 {
	return h.endpoint.GetTrafficByMethod()["ring.Revoke"].SentMessages
}

func TestChangesOfOtherClassesRevokeNothing(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		revocationCount := h.countRevocations()
		for range 200 {
			h.changeClass(h.client, otherClass)
			require.True(h.t, h.readClasses(readClass))
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(h.t, revocationCount, h.countRevocations())
		require.False(h.t, h.readClasses(otherClass))
		h.requireCurrent(false)
	})
}

func TestChangeOfAClassKeepsThePermissions(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		outdated := h.known
		h.changeClass(h.client, readClass)
		require.True(h.t, h.readClasses())
		require.False(h.t, h.readClasses(readClass))
		require.True(h.t, h.readClasses(readClass))
		h.known = outdated
		require.False(h.t, h.readClasses(readClass), "the new lease does not cover an older version")
	})
}

// A peer of an earlier release lists no classes.
func TestChangeWithoutAListRevokesEveryPart(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		h.incrementCounter()
		require.False(h.t, h.readClasses())
	})
}

func TestOwnChangeOfAClassOutdatesTheKnownVersion(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		h.changeClass(h.reader, readClass)
		require.False(h.t, h.readClasses(readClass))
	})
}

func TestPartsEndWithTheTerm(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		h.waitForLeader().Kill()
		h.changeClass(h.client, readClass)
		h.joinRoster()
		require.False(h.t, h.readClasses(readClass))
	})
}

func TestUnreachableHolderDelaysOnlyItsClasses(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		h.partition(holderAddress)
		require.Less(h.t, measureDuration(func() { h.changeClass(h.client, otherClass) }), lease.Duration/10)
		require.Greater(h.t, measureDuration(func() { h.changeClass(h.client, readClass) }), lease.Duration*9/10)
	})
}

func TestReaderOfManyClassesGetsAllAndFewRevocations(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		missCount := 0
		for class := range pointer.NameClass(pointer.NameClassCount) {
			if !h.readClasses(class) {
				missCount++
			}
		}
		require.Less(h.t, missCount, 10)
		revocationCount := h.countRevocations()
		for class := range pointer.NameClass(100) {
			h.changeClass(h.client, class)
		}
		require.Less(h.t, h.countRevocations()-revocationCount, uint64(20))
		require.False(h.t, h.readClasses(99))
	})
}

func TestQuietDirectoryIsLeasedWholeAgain(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		for range 50 {
			require.True(h.t, h.readClasses(readClass))
			time.Sleep(10 * time.Millisecond)
		}
		h.requireCurrent(true)
	})
}

func TestOwnChangeSuspendsOnlyItsClasses(t *testing.T) {
	runWithPartHolder(t, func(h *partHolder) {
		for _, address := range h.GetAddresses() {
			h.Network.SetReachable(address, holderAddress, false)
		}
		var commit sync.WaitGroup
		commit.Go(func() { h.changeClass(h.reader, readClass) })
		time.Sleep(20 * time.Millisecond)
		require.Greater(h.t, h.readPointer(h.identity).Index, h.known.Index, "the change is committed, and its sender does not know")

		readWithoutRing := func(classes ...pointer.NameClass) error {
			ctx, cancel := context.WithTimeout(h.t.Context(), time.Millisecond)
			defer cancel()
			_, _, err := h.reader.ReadParts(ctx, []id.Identity{h.identity}, []pointer.PartialRead{{Known: h.known, Classes: classes}})
			return err
		}
		require.NoError(h.t, readWithoutRing())
		require.Error(h.t, readWithoutRing(readClass))
		h.Network.Heal()
		commit.Wait()
	})
}

func TestDirectoryThatNobodyReadDuringItsChangesIsLeasedWholeAtOnce(t *testing.T) {
	runWithHolder(t, func(whole *holder) {
		h := &partHolder{holder: whole}
		for range 20 {
			h.changeClass(h.client, otherClass)
		}
		h.requireCurrent(false)
		h.requireCurrent(true)
	})
}
