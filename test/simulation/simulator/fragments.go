package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

// fetchFragmentsMethod and its limit are those of the wire protocol.
var fetchFragmentsMethod = &rpc.Method{ID: 904, Name: "archive.Fetch", Bulk: true}

const blocksPerFetch = 16

// getCode returns the code that the cluster must converge to. Its width is zero if the cluster is too small.
func (c *cluster) getCode() fragment.Code {
	return fragment.ChooseCode(len(c.listMachines(rpc.RolePeer)))
}

// visitFragments asks every peer for its intact fragments of some blocks.
func (c *cluster) visitFragments(hashes []id.Hash, visit func(*machine, fragment.Fragment)) error {
	// The network starts its goroutines in the process of the caller, and those of a killed peer never run again.
	defer scheduler.enterProcess(scheduler.enterProcess(simulatorProcess))
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	for batch := range slices.Chunk(hashes, blocksPerFetch) {
		request := &archivepb.FetchRequest{}
		for _, hash := range batch {
			request.Hashes = append(request.Hashes, hash[:])
		}
		for _, m := range c.listMachines(rpc.RolePeer) {
			var response archivepb.FetchResponse
			if err := c.inspector.Call(ctx, m.name, fetchFragmentsMethod, request, &response); err != nil {
				return err
			}
			for _, encoded := range response.Fragments {
				parsed, err := fragment.Parse(encoded)
				requireNoError(err, "archive: "+m.name+" serves only intact fragments")
				visit(m, parsed)
			}
		}
	}
	return nil
}

// checkFragments requires that each block which is retained now gets every fragment, each on another machine, or expires.
func (c *cluster) checkFragments(p *peer) {
	code := c.getCode()
	if code.Width == 0 {
		return
	}
	var pending map[id.Hash]bool
	waitUntil("archive: every retained block has all fragments", repairTimeout, func() error {
		if pending != nil && c.retention > time.Hour { // nothing expires
			return c.removeArchivedBlocks(pending, code)
		}
		return p.runWithTimeout(func(ctx context.Context, p *peer) error {
			retained, err := listRetainedBlocks(ctx, p)
			if err != nil {
				return err
			} else if pending == nil {
				pending = retained
			}
			maps.DeleteFunc(pending, func(hash id.Hash, _ bool) bool { return !retained[hash] })
			return c.removeArchivedBlocks(pending, code)
		})
	})
}

// removeArchivedBlocks removes blocks with all fragments from pending, and stops with an error at the first other one.
func (c *cluster) removeArchivedBlocks(pending map[id.Hash]bool, code fragment.Code) error {
	type location struct {
		holder *machine
		hash   id.Hash
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(pending)), blocksPerFetch) {
		indexMasks, hasFragment, encodings := map[id.Hash]uint64{}, map[location]bool{}, map[fragment.Header][]fragment.Fragment{}
		err := c.visitFragments(batch, func(m *machine, f fragment.Fragment) {
			if int(f.Width) == code.Width && !hasFragment[location{m, f.Hash}] {
				c.checkFragmentContent(m, f, encodings)
				indexMasks[f.Hash], hasFragment[location{m, f.Hash}] = indexMasks[f.Hash]|1<<f.Index, true
			}
		})
		if err != nil {
			return err
		}
		for _, hash := range batch {
			if count := bits.OnesCount64(indexMasks[hash]); count < code.Width {
				return fmt.Errorf("block %s, which is on %v, has %d of %d fragments: %b", hash, c.listHolders(hash), count, code.Width, indexMasks[hash])
			}
			delete(pending, hash)
			trace.counts["archived blocks"]++
		}
	}
	return nil
}

// checkFragmentContent compares a served fragment with the encoding of a whole copy, which it adds to encodings.
func (c *cluster) checkFragmentContent(holder *machine, served fragment.Fragment, encodings map[fragment.Header][]fragment.Fragment) {
	key := served.Header
	key.Index = 0
	for _, m := range c.listMachines(rpc.RolePeer) {
		if encodings[key] != nil {
			break
		} else if data, err := m.store.Get(served.Hash); err == nil {
			encodings[key] = fragment.Encode(key, data, math.MaxUint64)
		}
	}
	if expected := encodings[key]; expected != nil && !bytes.Equal(served.Encoded, expected[served.Index].Encoded) {
		reportViolationf("archive: fragment %d of block %s on %s differs from the block's encoding", served.Index, served.Hash, holder)
	}
}
