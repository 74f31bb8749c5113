# Example Prometheus alerts. See docs/monitoring.md for the scrape targets.
groups:
  - name: shotfs
    rules:
      - alert: ShotfsProcessDown
        expr: up{job="shotfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve metrics."}
      - alert: ShotfsNodeNotReady
        expr: shotfs_cluster_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is unreachable or has not caught up."}
      - alert: ShotfsSiteNotServing
        expr: shotfs_cluster_site_ready == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.site }} cannot save, or reaches no other site. `shotfs status` says why."}
      - alert: ShotfsLinkDown
        expr: shotfs_cluster_link_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.from }} does not reach {{ $labels.to }} directly."}
      - alert: ShotfsPublishSlow
        expr: histogram_quantile(0.99, sum by (from, to, le) (rate(shotfs_canary_publish_latency_seconds_bucket[10m]))) > 5
        labels: {severity: critical}
        annotations: {summary: "Publishes from {{ $labels.from }} take over 5 s to reach {{ $labels.to }}."}
      - alert: ShotfsPublishStalled
        expr: time() - shotfs_canary_last_receive_timestamp_seconds > 120
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.to }} no longer receives the canary of {{ $labels.from }}."}
      - alert: ShotfsFailedSaves
        expr: shotfs_cluster_mounts_with_failed_saves > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} mounts hold unsaved files. `shotfs status` names them."}
      - alert: ShotfsUnprotectedData
        expr: max(shotfs_placement_unprotected_bytes) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize1024 }}B would not survive the loss of a site."}
      - alert: ShotfsDamagedChunks
        expr: shotfs_volume_damaged_chunks > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has corrupt chunks that it has not repaired."}
      - alert: ShotfsVolumeAlmostFull
        expr: shotfs_volume_disk_bytes{kind="available"} / ignoring (kind) shotfs_volume_disk_bytes{kind="capacity"} < 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 10% of its capacity left."}
      - alert: ShotfsSiteFillingUp
        expr: shotfs_cluster_seconds_until_full < 2 * 86400
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "The volumes of {{ $labels.site }} will be full in {{ $value | humanizeDuration }}."}
      - alert: ShotfsMetaDiskAlmostFull
        expr: shotfs_raft_disk_available_bytes < 0.2 * shotfs_raft_disk_capacity_bytes
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has under 20% of its disk left. A full meta node refuses changes."}
      - alert: ShotfsCertificateExpiring
        expr: shotfs_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
