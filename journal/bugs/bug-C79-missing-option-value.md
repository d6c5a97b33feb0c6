# C79: an option without a value consumed the next argument

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** With an empty shell variable, `backup restore DIR --existing=replace --start= --dry-run` ran a real restore, and
`put KEY v --transaction-id= --if-version=0` overwrote a record. `--into ''` restored over the live records. All exited with 0.

**Cause.** CLI11 gives `--option=` and `--option` the next argument, whatever it is. C70's fix covered only paths. The commands also use an empty
string for an option that is not given.

**Fix.** `refuse_missing_values` refuses `--option=`, and a value that names another option of the command, in `twinstore` and `twinstore-lab`.
`--into`, `--transaction-id` and `--expires` refuse an empty value. `--start ''` and `--end ''` still mean an open end.

**Test.** `test_missing_option_values_are_refused` in `tests/api/test_commands.py`, seen failing. The finder's script and its control pass.

**Cost.** A value that equals an option's name needs the form `--option=VALUE`. A script that passed `--transaction-id ''` must omit the option.
