# JSON codec

## Problem

A node converts JSON on its event loop, and its peers report it after 400 ms of silence. The first version used protobuf
3.21's converter. While one JSON request with values near the 8 MiB limit was handled, `/healthz` on the same node waited
150 to 490 ms. The machine was heavily oversubscribed (load average 120 on 32 cores), so those are upper figures.

## Options

CPU milliseconds for one record with an 8 MiB value; the range of three alternating runs:

| Value | Protobuf encode | Boost.JSON encode | Protobuf decode | Boost.JSON decode |
|---|---|---|---|---|
| ASCII text | 22-25 | 12-15 | 58-61 | 5-8 |
| Newlines only | 119-156 | 41-49 | 33-46 | 23-30 |
| Bytes | 11-21 | 14-15 | 74-79 | 12-13 |

Converting on another thread was not built: it would add a thread to logic that the simulator runs deterministically.

## Choice

Boost.JSON with protobuf reflection. It cuts the worst case to a third, and decoding of ordinary large values by six to ten
times; encoding bytes gains nothing. It also reports errors by field path, and refuses a repeated member name. The cost is
our own mapping code, without maps or well-known types. A test compares it with the protobuf library in both directions.
