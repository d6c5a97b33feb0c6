# Configuration and credentials

No option here was measured; these are the reasons for the choices.

- **One topology file, copied to every process.** The alternative, a generated file per process with only its own view,
  needs a second schema. `config.toml` holds only what differs: the name, the cluster id and address overrides.
- **Overrides are keyed by address, not by peer.** Addresses also arrive in the cluster map, and the transport replaces them
  when it dials. A link emulator or NAT therefore needs no change to the map.
- **The peer id is in the certificate** (the subject's UID), and peers do not check host names. A connection through a proxy still
  authenticates, and one node cannot claim another's id.
- **Renewal keeps the key.** One atomic rename of `certificate.pem` then renews a process; replacing two files could pair
  a new key with an old certificate. The cost: a key has several valid certificates.
- **Revocation is an X.509 list in a file**, reloaded on SIGHUP. `ca/issued.pem` records every certificate, because revoking only the
  latest would leave an earlier one of the same key valid. A list in the cluster map would need no copying, but etcd and the clients
  could not read it, and a process needs a connection before it has a map. OpenSSL, Python, Node.js and etcd all read the file. It is
  not appended to `ca.pem`, which etcd parses as certificates only.
- **Fault injection is off by default.** With it, a signal discards unsynced writes. The modelled disk modes never sync, so
  they need the same flag: a lab topology copied to production fails at start instead of losing data.
- **Exit is forced 3 s after SIGTERM.** A thread in a hung disk cannot be joined, and nothing is acknowledged before it is durable.

## Names without name servers

Each dial resolved its host within the dial's timeout of 1 s, on one thread per event loop, and glibc waits 5 s for a dead name server. With the first server in a lost site, no peer could be dialled.

- *A longer timeout.* Not built: failover would wait for DNS, and would stop without it.
- *Chosen: a cache that never expires,* refreshed in the background and stored for the next start. After a peer's address changes, one dial goes to the old one; the certificate check makes that harmless.
- *etcd* resolves its peers itself. We guessed that a dead first server would stop its dials too; it only delays them. A restarted member reached its quorum in 5.1, 5.1 and 5.2 s,
  and with `RES_OPTIONS=timeout:1` in 0.1, 1.1 and 1.1 s (six clusters at once on one machine).
  Peer URLs with cached IP addresses would fail its certificate check, and a proxy in the
  supervisor would tie the member's liveness to that process; neither was built. Its established streams need no lookup.

## Resolution in detail

This describes release 0.3.0. It stood in `docs/deployment.md`, which keeps only what an operator acts on.

A process listens on every address of its name that the machine has. It resolves its peers' names at start, refreshes them in the background when it dials,
and keeps the last answers in the file `hosts` in its directory, so failover, rebuild and a restart work without DNS. etcd dials names through a proxy
in its controller, which uses the same file. The first start and the replacement of an etcd member may still need a name server.
