# TypeScript wrote two different keys to one record

Model-written. Found by a model that tested the clients.

**How it showed.** Two keys that ended in different lone surrogates overwrote each other.

**Cause.** The UTF-8 encoder replaces a lone surrogate with U+FFFD.

**Fix.** The client refuses such a request with `invalid_argument`, and names the field. Python already raised `UnicodeEncodeError`.

**Tests.** "a lone surrogate is refused".

**Cost.** One pass over a request's strings.
