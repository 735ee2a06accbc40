# The test of a cut upload says that its fault hit nothing

**Found by** CI at b27f5502. `test_an_output_is_uploaded_by_another_worker_if_its_producer_cannot` had the right rows, and failed with "the cut hit nothing".

**Cause.** The test took a stopped attempt for the proof of its fault. The upload that it is about is no attempt, though. A worker whose upload hangs
may get no task of the last stage, and then no attempt is stopped. In 24 runs that happened 6 times, while the cut dropped 32 to 76 packets of that worker in all 24.

**Fix.** The system was right, so the proof is replaced: the cut counts the packets that it drops, and the worker must have committed some output.
The workload, the fault and the limits are unchanged.
