# A backup from before 0.6.0 was finalized holds no idempotency keys

A write with a key and the same write without one left the same file. After its restore, a call under that key is a repeat in the first history and new in the second. To compare the tuples instead would drop a rightful second payment of the same amount, and a rule may have consumed the first. To refuse all keyed calls for the keys' 16 minutes would only put the repeat off.

This release makes no such backup, and `restore` says when it reads one. `tools/bounds/new-backup-holds-keys` shows that a backup made after the upgrade holds even the keys that 0.5.0 stored.
