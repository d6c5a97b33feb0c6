Model-written.

# etcd used a certificate that its controller had refused

- **Found** by a model that tested the operator's tools: after a mismatched certificate was refused at SIGHUP, no member could connect to that controller's etcd.
- **Cause:** etcd was given the operator's files, and reads them at each handshake.
- **Fix:** etcd reads validated copies in `etcd.tls`, which change at the start and after an accepted reload. The certificate and the key are one file, so a handshake never sees half a change.
- **Tests:** `MapStoreTest.EtcdKeepsItsCredentialsIfTheNewOnesAreInvalid`; `tests/api/test_certificates.py` covers an accepted reload.
- **Cost:** a second copy of the key, with mode 0600. etcd applies a new revocation list only at the reload that the manual asks for, so its existing test now reloads.
