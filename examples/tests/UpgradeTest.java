import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeTest {
  record Fed(long number) {}

  record Passed(long number) {}

  record Tally(long id, long count) {}

  record Stamped(long number, int edition) {}

  /** Two hops and a remote row, so that an upgrade finds channels and reservations in use. */
  static class First implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var passed = rules.bag(Passed.class, ids, p -> p.number() * 31);
      var stamped = rules.bag(Stamped.class, ids, Stamped::number);
      var tallies = rules.table(Tally.class, ids, Tally::id);
      rules
          .rule("pass", rules.bag(Fed.class, ids, Fed::number))
          .fire((fed, out) -> out.emit(passed, new Passed(fed.number())));
      rules
          .rule("stamp", passed)
          .with(tallies.slot(p -> p.number() % 8))
          .fire((p, tally, out) -> {
            tally.set(new Tally(p.number() % 8, tally.exists() ? tally.get().count() + 1 : 1));
            out.emit(stamped, new Stamped(p.number(), edition()));
          });
    }

    int edition() {
      return 1;
    }
  }

  static final class Second extends First {
    @Override
    int edition() {
      return 2;
    }
  }

  record Note(long id) {}

  record Filed(long id, String text) {}

  private static final String NOTES =
      """
      import blackboard.api.*;
      public class Notes implements Program {
        record Note(long id FIELDS) {}
        record Filed(long id, String text) {}
        public void define(Rules p) {
          var notes = p.bag(Note.class, p.hashed(Long.class), Note::id);
          var filed = p.bag(Filed.class, p.hashed(Long.class), Filed::id);
          RULE
        }
      }
      """;
  private static final String FILE =
      "p.rule(\"file\", notes).fire((n, out) -> out.emit(filed, new Filed(n.id(), \"<\" + n.tag() + \">\")));";

  private final Cluster cluster = Cluster.shared();
  @TempDir Path folder;

  @Test
  void fiftyRedeploysUnderANumberedFeedGiveOneOutputEach() {
    cluster.client.deploy("feed", First.class, Deployment.withPartitions(4));
    Space space = cluster.client.space("feed");
    var stop = new AtomicBoolean();
    var feed =
        CompletableFuture.supplyAsync(
            () -> {
              long next = 0;
              for (; !stop.get(); next += 10) {
                space.write(LongStream.range(next, next + 10).mapToObj(Fed::new).toList());
              }
              return next;
            },
            job -> Thread.ofPlatform().daemon().start(job));
    try {
      for (int i = 1; i <= 50; i++) {
        cluster.client.deploy("feed", i % 2 == 1 ? Second.class : First.class, Deployment.DEFAULT);
      }
    } finally {
      stop.set(true);
    }
    long fed = feed.join();
    Cluster.finish(space);
    List<Stamped> outputs = space.readAll(Match.of(Stamped.class));
    assertThat(outputs.stream().mapToLong(Stamped::number).sorted().toArray())
        .isEqualTo(LongStream.range(0, fed).toArray());
    assertThat(outputs.stream().map(Stamped::edition).distinct()).containsExactlyInAnyOrder(1, 2);
    assertThat(space.scan(Match.of(Tally.class)).mapToLong(Tally::count).sum()).isEqualTo(fed);
  }

  static final class InRuns extends First {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  @Test
  void aRunDoesNotEndWithoutTheTasksOfAPausedRule() {
    cluster.client.deploy("held", InRuns.class, Deployment.withPartitions(4));
    Space space = cluster.client.space("held");
    cluster.ok("pause", "--space", "held", "stamp");
    while (space.stats().stream().anyMatch(partition -> partition.revision() < 2)) {
      Cluster.finish(space);
    }
    space.write(new Fed(1));
    assertThat(space.await(Duration.ofSeconds(2)).finished()).isFalse();

    cluster.ok("resume", "--space", "held", "stamp");
    assertThat(space.readAll(Match.of(Stamped.class))).containsExactly(new Stamped(1, 1));
  }

  @Test
  void aDeployOrARollbackNamesTheTypesThatItHides() {
    cluster.client.deploy("mistaken", First.class, Deployment.withPartitions(2));
    String bank = Cluster.HOME.resolve("examples/Bank.java").toString();
    assertThat(cluster.run("deploy", "--space", "mistaken", bank).err())
        .contains("leaves out Passed, Stamped, Tally, Fed.");
    cluster.ok("write", "--space", "mistaken", "Account", "{\"id\":1,\"balance\":5}");
    assertThat(cluster.run("rollback", "--space", "mistaken").err()).contains("would hide");
    assertThat(cluster.run("rollback", "--space", "mistaken", "--hide-tuples").err())
        .contains("leaves out Account, ")
        .doesNotContain("Stamped");
    cluster.ok("drop", "--space", "mistaken");
  }

  private Command.Result deploy(String fields, String rule) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("Notes.java"), NOTES.replace("FIELDS", fields).replace("RULE", rule));
    return cluster.run("deploy", "--space", "notes", file.toString());
  }

  @Test
  void newRulesSeeOldTuplesAndCanBePausedAndRolledBack() throws IOException {
    deploy("", "").ok();
    Space space = cluster.client.space("notes");
    space.write(new Note(1));
    deploy(", String tag", FILE).ok();
    Cluster.finish(space);
    assertThat(space.readAll(Match.of(Filed.class))).containsExactly(new Filed(1, "<>"));

    assertThat(deploy(", long tag", FILE))
        .returns(1, Command.Result::exit)
        .extracting(Command.Result::err)
        .asString()
        .contains("Notes.java:6", "is stored as `String tag`");
    assertThat(
            deploy(", String tag", "p.rule(\"r\", notes).fire((n, out) -> Math.random());").err())
        .contains("Notes.java:8: rule \"r\": Math.random is random");

    cluster.ok("pause", "--space", "notes", "file");
    space.write(new Note(2));
    assertThat(space.await(Duration.ofSeconds(1)).finished()).isFalse();
    assertThat(space.count(Match.of(Filed.class))).isEqualTo(1);
    assertThat(cluster.ok("spaces")).contains("bag Note(long id, String tag)", "paused: file");
    cluster.ok("resume", "--space", "notes", "file");
    Cluster.finish(space);
    assertThat(space.count(Match.of(Filed.class))).isEqualTo(2);

    cluster.ok("rollback", "--space", "notes");
    space.write(new Note(3));
    Cluster.finish(space);
    assertThat(space.readAll(Match.of(Note.class))).containsExactly(new Note(3));

    cluster.ok("drop", "--space", "notes");
    assertThat(cluster.ok("spaces", "--json")).startsWith("{\"spaces\":[").doesNotContain("notes");
  }
}
