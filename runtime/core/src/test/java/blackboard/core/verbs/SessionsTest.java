package blackboard.core.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Reply;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest {
  private record Given(RequestId id, byte[] reply, long millis) {}

  private final Context context =
      new Context(new Store(), 0, new PartitionTable(PartitionTable.ONE_TIER, 1), false);
  private Sessions sessions = new Sessions(context);

  @Test
  void aKeysHomeTakesItsAnchorsWordOnTheSameCallButNotOnAnother() {
    var id = new RequestId(new Key(1, 1), 1, 0, 0);
    byte[] followed = new FirstUse(new Key(2, 2), 3, 5).encode();
    for (byte[] use :
        List.of(
            new FirstUse(new Key(2, 2), 3, 4).encode(),
            followed,
            new FirstUse(new Key(9, 9), 3, 4).encode())) {
      sessions.learn(new Letter.KeyUsed(id.session(), id.sequence(), use));
    }

    assertThat(replyTo(id)).isEqualTo(Outgoing.REPLIES.encode(new Reply.Remembered(followed)));
  }

  @Test
  void keyedRepliesLastTheirTimeThroughSweepsAndNewLeadersAndThenGo() {
    var random = new SplittableRandom(1);
    List<Given> given = new ArrayList<>();
    for (int i = 0; i < 60_000; i++) {
      context.clockMillis += random.nextInt(100);
      // Few enough sessions that many have several requests.
      var id = new RequestId(new Key(random.nextInt(100), random.nextInt(100)), i, 0, 0);
      byte[] reply = new byte[random.nextInt(200)];
      random.nextBytes(reply);
      assertThat(replyTo(id)).isNull();
      sessions.record(id, reply);
      given.add(new Given(id, reply, context.clockMillis));
      sessions.sweep();
      if (random.nextInt(15_000) == 0) {
        sessions = new Sessions(context);
      }
      Given earlier = given.get(random.nextInt(Math.max(0, i - 20_000), i + 1));
      long ageMillis = context.clockMillis - earlier.millis();
      if (ageMillis <= Timings.IDEMPOTENCY_MILLIS) {
        assertThat(replyTo(earlier.id())).isEqualTo(earlier.reply());
      } else if (ageMillis > Timings.IDEMPOTENCY_MILLIS * 3 / 2) {
        assertThat(replyTo(earlier.id())).isNull();
      }
    }
    for (int i = 0; i < 10_000; i++) {
      context.clockMillis += 100;
      sessions.sweep();
    }
    assertThat(context.store.isEmpty(Trees.SESSIONS)).isTrue();

    Given first = given.getFirst();
    sessions.record(first.id(), first.reply());
    assertThat(replyTo(first.id())).isEqualTo(first.reply());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void aFollowersIndexServesItsTermHoweverFarBehindAndWhateverWasSwept(int rowsAtATime) {
    var random = new SplittableRandom(rowsAtATime);
    var followers = new ReplyIndex();
    List<Given> given = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      context.clockMillis += random.nextInt(1000);
      var id = new RequestId(new Key(random.nextInt(100), 0), i, 0, 0);
      byte[] reply = {0, (byte) i};
      sessions.record(id, reply);
      given.add(new Given(id, reply, context.clockMillis));
      sessions.sweep();
      if (random.nextInt(30) == 0) {
        followers.catchUp(context.store, rowsAtATime);
      }
      if (random.nextInt(3000) == 0) {
        // The log empties, and so numbers its rows afresh.
        while (!context.store.isEmpty(Trees.SESSIONS)) {
          context.clockMillis += 1000;
          sessions.sweep();
        }
      } else if (random.nextInt(1000) == 0) {
        sessions = new Sessions(context, followers);
        followers = new ReplyIndex();
        given.removeIf(it -> context.clockMillis - it.millis() > Timings.IDEMPOTENCY_MILLIS);
        given.forEach(it -> assertThat(replyTo(it.id())).isEqualTo(it.reply()));
      }
    }
  }

  @Test
  void aFollowersIndexNoticesThatItsRowsNumbersWereUsedAgain() {
    var followers = new ReplyIndex();
    sessions.record(new RequestId(new Key(1, 1), 1, 0, 0), new byte[] {0, 1});
    followers.catchUp(context.store, 1);
    while (!context.store.isEmpty(Trees.SESSIONS)) {
      context.clockMillis += 1000;
      sessions.sweep();
    }
    var later = new RequestId(new Key(2, 2), 1, 0, 0);
    new Sessions(context).record(later, new byte[] {0, 2});

    sessions = new Sessions(context, followers);

    assertThat(replyTo(later)).containsExactly(0, 2);
  }

  @Test
  void aKeyedReplyOfFormatOneIsStillFound() {
    context.store.put(Trees.SESSIONS, 5, 6, 1, new byte[] {0, 42});

    assertThat(replyTo(new RequestId(new Key(5, 6), 1, 0, 0))).containsExactly(42);
  }

  @Test
  void aSessionAtTheLogsOwnKeyLeavesTheLogAlone() {
    var keyed = new RequestId(new Key(1, 2), 1, 0, 0);
    var last = new Key(Long.MAX_VALUE, Long.MAX_VALUE);
    sessions.record(keyed, new byte[] {1});
    sessions.record(new RequestId(last, 1, 1, 0), new byte[] {2});
    sessions.record(new RequestId(last, 2, 2, 0), new byte[] {3});
    sessions = new Sessions(context);

    assertThat(replyTo(keyed)).containsExactly(1);
    assertThat(replyTo(new RequestId(last, 2, 2, 0))).containsExactly(3);
  }

  private byte @Nullable [] replyTo(RequestId id) {
    Sessions.Earlier earlier = sessions.earlier(id);

    return earlier instanceof Sessions.Earlier.Replied(byte[] reply) ? reply : null;
  }
}
