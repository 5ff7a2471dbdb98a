package enrollment

import (
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

// A revocation reaches a peer within refreshInterval + checkInInterval, plus callTimeout for each member that does
// not answer. A member that is cut off adds up to maxRevocationAge. With three of seven members silent, the sum is 43 s.
const (
	refreshInterval  = 2 * time.Second
	maxRevocationAge = 15 * time.Second
	checkInInterval  = 20 * time.Second
	callTimeout      = 2 * time.Second
)

var (
	enrollMethod  = &rpc.Method{ID: 600, Name: "enrollment.Enroll", Callers: rpc.RoleRingToken | rpc.RolePeerToken, MaxRequestSize: 1 << 10}
	checkInMethod = &rpc.Method{ID: 601, Name: "enrollment.CheckIn", Callers: rpc.RolePeer, MaxRequestSize: 1 << 10}
	// A member of an earlier release lacks this method. It would ignore a field, and enroll the peer as a holder.
	enrollStoragelessMethod = &rpc.Method{ID: 602, Name: "enrollment.EnrollStorageless", Callers: rpc.RolePeerToken, MaxRequestSize: 1 << 10}
	getDiskKeyMethod        = &rpc.Method{ID: 603, Name: "enrollment.GetDiskKey", Callers: rpc.RolePeer, MaxRequestSize: 1 << 10}
)

// ClusterSettings are fixed when a cluster is created, and equal on all of its nodes.
type ClusterSettings struct {
	BucketBits       int  `toml:"bucket_bits"`
	AllowSameMachine bool `toml:"allow_same_machine,omitempty"`
}

// RingMember is the name and address of a ring member.
type RingMember struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
}
