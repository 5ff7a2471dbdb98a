package node

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/quota"
)

// clusterMetricsLifetime limits how often a scrape, which is not authenticated, causes a multicast to every peer.
const clusterMetricsLifetime = 10 * time.Second

const quotaMetricsTimeout = 4 * time.Second

// newClusterMetricsHandler serves the figures of `pumalo status` as gauges.
func newClusterMetricsHandler(getStatus func(context.Context) (*health.Report, error), quotas *quota.Service) http.Handler {
	var mutex sync.Mutex
	var registry *prometheus.Registry
	var err error
	var refreshTime time.Time
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(refreshTime) > clusterMetricsLifetime {
			var report *health.Report
			if report, err = getStatus(context.WithoutCancel(request.Context())); err == nil {
				registry = newClusterRegistry(report)
				addQuotaGauges(context.WithoutCancel(request.Context()), registry, quotas)
			}
			refreshTime = time.Now()
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(response, request)
	})
}

// addQuotaGauges adds none while the ring does not answer, which other gauges report.
func addQuotaGauges(ctx context.Context, registry *prometheus.Registry, quotas *quota.Service) {
	ctx, cancel := context.WithTimeout(ctx, quotaMetricsTimeout)
	defer cancel()
	list, _ := quotas.ListQuotas(ctx, &namespace.Credentials{})
	newGauges := func(name, help string) *prometheus.GaugeVec {
		return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"directory"})
	}
	used := newGauges("pumalo_cluster_quota_used_bytes", "Bytes below a directory with a quota, history and snapshots included.")
	limits := newGauges("pumalo_cluster_quota_limit_bytes", "The quota of a directory.")
	for _, status := range list.GetQuotas() {
		directory := strings.ToValidUTF8(string(status.Path), "?")
		used.WithLabelValues(directory).Set(float64(status.UsedBytes))
		limits.WithLabelValues(directory).Set(float64(status.LimitBytes))
	}
}

func newClusterRegistry(report *health.Report) *prometheus.Registry {
	const prefix = "pumalo_cluster_"
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	addGauge := func(name, help string, value float64) {
		factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help}).Set(value)
	}
	addGauge("peers", "Peers that answer.", float64(report.PeerCount))
	addGauge("peers_without_storage", "Further peers that only cache, and have run within 90 s.", float64(len(report.PeersWithoutStorage)))
	addGauge("under_replicated_buckets", "Buckets with fewer than three complete copies.", float64(report.UnderReplicatedBuckets))
	addGauge("deferred_buckets", "Under-replicated buckets that have an always-on copy, and wait for their absent holders.", float64(report.DeferredBuckets))
	addGauge("always_on_peers", "Always-on peers that answer.", float64(report.AlwaysOnPeerCount))
	addGauge("buckets_without_always_on", "Buckets of which no always-on peer has a complete copy.", float64(report.BucketsWithoutAlwaysOn))
	addGauge("buckets_with_one_always_on", "Buckets of which one always-on peer has a complete copy.", float64(report.BucketsWithOneAlwaysOn))
	addGauge("buckets_without_always_on_fragments", "Buckets with too few fragments on twelve or more always-on peers.",
		float64(report.BucketsWithoutAlwaysOnFragments))
	addGauge("unreachable_buckets", "Buckets of which no holder answers.", float64(report.UnreachableBuckets))
	addGauge("recreated_buckets", "Buckets that were recreated while all of their holders were absent, and may lack blocks.", float64(report.RecreatedBuckets))
	addGauge("unverified_buckets", "Buckets whose holders were all away, and may lack the blocks that a still absent holder took.", float64(report.UnverifiedBuckets))
	addGauge("corrupt_blocks", "Blocks that had a corrupt copy, and have no reachable intact one.", float64(report.CorruptBlocks))
	addGauge("used_bytes", "Bytes of all copies of all blocks.", float64(report.UsedBytes))
	addGauge("free_bytes", "Bytes that the peers still accept.", float64(report.FreeBytes))
	addGauge("unarchived_bytes", "Bytes of the blocks that have only their whole copies so far.", float64(report.UnarchivedBytes))
	addGauge("fragment_bytes", "Bytes of the archive's fragments.", float64(report.Archive.FragmentBytes))
	if report.AreBackupsKnown {
		addGauge("last_backup_timestamp_seconds", "When the newest complete backup of the whole tree started, or 0.", float64(max(report.LastBackupTime.Unix(), 0)))
	}
	problems := factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "problems", Help: "Problems that `pumalo status` lists."}, []string{"severity"})
	for _, severity := range []health.Severity{health.Critical, health.Warning} {
		problems.WithLabelValues(string(severity)).Set(0)
	}
	for _, problem := range report.Problems {
		problems.WithLabelValues(string(problem.Severity)).Inc()
	}
	return registry
}
