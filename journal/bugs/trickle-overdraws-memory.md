# The trickle of writes overran a small node

- **Found by** `AccountAgainstHeapTest`, before any release: the account held 27.5 MB of the 25.2 allowed.
- **Cause.** One trigger passes a full leader for each thousand tasks, and a write of any size could overdraw that. Once tasks that are tried in vain counted too, each large write paid for the next, though none could fire.
- **Fix.** A leader that has no memory for more tasks lets a write pass only if the trickle covers all its triggers.
