# C70: an empty path counted as an absent option

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** `twinstore changes --token-file '' --until-now` exited with 0 and saved no token. `export --output ''` also exited with 0.

**Cause.** The commands use an empty string for an option that is not given.

**Fix.** Every path argument of `twinstore` and `twinstore-lab` refuses an empty value as a usage error. CLI11 gives `--token-file=` the next argument as its value, so a path that starts with `--` is refused too.

**Test.** `test_empty_paths_are_refused` in `tests/api/test_commands.py`.
