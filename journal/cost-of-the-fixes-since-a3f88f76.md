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

A later build, measured in the same way. The last two rows use `crossdock up` with four workers.

| | a3f88f76 | 0b271a07 |
|---|---|---|
| Job, s | 1.200, 1.091, 1.049 | 1.114, 1.107, 1.077 |
| Its CPU, s | 27.62, 24.69, 23.45 | 25.38, 24.64, 24.73 |
| Job with a kill, s | 1.107, 1.079, 1.057 | 1.140, 1.102, 1.111 |
| 200 one-row `INSERT`s, s | 4.44, 4.20, 3.96 | 4.59, 4.78, 4.58 |
| 20 lookups of an absent order in the folder of events, s | 0.40, 0.33, 0.31 | 1.39, 1.26, 1.30 |

A small commit takes about 9% longer. The lookups take four times as long, since [other programs' statistics are not trusted](bugs/false-statistics-make-a-filter-miss-rows.md). That cost grows with the folder.
