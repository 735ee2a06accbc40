# Bytes in flight

**Decision.** Each worker keeps only as many bytes in flight as its link carries in a short time, separately for downloads, pushes and
background uploads. The window is the measured rate times a target latency.

## The problem

On [the wide shape](pushing-to-workers.md) the store sent 6.2 GB for a scan of about 5, and the links dropped 27,000 packets. Each worker asked S3 for many ranges at once
while 95 others pushed to it. The queue in front of its link overflowed, and TCP then waited out its timers with the link idle.

| One run each, on a busy machine, without uploads by age | Seconds |
|---|---|
| Windows, with pushes starting from 768 kB, and a scan task for each row group | **13.95, 14.03, 13.34** |
| … pushes from 256 kB | 15.3 |
| … pushes from 1 MB | 14.5 |
| … one more attempt than cores | 16.0 |
| … BBR in place of CUBIC | 14.8 |
| … 192 partitions | 14.5 |
| … 96 partitions | 16.4 |
| … receive buffers held to 512 kB by the kernel's setting | 12.93, with half of the drops |

The last is the best, and is not built: our HTTP client does not let us size a socket's receive buffer. It is the next thing to try.

We guessed that more attempts than cores would hide S3's latency. It only lengthened the queue. What did help was smaller tasks: with
two row groups in some tasks and one in others, the stage waited for the former with most links idle.

With 96 workers on 32 cores the job is also short of CPU. The threads that move bytes took 55% as much as the tasks themselves.

[Receive windows](receive-windows.md) have since been built.
