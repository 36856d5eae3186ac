# The codec's small loops become kernels

## Problem
On the load-test model, whose tensors have 31,000 values, the codec took 16 ms of a shard's step and 32 ms of a phone's. A step made 12,000 and 18,000 Python
calls. [The earlier work](codec-speed.md) had left this overhead, because it vanishes beside a wide model's products. Row prediction had since added its own.

## Method
A hook recorded every call of the codec in two real `simulate` runs of 2 epochs, with the noise of a run of 680 million tokens: the arguments and the state of the
random generator. An uncommitted driver replayed them, and compared every frame, tensor, page and link with those of f48a332c. The load-test recording has 234 steps of 12 phones.
Of distilgpt2 it replayed 13 steps of the shard and 19 of the phone, with NumPy's products for the phone. pythia-1b is `benchmarks.speed.codec_speed --pack`, without a
dictionary, on five consecutive steps of one batch. The machine was a busy Xeon (Emerald Rapids without AMX). Both versions shared one core at the same time, in three runs.

## Result
Processor milliseconds, with the adapter gradients and syncs.

| Model | Shard before | Shard after | Phone before | Phone after |
| --- | --- | --- | --- | --- |
| load-test, a step | 15.8, 15.8, 16.1 | 6.8, 6.8, 6.8 | 32.0, 32.2, 32.7 | 11.1, 11.3, 11.4 |
| distilgpt2, a step | 190, 190, 191 | 145, 146, 146 | 203, 204, 205 | 152, 153, 153 |
| pythia-1b, five visits | 2,566, 2,576, 2,591 | 2,338, 2,349, 2,404 | 2,150, 2,161, 2,187 | 1,922, 1,929, 1,985 |

The aim for the shard was a third. **It is missed**, at 43%.

With the old search for row rotations in place of the new one, every output of both recordings is bit-identical. The new search multiplies by reciprocals, so of two rows that
are each other's best partner it often takes the other first. Each tensor's bytes then differ by at most 0.003%. At 1B the errors agree in all four printed digits.

Both versions also coded 7,245 random matrices of odd shapes and extreme ranges, half of them with numba's bounds checks. Each decoded the new stream to the same bits, and they
agreed on 43,470 corrupted streams. With the old search for rotations, 1% of the streams differed, by under 0.002% of the bytes in sum. All adapter frames were identical.

## Each change alone
Milliseconds a step that return when only that part is replaced by its old code, alternately in one process. The noise is about 0.1 and 2.5.

| Change | Load-test: shard | Phone | distilgpt2: shard | Phone |
| --- | --- | --- | --- | --- |
| The bisection of the water level is a kernel, and all block sizes share one pass over the values | 2.1 | 1.9 | 4.4 | 3.6 |
| The entropy coder takes one kernel call for each array, and builds its models there, without a cache | 2.0 | 2.0 | 12.3 | 10.4 |
| The search for rotations updates a row of the Gram matrix when it reads it | 1.4 | 1.3 | 4.6 | 10.4 |
| The dictionary: a hash table, one kernel for each page, and chunks by values instead of 64 rows | 1.1 | 5.0 | 2.5 | 4.5 |
| The block quantizer plans in its kernel; lattice signs 16 at a time; a faster decoder of magnitudes | 1.1 | 0.8 | 16.5 | 15.9 |
| Variance classes, the order of entries and class gains | 0.8 | 0.8 | 0.6 | 5.8 |
| Row groups: half of the cosines, as bit masks | 0.4 | 2.0 | -2.5 | 2.2 |
| The predictor search: a vector threshold for candidates, and no search for rows that nothing can improve | | 4.0 | | 3.3 |
| The adapters' column prediction and reflections | 0.3 | 0.2 | 0.5 | 1.7 |

