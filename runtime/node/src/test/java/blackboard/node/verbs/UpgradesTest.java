package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.node.Embedded;
import blackboard.program.ProgramJar;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades of programs that are compiled and loaded as a user's are. */
class UpgradesTest {
  record User(String mail, long points) {}

  @TempDir Path folder;
  private final Embedded node = Embedded.start();
  private final Blackboard cluster = node.client();

  @AfterEach
  void stop() {
    node.close();
  }

  private SpaceInfo deploy(String members, String key) throws IOException {
    return deploy(members, key, "");
  }

  private SpaceInfo deploy(String members, String key, String declarations) throws IOException {
    return cluster.deploy("users", jar(members, key, declarations), Deployment.DEFAULT);
  }

  private byte[] jar(String members, String key, String declarations) throws IOException {
    String source =
        """
        import blackboard.api.*;
        public class Users implements Program {
          record User(String mail, long points) { %s }
          public void define(Rules r) { r.table(User.class, r.hashed(String.class), %s); %s }
        }
        """
            .formatted(members, key, declarations);
    return ProgramJar.read(Files.writeString(folder.resolve("Users.java"), source));
  }

  @Test
  void everydayEditsOfAKeyAreRefusedWhereverTheyAreMade() throws IOException {
    deploy("", "User::mail");
    var odd = new User(" a.b@example.org", 1);
    cluster.space("users").write(odd);

    for (List<String> edit :
        List.of(
            List.of("", "u -> u.mail().strip()"),
            List.of("", "u -> u.mail().split(\"@\")[0]"),
            List.of("", "u -> u.mail().replace(\".\", \"\")"),
            List.of("User { mail = mail.strip(); }", "User::mail"),
            List.of("public String mail() { return mail.strip(); }", "User::mail"))) {
      assertThatThrownBy(() -> deploy(edit.getFirst(), edit.getLast()), "%s", edit)
          .hasMessageContaining("a.b@example.org, points=1] would get another key");
    }
    assertThat(cluster.space("users").readAll(Match.of(User.class))).containsExactly(odd);
    assertThat(deploy("int other() { return 1; }", "User::mail").revision())
        .as("a plain field needs no hold")
        .isEqualTo(2);
  }

