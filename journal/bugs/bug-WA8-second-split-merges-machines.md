# WA8: behind NAT, the second `machine split` merged a site's machines

Model-written. Found on real processes by a model-written tester.

**Symptom.** Three nodes of a site had one host. After two were split, one machine had four nodes, and the second split machine counted as two.

**Cause.** `name_machines()` ignored a site's hosts only while they gave it a single machine name. The second split stated a second name, so every unnamed node followed the first one.

**Fix.** It ignores the hosts of a site that has only one, as the manual says. Names are derived and not stored, so an affected cluster corrects itself when it is upgraded, and copies that share a machine then move apart.

**Cost.** None.

**Test.** `MachineSplit.MachinesBehindOneHostStayApart`.
