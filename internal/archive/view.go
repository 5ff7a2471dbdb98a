package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// The plan file is planFileHeader | BLAKE3 hash of the body (32) | body, an encoded archivepb.Plan. It is not synced,
// because every peer has a copy.
const (
	planFileName   = "plan"
	planFileHeader = "PUMALOAP\x01\x00\x00\x00" // magic and format version
)

// view is what this peer last heard from a coordinator. It is immutable.
type view struct {
	plan     *placement.Plan
	findings *archivepb.Findings // nil until the first announcement
	absences map[overlay.ID]time.Duration
}

func (v *view) isAbsent(peer overlay.ID) bool {
	_, isAbsent := v.absences[peer]
	return isAbsent
}

// hasWriteQuorum reports whether the last census found enough holders of a group to send them fragments.
func (v *view) hasWriteQuorum(group int) bool {
	return v.countPresentHolders(group) >= v.plan.Code.GetWriteQuorum()
}

func (v *view) countPresentHolders(group int) int {
	return len(sliceutil.Filter(v.plan.GetSlots(group), func(member placement.Member) bool { return !member.IsVacant() && !v.isAbsent(member.ID) }))
}

func (v *view) getToken(group int) uint64 {
	if tokens := v.findings.GetGroupTokens(); group < len(tokens) {
		return tokens[group]
	}
	return 0
}

// viewKeeper has the current view.
type viewKeeper struct {
	peer *peer
	// The signals follow each accepted announcement.
	holderSignal, encoderSignal, watchSignal goroutine.Signal

	mu      sync.Mutex // serializes the changes of current
	current atomic.Pointer[view]
	savedID placement.PlanID
}

func newViewKeeper(p *peer) *viewKeeper {
	k := &viewKeeper{peer: p, holderSignal: goroutine.NewSignal(), encoderSignal: goroutine.NewSignal(), watchSignal: goroutine.NewSignal()}
	plan, err := k.loadPlan()
	if err != nil {
		if plan = (&placement.Plan{}); !errors.Is(err, fs.ErrNotExist) {
			p.Logger.Warn("ignoring the stored archive plan", "error", err)
		}
	}
	k.savedID = plan.ID
	k.current.Store(&view{plan: plan})
	return k
}

func (k *viewKeeper) get() *view { return k.current.Load() }

// acceptAnnouncement reports false for an announcement whose plan is older than this peer's.
func (k *viewKeeper) acceptAnnouncement(announcement *archivepb.Announcement) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.get()
	next := &view{plan: last.plan, findings: announcement.Findings, absences: last.absences}
	switch order := placement.DecodePlanID(announcement.PlanId).Compare(last.plan.ID); {
	case order < 0:
		return false
	case order > 0 && announcement.Plan == nil:
		return true // the reply makes the coordinator send the plan
	case order > 0:
		var err error
		if next.plan, err = placement.DecodePlan(announcement.Plan, 1<<k.peer.groupBits); err != nil {
			k.peer.Logger.Warn("ignoring an announced archive plan", "error", err)
			return true
		}
	}
	next.absences = map[overlay.ID]time.Duration{}
	if absences := next.findings.GetAbsences(); len(absences) > 0 {
		members := next.plan.ListMembers()
		for _, absence := range absences {
			if int(absence.GetMember()) < len(members) {
				next.absences[members[absence.GetMember()].ID] = time.Duration(absence.GetDurationMilliseconds()) * time.Millisecond
			}
		}
	}
	k.current.Store(next)
	k.holderSignal.Notify()
	k.encoderSignal.Notify()
	k.watchSignal.Notify()
	return true
}

func (k *viewKeeper) getPlanPath() string { return k.peer.FS.PathJoin(k.peer.Directory, planFileName) }

func encodePlanFile(body []byte) []byte {
	checksum := id.HashBlock(body)
	return slices.Concat([]byte(planFileHeader), checksum[:], body)
}

func (k *viewKeeper) loadPlan() (*placement.Plan, error) {
	data, err := atomicfile.ReadFile(k.peer.FS, k.getPlanPath())
	if err != nil {
		return nil, err
	}
	var message archivepb.Plan
	body := data[min(len(data), len(planFileHeader)+len(id.Hash{})):]
	if !bytes.Equal(data, encodePlanFile(body)) || message.UnmarshalVT(body) != nil {
		return nil, errkind.Corrupt.Errorf("%s fails its checksum, or its format version is not 1", k.getPlanPath())
	}
	return placement.DecodePlan(&message, 1<<k.peer.groupBits)
}

// savePlan writes the plan if it has changed. Only one goroutine may call it.
func (k *viewKeeper) savePlan() {
	plan := k.get().plan
	if plan.ID == k.savedID {
		return
	}
	k.savedID = plan.ID
	body, _ := plan.Encode().MarshalVT() // cannot fail
	if err := atomicfile.WriteUnsynced(k.peer.FS, k.getPlanPath(), encodePlanFile(body)); err != nil {
		k.peer.Logger.Warn("cannot save the archive plan", "error", err)
	}
}
