# The C++ client and commands failed while a name's first address was silent

Model-written. Found by a model that tested the clients.

**How it showed.** With IPv6 packets dropped, `twinstore status` and `get` failed on a healthy cluster.

**Cause.** A dial tried the next address only after an error, and with `local_address` never. Peer connections and the etcd proxy did the same.

**Fix.** All three use `TcpDialer`, which starts the next address after 250 ms and takes the first that connects.

**Tests.** `TcpDialerTest.SkipsSilentAndRefusingAddresses`.

**Cost.** A dial can hold one socket for each address.
