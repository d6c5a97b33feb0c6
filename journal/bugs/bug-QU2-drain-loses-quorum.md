# QU2: a drain kept the pin on the drained site, or removed the witness

Model-written. Fixed by the same rule as [QU1](bug-QU1-commands-lose-the-quorum.md), whose file has the symptom, the tests and the cost.
