# The first calibration of pythia-1b needed 26 GB (K25)

Known from [process-memory.md](../process-memory.md): `init` ran out of memory on a smaller machine.

**Cause.** Both calibrations chose their thread count from the cores alone, and each thread holds about 2 GB.

**Fix.** They use only the threads that fit in the available memory, or in the container's limit. The estimate is 12 bytes a
weight for the first thread and 2.5 for each further one, in bfloat16. In float32 it is 16 and 5, which was not measured.

`init` of pythia-1b was run once in bfloat16, with 8 cores and 15.8 GB reported as available. It chose 2 threads, and its resident
set peaked at 14.8 GB while it quantized the weights. The estimate is 14.7 GB. To save time, that run calibrated on 6,144
generated tokens instead of 32,768. The full text adds 0.2 GB of activations at that stage (calculated).

**Cost.** The calibration takes longer on a machine with less memory.

**Remaining limit.** The bug, a thread count that ignored the memory, is fixed. The fix does not lower what one thread needs: an
estimated 12 GB, or 16 GB in float32. A smaller machine still runs out of memory. The README states that as a requirement.

**Test.** `tests/codec/test_calibration_threads.py`.
