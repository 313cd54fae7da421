---
area: overload
summary: A private port with its own thread serves metrics and health checks, and a real Prometheus fired the alerts
---

# Metrics and health checks

## The problem

An independent review found nothing that counts requests, errors or waits. With the chain halted, `troth status` exited with 0, and every HTTP check passed.

## The decisions

- **A port and a thread of their own.** The port for clients refuses requests in an overload, and a validator closes it during a state sync. A liveness check there would restart a server just when it must not.
  The port for clients has the health checks too, for load balancers.
- **On by default, on loopback.** A new folder names the port 25 above the peers', which stays inside a local cluster's block of 100. A port that is taken only causes a warning, since a validator is still needed for its votes.
- **`prometheus-client`,** which the engine already links. The engine's own metrics are not served, since their names are not ours to keep.
- **Most values are read at the scrape,** from what `/v1/status` already had. A request pays for two readings of the clock and one histogram. That cost was not measured by itself.
- **`troth status` calls the chain halted** unless a quorum answers and more than f have had a recent header. So f liars can neither hide a halt nor invent one while the others are in reach.

## Measured

Prometheus 2.42 scraped twelve idle servers with the shipped rules, in one run. A scrape was 11 KB, and took 6 ms in a debug build.

| Step | Alerts that fired |
|---|---|
| Healthy, for 150 s | none |
| One server stopped, and another with syncs of 300 ms | `TrothDown`, `TrothLinkMissing` on the other eleven, and `TrothSlowDisk`. The slow server fell behind, so `TrothHalted` fired for it too |
| The volume 92% full | also `TrothDiskNearlyFull` |
| Four servers stopped | `TrothHalted` on all eight, and `troth status` exited with 1 |

Prometheus accepted every query of the dashboard. The dashboard has not been opened in Grafana, and the other alerts were only checked for syntax.
