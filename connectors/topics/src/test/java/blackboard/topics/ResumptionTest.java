package blackboard.topics;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.topics.Bookmark.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ResumptionTest {
  private static final String PURPOSE = "orders";

  /** One partition, whose records are all different, and what a group remembers of it. */
  private static final class World {
    final boolean spaceKeepsOffsets;
    final List<Long> log = new ArrayList<>();
    final List<Long> saved = new ArrayList<>();
    final Map<String, Long> savedBelow = new HashMap<>();
    Optional<GroupNote> note = Optional.empty();
    Optional<Bookmark> bookmark = Optional.empty();
    int topicId;
    long nextRecord;

    World(boolean spaceKeepsOffsets) {
      this.spaceKeepsOffsets = spaceKeepsOffsets;
    }

    Witness witnessAt(long offset) {
      return new Witness(offset, null, log.get((int) offset));
    }

    /** Returns false if the reader refuses to start. */
    boolean readAll() {
      var now =
          new Resumption.Log(
              "id" + topicId,
              1,
              0,
              log.size(),
              it -> it.offset() < log.size() && witnessAt(it.offset()).equals(it));
      Optional<Bookmark> decided =
          new Resumption(0, note, bookmark, bookmark)
              .decide(PURPOSE, now, name -> savedBelow.getOrDefault(name, 0L));
      if (decided.isEmpty()) return false;
      bookmark = decided;
      Bookmark at = decided.get();
      if (at.isBroken()) return false;
      long end = log.size();
      saved.addAll(log.subList((int) at.done(), log.size()));
      if (spaceKeepsOffsets) savedBelow.put(at.start().log(), end);
      note = Optional.of(new GroupNote(end, PURPOSE, ""));
      bookmark =
          Optional.of(
              new Bookmark(
                  at.start(), end, end, end == 0 ? null : witnessAt(end - 1), 1, false, false));
      return true;
    }

    void resetTo(long offset) {
      note = Optional.of(new GroupNote(offset, "", ""));
    }
  }

  @Test
  void eachRecordIsSavedOnceOrEveryStartRefuses() {
    int refusals = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var world = new World(seed % 2 == 0);
      boolean isHarmed = false;
      for (int step = 0; step < 60; step++) {
        switch (random.nextInt(10)) {
          case 0 -> {
            world.log.subList(random.nextInt(world.log.size() + 1), world.log.size()).clear();
            isHarmed = true;
          }
          case 1 -> {
            world.log.clear();
            world.topicId++;
            world.note = Optional.empty();
            isHarmed = true;
          }
          case 2 -> world.note = Optional.empty();
          case 3, 4 -> {
            if (!world.readAll()) {
              refusals++;
              assertThat(isHarmed).as("a refusal has a cause, with seed " + seed).isTrue();
              for (int i = 0; i < 20; i++) world.log.add(world.nextRecord++);
              assertThat(world.readAll()).as("a refusal lasts, with seed " + seed).isFalse();
              world.resetTo(world.log.stream().takeWhile(world.saved::contains).count());
              assertThat(world.readAll()).as("a reset ends it, with seed " + seed).isTrue();
            } else if (world.spaceKeepsOffsets) {
              world.resetTo(0);
              assertThat(world.readAll()).isTrue();
            }
            isHarmed = false;
            assertThat(world.saved).as("seed " + seed).doesNotHaveDuplicates();
            assertThat(world.log).as("seed " + seed).isSubsetOf(world.saved);
          }
          default -> world.log.add(world.nextRecord++);
        }
      }
    }
    assertThat(refusals).isGreaterThan(1000);
  }

  private static Bookmark begin(
      int partition, int partitions, Optional<GroupNote> note, Optional<Bookmark> first) {
    var trimmed = new Resumption.Log("id", partitions, 50, 90, _ -> true);
    return new Resumption(partition, note, Optional.empty(), first)
        .decide(PURPOSE, trimmed, _ -> 0)
        .orElseThrow();
  }

  @Test
  void onlyThePartitionsThatAGroupBeganWithStartAtTheirOldestRecord() {
    var first = Optional.of(begin(0, 2, Optional.empty(), Optional.empty()));
    assertThat(first.get().done()).isEqualTo(50);
    assertThat(begin(1, 3, Optional.empty(), first).done()).isEqualTo(50);
    assertThat(begin(2, 3, Optional.empty(), first).done()).isZero();
  }

  @Test
  void aGroupWithoutBookmarksGoesOnAtItsOffsets() {
    var first = begin(0, 2, Optional.of(new GroupNote(70, PURPOSE, "")), Optional.empty());
    assertThat(first.done()).isEqualTo(70);
    assertThat(begin(1, 2, Optional.empty(), Optional.of(first)).done()).isZero();
    assertThat(begin(1, 2, Optional.empty(), Optional.empty()).done()).isZero();
  }

  private static Bookmark begunIn(String topicId, int resets, int partitions) {
    var start = new Bookmark.Start(PURPOSE, topicId, topicId, resets, partitions, 0, 0);
    return new Bookmark(start, 70, 70, null, 0, false, false);
  }

  @Test
  void aResetInARemadeTopicCoversThePartitionsThatAreAddedLater() {
    var log = new Resumption.Log("new", 2, 0, 90, _ -> true);
    Bookmark stale = begunIn("old", 3, 2);
    Function<Bookmark, Optional<Bookmark>> withFirst =
        first ->
            new Resumption(1, Optional.empty(), Optional.of(stale), Optional.of(first))
                .decide(PURPOSE, log, _ -> 0);
    Bookmark added = withFirst.apply(begunIn("new", 1, 1)).orElseThrow();
    assertThat(added.done()).isZero();
    assertThat(Bookmark.BY_PROGRESS.compare(added, stale)).isPositive();
    assertThat(withFirst.apply(begunIn("new", 1, 2)))
        .as("added before the first start")
        .contains(added);
    assertThat(withFirst.apply(begunIn("old", 1, 1))).as("no reset in this topic").isEmpty();
  }

  @Test
  void aRestoredSpaceGetsNoRecordFromBeforeItsGroupBegan() {
    var own = Optional.of(begin(0, 1, Optional.of(new GroupNote(60, "", "")), Optional.empty()));
    var log = new Resumption.Log("id", 1, 50, 90, _ -> true);
    var resumption = new Resumption(0, Optional.of(new GroupNote(80, PURPOSE, "")), own, own);
    assertThat(resumption.decide("copy", log, _ -> 0).orElseThrow().done()).isEqualTo(60);
    assertThat(resumption.decide("copy", log, _ -> 70).orElseThrow().done()).isEqualTo(70);
  }

  @Test
  void aLoweredOffsetWithdrawsOnlyEarlierSkipsAndOutlastsResetsAndRestores() {
    var log = new Resumption.Log("id", 1, 0, 90, _ -> true);
    var own = Optional.of(begunIn("id", 0, 1));
    for (long offset : List.of(80L, 75L, 85L)) {
      var note = Optional.of(new GroupNote(offset, "", ""));
      own = new Resumption(0, note, own, own).decide(PURPOSE, log, _ -> 70);
    }
    own =
        new Resumption(0, Optional.empty(), own, own)
            .decide("copy", log, _ -> 70)
            .map(it ->
                Bookmark.JSON.readValue(Bookmark.JSON.writeValueAsString(it), Bookmark.class));
    var later = new Resumption(0, Optional.empty(), own, own);
    assertThat(later.withdrawnFrom(1)).isEqualTo(75);
    assertThat(later.withdrawnFrom(3)).isEqualTo(Long.MAX_VALUE);
    var reset = new Resumption(0, Optional.of(new GroupNote(72, "", "")), own, own);
    assertThat(reset.withdrawnFrom(3)).isEqualTo(72);
  }

  private static final Resumption.Log LOG = new Resumption.Log("id", 1, 0, 90, _ -> true);

  /** The bookmark once the group's offset was set, and its reader has come to another. */
  private static Bookmark read(Bookmark last, long from, long to) {
    var own = Optional.of(last);
    var note = Optional.of(new GroupNote(from, "", ""));
    var start =
        new Resumption(0, note, own, own).decide(PURPOSE, LOG, _ -> 0).orElseThrow().start();
    return new Bookmark(start, to, to, null, 0, false, false);
  }

  private static Resumption after(Bookmark last) {
    return new Resumption(0, Optional.empty(), Optional.of(last), Optional.of(last));
  }

  @Test
  void aLoweredOffsetBringsBackOnlyWhatTheBackupLacks() {
    Bookmark skipped = read(read(begunIn("id", 0, 1), 0, 10), 20, 30);
    assertThat(after(read(skipped, 5, 40)).withdrawnFrom(2)).isEqualTo(10);
    assertThat(after(read(skipped, 15, 40)).withdrawnFrom(2)).isEqualTo(15);
    assertThat(after(read(skipped, 20, 40)).withdrawnFrom(2)).isEqualTo(Long.MAX_VALUE);
    Bookmark madeUp = read(skipped, 10, 40);
    assertThat(after(read(madeUp, 0, 40)).withdrawnFrom(3)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void theBatchThatWasOpenAtABackupKeepsItsEndAndItsNameThroughRestores() {
    Bookmark last = read(begunIn("id", 0, 1), 0, 50);
    for (int reading : List.of(1, 2)) {
      Bookmark decided = after(last).decide("copy " + reading, LOG, _ -> 20).orElseThrow();
      for (var other : List.of(new Destination.Offer(20, 20), new Destination.Offer(25, 30))) {
        assertThat(after(last).repeating(decided, reading, other)).isEqualTo(decided);
      }
      Bookmark at = after(last).repeating(decided, reading, new Destination.Offer(20, 30));
      last = Bookmark.JSON.readValue(Bookmark.JSON.writeValueAsString(at), Bookmark.class);
      assertThat(last.offeredEnd()).isEqualTo(30);
      assertThat(last.start().namesOf(last.start().resets())).isEqualTo(1);
    }
    Bookmark again = read(last, 20, 20);
    assertThat(again.start().namesOf(4)).isEqualTo(4);
  }

  @Test
  void aResetAfterARestoreNamesWhatTheBackupLacks() {
    var own = Optional.of(begunIn("id", 0, 1));
    var reset = new Resumption(0, Optional.of(new GroupNote(20, "", "")), own, own);
    Bookmark decided = reset.decide("copy", LOG, _ -> 10).orElseThrow();
    assertThat(reset.passedOver(decided, LOG, _ -> 10).orElseThrow()).contains("10 to 19");
  }

  private static Bookmark restored(Bookmark last, String formerLog, long had) {
    return after(Bookmark.JSON.readValue(Bookmark.JSON.writeValueAsString(last), Bookmark.class))
        .decide("copy", LOG, log -> log.equals(formerLog) ? had : 0)
        .orElseThrow();
  }

  @Test
  void aBackupFromAFormerTopicGoesOnOnlyIfItLacksNothing() {
    Bookmark last = read(begunIn("old", 0, 1), 0, 5);
    assertThat(restored(last, "old", 10).isBroken()).isTrue();
    assertThat(restored(last, "old", 70).isBroken()).isFalse();
    assertThat(restored(last, "id", 3).isBroken()).isFalse();
  }

  @Test
  void aBackupFromBeforeALostEndResumesAtItsOwnEndOrAtTheNewRecords() {
    Bookmark last = read(begunIn("id", 0, 1).brokenAt(new Witness(69, 0, null)), 20, 40);
    assertThat(restored(last, "id", 10).done()).isEqualTo(10);
    assertThat(restored(last, "id", 30).done()).isEqualTo(20);
  }

  @Test
  void aStoredBookmarkStillReads() {
    String stored =
        """
        {"start":{"purpose":"p","topicId":"t","log":"t/1","resets":1,"partitions":2,"end":3},
         "done":4,"offeredEnd":6,"witness":{"offset":5,"epoch":7,"hash":null},
         "settledPartitions":8,"isBroken":true}
        """;
    var start = new Bookmark.Start("p", "t", "t/1", 1, 2, 3, 0);
    var bookmark = new Bookmark(start, 4, 6, new Witness(5, 7, null), 8, true, false);
    var json = Bookmark.JSON;
    assertThat(json.readValue(stored, Bookmark.class)).isEqualTo(bookmark);
    assertThat(json.readTree(json.writeValueAsString(bookmark)))
        .isEqualTo(
            json.readTree(
                stored
                    .replace("3}", "3,\"origin\":0}")
                    .replace("true}", "true,\"hasUncounted\":false}")));
  }
}
