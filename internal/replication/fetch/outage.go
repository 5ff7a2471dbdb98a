package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	// An outage ends once no read has lacked a holder for outageLifetime.
	outageLifetime = 4 * time.Second

	// The time between the starts of two surveys is a quarter of the outage's age, within these bounds.
	minimumSurveyInterval, maximumSurveyInterval = 500 * time.Millisecond, 10 * time.Second
	// A multicast returns only once it has given up on the dead peers, so the first surveys have short timeouts.
	firstSurveyTimeout, maximumSurveyTimeout = 625 * time.Millisecond, 2500 * time.Millisecond
)

// outage is a period in which reads of this peer find no responsive holder. It asks every peer for its buckets meanwhile.
// That finds the last holder of a bucket whose roots are all dead, and lets all reads share one timeout. Times are uptimes.
type outage struct {
	mu                 sync.Mutex
	startTime, endTime time.Duration
	holders            map[bucket.Number][]*peers.Peer // those that any survey has found; nil while there is no outage
}

// extendOutage starts an outage at startTime, or prolongs the current one.
func (c *Client) extendOutage(startTime time.Duration) {
	o := &c.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.endTime = c.Peers.GetUptime() + outageLifetime; o.holders == nil {
		o.startTime, o.holders = startTime, map[bucket.Number][]*peers.Peer{}
		go c.runSurveys(startTime)
	}
}

// getHolders returns the holders of b that the surveys have found.
func (o *outage) getHolders(b bucket.Number) []*peers.Peer {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.holders[b])
}

// hasTimedOut reports whether the surveys have searched for readTimeout.
func (o *outage) hasTimedOut(now time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.holders != nil && now-o.startTime >= readTimeout
}

// endIfExpired reports whether the outage has ended.
func (o *outage) endIfExpired(now time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now >= o.endTime {
		o.holders = nil
	}
	return o.holders == nil
}

func (c *Client) runSurveys(startTime time.Duration) {
	for timeout, nextTime := firstSurveyTimeout, startTime; !c.outage.endIfExpired(c.Peers.GetUptime()); {
		if now := c.Peers.GetUptime(); now >= nextTime && c.updateSearchLimiter().Allow() { // waiting searches come first
			c.surveyHolders(timeout)
			nextTime, timeout = now+min(max((now-startTime)/4, minimumSurveyInterval), maximumSurveyInterval), min(2*timeout, maximumSurveyTimeout)
		} else if !goroutine.Sleep(c.Lifetime, stallPollInterval) {
			return
		}
	}
}

func (c *Client) surveyHolders(timeout time.Duration) {
	c.metrics.searches.Inc()
	ctx, cancel := context.WithTimeout(c.Lifetime, timeout)
	defer cancel()
	result, _ := c.Overlay.Multicast(ctx, replicationpb.StatusTopic, nil) // the next survey follows an error
	o := &c.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, reply := range result.Replies {
		var status replicationpb.StatusReply
		if status.UnmarshalVT(reply.Payload) != nil {
			continue
		}
		holder := c.Peers.GetPeer(reply.Contact)
		buckets, _ := c.Layout.DecodeNumbers(slices.Concat(status.CompleteBuckets, status.MovingBuckets)) // a malformed reply names none
		for _, b := range buckets {
			if !slices.Contains(o.holders[b], holder) {
				o.holders[b] = append(o.holders[b], holder)
			}
		}
	}
}
