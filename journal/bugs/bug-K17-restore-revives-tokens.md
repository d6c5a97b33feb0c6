# K17: restoring a configuration revived revoked tokens

Model-written. The manual of 0.3.0 documented it, and a model-written tester suspected the rerun.

**Symptom.** `backup restore --with-configuration` made a token valid again that had been revoked after the backup. So did a repetition in a new cluster, after the operator had revoked the token there.

**Cause.** A revocation left no trace, so the token was merely missing.

**Fix.** The map keeps 8 bytes of the hashes of the latest 4,096 revoked tokens, and the controller refuses such a secret. The restore names the token that it omits. The command of 0.3.0 takes the refusal for an existing token, and continues. The spare catalog was fixed with [WA7](bug-WA7-verify-skips-spare-catalog.md).

**Cost.** Up to 32 KiB in the map's settings. A caller of `CreateToken` cannot reuse a revoked secret.

**Impossible.** A new cluster cannot know of a revocation that followed the backup's last configuration: the backup is the same with and without it. A continuous backup saves the configuration every 2 s. Revocations under 0.3.0 are not recorded.

**Tests.** `ControllerTest.RevokedSecretIsNeverAcceptedAgain`, `tests/regression/configuration_restore_revives_token.py`.
