# Static libraries and ThinLTO

Model-written.

## Problem

The commit path's profile is flat, and about half of it is Twinstore's code, protobuf and jemalloc. Only the toolchain reaches all of that at once.

## Method

Six nodes on 8 cores at 5,000 tx/s, two alternating rounds. The CPU time of one build varied by 5 to 12% between the rounds, more than the effect. The last column therefore divides
the event loops' other samples by those in the kernel and OpenSSL, which no flag changes.

| Build | CPU per transaction, us | Loop time outside the kernel and OpenSSL, relative to theirs |
|---|---|---|
| Shared libraries | 1,042; 987 | 1.47; 1.40 |
| Static protobuf, RocksDB, jemalloc, xxHash and Abseil | 1,022; 933 | 1.43; 1.32 |
| The same with ThinLTO | 996; 884 | 1.37; 1.28 |

Each step saves about 4% of that code, or 2% of a transaction.

## Decision

`twinstore` links the first four statically. Tests do not, and `twinstore-bench` cannot, because gRPC loads the shared protobuf. OpenSSL stays shared, since its updates matter most.

ThinLTO covers the ten libraries of the commit path, as fat objects. Those took no longer to compile (three files, 22.8 s either way), and every other program links their machine code as before.
Only the link of `twinstore` is slower: about 15 s and 2 core-minutes, less with its cache. The table's build had ThinLTO in all libraries; this narrower one was not timed.
With `-fuse-ld=lld-22`, `-ffat-lto-objects` alone silently linked the machine code, so the linker is given `--fat-lto-objects` itself.

[Profile-guided optimization](commit-stalls.md#changes) came later, and gains more than both together.
