package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// ActivityRate is the load on one path or workstation, per second.
type ActivityRate struct {
	Name                       string
	Operations, Opens, Changes float64
	ReadBytes, WrittenBytes    float64
	WorkstationCount           int // how many workstations contributed
}

// Activity is the cluster's load during one measurement. Both lists have the busiest first.
type Activity struct {
	// Paths has at most 100 entries. It sums each workstation's 100 busiest, so a rate is a lower bound.
	Paths        []ActivityRate
	Workstations []ActivityRate
	IsComplete   bool // every peer answered
}

// MeasureActivity records the operations of every workstation for duration, which is at most 20 seconds. The caller
// must be root or the user that runs the peer.
func (c *Client) MeasureActivity(ctx context.Context, duration time.Duration) (Activity, error) {
	var response localapipb.Activity
	request := &localapipb.ActivityRequest{DurationNanoseconds: int64(duration)}
	ctx, cancel := context.WithTimeout(ctx, max(duration, 0)+c.timeout)
	defer cancel()
	err := classifyCallError(ctx, c.callOnce(ctx, localapipb.MeasureActivityMethod, request, &response), true)
	return Activity{decodeRates(response.Paths), decodeRates(response.Workstations), response.IsComplete}, err
}

func decodeRates(messages []*localapipb.ActivityRate) []ActivityRate {
	rates := make([]ActivityRate, len(messages))
	for index, message := range messages {
		rates[index] = ActivityRate{
			Name: string(message.Name), Operations: message.Operations, Opens: message.Opens, Changes: message.Changes,
			ReadBytes: message.ReadBytes, WrittenBytes: message.WrittenBytes, WorkstationCount: int(message.WorkstationCount),
		}
	}
	return rates
}
