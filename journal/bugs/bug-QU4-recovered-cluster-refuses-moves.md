# QU4: a recovered cluster refused every new controller

Model-written. Fixed by the same rule as [QU1](bug-QU1-commands-lose-the-quorum.md), whose file has the symptom, the tests and the cost.
