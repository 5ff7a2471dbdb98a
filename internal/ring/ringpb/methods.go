// Package ringpb defines the ring's methods, messages and packed fields.
package ringpb

import "github.com/pumalo/pumalo/internal/rpc"

// Limits of one request or response.
const (
	MaxQueryIdentities = 4096
	MaxHistoryLimit    = 4096
	MaxBatchSize       = 256 << 10 // bytes, for MethodCommit
	MaxBulkBatchSize   = 32 << 20  // bytes, for MethodCommitBulk
)

const (
	anyNode      = rpc.RoleRing | rpc.RolePeer
	maxQuerySize = 512 << 10
)

// The ring's methods.
var (
	MethodRaft = &rpc.Method{ID: 100, Name: "ring.Raft", Callers: rpc.RoleRing, MaxRequestSize: MaxBulkBatchSize + 8<<20, Inline: true}
	MethodPoll = &rpc.Method{ID: 101, Name: "ring.Poll", Callers: rpc.RoleRing}

	// MethodKeepAlive is Bulk only to get another connection than MethodRaft.
	MethodKeepAlive = &rpc.Method{ID: 102, Name: "ring.KeepAlive", Callers: rpc.RoleRing, Bulk: true}

	MethodProbe             = &rpc.Method{ID: 110, Name: "ring.Probe", Callers: anyNode, Inline: true}
	MethodConfirmLeadership = &rpc.Method{ID: 111, Name: "ring.ConfirmLeadership", Callers: anyNode}
	MethodCommit            = &rpc.Method{ID: 112, Name: "ring.Commit", Callers: anyNode, MaxRequestSize: MaxBatchSize}
	MethodCommitBulk        = &rpc.Method{ID: 113, Name: "ring.CommitBulk", Callers: anyNode, MaxRequestSize: MaxBulkBatchSize, Bulk: true}

	MethodCommitAfterReceipts = &rpc.Method{ID: 115, Name: "ring.CommitAfterReceipts", Callers: rpc.RolePeer, MaxRequestSize: MaxBatchSize}
	MethodEndReservation      = &rpc.Method{ID: 116, Name: "ring.EndReservation", Callers: anyNode, Inline: true}
	MethodClaimDirectory      = &rpc.Method{ID: 117, Name: "ring.ClaimDirectory", Callers: rpc.RolePeer, Inline: true}

	MethodRead           = &rpc.Method{ID: 120, Name: "ring.Read", Callers: anyNode, MaxRequestSize: maxQuerySize, Inline: true}
	MethodReadAt         = &rpc.Method{ID: 121, Name: "ring.ReadAt", Callers: anyNode, MaxRequestSize: maxQuerySize}
	MethodReadHistory    = &rpc.Method{ID: 122, Name: "ring.ReadHistory", Callers: anyNode}
	MethodResolveTime    = &rpc.Method{ID: 123, Name: "ring.ResolveTime", Callers: anyNode}
	MethodReadRecords    = &rpc.Method{ID: 124, Name: "ring.ReadRecords", Callers: anyNode, MaxRequestSize: maxQuerySize}
	MethodListRecords    = &rpc.Method{ID: 125, Name: "ring.ListRecords", Callers: anyNode}
	MethodScanRetained   = &rpc.Method{ID: 126, Name: "ring.ScanRetained", Callers: anyNode, Bulk: true}
	MethodReadStandby    = &rpc.Method{ID: 127, Name: "ring.ReadStandby", Callers: anyNode, MaxRequestSize: maxQuerySize, Inline: true}
	MethodScanIdentities = &rpc.Method{ID: 128, Name: "ring.ScanIdentities", Callers: anyNode, Bulk: true}
	MethodReadFeed       = &rpc.Method{ID: 129, Name: "ring.ReadFeed", Callers: anyNode, MaxRequestSize: maxQuerySize, Bulk: true}

	MethodRelay = &rpc.Method{ID: 160, Name: "ring.Relay", Callers: anyNode}
	// MethodRelayBatch is one-way. It is Bulk to get another connection than MethodRaft.
	MethodRelayBatch = &rpc.Method{ID: 161, Name: "ring.RelayBatch", Callers: rpc.RoleRing, MaxRequestSize: MaxBulkBatchSize, Bulk: true}

	// These are served by peers.
	MethodGetKnownRing = &rpc.Method{ID: 131, Name: "ring.GetKnownRing", Callers: rpc.RolePeer}
	MethodRevoke       = &rpc.Method{ID: 130, Name: "ring.Revoke", Callers: rpc.RoleRing, MaxRequestSize: 4 << 20}

	MethodGetStatus       = &rpc.Method{ID: 140, Name: "ring.GetStatus", Callers: anyNode}
	MethodAddMember       = &rpc.Method{ID: 141, Name: "ring.AddMember", Callers: rpc.RoleRing}
	MethodRemoveMember    = &rpc.Method{ID: 142, Name: "ring.RemoveMember", Callers: rpc.RoleRing}
	MethodTrustDisk       = &rpc.Method{ID: 143, Name: "ring.TrustDisk", Callers: rpc.RoleRing}
	MethodOpenCheckpoint  = &rpc.Method{ID: 144, Name: "ring.OpenCheckpoint", Callers: rpc.RoleRing}
	MethodReadCheckpoint  = &rpc.Method{ID: 145, Name: "ring.ReadCheckpoint", Callers: rpc.RoleRing, Bulk: true}
	MethodCloseCheckpoint = &rpc.Method{ID: 146, Name: "ring.CloseCheckpoint", Callers: rpc.RoleRing}
	MethodConfirmStopped  = &rpc.Method{ID: 147, Name: "ring.ConfirmStopped", Callers: rpc.RoleRing}
	MethodReadLog         = &rpc.Method{ID: 148, Name: "ring.ReadLog", Callers: rpc.RoleRing, Bulk: true}

	MethodAnnounceWitness = &rpc.Method{ID: 150, Name: "ring.AnnounceWitness", Callers: rpc.RolePeer}
	MethodWithdrawWitness = &rpc.Method{ID: 154, Name: "ring.WithdrawWitness", Callers: rpc.RolePeer}

	// These are served by peers, and by members as their own witnesses.
	MethodProbeWitness  = &rpc.Method{ID: 151, Name: "ring.ProbeWitness", Callers: anyNode, Inline: true}
	MethodGrantStandby  = &rpc.Method{ID: 152, Name: "ring.GrantStandby", Callers: rpc.RoleRing, Inline: true}
	MethodExcludeMember = &rpc.Method{ID: 153, Name: "ring.ExcludeMember", Callers: rpc.RoleRing}
	MethodSwapRegister  = &rpc.Method{ID: 155, Name: "ring.SwapRegister", Callers: rpc.RoleRing}
)

// The values of MemberStatus.State.
const (
	StateLeader      = "leader"
	StateFollower    = "follower"
	StateLearner     = "learner"
	StateStarting    = "starting"    // loading or downloading its state
	StateVerifying   = "verifying"   // has not proved that its disk is current
	StateCatchingUp  = "catching-up" // lost data, and does not vote yet
	StateRemoved     = "removed"
	StateUnreachable = "unreachable"
)
