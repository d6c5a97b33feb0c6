Model-written.

# `put --file -` opened standard input anew

| | |
|---|---|
| Found by | A model that tested the clients. |
| Symptom | It stored bytes that the shell had consumed, or an empty value if standard input was closed. |
| Cause | It opened `/dev/stdin`, which starts at offset 0 of the file. |
| Fix | `put` and `commit` read descriptor 0. |
| Tests | `test_standard_input_is_read_from_its_offset` fails without the fix. |
| Cost | None. |
