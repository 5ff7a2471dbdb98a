package bench

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func connectTestMachines(t *testing.T, machineCount int) []*Network {
	mounts, networks := []FileSystem{Mount(t.TempDir())}, make([]*Network, machineCount)
	var machines errgroup.Group
	for index := range networks {
		machines.Go(func() error {
			run, err := StartRun(Options{RunName: "test", MachineCount: machineCount, MachineIndex: index}, mounts)
			if err == nil {
				networks[index], err = run.ConnectMachines(t.Context(), NetworkOptions{Address: "127.0.0.1:0", ReportTimeout: time.Minute}, time.Minute)
			}
			return err
		})
	}
	require.NoError(t, machines.Wait())
	return networks
}

func TestReportListsSilentMachines(t *testing.T) {
	networks := connectTestMachines(t, 3)
	networks[0].ReportTimeout, networks[0].ExcludedMachines = 10*time.Millisecond, []int{2}
	report, err := networks[0].BuildReport("", func(recorder *Recorder) { recorder.AddLatencies("load", time.Hour) })
	require.NoError(t, err)
	require.Equal(t, []int{1, 2}, report.MissingMachines)
	require.Equal(t, 1, report.ErrorCount)
	require.Equal(t, 1, report.GetMeasurement("load").Count)
	require.Error(t, networks[1].WaitForMachines(time.Now()))
}

func TestOnlyWrongAnswersOfAnExcludedMachineCount(t *testing.T) {
	networks := connectTestMachines(t, 2)
	networks[0].ExcludedMachines = []int{1}
	recorder := &networks[1].run.Recorder
	recorder.AddLatencies("load", time.Hour)
	recorder.AddFailure(TimedOut, "")
	recorder.AddFailure(Stale, "")
	var machine errgroup.Group
	machine.Go(func() error {
		_, err := networks[1].BuildReport("", nil)
		return err
	})
	report, err := networks[0].BuildReport("", nil)
	require.NoError(t, err)
	require.NoError(t, machine.Wait())
	require.Empty(t, report.Measurements)
	require.Zero(t, report.ErrorCount)
	require.Equal(t, 1, report.WrongAnswerCount)
}

func TestUsageRefersToTheBytesRead(t *testing.T) {
	require.Contains(t, connectTestMachines(t, 1)[0].ReadUsage(t.Context(), []int{os.Getpid()})[0], cpuCounter)
	var recorder Recorder
	before := Usage{{cpuCounter: 1, interfaceSentCounter: 0}, {cpuCounter: 1}, {cpuCounter: 1}, {cpuCounter: 9}}
	after := Usage{{cpuCounter: 2, interfaceSentCounter: gibibyte}, {cpuCounter: 5}, {cpuCounter: 3}, {cpuCounter: 0}}
	for _, counters := range after.Subtract(before) {
		recorder.AddUsageRatios("crowd", counters, gibibyte/2)
		recorder.AddByteCounts("writer", counters, "sent")
		recorder.AddByteCounts("reader", counters, "received")
	}
	require.Equal(t, map[string]float64{
		"crowd_cpu_seconds_per_gib_min": 2, "crowd_cpu_seconds_per_gib_median": 4, "crowd_cpu_seconds_per_gib_max": 8, "crowd_interface_sent_ratio": 2,
		"writer_interface_sent_bytes": gibibyte,
	}, recorder.BuildReport("", Options{}, 1).Values)
}
