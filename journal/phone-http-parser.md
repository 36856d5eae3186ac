# h11 parses the phone's HTTP replies

**Problem.** A study by a model found that the phone refused intact package files labelled `Content-Encoding: aws-chunked`, and other
valid replies. It sent no `User-Agent` to shards or proxies, and ignored CIDR ranges in `NO_PROXY`.

**A wrong guess:** that the phone had a parser of its own. Only the reply to `CONNECT` had one. The rest was `http.client`, and the faults had two sources:

| Source | Refused or misread |
| --- | --- |
| `http.client` | 103 taken for the final reply; more than 100 fields; `Content-Length: 10, 10` and `chunked` with trailing whitespace, which lose the framing |
| Our checks | Any `Content-Encoding` but `identity`; status 203; a range with status 200; leading zeros in `Content-Range`; a chunked file labelled `text/html`; a space or UTF-8 in `Location` |

So a library alone would not have fixed the reported case. The file's digest decides whether it is intact, so the checks now refuse only what
would waste a transfer: another length, a compression coding, or a body that starts as markup. A chunked file also used to cost a
new connection, since its last chunk was never read. The connection is now reused if that chunk has already arrived.

**Options**

| Option | Result |
| --- | --- |
| Subclass `http.client` | Needs its private methods, and leaves the framing to us |
| h11 for replies and requests | It writes a space after each colon: 3 more bytes a request |
| h11 for replies, with a new parser for each | Chosen. `phone/` grows by about 90 lines. |
| urllib3 or httpcore as the client | Not built: byte limits, deadlines and pacing need the socket below TLS |

**Cost.** CPU time of the requesting thread for an echo over loopback TLS, three alternating runs on a loaded machine, against 0.4.0:

| Body each way | `http.client` | h11 | Uplink bytes, both |
| --- | --- | --- | --- |
| 200 B | 204, 227, 202 µs | 265, 303, 267 µs | 316 |
| 100 kB | 833, 832, 842 µs | 1,024, 1,156, 1,103 µs | 100,251 |

h11 is about 30% slower. A step has two or three requests, so it takes 0.1 to 0.8 ms more CPU time.

**`User-Agent`** costs 22 bytes. A firewall checks every request, so sending it once would not do, and a shard never reads it. A proxy must add
`Date` to a reply (RFC 9110, section 6.6.1), and shards send none. So the phone omits the field after a reply without `Date`: 22 bytes a
connection without a proxy, and 22 a request with one. A proxy that adds no `Date` and still demands the field would refuse the second request.
Its own refusal normally has a `Date`, which restores the field for the retry. No real firewall was tested.

**Not done.** The phone does not decompress files, and does not read a reply that arrives before its upload has ended.
