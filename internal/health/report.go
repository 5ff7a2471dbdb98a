// Package health describes a cluster's state, and derives from it what is wrong and what to do.
// Its types are the JSON output of `pumalo status`, whose field names scripts rely on.
package health

import "time"

// Report is the cluster as one peer sees it.
type Report struct {
	Node              string    `json:"node"` // the reporting peer
	CertificateExpiry time.Time `json:"certificate_expiry"`
	Problems          []Problem `json:"problems"`
	Ring              Ring      `json:"ring"`
	Storage

	// PeersWithoutStorage have run within the last 90 s. The list is empty without a ring majority.
	PeersWithoutStorage []PeerWithoutStorage `json:"peers_without_storage"`
	// HasShortLivedCertificate is set if the reporting peer was enrolled without storage.
	HasShortLivedCertificate bool `json:"-"`

	Encryption Encryption `json:"encryption"`

	HasLastGCFailed bool   `json:"last_gc_failed"`
	OwnAddressError string `json:"own_address_error,omitempty"` // why the reporting peer does not reach itself
	// MountPredatesACLs is set if the cluster has enabled ACLs, and the mount of the reporting peer has not negotiated them.
	MountPredatesACLs bool `json:"mount_predates_acls,omitempty"`

	// LastBackupTime is that of the newest complete backup of the whole tree. It is zero if there is none, or unless AreBackupsKnown.
	LastBackupTime  time.Time `json:"last_backup_time,omitzero"`
	AreBackupsKnown bool      `json:"backups_known"`
	// Backups has the newest complete one of each path at each destination. Only an administrator gets them.
	Backups []Backup `json:"backups,omitempty"`
}

// Backup describes one backup of this cluster.
type Backup struct {
	Destination string    `json:"destination"`
	ID          string    `json:"id"`
	Path        string    `json:"path"`
	Time        time.Time `json:"time"`
}

// Ring is the consensus ring as its reachable members describe it.
type Ring struct {
	Leader           string        `json:"leader"`                      // empty if there is none
	NewestLogMember  string        `json:"newest_log_member,omitempty"` // from which a recovery loses least
	CommitIndex      uint64        `json:"commit_index"`
	RetentionSeconds float64       `json:"retention_seconds"`
	PointerCount     uint64        `json:"pointer_count"`
	Members          []RingMember  `json:"members"`
	Witnesses        []Witness     `json:"witnesses"`
	MinorityReads    MinorityReads `json:"minority_reads"`
}

// RingMember describes one member of the ring.
type RingMember struct {
	Name        string `json:"name"` // empty if no member has answered yet
	Address     string `json:"address"`
	State       string `json:"state"`
	IsVoter     bool   `json:"is_voter"`
	IsReachable bool   `json:"is_reachable"`
	CommitIndex uint64 `json:"commit_index"`
	DiskBytes   int64  `json:"disk_bytes"`
	Problem     string `json:"problem,omitempty"` // a clause whose subject is the member

	IsInSync       bool   `json:"is_in_sync"`                // it has every commit, and can prove that through the witnesses
	IsStandby      bool   `json:"is_standby"`                // it answers current reads without a leader
	HasUndecided   bool   `json:"has_undecided"`             // as a standby, it does not know the outcome of some changes
	StandbyProblem string `json:"standby_problem,omitempty"` // a clause like Problem: why it is no standby
}

// Storage describes the peers and their buckets. Byte counts include every copy of a block.
type Storage struct {
	PeerCount  int  `json:"peer_count"`  // the peers that answered
	IsComplete bool `json:"is_complete"` // false if a peer neither answered nor has been declared dead

	CopyCount              int `json:"copy_count"`
	BucketCount            int `json:"bucket_count"`             // zero before the first write
	UnderReplicatedBuckets int `json:"under_replicated_buckets"` // includes the unreachable ones
	UnreachableBuckets     int `json:"unreachable_buckets"`
	RecreatedBuckets       int `json:"recreated_buckets"`  // their holders all began after the former ones had gone
	UnverifiedBuckets      int `json:"unverified_buckets"` // their members were all away, and one that they last saw still is
	MovingBuckets          int `json:"moving_buckets"`
	DeferredBuckets        int `json:"deferred_buckets"` // the under-replicated ones that wait for their absent holders

	CorruptBlocks int `json:"corrupt_blocks"` // without a reachable intact copy
	// HasMissingBlocks is the result of the automatic check that follows the departure of three peers.
	HasMissingBlocks bool `json:"has_missing_blocks"`

	AlwaysOnPeerCount      int `json:"always_on_peer_count"`
	BucketsWithoutAlwaysOn int `json:"buckets_without_always_on"`  // no always-on peer has a complete copy
	BucketsWithOneAlwaysOn int `json:"buckets_with_one_always_on"` // exactly one has
	// BucketsWithoutAlwaysOnFragments have archived blocks that two failures at night can hide. It is zero with fewer than
	// twelve always-on machines.
	BucketsWithoutAlwaysOnFragments int `json:"buckets_without_always_on_fragments"`

	UsedBytes int64 `json:"used_bytes"`
	FreeBytes int64 `json:"free_bytes"`

	// UnarchivedBytes counts once each block that has only its whole copies so far.
	UnarchivedBytes int64   `json:"unarchived_bytes"`
	Archive         Archive `json:"archive"`

	Peers []Peer `json:"peers"`
	// AbsentPeers names the enrolled peers that did not answer. It is empty without a ring majority.
	AbsentPeers         []string `json:"absent_peers"`
	AreAbsentPeersKnown bool     `json:"absent_peers_known"`
}

// Peer describes one peer that answered.
type Peer struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// Machine is equal for peers that may not hold copies of the same block.
	Machine       string  `json:"machine"`
	BucketCount   int     `json:"bucket_count"`
	UsedBytes     int64   `json:"used_bytes"`
	FreeBytes     int64   `json:"free_bytes"`
	UptimeSeconds float64 `json:"uptime_seconds"`
	IsDraining    bool    `json:"is_draining"`
	IsAlwaysOn    bool    `json:"is_always_on"`
	DiskError     string  `json:"disk_error,omitempty"` // set while its disk has failed
	IsRevoked     bool    `json:"is_revoked,omitempty"` // some peers have yet to learn that
}

// PeerWithoutStorage describes a peer that only caches. Nothing in Storage counts it.
type PeerWithoutStorage struct {
	Name     string    `json:"name"`
	Address  string    `json:"address"`
	Zone     string    `json:"zone,omitempty"`
	LastSeen time.Time `json:"last_seen"`
}

func (p *Peer) acceptsBlocks() bool { return !p.IsDraining && p.DiskError == "" && !p.IsRevoked }

// Severity tells how urgent a Problem is.
type Severity string

// The severities.
const (
	Critical Severity = "critical" // reads or writes fail now
	Warning  Severity = "warning"
)

// Problem is something that is wrong, with the operator's next step.
type Problem struct {
	Severity    Severity `json:"severity"`
	Description string   `json:"description"`
	Action      string   `json:"action"`
}
