# What the fixes since a3f88f76 cost

Release builds on an idle machine of 32 cores, in turns, three runs each, on our own stores over loopback. So S3 and TLS between hosts are not measured.
The job is `crossdock bench job` on 10 million orders and 8 workers of 4 cores, as the median of three. Every answer was exact. The mix ran at 32 queries a second for 15 s.

| | a3f88f76 | c23afed9 |
|---|---|---|
| Job, s | 1.093, 1.085, 1.080 | 1.098, 1.156, 1.062 |
| Its CPU, s | 24.24, 24.42, 24.03 | 24.75, 26.67, 24.58 |
| Job with a kill, s | 1.069, 1.088, 1.103 | 1.132, 1.121, 1.123 |
| Mix, p99 in ms | 34, 35, 34 | 31, 34, 37 |
| One-row `INSERT`, one store, median of 200 in ms | 17.0, 22.5, 21.9 | 20.7, 24.0, 22.1 |
| The same on two stores | 31.5, 43.9, 47.9 | 42.7, 48.5, 42.1 |

The job takes about 2% more CPU, and 3% longer with a kill. Three runs cannot settle so small a difference.
