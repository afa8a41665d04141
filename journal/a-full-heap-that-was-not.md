# Two ways in which a node wrongly stayed full

A node refuses writes when a collection finds its heap three quarters full. Two tests of that failed now and then on a
loaded machine, and both times the product was wrong.

**A runaway task's memory counted as tuples.** The first whole run of `./test` failed because a write was refused just
after a hoarding task had been parked. The collection had happened while the task ran, and a verdict of "full" stands for
thirty times as long as its collection took. Retrying in the client would have hidden it, and made a real refusal slow. A
first "full" now waits for the running tasks to end, and is thrown away if one of them was stopped for hoarding.

**An idle follower kept the tuples that had been taken.** One run in three of the full-heap test hung, and a loop of the
same steps stuck once in 20. The leader held 24 MB and both followers 45 MB. A replica usually keeps three old versions, and
fewer when its node is full. These had last looked while there was still room, found nothing to drop, and asked never to be
woken. A replica now looks each second for as long as it holds anything that it could give up. The loop then passed 32
times in 32, which alone would be weak evidence; the heap histograms are the stronger. The price is one step a second for
an idle replica.

The simulator does not model the heap, so it could have found neither.
