# The phone's model without torch

## Problem
No phone platform has torch. After the codec had moved to NumPy, `splittune-phone` still installed 1.07 GB for the model alone, and a
pythia-1b phone peaked at about 700 MB. Each model must keep one definition, and a shard must not get slower.

## Options
| Option | Evidence | Verdict |
| --- | --- | --- |
| ONNX Runtime, ExecuTorch or LiteRT | A study by a model found no mobile wheel on PyPI for any. ONNX Runtime's 4-bit product ran at float32's speed (153 against 137 GFLOP/s). | Rejected on that evidence |
| `init` exports a graph of ATen calls, and an evaluator runs it | The same study's prototype trained in 273 MB, with an evaluator of about 50 operations in 175 lines | The plan. Not built. |
| A second, hand-written NumPy model | Nine families would be defined twice | Rejected |
| **The one definition calls an `Operations` object, which torch or NumPy implements** | Below | Chosen |

The graph lost on requirements, not on a measurement. Packages of released runs have none, so shards would have had to export and serve it.
One package serves runs of different ranks and targets, so a graph would be needed for each run. The graph's operations are ATen's internal
ones, which change with torch's version, while phones update later than servers. And a traced graph is functional: the study's evaluator copied an array for each assignment.

The blocks already had hand-written backward functions, and used no autograd. What torch and NumPy 2 spell alike (`@`, `.mT`, `reshape`, `+=`, slices, `view` as complex) needed
no wrapper. The rest is 17 methods, each of which is the torch call that stood there before. Norms, the softmax and the activations are therefore implemented twice, as they would be in an
evaluator. The head is too: the shard's has sampling, int8 tiles and plausibility tests that a phone never needs. Both share the label terms (`model/loss.py`).

`test_split_step_matches_unsplit_peft` runs both implementations against stock PEFT, for 37 variants of the nine families, within 1e-4 for each adapter matrix.

A shard's forward and backward pass, in milliseconds of processor time on a loaded machine. Each figure is the best of nine, and the releases alternated three times.

| Model, rows | 0.4.0 | With `Operations` |
| --- | --- | --- |
| pythia-14m, 45 | 9.6, 11.6, 15.0 | 10.9, 9.5, 9.9 |
| pythia-70m, 45 | 44.7, 38.1, 41.8 | 42.8, 42.3, 34.7 |
| pythia-70m, 509 | 279, 290, 301 | 282, 287, 287 |
| distilgpt2, 509 | 322, 334, 417 | 338, 288, 310 |

The probe that selects float32 attention now draws its rows from NumPy. It selects the same blocks in those models, pythia-1b and SmolLM2-135M.

## What else had to go
| Dependency | Replacement |
| --- | --- |
| safetensors | A reader of 40 lines. Its NumPy interface has no bfloat16, and would have kept the mapped file in the resident set. |
| psutil | `/proc/self/statm`. Only glibc's heap is trimmed, so no other system needs the number. |
| The lock on a file that is being decoded | A temporary name, and a rename. iOS kills an app that is suspended while it holds a lock. Two processes now both decode instead of waiting. |

The decoded files have a new suffix, because release 0.4.0 rewrites a file with an unknown magic in place, under a process of this release that is reading it.

## The codec's bases
A phone needs five matrices of 2,048 x 2,048, which took 4.4 s to expand at each start, and 84 MB. The study cached them as float32 and loaded them.
They are now decoded files that each product reads again, as with the weights. Four are float16 with a scale for each column, which is eight times as precise as the bfloat16 that
shards use for them. The activation's synthesis stays float32, because the error bound is checked on it. Together they take 50 MB of storage, and reading them takes about 0.04 s of a step.

## The install misses 100 MB under plain pip
| x86-64, CPython 3.11 | MB |
| --- | --- |
| `pip install` | 146 |
| Of which the Hub client and its dependencies, which `tokenizers` requires and a phone never imports | about 35 |
| Of which NumPy with OpenBLAS, its tests and bytecode | 73 |
| The packages that the client uses, without bytecode | 92 |

A wheel cannot exclude a dependency's dependency. Without the Hub client, bytecode would still leave about 111 MB. Reaching 100 would take our own implementation of every `tokenizer.json`
normalizer and model, and dropping the servers' modules from the wheel. A second tokenizer that may disagree with the export's is worse than 46 MB that no app ships.

With the releases of January 2027, plain pip takes 139 MB. NumPy (73), `cryptography` (17) and `tokenizers` (12) alone take 102 with their bytecode, so no change of ours can meet the goal there.
One command with `--no-deps --no-compile` installs 85 MB.

## Mobile targets
Zig's `ld.lld` links for Android without the NDK, against stubs of `libc.so` and `libm.so` that the build emits, with `-z defs`. Zig 0.17's own Mach-O linker failed for iOS: it
ignored a stub of libSystem in five spellings, and crashed with `-undefined dynamic_lookup`. iOS therefore uses Apple's `ld` or `ld64.lld`. Neither library has ever been loaded.
