package crowd

import (
	"context"
	"testing"
	"time"
)

// logProgress logs, at each -progress-interval, how busy the readers' links were in it.
func (m *model) logProgress(ctx context.Context, t *testing.T) {
	getLinkShare := func(byteCount uint64) float64 {
		return float64(m.getLinkDuration(int64(byteCount))) / float64(m.progressInterval)
	}
	previous, startTime, startWallTime := m.getCounters(), time.Now(), getWallTime()
	t.Log("the loads start")
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(m.progressInterval):
		}
		current := m.getCounters()
		var received, sent []float64
		for index := 1; index <= m.readerCount; index++ {
			if start, end := previous.traffic[index], current.traffic[index]; !m.isFault[index] {
				received, sent = append(received, getLinkShare(end.ReceivedBytes-start.ReceivedBytes)), append(sent, getLinkShare(end.SentBytes-start.SentBytes))
			}
		}
		t.Logf("%s (wall time %.0f s): share of the link, p10/median/p90: received %.2f/%.2f/%.2f, sent %.2f/%.2f/%.2f",
			time.Since(startTime), (getWallTime() - startWallTime).Seconds(),
			getPercentile(received, 10), getPercentile(received, 50), getPercentile(received, 90),
			getPercentile(sent, 10), getPercentile(sent, 50), getPercentile(sent, 90))
		previous = current
	}
}
