Model-written.

# The webhook stayed at ok with expired certificates

| | |
|---|---|
| Found by | A model that tested monitoring. |
| Symptom | No new client could connect, and nothing was posted (`expired_certificates_reported_healthy`). |
| Cause | `alert` kept its connections. |
| Fix | It reconnects every 5 s, and so posts `CLUSTER_UNREACHABLE`. |
| Test | None in the project. |
| Rerun | The script passes. |
| Cost | A handshake every 5 s. |
| Remains | No health code warns before the expiry, or covers one node's or the controllers' certificates. |
