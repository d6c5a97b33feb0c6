# TypeScript writes two different keys to one record

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/typescript-replaces-lone-surrogates.py`. No fix has been merged.

**Promise:** B7; the rule of E11, "the exact value, or an error". The input is malformed.

**Steps:** truncate two surnames with `slice` in the middle of a supplementary character, and put a record under each.

**Expected:** an error, as the command line gets for invalid UTF-8.

**Got:** both commit, and the second overwrites the first. Text values are altered in the same way.

**Repeats:** 2 of 2. Control (whole characters): two records.

**Cause:** `clients/typescript/src/client.ts:208-211` encodes strings without checking that they are well formed, and the encoder substitutes U+FFFD.
