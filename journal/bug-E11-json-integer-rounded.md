# A JSON integer written with ".0" is stored as another integer

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/json-integer-rounded.py`. No fix has been merged.

**Promises:** A1, B7 (a read returns the acknowledged write).

**Steps:** commit `"put":{"integer":7997738102630753.0}`, as Python writes a float. The value is below 2^53, so a double holds it exactly.

**Got:** committed, and `Get` returns 7997738102630754.
**Expected:** the same integer, or `invalid_argument`.

**Repeats:** 3 of 3. Control (no `.0`) is exact. Of 60 random 16-digit values, one was stored wrongly. Some exact values of 14 to 16 digits with trailing zeros were refused. Up to 12 digits, all were right.

**Cause:** `json_codec.cc:138-143` assumes that doubles under 2^53 are parsed exactly. Boost.JSON's default number parser is not correctly rounded.

**Same mistake (by reading):** `delta` and condition versions use the same function. Also seen: `0.99999999999999999999` is stored as 1.
