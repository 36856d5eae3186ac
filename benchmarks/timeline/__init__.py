"""Where the time of a run on several machines goes (journal/where-the-time-goes.md).

Deploy as in docs/operating/deployment.md, with one role on each machine and synchronized clocks:

1. `corpus` writes the phones' text, and `matrix_rate` measures each machine before the run.
2. `record` runs every server, phone and operator command. A phone's command is `phone`.
3. `python -m benchmarks.timeline DIRECTORY` prints the tables from the files of all machines.
4. `score` measures the exported adapter with stock PEFT.
"""
