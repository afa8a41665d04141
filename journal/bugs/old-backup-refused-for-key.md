# A backup of 0.2.0 was refused if a key cut a surrogate pair

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** A bag was keyed by a name's first `char`, and one name began with an emoji. The restore said that the program did
not accept the tuple.

**Cause.** The fix of [known-L3](known-L3.md) refused such keys in every program. A backup of format 1 has no places, so they are
computed. For the same reason a program deployed on 0.3.0 could no longer reach such rows.

**Fix.** A jar of an earlier edition computes its keys as it did, with `?` for the half.

**Cost.** In such a program those keys still collide, until it is deployed again. A Java client that brings its own copy of the
program is refused such a key.

**Test.** `AlikeEverywhereTest.aKeyThatCutsASurrogatePairStaysWhereAnEarlierReleasePutIt`.
