# Closures could fill a space, which then refused to end an incident

- **Found by** reading the fix for incidents' room, by a model.
- **How it showed.** `closed` rows took up to 40 bytes each unchecked, and new edges and origins could use the room to the last byte. A full space refuses every write, also those that would free some.
- **Fix.** All growth leaves 256 KiB, and closures count as growth. They get 429, as from a full space, so that a feed sends them again.
- **Cost.** Closures within a 64th of the room that the nodes last reported go at once, and the service then asks each node for its status every 2 s at most. A service's first closure, and more than that share, wait for the nodes' answer, and perhaps for a turn.
  A closure of a closed edge counts too, since telling would fetch its cell.
- **Test.** `RoomTest.closuresAreRefusedWhileAnIncidentCanStillBeEnded`.
- **Open.** A space is also full if another has taken its room, or if its nodes got smaller heaps. It then refuses ends, as it does all traffic. Letting them pass is not enough, by reading:
  an end's run emits changes up the tree before it frees anything, so past the spare room it would wait and stop fresh lookups too. A fix needs room that the runtime keeps for one space.
  The script `crowded-space-keeps-incident` shows the refusal. Beside its small map it takes three full spaces; with two, the end passed.
