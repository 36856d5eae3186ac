# The manual's recovery dropped the run's settings, and three smaller errors in its steps

Found by an independent tester (a model). After a halt, the manual's `init --initial-adapter` turned a run with `--epsilon 10 --pack --epochs 2`
into one with the defaults, and so without differential privacy. The manual said to repeat only `require-tokens`. It now says to repeat all
options, and so does the error of `init --after` for a halted run. `init` does not refuse a private adapter without `--epsilon`, because that is
also a documented way to start a run.

- The changelog took the backup before it stopped the servers. A return to that backup would have halted the run.
- The server install took the newest CPU build of torch, which `constraints.txt` then replaced with a CUDA build. This was shown only with `pip --dry-run`.
- The manual gave aggregators a `/health` in a halted run, in which they exit.

Only text changed, so no test shows these.
