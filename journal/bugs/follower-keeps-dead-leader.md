# A new follower kept a dead leader for seconds

- **Found by** the simulator, in seed 500009542 of 0.5.0. A model [traced it](../six-failed-seeds.md).
- **How it showed.** A machine lost power 0.1 s after it first shared a group with another. That one still followed it 5 s later, so the group elected nobody.
- **Cause.** A node waits five times as long as its peer last promised. The last promise was that of an idle link, of up to 2.5 s.
- **Fix.** If a group or call needs the peer, its promise counts once, and the four further beats count 200 ms each, or a usual beat if that is longer. The longest wait falls from 5 s to 1.8 s, and among hundreds of small nodes from 12.5 s to 4.5 s.
- **Considered.** Further beats of 50 ms. A peer does not know that a call needs it, and keeps its slow beat. One lost packet, which TCP repeats after 200 ms, would then fail the link.
- **Cost.** A call gives up sooner on a peer that only pauses, and is sent again.
- **Test.** `IdleBeatsTest.aPeerThatDiesAsAGroupComesToNeedIt…`, for each kind of rhythm. Three of its four cases fail without the fix. It was not shown on real processes.
