package production

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/coordinator"
	"github.com/pumalo/pumalo/internal/bench/usage"
)

// buildLargeReport has 500 machines with two cores. Machine i loads in i+1 seconds, and has one failed save.
func buildLargeReport(workload Workload) *Report {
	config := NewConfig(workload)
	config.MachineCount, config.LinkRate = 500, 62_500_000
	w := newWorkstation(&config, "host", "", 0)
	w.group = &coordinator.Group{Options: coordinator.Options{Count: 500}, Members: map[int]coordinator.Member{}}
	w.shots = []*shot{newShot("shot", &productionShape, productionShape.fullSize, rand.New(rand.NewPCG(1, 0)))}
	results := map[int]mountResult{}
	for index := range 500 {
		name, start := fmt.Sprint("render", index), time.Now()
		w.group.Members[index] = coordinator.Member{Name: name}
		r := newRecorder(name, config.Timeout)
		r.setOrigin(start)
		for _, series := range []string{LoadSeries, ColdPrefix + LoadSeries, saveSeries} {
			r.addSample(series, start, start.Add(time.Duration(index+1)*time.Second))
		}
		r.addOperation(saveSeries, start, unix.EIO)
		r.addWrongAnswer(bench.Stale, "a file")
		counters := usage.Usage{
			usage.ElapsedSeconds: 10, usage.CoreSeconds: 20, usage.BusySeconds: 12, usage.PeerSeconds: 6, usage.ProcessSeconds: 1,
			usage.StolenSeconds: float64(index / 495 * 8), usage.InterfaceReceivedBytes: 312_500_000, usage.InterfaceSentBytes: float64(index+1) * gibibyte / 250,
			usage.DiskSeconds + "a": 1, usage.DiskSeconds + "b": 2,
		}
		for method := range 300 {
			label := fmt.Sprintf(`{method="method%d"}`, method)
			counters[usage.PeerCalls+label], counters[usage.PeerCallSeconds+label], counters["pumalo_other_total"+label] = float64(method), float64(method)/100, 1
		}
		results[index] = mountResult{
			Records: r.copyRecords(), Notes: []string{"a note"}, RoundTrip: 3 * time.Millisecond, OwnUsage: counters, TotalUsage: counters,
			ThreadTime: 100, ReadTime: 85, PathTime: 8, ReadBytes: gibibyte,
		}
	}
	return w.buildReport(results)
}

func TestReportShowsWhereTheTimeWent(t *testing.T) {
	r := buildLargeReport(Crowd)
	require.Equal(t, bench.Measurement{Name: LoadSeries, Count: 500, P50Milliseconds: 250e3, P90Milliseconds: 450e3, P99Milliseconds: 495e3, MaxMilliseconds: 500e3}, r.GetMeasurement(LoadSeries))
	require.InDelta(t, 17.2, r.Limits[LoadSeries].Seconds, 0.05)
	require.Len(t, r.Shares, 1+5)
	require.Equal(t, "first 450", r.Shares[0].Name)
	require.Subset(t, r.Shares[0].Figures, map[string]float64{
		"peer_cpu_percent": 30, "task_cpu_percent": 5, "other_cpu_percent": 25, "stolen_percent": 0, "receiving_percent": 50,
		"disk_busy_percent": 20, "read_calls_percent": 85, "path_calls_percent": 8,
	})
	require.Equal(t, "render495", r.Shares[1].Name)
	require.EqualValues(t, 40, r.Shares[1].Figures["stolen_percent"])
	require.Subset(t, r.Values, map[string]float64{"interface_sent_over_read_median": 1, "interface_sent_over_read_max": 2, "peer_cpu_seconds_per_gib_median": 6})
	require.Equal(t, Calls{"method299", 299, 10}, r.Calls[0])
	require.Equal(t, map[string]int{"save: EIO": 500}, r.ErrorCounts)
	require.Equal(t, 500, r.WrongAnswerCount)
}

func TestFarmLimitCountsDependentReads(t *testing.T) {
	r := buildLargeReport(Farm)
	require.InDelta(t, 2.0, r.Limits[ColdPrefix+texturesSeries].Seconds, 0.2)
	require.InDelta(t, 4.1, r.Limits[ColdPrefix+LoadSeries].Seconds, 0.3)
	require.InDelta(t, 1, r.Values["saves_per_second"], 1e-9) // 60 succeed within 60 s.
}

func TestReportOf500MachinesIsSmall(t *testing.T) {
	r := buildLargeReport(Farm)
	encoded, err := json.MarshalIndent(r, "", "  ")
	require.NoError(t, err)
	require.Less(t, len(encoded), 100_000)
	var text strings.Builder
	require.NoError(t, r.WriteText(&text))
	require.Less(t, text.Len(), 20_000)
	require.Len(t, r.Examples, 2*3)
}