- **Rotations.** Each one wrote two columns of the Gram matrix, which is 2,000 cache lines. By symmetry a row can apply the same rotations to itself later, in the first cache, with the same bits.
- **Lattice signs** took 3.3 ns a value in a serial loop. The parity checks are linear modulo 2, so three table entries advance them by 16 values.
- **Decoding a token** took two dependent loads and a conditional move. A bucket now holds the interval itself, and the refill is a branch, which alone gave 5.0 ns instead of 6.5.
- **Skipped rows.** A predictor must save a fixed share of residual plus noise. A row whose residual is below that share needs no scores, and neither does one that the first pass left unchanged.

## Tried and dropped
| Idea | Result |
| --- | --- |
| A reciprocal instead of the encoder's division | 5.4 ns instead of 6.9, or 1.5% of the codec. It needs a 128-bit intrinsic, and still divides once for each symbol. |
| A branch for the encoder's flush | 6.8 ns against 6.9 |
| The Gram matrix or the scores in chunks of 8 to 256 rows | No size was clearly faster at both widths. They already run at about 100 GFLOP/s. |
| A full product for every Gram matrix | 0.6 ms against 0.9 at width 32, but 3.5 against 2.5 at 256. It is used below 128. |
| The encoder keeps its magnitudes instead of decoding them | Not built. An estimated 2.5% of distilgpt2's phone, for more memory, and the encoder would no longer read what it sends. |
| The shard keeps the parsed hidden state and the row groups | Not built: an estimated 0.2 ms |
| 16-bit path scores in the trellis | Not built. A count of instructions gives 36 a step instead of 56, and the paths would change. |

A wrong guess: that a new phone process pays much for the codec. With the prebuilt library, importing it and loading its kernels takes 0.19 s, of which the entropy coder's tables take 0.06.
Forked phones inherit all of it, and a test now checks that no kernel is left to load after the fork.

## Costs
- The first use after an installation compiles for about 35 s, against 22. Later starts take 0.04 s and 9 MB more.
- The source has 600 more lines, because a kernel spells out what one NumPy call did.
- The x86-64 libraries, which hold the model's kernels too, were about 300 kB each. They give the fixed frames' bits. For Arm, Android and iOS, only the objects were checked:
  they need no new symbol, and on Arm no decoding kernel has a fused operation.

## What stands in the way
The roofline is estimated from the kernels' rates on this machine: 15 ns for a lattice value, 2 to 4 for a sign, 7 and 5 to encode and decode a token, and 100 GFLOP/s.

| Step | Roofline, ms | Measured | The rest |
| --- | --- | --- | --- |
| Load-test, shard | 1.5 | 6.8 | About 2.9 is Python and NumPy in 3,200 calls, of which no function has 0.15. About 2.4 is the kernels' other work: the search for rotations, the choice of tables, and models for 50 short arrays. |
| Load-test, phone | 4 | 11.3 | The same. Scores, candidates and Gram matrices alone take 3.4. |
| distilgpt2, shard | 95 | 146 | Passes over the tensor, none above 5% |
| pythia-1b | Products | | They are about two thirds of the shard's time and about 55% of the phone's. |

The format has about 40 fields in a payload, each with its own checksum term, and one serial state for all magnitudes. Parsing a whole payload in one kernel would save an estimated 0.5 ms,
and turn its error messages into status codes. The label term is 28% of the shard's time. Storing it at 16 bits would remove that, and take over four times the bytes.

## bfloat16 without AMX
On this processor a bfloat16 product with a 1B basis takes 107 ms, and a float32 one 62, although it has AVX512-BF16. The codec followed the model's backend, and every figure above has that.
It now takes float32 on an Intel processor without AMX, unless `precision` is `bfloat16`. A 1B shard's five visits then take 1,791, 1,877 and 1,895 ms, against 2,351, 2,407 and 2,441.
Bytes change by at most 0.04%, and errors by 0.0001. Each basis that was bfloat16 takes 8 MB more at 1B. Only this one Intel model was measured.
