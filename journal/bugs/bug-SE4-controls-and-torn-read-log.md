# SE4: C1 controls reach terminals, and a torn line hides a read

Model-written. Found by a model-written tester of 0.3.0. The third part of SE4, the mode of a follower's directory, was fixed with LD5.

**Controls.** Abseil's `Utf8SafeCEscape` passes every byte above 0x7f, including U+009B, which some terminals obey. `escape_text` now escapes C1 too, and the commands and `quote_text` share it. Error messages therefore show escapes in octal, as `get` did. JSON, CSV and `--raw` are data, and stay exact. `TextTest` shows it.

**The read log.** A failed append left a partial line, which the next append continued. An append now first ends such a line, which also covers a crash. `twinstore audit` still reports the fragment as damaged.
Truncating was rejected: it fails on an append-only file, and would drop complete entries of blind writes. Opening the log for reading and writing was rejected too: a FIFO without a reader would then swallow entries.
`ReadLogSearchTest.IncompleteLineDoesNotHideTheNext` shows it.
