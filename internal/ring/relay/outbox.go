package relay

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// maxBatchBytes is the size at which a batch is sent without a delay.
const maxBatchBytes = 1 << 20

// outbox collects what is due to one member. It is safe for concurrent use.
type outbox struct {
	send        func(*outgoingBatch)
	getInterval func() time.Duration

	mutex        sync.Mutex
	batch        *outgoingBatch // nil while nothing is due
	lastSendTime time.Time
}

type outgoingBatch struct {
	ringpb.RelayBatch
	size  int
	timer *time.Timer
	// confirmation is nil unless a request is a read.
	confirmation *confirmation
}

// add lets extend add size bytes to the next batch. A new batch leaves after minDelay, and getInterval after the last.
func (o *outbox) add(size int, minDelay time.Duration, extend func(*outgoingBatch)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.batch == nil {
		batch := &outgoingBatch{}
		batch.timer = time.AfterFunc(max(minDelay, o.getInterval()-time.Since(o.lastSendTime)), func() {
			o.mutex.Lock()
			if o.lastSendTime = time.Now(); o.batch == batch {
				o.batch = nil
			}
			o.mutex.Unlock()
			o.send(batch)
		})
		o.batch = batch
	}
	extend(o.batch)
	if o.batch.size += size; o.batch.size >= maxBatchBytes {
		if o.batch.timer.Stop() {
			o.batch.timer.Reset(0)
		}
		o.batch = nil
	}
}