  @Test
  void aRollbackThatIsRepeatedUnderItsKeyGoesBackOnce() throws IOException {
    SpaceInfo good = deploy("", "User::mail");
    SpaceInfo bad = deploy("static final int BAD = 1;", "User::mail");
    Optional<String> key = Optional.of("undo");
    SpaceInfo first = cluster.rollback("users", OptionalInt.empty(), key, List.of());

    assertThat(cluster.rollback("users", OptionalInt.empty(), key, List.of()).revision())
        .isEqualTo(first.revision());
    assertThatThrownBy(
            () -> cluster.rollback("users", OptionalInt.of(bad.revision()), key, List.of()))
        .hasMessageContaining("a different request");
    assertThat(cluster.find("users").orElseThrow().program()).isEqualTo(good.program());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRollbacksKeyOutlivesARestore(int addedPartitions) throws IOException {
    deploy("", "User::mail");
    int partitions =
        deploy("static final int BAD = 1;", "User::mail").partitions() + addedPartitions;
    cluster.rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of());
    var backup = new ByteArrayOutputStream();
    Backup.save(cluster.client(), "users", backup).join();
    cluster.drop("users");
    var file = new ByteArrayInputStream(backup.toByteArray());
    Restore.from(cluster.client(), file, Optional.empty(), OptionalInt.of(partitions)).join();
    SpaceInfo mended = deploy("static final int MENDED = 1;", "User::mail");

    assertThat(
            cluster
                .rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of())
                .program())
        .isEqualTo(mended.program());
    assertThat(
            cluster.rollback("users", OptionalInt.empty(), Optional.of("new"), List.of()).program())
        .isNotEqualTo(mended.program());
  }

  @Test
  void aBackupHasTheKeyOfARollbackThatHasNotEnded() throws Exception {
    SpaceInfo good = deploy("", "User::mail");
    deploy("static final int BAD = 1;", "User::mail");
    Space users = cluster.space("users");
    users.write(new User("a", 1));
    // No partition enters a revision while a take is undecided.
    var take =
        users.async().takeFor(Match.of(User.class), 1, Optional.empty(), Duration.ZERO).join();
    take.prolong();
    try (var caller = Executors.newSingleThreadExecutor()) {
      var first =
          caller.submit(
              () -> cluster.rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of()));
      while (!cluster.find("users").orElseThrow().program().equals(good.program())) {
        Thread.sleep(10);
      }
      assertThat(first.cancel(true)).isTrue();
    }
    take.keep(0);
    var backup = new ByteArrayOutputStream();
    Backup.save(cluster.client(), "users", backup).join();
    cluster.drop("users");
    var file = new ByteArrayInputStream(backup.toByteArray());
    Restore.from(cluster.client(), file, Optional.empty(), OptionalInt.empty()).join();
    SpaceInfo mended = deploy("static final int MENDED = 1;", "User::mail");

    assertThat(
            cluster
                .rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of())
                .program())
        .isEqualTo(mended.program());
  }

  @Test
  void aRollbackThatWasOnlyBegunCanBeRepeatedUntilItsSpaceIsRestored() throws IOException {
    SpaceInfo good = deploy("", "User::mail");
    deploy("", "u -> u.mail().strip()");
    cluster.space("users").write(new User(" ann", 1));
    Supplier<SpaceInfo> undo =
        () -> cluster.rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of());
    assertThatThrownBy(undo::get).hasMessageContaining("would get another key");
    var backup = new ByteArrayOutputStream();
    Backup.save(cluster.client(), "users", backup).join();
    cluster.drop("users");
    var file = new ByteArrayInputStream(backup.toByteArray());
    Restore.from(cluster.client(), file, Optional.empty(), OptionalInt.empty()).join();
    deploy("static final int MENDED = 1;", "u -> u.mail().strip()");

    assertThatThrownBy(undo::get).hasMessageContaining("without the program that this rollback");

    cluster.space("users").take(Match.of(User.class));
    deploy("", "User::mail");
    deploy("", "u -> u.mail().strip()");
    cluster.space("users").write(new User(" ann", 1));
    Supplier<SpaceInfo> again =
        () -> cluster.rollback("users", OptionalInt.empty(), Optional.of("again"), List.of());
    assertThatThrownBy(again::get).hasMessageContaining("would get another key");
    cluster.space("users").take(Match.of(User.class));
    assertThat(again.get().program()).isEqualTo(good.program());
  }

  @Test
  void aRollbacksKeyOutlivesTheRestoreOfAFirstSnapshot() throws IOException {
    deploy("", "User::mail");
    deploy("static final int BAD = 1;", "User::mail");
    cluster.rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of());
    var backup = new ByteArrayOutputStream();
    Backup.save(cluster.client(), "users", backup).join();
    try (Embedded other = Embedded.start()) {
      Blackboard copy = other.client();
      var file = new ByteArrayInputStream(backup.toByteArray());
      Restore.from(copy.client(), file, Optional.empty(), OptionalInt.empty()).join();
      byte[] jar = jar("static final int MENDED = 1;", "User::mail", "");
      SpaceInfo mended = copy.deploy("users", jar, Deployment.DEFAULT);

      assertThat(
              copy.rollback("users", OptionalInt.empty(), Optional.of("undo"), List.of()).program())
          .isEqualTo(mended.program());
    }
  }

  @Test
  void theDataVersionNeverFalls() throws IOException {
    SpaceInfo first = deploy("", "User::mail");
    SpaceInfo raised = deploy("", "User::mail", "r.dataVersion(2);");
    deploy("static final int LATER = 1;", "User::mail", "r.dataVersion(2);");

    assertThatThrownBy(() -> cluster.rollback("users", OptionalInt.of(first.revision())))
        .hasMessageContaining("has data version 2, which a program of version 0 would misread");
    assertThatThrownBy(() -> deploy("", "User::mail", "r.dataVersion(1);"))
        .hasMessageContaining("a program of version 1 would misread");
    assertThat(cluster.rollback("users", OptionalInt.empty()).program())
        .isEqualTo(raised.program());
  }

  @Test
  void aRollbackIsJudgedToo() throws IOException {
    deploy("", "User::mail");
    deploy("", "u -> u.mail().strip()");
    cluster.space("users").write(new User(" ann", 1));
    assertThatThrownBy(() -> cluster.rollback("users", OptionalInt.empty()))
        .hasMessageContaining("would get another key");
  }
}
