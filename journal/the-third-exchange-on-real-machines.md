# The third exchange on real machines

## The questions, written before any machine was borrowed

One machine of 32 cores holds at most 60 million orders, and its links are queues in one kernel. It leaves three questions.

1. **Does a worker whose share of the shuffle is as large as its memory keep its link full?** Our stand-in has 256 MiB workers whose disk is the page cache
   and whose links carry a few MB/s, so neither disks nor CPU ever limit it. The smallest cluster that answers is the deep run's: 8 workers of 8 cores and 8 GiB,
   16 stores of 3 cores, a coordinator and a client. The second design took 3.7 times a plain scan there.
2. **Does anything grow with the square of 600 real workers?** The simulation has their messages but not their sockets, and the second design lost every lease
   at this size and at no smaller one. This needs 150 machines of four workers each, for a few minutes, once.
3. **Does a shuffle of several times the workers' memory end, exactly, while machines vanish without closing their connections?** That needs 600 GB of tables
   in two copies, and so about 70 disks of 24 GB.
