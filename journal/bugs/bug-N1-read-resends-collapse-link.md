# One burst of photo reads kept over half of the later ones failing (B11, B14)

Model-written. Found by a model that tested the core under load.

**How it showed.** North's disks had failed, and its offices read photos at half of the link's rate. After one burst, 60% of the reads failed for good, and the link carried twice the requested bytes.

**Cause.** A coordinator resends a read after 300 ms. The owner forgot a read once its reply was queued, so each resend queued the value again.

**Fix.** The owner remembers the replies that it queued in a backlog, until their deadline. It ignores a resend while that lane still has unsent bytes.

**Tests.** `ResendTest.QueuedReadReplyIsNotRepeated` and `LostReadReplyIsRepeated`.

**Later.** [bug-N10-repeated-large-replies.md](bug-N10-repeated-large-replies.md) extends the guard to other messages, and gives its cost.
