# Example alerts for the scrape jobs in docs/administration.md. `pumalo status` explains each one.
# Workstations come and go, so no alert fires for a single absent peer.
groups:
  - name: pumalo
    rules:
      - alert: PumaloRingHasNoLeader
        expr: absent(pumalo_ring_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Writes and reads of the current tree fail. Run `pumalo ring status`."}
      - alert: PumaloCriticalProblem
        expr: min(pumalo_cluster_problems{severity="critical"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Reads or writes fail. Run `pumalo status`."}
      - alert: PumaloBucketsUnreachable
        expr: min(pumalo_cluster_unreachable_buckets) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "All holders of some blocks are off. Start the peers that `pumalo status` names."}
      - alert: PumaloBucketsRecreated
        expr: min(pumalo_cluster_recreated_buckets) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Older blocks may be unavailable, because all of their holders are off. Start the peers that `pumalo status` names."}
      - alert: PumaloClusterMetricsMissing
        expr: absent(pumalo_cluster_peers)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "No peer of the pumalo-cluster job answers, so the storage alerts cannot fire."}
      - alert: PumaloRingMemberNotVoting
        expr: up{job="pumalo-ring"} == 0 or pumalo_ring_is_current == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Ring member {{ $labels.instance }} is down or has not caught up."}
      - alert: PumaloRingElectionsFrequent
        expr: max(changes(pumalo_ring_term[1h])) > 5
        labels: {severity: warning}
        annotations: {summary: "The ring's leader keeps changing. Check the members' network and disks."}
      - alert: PumaloRingDiskSlow
        expr: histogram_quantile(0.99, rate(pumalo_ring_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Log syncs on {{ $labels.instance }} take over 50 ms, which delays saves."}
      - alert: PumaloLeaseHoldersUnreachable
        expr: sum(increase(pumalo_ring_lease_expiries_total[10m])) > 100
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "Saves keep waiting for read leases to expire. Check that the ring members reach port 7410 of every peer."}
      - alert: PumaloRepairStalled
        expr: min(pumalo_cluster_under_replicated_buckets - pumalo_cluster_deferred_buckets) > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "Repair does not keep up. Check the peers' free space and how many are off."}
      - alert: PumaloSpaceLow
        expr: max(pumalo_cluster_free_bytes / (pumalo_cluster_free_bytes + pumalo_cluster_used_bytes)) < 0.2
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Less than 20% of the peers' space is free, and repair needs room."}
      - alert: PumaloQuotaNearlyFull
        expr: max by (directory) (pumalo_cluster_quota_used_bytes / (pumalo_cluster_quota_limit_bytes > 0)) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.directory }} uses over 90% of its quota. `pumalo du` shows who and what takes the space."}
      - alert: PumaloQuotaRefusesWrites
        expr: increase(pumalo_policy_refusals_total{reason="quota"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A quota refuses writes on {{ $labels.instance }}. Its log names the directory and the user."}
      - alert: PumaloPeerDiskFailing
        expr: increase(pumalo_blockstore_corrupt_blocks_total[1d]) + increase(pumalo_blockstore_disk_errors_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is failing. Run `pumalo peer drain` there and replace it."}
      - alert: PumaloCertificateNotRenewed
        expr: pumalo_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot renew its certificate. Check the ring members' clocks."}
      - alert: PumaloBackupOverdue
        expr: time() - max(pumalo_cluster_last_backup_timestamp_seconds > 0) > 2 * 86400
        labels: {severity: warning}
        annotations: {summary: "The newest backup of the whole tree is over two days old. `journalctl -u pumalo-backup` shows why."}
