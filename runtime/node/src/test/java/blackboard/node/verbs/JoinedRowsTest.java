package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that a write gives, and those that it leaves out, must pass the constructor. */
class JoinedRowsTest {
  @AutoClose private static final Embedded embedded = Embedded.start();

  public static class Old implements Program {
    record Limit(long id) {}

    record Latest(long id) {}

    record Tick(long id) {}

    record Raise(long id) {}

    record Lower(long id) {}

    record Address(String town) {}

    record User(long id, Old.Address address) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Old.Limit.class, ids, Old.Limit::id);
      rules.table(Old.User.class, ids, Old.User::id);
      rules.bag(Old.Latest.class, ids, Old.Latest::id).merge((_, next) -> next);
    }
  }

  public static class Grown implements Program {
    record Limit(long id, long low, long high, long used) {
      Limit {
        if (low > high || used > high) throw new IllegalArgumentException("high is too low");
      }
    }

    record Latest(long id, long low, long high) {
      Latest {
        if (low > high) throw new IllegalArgumentException("high is too low");
      }
    }

    record Address(String town, long floor) {}

    record User(long id, Grown.Address address) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var limits = rules.table(Grown.Limit.class, ids, Grown.Limit::id);
      var users = rules.table(Grown.User.class, ids, Grown.User::id);
      var raises = rules.bag(Old.Raise.class, ids, Old.Raise::id);
      var lowerings = rules.bag(Old.Lower.class, ids, Old.Lower::id);
      rules.bag(Grown.Latest.class, ids, Grown.Latest::id).merge((_, next) -> next);
      rules.rule("tick", rules.bag(Old.Tick.class, ids, Old.Tick::id)).fire((_, _) -> {});
      if (!changesRows()) return;
      rules
          .rule("raise", raises)
          .with(limits.slot())
          .with(users.slot())
          .fire((it, limit, user, _) -> {
            limit.set(new Grown.Limit(it.id(), 10, 20, 0));
            user.set(new Grown.User(it.id(), new Grown.Address("Ely", 3)));
          });
      rules
          .rule("lower", lowerings)
          .with(limits.slot())
          .fire((it, limit, _) -> limit.set(new Grown.Limit(it.id(), 2, 20, 1)));
    }

    boolean changesRows() {
      return true;
    }
  }

  public static class OldInRuns extends Old {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  public static class GrownInRuns extends Grown {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  /** No rule changes its rows, so every write is confirmed at once. */
  public static class IdleInRuns extends GrownInRuns {
    @Override
    boolean changesRows() {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatWouldMakeARowUnreadableIsRefused(boolean inRuns) {
    Space space = grown(inRuns);
    space.write(new Grown.Limit(1, 10, 20, 12));
    finish(space);
    for (String json :
        new String[] {
          "[{'id': 1, 'high': 5, 'used': 0}]",
          "[{'id': 1, 'low': 0, 'high': 11}]",
          "[{'id': 2, 'low': 3, 'high': 4, 'used': 0}, {'id': 2, 'high': 2}]"
        }) {
      assertThatThrownBy(() -> write(space, "Limit", json))
          .hasMessageContainingAll("give those fields too", "high is too low");
    }
    write(space, "Limit", "[{'id': 1, 'high': 15}]");
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Limit.class)))
        .containsExactly(new Grown.Limit(1, 10, 15, 12));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void theWritesThatWaitForARunCount(int others) {
    Space space = grown(true);
    embedded.deploy(space.spec().name(), new IdleInRuns(), Deployment.DEFAULT);
    space.write(new Grown.Limit(1, 10, 20, 0), new Grown.Limit(2, 10, 20, 0));
    finish(space);
    String name = space.spec().name();
    embedded.client().pauseRule(name, "tick", true);
    space.write(new Old.Tick(1));
    assertThat(space.await(Duration.ofMillis(300)).finished()).isFalse();

    space.write(new Grown.Limit(3, 10, 20, 0));
    assertThatThrownBy(() -> write(space, "Limit", "[{'id': 3, 'high': 5}]"))
        .hasMessageContaining("high is too low");
    space.remove(Match.of(Grown.Limit.class).at(3L));
    space.write(Collections.nCopies(others, new Grown.Limit(1, 10, 20, 0)));
    space.write(new Grown.Limit(1, 1, 20, 0));
    space.remove(Match.of(Grown.Limit.class).at(2L));
    write(space, "Limit", "[{'id': 1, 'high': 5}, {'id': 2, 'high': 5}]");
    embedded.client().pauseRule(name, "tick", false);
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Limit.class)))
        .containsExactlyInAnyOrder(new Grown.Limit(1, 1, 5, 0), new Grown.Limit(2, 0, 5, 0));
  }

  /** Confirms a write while a run is held up, and then deploys a rule that changes its rows. */
  private static void writeBehindARule(Space space, int rows, Runnable write) {
    String name = space.spec().name();
    embedded.deploy(name, new IdleInRuns(), Deployment.DEFAULT);
    space.write(LongStream.rangeClosed(1, rows).mapToObj(Old.Raise::new).toList());
    embedded.client().pauseRule(name, "tick", true);
    space.write(new Old.Tick(1));
    assertThat(space.await(Duration.ofMillis(300)).finished()).isFalse();
    write.run();
    embedded.deploy(name, new GrownInRuns(), Deployment.DEFAULT);
    embedded.client().pauseRule(name, "tick", false);
    finish(space);
  }

  @Test
  void aConfirmedWriteThatARuleHasMadeUnsoundIsParked(@TempDir Path folder) throws IOException {
    Space space = grown(true);
    writeBehindARule(
        space, 2, () -> write(space, "Limit", "[{'id': 1, 'high': 5}, {'id': 2, 'high': 15}]"));
    assertThat(space.readAll(Match.of(Grown.Limit.class)))
        .containsExactlyInAnyOrder(new Grown.Limit(1, 10, 20, 0), new Grown.Limit(2, 10, 15, 0));
    var parked = space.parked(9).tasks().getFirst();
    assertThat(parked.trigger()).isEqualTo(new Grown.Limit(1, 0, 5, 0));
    assertThat(parked.error()).contains("high is too low");

    assertThat(space.retry(parked.id())).isTrue();
    finish(space);
    assertThat(space.parked(9).tasks()).containsExactly(parked);

    Backup.save(embedded.client(), space.spec().name(), folder.resolve("backup"));
    Restore.from(
        folder.resolve("backup"), embedded.client(), Optional.of("copy"), OptionalInt.of(3));
    Space copy = embedded.client().space("copy");
    copy.write(new Old.Lower(1));
    finish(copy);
    assertThat(copy.retryAll()).isOne();
    assertThat(copy.read(Match.of(Grown.Limit.class).at(1L))).contains(new Grown.Limit(1, 2, 5, 1));
    assertThat(copy.parked(9).total()).isZero();

    assertThat(space.discard(parked.id())).isTrue();
    assertThat(space.await(Duration.ofMinutes(1)).parked()).isZero();
    assertThat(space.read(Match.of(Grown.Limit.class).at(1L)))
        .contains(new Grown.Limit(1, 10, 20, 0));
  }

  @Test
  void aRetryUndoesNoLaterWriteOrRemoval(@TempDir Path folder) throws IOException {
    Space space = grown(true);
    writeBehindARule(
        space,
        3,
        () ->
            write(
                space,
                "Limit",
                "[{'id': 1, 'high': 5}, {'id': 2, 'high': 5}, {'id': 3, 'high': 5}, {'id': 3, 'high': 6}]"));
    space.write(new Grown.Limit(1, 2, 30, 0), new Old.Lower(3));
    space.remove(Match.of(Grown.Limit.class).at(2L));
    finish(space);
    Backup.save(embedded.client(), space.spec().name(), folder.resolve("backup"));
    Restore.from(
        folder.resolve("backup"), embedded.client(), Optional.of("later"), OptionalInt.of(3));

    for (Space it : List.of(space, embedded.client().space("later"))) {
      it.retryAll();
      assertThat(it.readAll(Match.of(Grown.Limit.class)))
          .containsExactlyInAnyOrder(new Grown.Limit(1, 2, 30, 0), new Grown.Limit(3, 2, 6, 1));
      assertThat(it.parked(9).tasks())
          .hasSize(2)
          .allMatch(task -> task.error().contains("written or removed since"));
    }
  }

  @Test
  void moreParkedWritesThanOneCallSettlesAreAllSettled() {
    Space space = grown(true);
    int rows = 4500 * space.spec().partitions();
    String json =
        LongStream.rangeClosed(1, rows)
            .mapToObj("{'id': %d, 'high': 5}"::formatted)
            .collect(Collectors.joining(",", "[", "]"));
    writeBehindARule(space, rows, () -> write(space, "Limit", json));
    assertThat(space.retryAll()).isEqualTo(rows);
    assertThat(space.discardAll()).isEqualTo(rows);
    assertThat(space.parked(1).total()).isZero();
  }

  @Test
  void anOlderWriterStripsNoNestedRecordInRuns() {
    Space space = grown(true);
    writeBehindARule(
        space,
        2,
        () ->
            write(
                space,
                "User",
                "[{'id': 1, 'address': {'town': 'Rye'}}, {'id': 2, 'address': {'town': 'Ely'}}]"));
    assertThat(space.readAll(Match.of(Grown.User.class)))
        .map(Grown.User::address)
        .containsExactly(new Grown.Address("Ely", 3), new Grown.Address("Ely", 3));
    assertThat(space.parked(9).tasks())
        .singleElement()
        .satisfies(it -> assertThat(it.error()).contains("would lose the data"));
    assertThatThrownBy(() -> write(space, "User", "[{'id': 2, 'address': {'town': 'Rye'}}]"))
        .hasMessageContaining("would lose the data");
  }

  @Test
  void anArrivalThatWouldMakeAMergedTupleUnreadableIsParked() {
    Space space = grown(false);
    space.write(new Grown.Latest(1, 10, 20));
    write(space, "Latest", "[{'id': 1, 'high': 5}]");
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Latest.class))).contains(new Grown.Latest(1, 10, 20));
    assertThat(space.parked(1).total()).isOne();
  }

  private static Space grown(boolean inRuns) {
    String name = embedded.deploy(inRuns ? new OldInRuns() : new Old()).spec().name();
    return embedded.deploy(name, inRuns ? new GrownInRuns() : new Grown(), Deployment.DEFAULT);
  }

  private static void write(Space space, String type, String json) {
    space.write(new TupleJson(space.async()).tuples(type, json.replace('\'', '"').getBytes(UTF_8)));
  }

  private static void finish(Space space) {
    assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
  }
}
