// Package durability estimates how often a cluster loses data while its peers leave for good, and what its repair costs.
//
// SimulateCluster follows every bucket directly. That shows how often one loses all whole copies, but a loss of archived
// data is too rare for it, so EstimateArchivedLossRate splits the trajectories of one bucket with the repair times that
// SimulateCluster recorded. EstimateUnarchivedLossRate covers new blocks. Times are in seconds, and rates per second.
package durability

import (
	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/placement"
)

const copyCount, alwaysOnCopyCount = 3, 2

// MaxRebalancingFactor bounds what real peers copy, relative to ClusterResult.CopyRepairBytes: the model does not rebalance.
const MaxRebalancingFactor = 1.5

// Config describes a cluster in which peers leave independently and without notice. An empty peer replaces each at once.
type Config struct {
	PeerCount      int
	AlwaysOnCount  int // of those; they hold two copies of each bucket, and leave as often as the others
	HolderSetCount int // distinct sets of three holders
	BucketCount    int
	DataBytes      float64
	DepartureRate  float64 // of one peer

	LinkRate           float64 // bytes, in each direction
	RepairRate         float64 // bytes that one peer copies
	UrgentRateFactor   float64 // multiplies RepairRate while a peer copies a bucket that has at most one copy
	MaxActiveTransfers int     // of one peer, which share its rate

	// DetectionTime is how long a departure stays unnoticed on average. It is uniform between zero and twice that.
	DetectionTime float64
	// GracePeriod, UrgentDelay and RestoreDelay pass before a holder set with two, one and no members is completed.
	GracePeriod, UrgentDelay, RestoreDelay float64

	Code Code
}

// Code describes the archive. The zero value is none.
type Code struct {
	// A bucket without a whole copy survives while RequiredCount of its FragmentCount fragments do. There are at most 64.
	RequiredCount, FragmentCount int
	// FragmentShare is the size of one fragment, and RepairReadShare what one repair fetches, relative to the data.
	FragmentShare, RepairReadShare float64
	// The holders that have been absent for RepairDelay are replaced once they number RepairThreshold.
	RepairThreshold int
	RepairDelay     float64
	// ReadRate and SendRate limit the bytes of whole copies that one peer encodes, and those that it transfers for that.
	ReadRate, SendRate float64
	// DepletedRateFactor multiplies both while the peer has a bucket with fewer than SafeCount fragments to repair.
	DepletedRateFactor float64
	SafeCount          int
	// GroupCount is the number of distinct sets of fragment holders.
	GroupCount int
}

// NewProductCode returns the code and the repair policy that Pumalo uses for the data blocks of such a cluster.
func NewProductCode(config Config, archiveDelay float64) Code {
	code, sendRate := fragment.ChooseCode(config.PeerCount), config.RepairRate/archive.BackgroundRateDivisor
	return Code{
		RequiredCount: code.DataCount, FragmentCount: code.Width, FragmentShare: 1 / float64(code.DataCount),
		RepairThreshold: code.GetRepairThreshold(), RepairDelay: placement.AbsenceGraceFactor*config.GracePeriod + archiveDelay/2,
		ReadRate: archive.ReadCostDivisor * sendRate, SendRate: sendRate, GroupCount: 1 << placement.MaxGroupBits,
		DepletedRateFactor: archive.BackgroundRateDivisor, SafeCount: code.GetSafeCount(),
	}
}

// GetStorageFactor returns the stored bytes for each byte of data, while no fragment is missing.
func (c Code) GetStorageFactor() float64 { return copyCount + float64(c.FragmentCount)*c.FragmentShare }

func (c *Config) getBucketBytes() float64 { return c.DataBytes / float64(c.BucketCount) }
