# A JSON integer was stored as another integer

Model-written. Found by a model that tested tokens and input limits.

**How it showed.** `7997738102630753.0` was stored as 7997738102630754, and `0.99999999999999999999` as 1.

**Cause.** Boost.JSON's default parser does not round doubles correctly.

**Fix.** A number with a fraction or exponent is converted from its decimal digits. It is refused unless it is exactly an integer below 2^53.

**Tests.** `IntegerIsExactOrRefused`.

**Cost.** A body with such a number is parsed twice.
