Model-written.

# A controller that no other accepted became a second active one

- **Found** by a model-written tester (`control/unreachable_controller_evicts_all_nodes`): after a revocation, or an upgrade that missed one machine, every healthy node was evicted once a second.
- **Cause:** etcd keeps established connections, so the member stayed in the quorum. Its controller heard no leader's controller and chose itself as the substitute. Had its member led, it would have been active at once.
- **Fix:** `LeaderSelector` makes a controller active only while it hears a quorum of the voters' supervisors. An isolated leader hands etcd's leadership to the members that it does not hear, because they need a leader to restart members.
  A controller of an earlier release follows neither rule. If revisions that the active controller did not write keep appearing for 3 s, it removes the members of the controllers that it does not hear. They rejoin once they are heard.
- **Not chosen:** also letting a controller act if it hears half of the nodes. A whole missed site would pass that test. Removing every member whose controller is silent would cost a vote whenever a controller is paused.
- **Test:** `RevokedControllerTest`, for 24 combinations of leader and revoked controllers, each also with one that keeps committing.
- **Cost:** with one witness, while a site is down, a hung controller whose etcd still votes now stops failover, like one that has crashed.
- **Limit:** only a leader can announce a removal that lowers the quorum. If two controllers of an earlier release are missed and lead in turn, the second stays until it is stopped.
