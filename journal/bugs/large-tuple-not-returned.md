# A large tuple could be taken, but not returned

- **Found by** a model that read the code, and then shown on three real nodes.
- **It showed** when a rule made a tuple of 17 MiB on nodes with heaps of 128 MiB, and a taker's record refused it. The take ended as `Unknown`, and the tuple was gone.
- **Cause.** A return carries its tuples, and a node accepts no call over an eighth of its heap.
- **Fix.** The partition has the bytes already, in the stored reply to the take. If a tuple is over 1 MiB, the client has that reply kept until the [handover](../handing-over.md) ends,
  and its return only names the tuples. If the reply has been swept meanwhile, it sends them whole as before.
- **Cost.** Until such a handover ends, the partition also keeps that client's later replies.
- **Tests.** `TuplesAwayTest.aTupleThatIsLargerThanAnyCallGoesBack` and `aLargeTupleGoesBackAlsoOnceTheReplyToItsTakeHasBeenSwept`.
- **On the way.** Sending the bytes first, and the names only after a refusal, could return a tuple twice: an earlier copy may have reached a larger node.
