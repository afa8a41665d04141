# A socket that could not be asked passed for one that had delivered

- **Found by** reading. It was not shown on real processes.
- **Cause.** A node deletes a tuple that was taken over HTTP once TCP has acknowledged the reply. If it could not get a second descriptor, as when it had run out of them or the channel had just closed, it said "arrived".
  A failed `ioctl` left a zero, which said the same.
- **Fix.** What is not known is in doubt, as for any other take. Nodes need Linux, and the launcher passes the flag that the look needs, so this lists nothing in ordinary use.
- **Test.** `DeliveryTest.aSocketThatCannotBeAskedGivesNoAcknowledgement`.
