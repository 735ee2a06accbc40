# Prometheus's alert rules for a cluster whose coordinators are scraped as the job `crossdock`.
groups:
  - name: crossdock
    rules:
      # A standby opens no port, so one target that is down is normal.
      - alert: CrossdockHasNoCoordinator
        expr: max(up{job="crossdock"}) == 0
        for: 1m
        annotations: {summary: 'No coordinator answers, or it cannot reach the first store.'}
      - alert: CrossdockHasNoWorkers
        expr: crossdock_workers{state="active"} == 0
        for: 2m
        annotations: {summary: No worker can take tasks.}
      - alert: CrossdockWorkersAreCutOff
        expr: sum(crossdock_workers{state!~"active|draining"}) > 0
        for: 5m
        annotations: {summary: Some workers are silent or slow or cannot reach the store.}
      - alert: CrossdockQueriesAreQueued
        expr: crossdock_queries{state="queued"} > 0
        for: 15m
        annotations: {summary: Queries have been waiting for a quarter of an hour. Add workers.}
      - alert: CrossdockQueriesFail
        expr: sum(rate(crossdock_queries_ended_total{state="failed"}[10m])) > 0.25 * sum(rate(crossdock_queries_ended_total[10m]))
        for: 10m
        annotations: {summary: More than a quarter of queries fail.}
