package shotload

import (
	"context"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
)

func newSmallProductionConfig() ProductionConfig {
	config := NewProductionConfig()
	config.ShotSize, config.LayerCount, config.SettleTime, config.BystanderCount = 4<<20, 30, 0, 0
	return config
}

// faultyMount passes each extent of a streamed file through changeExtent.
type faultyMount struct {
	bench.Mount
	changeExtent func(path string, extent *bench.Extent)
}

func (m faultyMount) ReadRange(path string, offset, length int64, buffer []byte, useMapping bool, consume func(bench.Extent) error) error {
	return m.Mount.ReadRange(path, offset, length, buffer, useMapping, func(extent bench.Extent) error {
		m.changeExtent(path, &extent)
		return consume(extent)
	})
}

func TestProductionShotHasTheDocumentedShape(t *testing.T) {
	base := NewConfig()
	p := &production{phase: phase{job: &job{Config: base, dataset: &dataset{mountCount: 1}}}, config: NewProductionConfig()}
	s := p.newProductionShot(0, 0)
	totalSizes, maxSizes := map[string]int64{}, map[string]int64{}
	for _, r := range p.drawTask(s, 1) {
		suffix := path.Ext(r.Path)
		totalSizes[suffix], maxSizes[suffix] = totalSizes[suffix]+r.BaseSize, max(maxSizes[suffix], r.BaseSize)
	}
	require.Equal(t, map[string]int64{".usda": 64 << 10, ".tx": 8 << 20, ".abc": 128 << 20}, maxSizes)
	require.EqualValues(t, 512<<20, totalSizes[".tx"])
	require.EqualValues(t, 1<<30, countReadBytes(p.drawTask(s, 1)))
	require.NotEqual(t, p.drawTask(s, 1), p.drawTask(s, 2))
	p.config.ReadsHalf = true
	require.Len(t, p.drawTask(s, 1), len(s.references)/2)
	p.config.IsPacked, p.config.ReadsHalf = true, false
	require.EqualValues(t, 1<<30, countReadBytes(p.newProductionShot(0, 0).references))
}

func TestCrowdDetectsWrongBytes(t *testing.T) {
	for name, changeExtent := range map[string]func(string, *bench.Extent){
		"correct":     func(string, *bench.Extent) {},
		"flipped bit": func(_ string, extent *bench.Extent) { extent.Data[len(extent.Data)-1] ^= 1 },
		"short read":  func(_ string, extent *bench.Extent) { extent.Data = extent.Data[:len(extent.Data)-8] },
		"other generation": func(path string, extent *bench.Extent) {
			bench.NewFile(path, 0).Key.Fill(extent.Data, 1, extent.Offset)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mount, config := bench.Mount(t.TempDir()), newSmallProductionConfig()
			config.UsesMapping, config.IsPacked = true, true
			report, err := RunProduction(t.Context(), NewConfig(), config, []bench.FileSystem{mount, faultyMount{mount, changeExtent}})
			require.NoError(t, err)
			require.Zero(t, report.ErrorCount, report.Examples)
			require.Equal(t, name != "correct", report.Failures[bench.Corrupt] > 0, report.Examples)
		})
	}
}

func TestCrowdsContinueWithoutAFailedMachine(t *testing.T) {
	t.Parallel()
	mount, config := bench.Mount(t.TempDir()), newSmallProductionConfig()
	config.RoundCount, config.Reloads, config.BystanderCount, config.ExcludedMachines = 2, true, 1, []int{2}
	var reports [3]*bench.Report
	var machines errgroup.Group
	for index := range reports {
		machines.Go(func() (err error) {
			base := NewConfig()
			base.RunName, base.MachineCount, base.MachineIndex = "test", len(reports), index
			if index != 2 {
				reports[index], err = RunProduction(t.Context(), base, config, []bench.FileSystem{mount})
				return err
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, _ = RunProduction(ctx, base, config, []bench.FileSystem{faultyMount{mount, func(string, *bench.Extent) { cancel() }}})
			return nil
		})
	}
	require.NoError(t, machines.Wait())
	require.NoError(t, reports[0].Err(), reports[0].Examples)
	require.Equal(t, []int{2}, reports[0].MissingMachines)
	for name, expectedCount := range map[string]int{TCPTransfers: 2, CrowdLoads: 2, "crowd-2": 1, Reloads: 2, WriterLoads: 2, IdleSaves: idleSaveCount} {
		require.Equal(t, expectedCount, reports[0].GetMeasurement(name).Count, name)
	}
	entries, err := os.ReadDir(string(mount))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBlockedReadCountsAsATimeout(t *testing.T) {
	t.Parallel()
	mount, base := bench.Mount(t.TempDir()), NewConfig()
	base.Timeout = time.Second
	blocked := faultyMount{mount, func(string, *bench.Extent) { <-t.Context().Done() }}
	report, err := RunProduction(t.Context(), base, newSmallProductionConfig(), []bench.FileSystem{mount, blocked})
	require.NoError(t, err)
	require.Positive(t, report.Failures[bench.TimedOut])
	require.GreaterOrEqual(t, report.GetMeasurement(CrowdLoads).MaxMilliseconds, 1000.0)
}

func TestFarmSeparatesTheWaitForEarlierTasks(t *testing.T) {
	t.Parallel()
	mount, base, config := bench.Mount(t.TempDir()), NewConfig(), newSmallProductionConfig()
	base.ShotCount, base.Duration, base.LoadRate, base.SaveRate = 2, 10*time.Millisecond, 4000, 1000
	config.IsFarm, config.LinkFraction = true, 0
	slow := faultyMount{mount, func(string, *bench.Extent) { time.Sleep(time.Millisecond) }}
	report, err := RunProduction(t.Context(), base, config, []bench.FileSystem{slow, slow, slow})
	require.NoError(t, err)
	require.NoError(t, report.Err(), report.Examples)
	require.Equal(t, 2, report.GetMeasurement(SingleReaderLoads).Count)
	require.Positive(t, report.GetMeasurement(Saves).Count)
	require.Greater(t, report.GetMeasurement(QueuedFarmLoads).P50Milliseconds, report.GetMeasurement(FarmLoads).P50Milliseconds)
}
