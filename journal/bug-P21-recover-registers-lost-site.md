# P21: recover registers a site that was declared lost

Model-written. Found by the model that fixed [P17](bug-P17-recover-forgets-fences-and-verdicts.md).

**Open.** Its expected failure is `tests/known_issues/known/recover_registers_lost_site.py`.

South is declared lost while it is down. `controller recover` then runs on South, whose map lacks the fences, so its data is registered again (O12).
Its copies count as outdated once North returns.

South cannot know of the fences before a node of North returns. Merging them at that time is easy, but was rejected:
if the rest of North is destroyed, it would fence the only copies for good.
