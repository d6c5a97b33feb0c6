# Refused certificate breaks etcd

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/refused-certificate-breaks-etcd.py`. No fix has been merged.

**X12** ("a mismatched one is refused, keeping the previous"), **F19**.

Steps: after `certificate renew`, copy another controller's `certificate.pem` to the witness, and send SIGHUP. Later restart `south-c1`.

Got: the witness logs "keeping the previous certificate", and status stays `HEALTH_OK`. But its etcd rejects new connections ("private key does not match public key", 1,570 times). `south-c1` is still `joining` after 60 s.
Expected: the previous certificate stays in use, and `south-c1` rejoins in seconds.

Repeated: 3 of 3. Control (the right certificate) passes, 1 of 1.

Cause: `etcd_command.cc:81-82` gives etcd the operator's own files, which it reads at each handshake. `ProcessHost::reload_certificates` (`process_host.cc:84`) protects only the controller's TLS contexts.

By reading, the same holds for an expired or revoked certificate, and for `crl.pem` (`etcd_command.cc:85`).
