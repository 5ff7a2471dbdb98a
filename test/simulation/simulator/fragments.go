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
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/atomicfile"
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

// repairThresholds has, by width, the number of lost slots that starts a repair, where docs/formats/archive.md permits more than one.
// It does not use Code.GetRepairThreshold, so that a bug there cannot relax the check.
var repairThresholds = map[int]int{24: 2, 32: 3, 45: 5, 60: 6}

// getDegradedWidth returns the width of a code that has more slots than peerCount, but too few lost ones to start a repair.
// Only a cluster that once had a peer for each slot may have that code. It returns zero if there is none.
func getDegradedWidth(peerCount, peakPeerCount int) int {
	for width := peerCount + 1; width <= peakPeerCount; width++ {
		if width-peerCount < repairThresholds[width] {
			return width
		}
	}
	return 0
}

// planBodyOffset is the size of the plan file's header, which ends with the hash of the body.
const planBodyOffset = 44

func (c *cluster) getGroupBits() int { return min(c.bucketBits, placement.MaxGroupBits) }

// readNewestPlan returns the newest intact plan on any peer's disk, or one without slots.
func (c *cluster) readNewestPlan() *placement.Plan {
	newest := &placement.Plan{}
	for _, m := range c.listMachines(rpc.RolePeer) {
		data, err := atomicfile.ReadFile(m.disk, archiveDirectory+"/plan")
		if err != nil || len(data) < planBodyOffset {
			continue
		}
		var message archivepb.Plan
		header, body := data[:planBodyOffset], data[planBodyOffset:]
		if checksum := id.HashBlock(body); !bytes.HasSuffix(header, checksum[:]) || message.UnmarshalVT(body) != nil {
			continue
		}
		if plan, err := placement.DecodePlan(&message, 1<<c.getGroupBits()); err == nil && plan.ID.Compare(newest.ID) > 0 {
			newest = plan
		}
	}
	return newest
}

// getUnrepairedMask returns the indexes of a block's fragments that plan assigns to removed machines, if they are too few to
// start a repair, and otherwise zero.
func (c *cluster) getUnrepairedMask(plan *placement.Plan, hash id.Hash) (indexMask uint64) {
	for index, member := range plan.GetSlots(int(hash[0] >> (8 - c.getGroupBits()))) {
		if !member.IsVacant() && c.findMachine(member.Address) == nil {
			indexMask |= 1 << index
		}
	}
	if bits.OnesCount64(indexMask) >= repairThresholds[plan.Code.Width] {
		return 0
	}
	return indexMask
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
// A block may lack only those of getUnrepairedMask.
func (c *cluster) removeArchivedBlocks(pending map[id.Hash]bool, code fragment.Code) error {
	type location struct {
		holder *machine
		hash   id.Hash
		width  int
	}
	type encoding struct {
		hash  id.Hash
		width int
	}
	plan, degradedWidth := c.readNewestPlan(), getDegradedWidth(len(c.listMachines(rpc.RolePeer)), c.peakPeerCount)
	for batch := range slices.Chunk(slices.Collect(maps.Keys(pending)), blocksPerFetch) {
		indexMasks, hasFragment, encodings := map[encoding]uint64{}, map[location]bool{}, map[fragment.Header][]fragment.Fragment{}
		err := c.visitFragments(batch, func(m *machine, f fragment.Fragment) {
			if width := int(f.Width); (width == code.Width || width == degradedWidth) && !hasFragment[location{m, f.Hash, width}] {
				c.checkFragmentContent(m, f, encodings)
				indexMasks[encoding{f.Hash, width}] |= 1 << f.Index
				hasFragment[location{m, f.Hash, width}] = true
			}
		})
		if err != nil {
			return err
		}
		for _, hash := range batch {
			indexMask, unrepairedMask := indexMasks[encoding{hash, code.Width}], c.getUnrepairedMask(plan, hash)
			lacksOnlyUnrepaired := unrepairedMask != 0 && indexMasks[encoding{hash, plan.Code.Width}]|unrepairedMask == 1<<plan.Code.Width-1
			if count := bits.OnesCount64(indexMask); count < code.Width && !lacksOnlyUnrepaired {
				return fmt.Errorf("block %s, which is on %v, has %d of %d fragments: %b", hash, c.listHolders(hash), count, code.Width, indexMask)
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
