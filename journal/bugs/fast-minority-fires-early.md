# Two fast clocks of five fired timers early

- **Fault.** A node took the middle one of the clocks that it had heard. Two fast nodes that started first heard only each other.
- **Fix.** The time is unknown until half of the clocks that are asked have been heard.
- **A wrong guess.** That alone passed the script, whose ten partitions make every node a partner. With one partition a node asked three or four clocks, of which two are half. So up to nine nodes all ask each other. Beyond that the promise is about a node's partners, since a thousand nodes cannot all link.
- **Not a majority.** Half suffices while most clocks are right, and three nodes of six must go on firing without the control group.
- **Test.** `InstantsTest.twoFastClocksOfFiveBringNoInstantForwardThoughTheyStartFirst`.
