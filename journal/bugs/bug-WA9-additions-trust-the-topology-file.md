# WA9: additions trusted `ca/topology.toml` over the cluster map

Model-written. Found on real processes by a model-written tester.

| Symptom | Cause | Fix |
|---|---|---|
| After `controller recover` had lost an addition, `node add` changed the map, exited with 1, and could never finish. | The map assigned the lost id again, and the file still had it. | `extend_topology()` turns a conflicting addition into a comment if the map has nothing of it. A lost addition can be repeated in the same way. |
| `machine add` added two nodes and refused the third; its dry run passed. | Each node was checked and committed alone. | All are checked together, against the file and by dry runs, before the first commit. Any later error has exit code 3. |
| After an interrupted addition was cancelled, no controller, or no disk of that node, could be added. | The next id or name came from the file, which never recorded the cancelled one. | A dry run of `AddController` returns the next id that is not removed. `disk add` tries the next name, and [records the skipped one](bug-WA17-reused-directory-prevents-rollback.md). |

**Options.** Letting the real `AddController` choose the id would make a command of 0.3.0 write a certificate for another id than the map's. Skipping a lost node's id would be safer than assigning it again,
but the map's ids are consecutive. The command therefore says never to start that node's former directory, whose certificate has the id.

**Cost.** One status call and one dry run for each addition.

**Tests.** `AdditionTest`, which runs the controller's checks on a real cluster directory.
