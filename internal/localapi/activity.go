package localapi

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { addMethod(localapipb.MeasureActivityMethod, (*Server).handleMeasureActivity) }

func (s *Server) recordActivity(operation activity.Operation, path []byte, byteCount int64) {
	if s.Activity.IsRecording() {
		s.Activity.Record(operation, string(path), byteCount)
	}
}

func (s *Server) handleMeasureActivity(ctx context.Context, caller *rpc.Caller, request *localapipb.ActivityRequest) (*localapipb.Activity, error) {
	// The result names paths in every user's directories.
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	measurement, err := s.Activity.Measure(ctx, time.Duration(request.DurationNanoseconds))
	return &localapipb.Activity{
		Paths:        encodeRates(measurement.Paths[:min(len(measurement.Paths), activity.MaxPathLimit)]),
		Workstations: encodeRates(measurement.Workstations),
		IsComplete:   measurement.IsComplete,
	}, err
}

func encodeRates(rates []activity.Rate) (encoded []*localapipb.ActivityRate) {
	for _, rate := range rates {
		encoded = append(encoded, &localapipb.ActivityRate{
			Name: []byte(rate.Name), Operations: rate.Operations, Opens: rate.Opens, Changes: rate.Changes,
			ReadBytes: rate.ReadBytes, WrittenBytes: rate.WrittenBytes, WorkstationCount: uint32(rate.WorkstationCount),
		})
	}
	return encoded
}
