# Configuration and credentials

No option here was measured; these are the reasons for the choices.

- **One topology file, copied to every process.** The alternative, a generated file per process with only its own view,
  needs a second schema. `config.toml` holds only what differs: the name, the cluster id and address overrides.
- **Overrides are keyed by address, not by peer.** Addresses also arrive in the cluster map, and the transport replaces them
  when it dials. A link emulator or NAT therefore needs no change to the map.
- **The peer id is in the certificate** (the subject's UID), and peers do not check host names. A connection through a proxy still
  authenticates, and one node cannot claim another's id.
- **Renewal keeps the key.** One atomic rename of `certificate.pem` then renews a process; replacing two files could pair
  a new key with an old certificate. The cost: no key rotation and no revocation.
- **Fault injection is off by default.** With it, a signal discards unsynced writes. The modelled disk modes never sync, so
  they need the same flag: a lab topology copied to production fails at start instead of losing data.
- **Exit is forced 3 s after SIGTERM.** A thread in a hung disk cannot be joined, and nothing is acknowledged before it is durable.
