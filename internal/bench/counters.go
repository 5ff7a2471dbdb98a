package bench

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	servedBytesCounter = "bytes_served"
	peerBytesCounter   = "bytes_read_from_peers"
	storeBytesCounter  = "bytes_read_from_own_store"
	servedBytesRatio   = "bytes_served_max_over_mean"
	scrapeTimeout      = 10 * time.Second
)

// counterNames maps a peer's metric to its name in a report.
var counterNames = map[string]string{
	`pumalo_replication_served_bytes_total`:                      servedBytesCounter,
	`pumalo_replication_read_bytes_total{source="peer"}`:         peerBytesCounter,
	`pumalo_replication_read_bytes_total{source="store"}`:        storeBytesCounter,
	`pumalo_replication_read_bytes_total{source="disk_cache"}`:   "bytes_read_from_disk_cache",
	`pumalo_replication_read_bytes_total{source="memory_cache"}`: "bytes_read_from_memory_cache",
}

// MeasureCounters runs traffic, once all machines are ready, and records the increase of the counters
// at MetricsAddresses. A peer that stops answering or restarts meanwhile is left out.
func (r *Run) MeasureCounters(ctx context.Context, traffic func()) error {
	before := make([]map[string]float64, len(r.MetricsAddresses))
	err := RunParallel(ctx, SetupThreadCount, len(before), func(index int) (err error) {
		before[index], err = scrapeCounters(ctx, r.MetricsAddresses[index])
		return err
	})
	if err != nil {
		return err
	}
	if err := r.WaitForMachines(ctx); err != nil {
		return err
	}
	traffic()
	periodIndex := r.counterPeriodCount
	r.counterPeriodCount++
	return RunParallel(ctx, SetupThreadCount, len(before), func(index int) error {
		after, err := scrapeCounters(ctx, r.MetricsAddresses[index])
		if err != nil {
			r.PrintProgress("leaving out a peer's counters: %v", err)
			return nil
		}
		increases := map[CounterKey][]float64{}
		for name, value := range after {
			if value < before[index][name] {
				return nil
			}
			increases[CounterKey{name, periodIndex}] = []float64{value - before[index][name]}
		}
		r.Recorder.mutex.Lock()
		defer r.Recorder.mutex.Unlock()
		r.Recorder.addCountersLocked(increases)
		return nil
	})
}

// CompareFetchedBytes adds the bytes that the workload read, and how many times as much the peers fetched for it.
func (r *Report) CompareFetchedBytes(requestedBytes int64) {
	r.Values["bytes_requested"] = float64(requestedBytes)
	if fetchedBytes := r.Values[peerBytesCounter] + r.Values[storeBytesCounter]; fetchedBytes > 0 {
		r.Values["bytes_fetched_over_requested"] = fetchedBytes / float64(requestedBytes)
	}
}

// scrapeCounters returns the values of counterNames at a Prometheus endpoint.
func scrapeCounters(ctx context.Context, address string) (map[string]float64, error) {
	metrics, err := ScrapeMetrics(ctx, address)
	counters := map[string]float64{}
	for metric, name := range counterNames {
		if value, isPresent := metrics[metric]; isPresent {
			counters[name] = value
		}
	}
	return counters, err
}

// ScrapeMetrics returns every sample at a Prometheus endpoint, by its name and labels.
func ScrapeMetrics(ctx context.Context, address string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("get %s: %s", request.URL, response.Status)
	}
	metrics := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		if separator := strings.LastIndexByte(line, ' '); separator > 0 && line[0] != '#' {
			if metrics[line[:separator]], err = strconv.ParseFloat(line[separator+1:], 64); err != nil {
				return nil, fmt.Errorf("parse metric %s of %s: %w", line[:separator], address, err)
			}
		}
	}
	return metrics, lines.Err()
}
