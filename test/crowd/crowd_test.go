// Package crowd models many peers that load a production shot, with the real replication service on simulated links
// and a fake clock. journal/crowd-model.md describes the model and compares it with measurements.
package crowd

import (
	"flag"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testenv"
)

// settings are the parameters of one run. The flags in init describe them.
type settings struct {
	scenario, readerName                          string
	seed                                          uint64
	peerCount, readerCount, zoneCount, bucketBits int
	shotMiB, memoryCacheMiB, diskCacheMiB         int64
	blockWeight, threadCount, farmTaskCount       int
	storagelessCount, tileCount                   int
	faultTime                                     time.Duration
	initialWindowMiB, maxWindowMiB                int64
	windowGrowth                                  float64
	hasProfile                                    bool
	uplinkMbit, downlinkMbit, zoneMbit            float64
	slowShare, slowFactor, fastShare, fastFactor  float64
	segmentKiB, tcpWindowKiB                      int
	roundTrip, dialDelay, resolution              time.Duration
	warmupDuration, startSpread, progressInterval time.Duration
}

var flagSettings settings

func init() {
	s := &flagSettings
	flag.IntVar(&s.peerCount, "peers", 0, "number of peers in TestModel, one of which only uploads; 0 skips that test")
	flag.IntVar(&s.readerCount, "readers", 0, "number of peers that read; 0 is all but the uploader")
	flag.IntVar(&s.storagelessCount, "no-storage", 0, "number of the last peers that hold no blocks")
	flag.IntVar(&s.tileCount, "tiles", 0, "unpredictable slices of 8-32 KiB that each task reads before its files")
	flag.DurationVar(&s.faultTime, "fault-time", 0, "time of the fault after the start of the loads; may be negative, and 0 is a third of the link's time")
	flag.StringVar(&s.scenario, "scenario", "crowd", "comma-separated list of crowd, farm, halves, random, killed, paused and slowed")
	flag.StringVar(&s.readerName, "reader", "subtree", "comma-separated list of file (readahead within a file) and subtree (also the following files)")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the shots, the tasks and the links")
	flag.Int64Var(&s.shotMiB, "shot-mib", 1024, "nominal size of a shot")
	flag.IntVar(&s.blockWeight, "block-weight", 4096, "nominal bytes for each real byte of a block; 1 uses real sizes")
	flag.IntVar(&s.threadCount, "threads", 4, "threads of a task")
	flag.IntVar(&s.farmTaskCount, "farm-tasks", 2, "tasks of each peer in the farm")
	flag.DurationVar(&s.startSpread, "start-spread", 0, "interval over which the tasks of a crowd start")
	flag.Int64Var(&s.initialWindowMiB, "initial-window-mib", 16, "unread bytes that the subtree reader prefetches at first")
	flag.Float64Var(&s.windowGrowth, "window-growth", 0.25, "growth of that window for each byte read")
	flag.Int64Var(&s.maxWindowMiB, "max-window-mib", 192, "limit of that window")
	flag.BoolVar(&s.hasProfile, "profile", false, "the subtree reader prefetches in the task's order instead of directory order")
	flag.Float64Var(&s.uplinkMbit, "uplink-mbit", 1000, "rate at which a peer sends, in Mbit/s")
	flag.Float64Var(&s.downlinkMbit, "downlink-mbit", 1000, "rate at which a peer receives, in Mbit/s; 0 is unlimited")
	flag.Float64Var(&s.slowShare, "slow-share", 0, "share of the peers whose rates are multiplied by -slow-factor; the report omits them")
	flag.Float64Var(&s.slowFactor, "slow-factor", 0.5, "see -slow-share")
	flag.Float64Var(&s.fastShare, "fast-share", 0, "share of the peers whose rates are multiplied by -fast-factor")
	flag.Float64Var(&s.fastFactor, "fast-factor", 2.5, "see -fast-share")
	flag.IntVar(&s.zoneCount, "zones", 1, "number of zones")
	flag.Float64Var(&s.zoneMbit, "zone-mbit", 2000, "rate from each zone to each other, in Mbit/s; 0 is unlimited")
	flag.DurationVar(&s.roundTrip, "round-trip", 2500*time.Microsecond, "round trip between idle peers")
	flag.DurationVar(&s.dialDelay, "dial-delay", 7500*time.Microsecond, "duration of a connection's handshakes")
	flag.IntVar(&s.tcpWindowKiB, "tcp-window-kib", 640, "unacknowledged bytes of a connection; keep it above the rate times the round trip")
	flag.IntVar(&s.segmentKiB, "segment-kib", 64, "unit in which connections share a link")
	flag.DurationVar(&s.resolution, "resolution", blockReadDuration, "deliveries are rounded up to a multiple of this")
	flag.IntVar(&s.bucketBits, "bucket-bits", 0, "length of the hash prefix that selects a bucket; 0 gives about a bucket for each peer, and at least 256")
	flag.DurationVar(&s.warmupDuration, "warmup", 5*time.Second, "simulated time between the cluster's start and the upload")
	flag.DurationVar(&s.progressInterval, "progress-interval", 0, "simulated time between two lines on the use of the links; 0 logs none")
	flag.Int64Var(&s.memoryCacheMiB, "memory-cache-mib", 256, "nominal size of the memory cache, in which a small block counts as a whole one")
	flag.Int64Var(&s.diskCacheMiB, "disk-cache-mib", 10<<10, "nominal size of the disk cache; its real size is at least 16 MiB")
}

