# TypeScript dropped a leading U+FEFF

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/typescript-drops-byte-order-mark`: a text value was read and copied without its first character.

**Cause.** `@bufbuild/protobuf` 2.5.2 uses a default `TextDecoder`, which strips the mark.

**Fix.** The client installs a decoder with `ignoreBOM`. The library's source has no option for one transport or one call.

**Tests.** "text keeps its leading byte order mark". The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** The setting applies to every user of that library in the process.
