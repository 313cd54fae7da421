# Each rule needs only one server's metrics, since an operator usually sees no others. See docs/monitoring.md.
groups:
  - name: troth
    rules:
      - alert: TrothDown
        expr: up{job="troth"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not running, or its metrics cannot be reached."

      - alert: TrothHalted
        expr: troth_header_age_seconds > 10
        for: 20s
        labels: { severity: critical }
        annotations:
          summary: "The newest header of {{ $labels.instance }} is {{ $value | humanizeDuration }} old."
          description: The chain has halted, or this server is cut off or far behind. Run `troth status`, and see docs/halts.md.

      - alert: TrothNotReady
        expr: troth_ready == 0 unless troth_state_sync_running == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."

      - alert: TrothStateSync
        expr: troth_state_sync_running == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is fetching its state, and counts as a failed server until that ends."

      - alert: TrothLinkMissing
        expr: troth_peer_link_up == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no link to validator {{ $labels.peer }}."
          description: That validator is down, or the route to it is. Run `troth status` before you stop any other.

      - alert: TrothLosingRounds
        expr: rate(troth_lost_rounds_total[5m]) > rate(troth_height[5m]) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over a third of the rounds of consensus give no block.

      - alert: TrothSlowDisk
        expr: rate(troth_log_sync_seconds_sum[1m]) / rate(troth_log_sync_seconds_count[1m]) > 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}, and its votes wait for that."

      - alert: TrothDiskNearlyFull
        expr: troth_disk_free_bytes / troth_disk_size_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.volume }} volume of {{ $labels.instance }} has {{ $value | humanizePercentage }} left."

      - alert: TrothOverloaded
        expr: >-
          rate(troth_connections_refused_total[1m]) > 1
          or sum without (code) (rate(troth_refusals_total{code="busy"}[1m])) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is refusing clients. Add cores or mirrors; see docs/overload.md."

      - alert: TrothEvictingConnections
        expr: rate(troth_connections_evicted_total[5m]) > 1
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "The table of connections of {{ $labels.instance }} is full. Give it more memory or open files."

      - alert: TrothShortOfMemory
        expr: troth_memory_excess_bytes > 80e6
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} may be killed for lack of memory. Raise its limit; see docs/storage.md."

      - alert: TrothClockWrong
        expr: troth_clock_error_seconds != 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is ahead by {{ $value }} s. See docs/halts.md."

      - alert: TrothQuotaNearlyUsed
        expr: max by (member) (troth_quota_used_bytes / troth_quota_bytes) > 0.9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} has used {{ $value | humanizePercentage }} of its quota. See docs/quotas.md."

      # Route this by its label `member`, to whoever approves for that member.
      - alert: TrothProposalWaiting
        expr: max by (member) (troth_proposals_waiting) > 0
        for: 1m
        labels: { severity: info }
        annotations:
          summary: "Proposals that wait for member {{ $labels.member }}: {{ $value }}. Read them with `troth console`."

      - alert: TrothCertificateExpiring
        expr: troth_certificate_days_left < 14
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} has {{ $value }} days left."