// TestModel reports on each combination of -scenario and -reader.
func TestModel(t *testing.T) {
	if flagSettings.peerCount == 0 {
		testenv.SkipOptional(t, "-peers is not set")
	}
	previousPercent := debug.SetGCPercent(300)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	for scenario := range strings.SplitSeq(flagSettings.scenario, ",") {
		for readerName := range strings.SplitSeq(flagSettings.readerName, ",") {
			t.Run(scenario+"/"+readerName, func(t *testing.T) {
				t.Parallel()
				s, startWallTime := flagSettings, getWallTime()
				s.scenario, s.readerName = scenario, readerName
				result := runModel(t, s)
				t.Log(result.String())
				t.Logf("wall time: start %.1f s, load %.1f s, stop %.1f s; mean messages (dials): %s", (result.loadStartWallTime - startWallTime).Seconds(),
					(result.loadEndWallTime - result.loadStartWallTime).Seconds(), (getWallTime() - result.loadEndWallTime).Seconds(), result.formatMethods())
			})
		}
	}
}

// TestSmallCrowd checks every block in each scenario, and bounds the times and the bytes.
func TestSmallCrowd(t *testing.T) {
	for _, testCase := range []struct {
		scenario, readerName                         string
		maxLoadRatio, maxReceivedRatio, maxSentRatio float64
	}{
		{"crowd", "file", 10, 3, 8},
		{"crowd", "subtree", 10, 3, 8},
		{"farm", "subtree", 10, 3, 8},
		{"halves", "subtree", 10, 3, 8},
		{"random", "subtree", 10, 3, 8},
		{"killed", "subtree", 10, 3, 8},
		{"paused", "subtree", 20, 3, 8},
		{"slowed", "subtree", 20, 3, 8},
	} {
		t.Run(testCase.scenario+"/"+testCase.readerName, func(t *testing.T) {
			t.Parallel()
			s := flagSettings
			s.scenario, s.readerName, s.peerCount, s.shotMiB, s.bucketBits = testCase.scenario, testCase.readerName, 16, 128, 6
			result := runModel(t, s)
			t.Log(result.String())
			assert.Greater(t, result.getLoadRatio(100), 0.6, "slowest load over the link's time") // a reader stores 3/16 of the blocks
			assert.Less(t, result.getLoadRatio(100), testCase.maxLoadRatio, "slowest load over the link's time")
			assert.Less(t, slices.Max(result.receivedRatios), testCase.maxReceivedRatio, "received bytes over read bytes")
			assert.Less(t, slices.Max(result.sentRatios), testCase.maxSentRatio, "sent bytes over read bytes")
		})
	}
}
