# A stopping node lost the tuples of a reply that was being read

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when a node got `SIGTERM` while a client read 8 MB at 500 kB/s. The reply broke off, and all 100,000 tuples were gone.
- **Cause.** The node waited 5 s for the reply, and then exited. Nothing closed the connection while there was time to return the tuples.
- **Fix.** `OpenTakes.stop` tells the holders of handovers. `TakeReply` gives its reader 1.5 s more and then closes the socket, which sends the tuples back.
- **Cost.** A reply that would have needed 1.5 to 5 s is now broken off too.
- **Test.** `TakersThatLeaveTest.aNodeThatIsStoppedGivesBackWhatItsReaderIsTooSlowFor`.
