# Entropy coding and 16-bit frames

## Problem
Every compressed payload ends as integers whose scale differs by row, by column and by text. The coder must follow the
data, decode identically on ARM and x86, survive outliers, and be fast enough for 786,000 symbols in a tensor.

## Options
One cut gradient of distilgpt2 (8 packed samples), rounded at two steps. Times are from one run on a 32-core AMD EPYC
(Zen 5) with all cores busy, so they are rough.

| Coder | Bits a value, fine / coarse | Encode, ns a symbol | Decode |
| --- | --- | --- | --- |
| zstd level 9 on int8, which clips outliers | 3.28 / 0.78 | 19 to 47 | |
| ANS, a Gaussian with its own scale for each symbol, scales not counted | 2.64 / 0.53 | 77 to 92 | 187 to 198 |
| ANS, one fitted table | 2.87 / 0.58 | 14 to 22 | 25 to 47 |
| **ANS, one fitted table for each row and column class, classes counted** | **2.63 / 0.47** | 29 to 85 | 65 to 77 |

The Gaussian with a scale for each symbol also needs floating-point contexts and the platform's `erf`, so it is not
portable. constriction's range coder decodes in 38 to 50 ns a symbol where its ANS coder takes 20 to 38, so the writer
queues its arrays and encodes them in reverse.

## Choice
Symbols are sorted by an integer context. For each context the encoder selects the best of 704 fixed tables, 176 scales
by 4 tail shapes, with one matrix product of token counts and token costs. The choice costs about a byte, and no caller
has to predict a scale. On Gaussian columns of unequal scale the rate is within 0.04 bits of the entropy (a test).

Large magnitudes become a logarithmic token and raw bits, so the alphabet has 191 tokens and no escape path.

A dithered symbol has a known offset. Conditioning the table on it, in 16 classes, more than halves the rate at a signal
of a tenth of a step (a test). The adapter sync reuses this for the fraction of a prediction.

## Misses and wrong guesses
- The aim was 10 ns a symbol. On a quiet machine, with contexts, it is 15 to 40 ns to encode and 25 to 60 ns to decode.
  The library's own decoding loop takes 20 ns at best. Coding pairs of symbols as one token is untried.
- The first checksum covered only the modelled symbols. A flipped bit in a uniformly coded field changes that field
  alone, and ANS carries on correctly, so the corruption tests failed. It now covers both.
- Table costs were computed on first use, which every forked phone would repeat. They are now computed on import.

## 16-bit format
Largest relative error of a row, on one batch of distilgpt2:

| Format | Final hidden state | Head gradient |
| --- | --- | --- |
| bfloat16 | 0.0033 | 0.0024 |
| float16 | 0.0004 | 0.036 |
| **float16 with an exponent for each row** | 0.0004 | 0.0003 |

Plain float16 flushes the gradient of well-predicted tokens, and overflows above 65,504. The exponent adds 0.07% to the
baseline at a width of 768.

## Our own ANS coder
constriction has no wheel for Linux on aarch64, and our format depended on its internal normalization. A new format would have needed a migration
of stored profiles, and that needs a decoder of the old format anyway. So `codec/entropy/ans.py` writes the same bytes, and docs/reference/frames.md specifies them.
3,000 random streams with contexts, dither and uniform values had the same SHA-256 under both coders. Nanoseconds a symbol, for 786,000 symbols on a busy machine:

| Operation | constriction (4 runs): encode, decode | First numba version | Final (1 run) |
| --- | --- | --- | --- |
| One table | 17 to 21, 30 to 36 | 19, 21 | 14, 21 |
| Row and column classes | 23 to 29, 30 to 33 | 28, 22 | 25, 16 |
| 16-bit words, which are most of a frame | 8 to 9, 6 to 8 | 17, 16 | 3.3, 4.2 |

I blamed the first version's words on their divisions, and a branch without any changed nothing. The time went away when the helper functions were inlined by
LLVM instead of numba, and read no array inside a branch, so the likely cause is numba's reference counting.
