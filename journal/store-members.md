# A store member's index, repair and protocol

## Problem

In a model's run of 40,000 phones, each member of `splittune store` used all that one Python process can at 450 steps a second. Blobs piled up, `/health` was wrong in both directions, a replaced
member never caught up, and 99% of the references were refused. The goal was 1,500 steps a second on cores half as fast as ours. The bugs are in
[the listings](bugs/member-stalls-on-its-listings.md), [health and repair](bugs/member-is-healthy-while-incomplete.md) and [collection](bugs/collection-waits-for-the-slowest.md).

All figures are from four cores of an AMD EPYC (Zen 5) virtual machine at a load average of 25 to 45, which three members and their client share, over loopback. **Most are single runs**, and one
version's processor time varied between 0.35 and 0.51 cores with the machine's load. `benchmarks.scale.store_load` drives a real log with five followers, and no shards.

## The roofline

| Processor time, ms | 4 kB | 1.8 MB |
| --- | --- | --- |
| Create, write, fsync, rename and the directory's fsync, in a bare loop | 0.59 (1.5 of wall time) | 1.35 (4.4) |
| SHA-256 | 0.003 | 1.30 |
| AES-GCM | 0.001 | 0.21 |
| Read from the page cache | 0.005 | 0.44 |
| A put, without the socket | 0.6 | 2.9 |
| A get, without the socket | 0.01 | 2.0 |

So 200 small blobs and 80 entries a second need 0.17 cores, and 60 large ones, a third of which each member serves again, 0.24 with their entries. A put cannot take less than 1.5 ms.

## What each change gained

| 200 blobs of 20 kB a second, each committed at once | Member's cores | Client's | Entries a second | Commit: median, p99 in ms |
| --- | --- | --- | --- | --- |
| f48a332c | 0.63 to 0.82 | 0.72 | 58 | 32, 296 |
| The index, additions, cheaper files, and a write that returns the listing | 0.71 | 0.85, 0.83 | 97, 98 | 16, 98 and 16, 133 |
| Messages in place of HTTP, and small reads without a thread | 0.59 to 0.62 | 0.59 | 193 | 5.2, 108 |

A faster store got more entries, which hid the gain in processor time. The benchmark now aims at 50 a second, and gets up to 80. The changes within a row were not measured separately.

| | f48a332c | Now |
| --- | --- | --- |
| 200 blobs of 20 kB: member's cores; client's | 0.62 to 0.78, 0.57; 0.75, 0.65 | 0.44, 0.36; 0.40, 0.36 |
| Their commit's median and p99, ms | 18, 205 and 8.2, 165 | 4.9, 40 and 3.4, 38 |
| The same beside a million objects | Not run | 0.39 cores; 3.4, 28 |
| 60 blobs of 1.8 MB: member's cores; commit's median, ms | 0.70; 190, with a saturated client | 0.55; 14 and 13 |
| An empty member copies 60,000 objects under the first load | 41,772 after 300 s | 22 s, with commits at 5.2, 31 |
| 20,000 under the second | Not run | 12 s |
| Most blobs on a member | About 20 s of writes, in runs too short to stall | The same |

- **The index** is one sorted set of all names, read at the start. It lies in the disk's layer, below a log's tail: the tail must remember what the disk forgets, and the index must follow the disk. A scan
  corrects it in 2% of a core. Putting both in one structure would have changed what the simulations and the Spin model assume.
- **Additions in place of comparisons.** Comparing all names from memory each second would be simpler, but grows with the log. A full comparison remains, at one page in 2 s, for deletions.
- **Messages.** aiohttp took about half of the event loop. A connection still has one request at a time. Multiplexing, as [the aggregators do](multiplexed-requests.md), would put an entry behind a 30 MB object, and
  change what a timeout closes, which the fault tests depend on.
- **A small, new object is read on the event loop,** with `RWF_NOWAIT` and `O_NOATIME`. A copy in memory would be cheaper, but the leader reads objects back to learn whether the disk has them.
- **`configure_allocator`:** 9.2 and 10.0 ms for each 1.8 MB blob became 8.4 and 9.0, in two alternating pairs.
- **Dropped:** an own thread pool without `concurrent.futures`, whose locks and futures were a fifth of the samples that held the GIL. Three alternating pairs gave 0.43, 0.48 and 0.49 cores without it, and
  0.44, 0.49 and 0.46 with it. The time is in waking threads, not in that code.

## References

They shared the log's event loop, so a member had to refuse them above half a core, after it had paid for the handshake and the request. They now have a child process at niceness 5.
[shared-references.md](shared-references.md) thought that this needs a second port. But a client of the cache offers an ALPN protocol, which the member sees with `MSG_PEEK`, and it passes the socket on.

| `reference_flood`, one member, 60 shards, 44 kB | Uploads a second | The log's write: median, p99, longest in ms | Cores of the log's process |
| --- | --- | --- | --- |
| No references | | 3.0, 5.0, 22 | 0.06 |
| f48a332c, 500 steps a second | 329 | 4.5, 13, 22 | 0.50 |
| Now, with the shards' batches too | 473 | 2.2, 7.4, 15 | 0.04 |
| Now, 3,000 steps a second, with both processes on one core | 1,235, in 0.92 cores | 5.1, 23, 36 | 0.04 |

The disk is still shared. A script wrote files beside small durable writes, on ext4 with a journal on a loop device, for about 45 s:

| The durable write: median, p99, longest in ms | Buffered | `sync_file_range` after each file |
| --- | --- | --- |
| 500 files of 44 kB a second | 3.0, 6.8, 35 | 3.2, 6.7, 27 |
| 100 files of 1 MB | 2.8, 7.5, **233** | 4.5, 8.4, 33 |

The kernel writes dirty pages in bursts, so a member now waits for each reference's pages, four at a time. A first trial of 14 s showed no stall, since those bursts begin after 30 s. No slow disk was tested.

## At full size

In a run of 40,000 phones at 644df249, with 1,100 to 1,400 steps a second, the log's process used 0.35 to 0.62 of the cluster's slower cores, and the cache about as much. A member had at most about 7,500 blobs, and a replaced one was
complete in 10 s. The two members that were never cut off answered 200 in all 528 samples.

## What stands in the way

- **Small objects cost 2 to 2.6 times the roofline.** A member switches threads 5,300 times a second, for the disk and the GIL, and about half of its time is the kernel's. It holds the GIL for 18% of the time.
- **A put needs two fsyncs in sequence.** One append-only file with group commit would need one for many objects, but is another format, and erasing a sum would need compaction.
- **Large objects cost about twice the roofline,** half of it on the event loop, where TLS and its buffers copy each byte several times. At the default write budget of 200 MB/s, a member would need
  0.9 of our cores, and on cores half as fast its event loop would be nearly full (**extrapolated**). Threads with blocking TLS sockets could receive into one buffer, in parallel. That was not tried.
