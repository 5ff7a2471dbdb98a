package readahead

import "time"

// Every prediction is charged to its task, and refunded when the task uses it. What is charged and not refunded never
// exceeds the task's allowance and the walk's small reserves, so that is all that it can waste, whenever it stops.
const (
	// The allowance is one byte for each denseDivisor that the task has needed. The kernel rounds scattered reads up to
	// pages and reads around them, and their slices carry proofs, so those earn less.
	denseDivisor, scatteredDivisor = 3, 8

	// Until that is more, it starts at initialAllowance, and follows the predictions that are used up to maxStartAllowance.
	// A used root counts as rootHitBytes, because it saves two round trips.
	initialAllowance  = 4 << 20
	maxStartAllowance = 24 << 20
	allowancePerHit   = 3
	rootHitBytes      = 64 << 10
	// maxBackedAllowance replaces maxStartAllowance while other tasks show that this one will read much more.
	maxBackedAllowance = 80 << 20

	// RootEstimateBytes is the charge for a root until it has arrived. It then is its content and rootOverheadBytes.
	RootEstimateBytes = 8 << 10
	rootOverheadBytes = 4 << 10

	// A missed root costs a ring read and a fetch in sequence. So whatever other predictions have wasted, the walk may have
	// minReserve and a reserveDivisor-th of the earned allowance in unused roots and small files (journal/load-start.md).
	minReserve, reserveDivisor = 2 << 20, 32
	// Distant guesses can fill that too. So the entries of the directory that a pass starts from, which are seldom wasted, have
	// a reserve of their own (journal/long-lived-readers.md).
	nearReserveBytes = 1 << 20
	// Both open at this value of missCountWithoutRoom, because they take room from data.
	minReserveMissCount = 8

	maxAheadBytes = 192 << 20
	// A prediction that is unused after predictionLifetime stays charged, but is no longer ahead of the reader.
	predictionLifetime = 10 * time.Second
)

// confidence is the eighths of the allowance that a prediction may fill. The rest is kept for likelier ones.
type confidence int64

const (
	confidenceLow    confidence = 4
	confidenceMedium confidence = 6
	confidenceHigh   confidence = 7
	confidenceStream confidence = 8
)

// reserve is an allowance for the walk's roots and small ranges, which applies even if getRoom has none.
type reserve uint8

const (
	noReserve reserve = iota
	walkReserve
	nearReserve
	reserveCount
)

// budget is the account of one task.
type budget struct {
	maxAheadBytes int64
	// earlierBytes is the part of earnedBytes from before the current load.
	earnedBytes, earlierBytes int64
	// earlierUnusedBytes is what earlier loads had left unused when the current one began.
	earlierUnusedBytes int64
	// backedBytes is what other tasks suggest that this one reads in all.
	backedBytes int64
	// hitBytes weighs the predictions that were used, and refundedBytes is what they had been charged.
	hitBytes, refundedBytes int64
	// unusedBytes is the sum of the charges, and expiredBytes the part that is older than predictionLifetime.
	unusedBytes, expiredBytes int64
	// localBytes were predicted too, but cost nothing, because this peer has them.
	localBytes int64
	// reservedBytes are the parts of unusedBytes that count toward each reserve.
	reservedBytes [reserveCount]int64
	// missCountWithoutRoom counts the lookups that have waited while the walk was out of room.
	missCountWithoutRoom int
}

// charge is what has been predicted of one file or directory, and not used.
type charge struct {
	byteCount  int64
	chargeTime time.Time
	isExpired  bool
	reserve    reserve
}

func (b *budget) getAllowance() int64 {
	limit := max(maxStartAllowance, min(b.backedBytes/denseDivisor, maxBackedAllowance))
	return max(b.earnedBytes, max(b.earlierBytes, b.getSettledBytes())+min(initialAllowance+allowancePerHit*b.hitBytes, limit))
}

// isBacked reports whether other tasks have raised the allowance.
func (b *budget) isBacked() bool { return b.backedBytes/denseDivisor > maxStartAllowance }

// beginLoad gives a process that outlives its loads the start of a new one. Those allowances do not add up.
func (b *budget) beginLoad() {
	b.settleEarlierLoads()
	b.hitBytes = 0
}

// settleEarlierLoads keeps their waste from filling the shares of the less confident predictions for good.
func (b *budget) settleEarlierLoads() {
	b.earlierBytes, b.earlierUnusedBytes = b.earnedBytes, b.unusedBytes
}

// getSettledBytes returns the part of earlierUnusedBytes that has been earned. That grows while an earlier load is still running.
func (b *budget) getSettledBytes() int64 { return min(b.earlierUnusedBytes, b.earnedBytes) }

func (b *budget) getAheadBytes() int64 { return b.unusedBytes - b.expiredBytes + b.localBytes }

// getRoom returns the bytes that may be predicted now.
func (b *budget) getRoom(level confidence) int64 { return b.getRoomAfterRefund(level, 0) }

// getRoomAfterRefund is getRoom once the task has used refundBytes of its predictions.
func (b *budget) getRoomAfterRefund(level confidence, refundBytes int64) int64 {
	getShare := func(byteCount int64) int64 { return byteCount / int64(confidenceStream) * int64(level) }
	settledBytes := min(b.getSettledBytes(), b.unusedBytes)
	return max(min(getShare(b.getAllowance()-settledBytes)+settledBytes-b.unusedBytes, getShare(b.maxAheadBytes)-b.getAheadBytes())+refundBytes, 0)
}

func (b *budget) usesReserve() bool { return b.missCountWithoutRoom >= minReserveMissCount }

// getReserveRoom returns the bytes that r has left.
func (b *budget) getReserveRoom(r reserve) int64 {
	if !b.usesReserve() {
		return 0
	}
	limits := [reserveCount]int64{walkReserve: minReserve + b.earnedBytes/reserveDivisor, nearReserve: nearReserveBytes}
	return max(limits[r]-b.reservedBytes[r], 0)
}

// markReserved makes c count toward r, unless it counts toward another reserve.
func (b *budget) markReserved(c *charge, r reserve) {
	if c.reserve == noReserve {
		c.reserve = r
		b.reservedBytes[noReserve] -= c.byteCount
		b.reservedBytes[r] += c.byteCount
	}
}

// adjustCharge adds byteCount, which may be negative, to c.
func (b *budget) adjustCharge(c *charge, byteCount int64) {
	if c.byteCount == 0 {
		c.isExpired = false
	}
	if byteCount > 0 {
		c.chargeTime = time.Now()
	}
	b.reservedBytes[c.reserve] += byteCount
	if c.byteCount, b.unusedBytes = c.byteCount+byteCount, b.unusedBytes+byteCount; c.isExpired {
		b.expiredBytes += byteCount
	}
}

// refundCharge records the use of byteCount bytes of c, which count as hitBytes.
func (b *budget) refundCharge(c *charge, byteCount, hitBytes int64) {
	if byteCount > 0 {
		b.adjustCharge(c, -byteCount)
		b.refundedBytes, b.hitBytes = b.refundedBytes+byteCount, b.hitBytes+hitBytes
	}
}

func (b *budget) expireCharge(c *charge) {
	if !c.isExpired {
		c.isExpired, b.expiredBytes = true, b.expiredBytes+c.byteCount
	}
}
