# Races in the tests

CI failed twice on one test of about 880, each time after the whole suite had passed locally. The second failure read the
command line of a PostgreSQL process that had just exited.

| Method | Found |
| --- | --- |
| Repeating both suites, with 9 workers on 8 cores | Nothing, not even the known race |
| Reading each test that has processes, threads or ports beside the code that it drives | The races below |
| Logging the values of passing assertions (`pytest -o enable_assertion_pass_hook=true`) and comparing runs | The keyframe budget |
| Hypothesis with random seeds and 20 times the examples | Nothing |
| AVX2 kernels without bfloat16 | Nothing |

The first guess was that load would reproduce the races. It did not: their windows last microseconds to milliseconds.
Except for the first, none of these was seen to fail.

| Race | Change |
| --- | --- |
| A listed process or thread exits before it is inspected. | `filter_processes` skips it. |
| A lost shard's lease ends after 5 s, but its keyframe bytes stay in the 10 s window. The test passed only because its demand was near the limit: up to 392,490 of 400,000 bytes in 15 runs. | A higher share applies after one window. |
| Replicated stores that start together draw overlapping ports: under 1% of runs with three workers, by calculation. | The ports stay reserved. |
| A phone that is killed while it joins saves its progress without recording the receipts that it missed. | The event is recorded first. |
| In Python 3.11, `Path.rglob` raises when a finished phone deletes its references. | `list_files` uses `os.walk`. |
| A shard has a lease before it serves, and polls a version after the store has it. | Clients that do not retry wait for the shard. |
| Dependencies and cached codec profiles differ between runs of one commit. | `constraints.txt` pins all releases, and the tests have their own cache. |

A later failure was in `.ci/run-installed`, which chose a port by binding and closing a socket, and listened on it about 30 s later.
It runs beside the test suites, and one of their servers took the port: the phone refused that server's certificate. Linux gives
sockets with `SO_REUSEADDR` only the odd ports of the lower half of its range, so there are about 7,000 to collide in, not 28,000.
The script and `test_listener.py` now hold a reservation, as all other tests did. The job also passes with an aggregator that starts 60 s late.

Whole suites at a load average of about 100 on 32 cores found these:

| Race | Change |
| --- | --- |
| `copytree` into a running store member fails if the member deletes an obsolete blob between its copy and its `utime`. | The old disk is copied file by file, and a deleted copy is skipped. |
| An admission that travels with a step was not granted, so the next offer had one more page, and the dictionary merged one step earlier. 3 of 14 phones saw that. | The expected count follows from the recorded offers. |
| A store is replaced by its backup, and the scrubber rewrites the lost entries before `recover`. The lost blobs are reported only after it, so the run stays open. | The test first repeated `recover`. [The recovery now finds those blobs itself](deleted-epochs.md#recoveries-beside-running-aggregators). |

One run on an idle machine found a race in the product. Linux shows an append that crosses a page boundary one page at a time, so `read_history` read
half a line, skipped it, and then refused the remainder, which began with a quote. It now stops at a line without a newline.

Two remain:

- Python ignores a `KeyboardInterrupt` in a finalizer. Of 600 interrupts during `read_status`, 9 were ignored and 2 gave a
  traceback. `simulate` spends about 1% of its time there, so about 1 in 5,000 interrupts is affected (extrapolated).
- numba does not lock its cache's index, so two processes that save different signatures of one kernel within a
  millisecond can share a file name. Shards and phones compile the signatures in the same order.

`ONEDNN_MAX_CPU_ISA=AVX2` alone does not emulate a processor without bfloat16: `torch.cpu.get_capabilities` still reports it,
and oneDNN then refuses the weights. That function has to be patched too.
