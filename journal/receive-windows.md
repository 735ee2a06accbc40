# Receive windows from one budget

**Decision.** A node divides one budget of bytes among all the connections on which it receives bulk data, as their TCP receive windows.

## The problem

[The windows on requests](bytes-in-flight.md) bound what a worker has asked for, but not what is in the network. One 4 MiB download alone overflows
the queue in front of a slow link, and pushes arrive unasked. Each packet that is dropped there has already crossed the store's link. On ten workers
of 0.12 Gbit/s the store sent 1.12 times the job's columns, where a scan alone takes 1.05.
