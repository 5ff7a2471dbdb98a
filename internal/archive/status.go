package archive

import (
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
)

// State tells whether new blocks are archived, or why not. Scripts rely on the values.
type State string

// The states.
const (
	StateStarting    State = "starting" // this peer has heard of no plan yet
	StateActive      State = "active"
	StateTooSmall    State = "too_small"
	StateTooFull     State = "too_full"
	StatePeersAbsent State = "peers_absent"
)

var states = map[archivepb.State]State{
	archivepb.State_STATE_ACTIVE: StateActive, archivepb.State_STATE_TOO_SMALL: StateTooSmall,
	archivepb.State_STATE_TOO_FULL: StateTooFull, archivepb.State_STATE_PEERS_ABSENT: StatePeersAbsent,
}

// Status describes the archive on the reachable peers.
type Status struct {
	State State
	Code  fragment.Code // zero without a plan
	// UnarchivedBytes counts each block once. FragmentBytes is the size of all fragment files.
	UnarchivedBytes, FragmentBytes int64
	// ReportedBucketCount buckets have a holder that runs a release with the archive. UnarchivedBytes omits the others.
	ReportedBucketCount int
	// WithoutAlwaysOnFragmentsBucketCount buckets have archived blocks that the always-on peers, less any two, cannot
	// restore. It is zero while fewer than placement.MinAlwaysOnCount always-on machines answer.
	WithoutAlwaysOnFragmentsBucketCount int
}

// GetStatus asks every peer by multicast.
func (s *Service) GetStatus(ctx context.Context) (Status, error) {
	result, err := s.peer.Overlay.Multicast(ctx, statusTopic, nil)
	if err != nil {
		return Status{}, err
	}
	current := s.peer.views.get()
	status := Status{State: StateStarting, Code: current.plan.Code}
	reportedState := current.findings.GetState()
	hasReplied, machines := map[overlay.ID]bool{}, map[string]bool{}
	storedBytes, unarchivedBytes := map[uint32]int64{}, map[uint32]int64{}
	alwaysOnMachines, lackingBuckets := map[string]bool{}, map[uint32]bool{}
	for _, reply := range result.Replies {
		if hasReplied[reply.Contact.ID] {
			continue
		}
		hasReplied[reply.Contact.ID], machines[s.peer.getMachine(reply.Contact)] = true, true
		var message archivepb.StatusReply
		if err := message.UnmarshalVT(reply.Payload); err != nil {
			return Status{}, fmt.Errorf("archive status of peer %s: %w", reply.Contact.Name, err)
		}
		if s.peer.Overlay.IsLeaf() && status.Code.Width == 0 {
			status.Code, reportedState = fragment.ChooseCode(int(message.Width)), message.State
		}
		status.FragmentBytes += message.GetFragmentBytes()
		if message.IsAlwaysOn {
			alwaysOnMachines[s.peer.getMachine(reply.Contact)] = true
		}
		for _, bucket := range message.Buckets {
			if bucket.GetLacksAlwaysOnFragments() {
				lackingBuckets[bucket.Bucket] = true
			}
			storedBytes[bucket.GetBucket()] = max(storedBytes[bucket.GetBucket()], bucket.GetStoredBytes())
			if bucket.UnarchivedBytes != nil {
				unarchivedBytes[bucket.Bucket] = max(unarchivedBytes[bucket.Bucket], *bucket.UnarchivedBytes)
			}
		}
	}
	// The encoder's figure goes first, because another holder may have missed a sweep.
	for bucket, byteCount := range storedBytes {
		if reportedCount, isReported := unarchivedBytes[bucket]; isReported {
			byteCount = reportedCount
		}
		status.UnarchivedBytes += byteCount
	}
	status.ReportedBucketCount = len(storedBytes)
	if len(alwaysOnMachines) >= placement.MinAlwaysOnCount {
		status.WithoutAlwaysOnFragmentsBucketCount = len(lackingBuckets)
	}
	if state, isKnown := states[reportedState]; status.Code.Width == 0 && len(machines) < fragment.MinWidth {
		status.State = StateTooSmall
	} else if isKnown && status.Code.Width > 0 {
		status.State = state
	}
	return status, nil
}

func (s *Service) handleStatus(context.Context, []byte) []byte {
	reply := &archivepb.StatusReply{FragmentBytes: new(s.peer.fragments.GetDiskBytes()), IsAlwaysOn: s.peer.Replicas.IsAlwaysOn()}
	current := s.peer.views.get()
	reply.State, reply.Width = current.findings.GetState(), uint32(current.plan.Code.Width)
	for _, held := range s.peer.Replicas.ListHeldBuckets() {
		reply.Buckets = append(reply.Buckets, s.encoder.describeBucket(held))
	}
	payload, _ := reply.MarshalVT() // cannot fail
	return payload
}

func (e *encoder) describeBucket(held replication.BucketMembers) *archivepb.BucketStatus {
	status := &archivepb.BucketStatus{Bucket: held.Bucket, StoredBytes: held.ByteCount}
	record, isKnown := e.getRecord(held.Bucket)
	if !isKnown {
		return status
	}
	status.LacksAlwaysOnFragments = record.lacksAlwaysOnFragments
	var storedBytes int64
	digest, _ := e.scanBucket(held.Bucket, func(entry blockstore.Entry) { storedBytes += int64(entry.Size) }) // a closed store has no blocks
	if status.UnarchivedBytes = new(record.unarchivedBytes); digest != record.digest {
		// As many bytes may have been deleted as were added.
		status.UnarchivedBytes = new(min(storedBytes, record.unarchivedBytes+max(1, storedBytes-record.storedBytes)))
	}
	return status
}
