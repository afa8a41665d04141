package blackboard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.BackupFile;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.MapCache;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RouterTest;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Account;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DamagedTextAndFilesTest {
  private static final SpaceSpec SPEC =
      new SpaceSpec(1, "shop", 4, false, 0, 1, "", new byte[3], List.of());
  private static final Position POSITION = new Position(new Key(5, -6), 7);

  private final SplittableRandom random = new SplittableRandom(1);

  private Partitions partitions() {
    var directory = new MapCache(null, null, List.of("1"), _ -> {});
    directory.learn(RouterTest.map(1, List.of(SPEC)));
    return new Partitions(null, random, null, directory, new Account(0), SPEC, false);
  }

  @Test
  void aLeaseOrWatchFromBeforeTokensNamedTheirClusterStillCounts() {
    for (Tokens.Token old :
        List.of(
            new Tokens.Leasehold(1, new Lease(2, 0, POSITION, 11)),
            new Tokens.WatchCursor(1, 9, 0, 1, List.of(1L)))) {
      String text = Base64.getUrlEncoder().encodeToString(Codec.of(Tokens.Token.class).encode(old));
      assertThat(Tokens.read(text, Tokens.Token.class, "a token", partitions())).isEqualTo(old);
    }
  }

  @Test
  void aLeaseKeepsTheTextThatEarlierReleasesGaveItSinceARepeatMustGetTheSame() {
    var lease = new Tokens.Leasehold(1, new Lease(2, 0, POSITION, 11));

    assertThat(Base64.getUrlDecoder().decode(Tokens.write(lease, partitions())))
        .isEqualTo(Codec.of(Tokens.Token.class).encode(lease));
  }

  @Test
  void aMistypedCursorOrLeaseIsRefusedOrNamesAPartitionOfTheSpace() {
    Partitions partitions = partitions();
    List<Tokens.Token> tokens =
        List.of(
            new Tokens.ScanCursor(1, 9, 8, 3, Optional.of(POSITION)),
            new Tokens.WatchCursor(1, 9, 0, 1, List.of(1L, 2L, 3L)),
            new Tokens.Leasehold(1, new Lease(2, 0, POSITION, 11)),
            new Tokens.ParkedTask(1, 3, 0, POSITION));
    String letters = "ABCZabcz0189-_=+ %é";
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      var text = new StringBuilder(Tokens.write(tokens.get(round % tokens.size()), partitions));
      int at = random.nextInt(text.length());
      text.replace(
          at,
          at + random.nextInt(3),
          String.valueOf(letters.charAt(random.nextInt(letters.length())))
              .repeat(random.nextInt(3)));
      try {
        int last =
            switch (Tokens.read(text.toString(), Tokens.Token.class, "a token", partitions)) {
              case Tokens.Goal _ -> 0;
              case Tokens.Searched searched -> searched.cursor().partition();
              case Tokens.ScanCursor cursor -> cursor.partition();
              case Tokens.WatchCursor cursor -> cursor.first() + cursor.from().size() - 1;
              case Tokens.Leasehold held -> held.lease().partition();
              case Tokens.ParkedTask task -> task.partition();
              case Tokens.InDoubt tuple -> tuple.partition();
              case Tokens.Issued _ -> -1;
            };
        assertThat(last).isBetween(0, SPEC.partitions() - 1);
      } catch (Refused _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(10_000);
  }

  @Test
  void everyChangedByteAndEveryCutOfABackupIsNoticed() {
    var bytes = new ByteArrayOutputStream();
    var writer = new BackupFile.Writer(bytes, FormatLevel.NEWEST);
    writer.add(new BackupFile.Head(SPEC, 3, new byte[20], 0, false));
    writer.add(new BackupFile.Replicas(5));
    writer.add(
        new BackupFile.Contents(List.of(new Content.WaitingTuple(0, POSITION, new byte[9]))));
    writer.add(new BackupFile.Contents(List.of(new Content.WaitingRemoval(1, POSITION))));
    writer.add(new BackupFile.End());
    byte[] whole = bytes.toByteArray();
    assertThat(partsOf(whole)).hasSize(5);

    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= (byte) random.nextInt(1, 256);
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        assertThatThrownBy(() -> partsOf(damaged))
            .cause()
            .isInstanceOf(IOException.class)
            .hasMessageStartingWith("shop.backup");
      }
    }
  }

  private static List<BackupFile.Part> partsOf(byte[] backup) {
    var reader = new BackupFile.Reader(new ByteArrayInputStream(backup), "shop.backup");
    List<BackupFile.Part> parts = new ArrayList<>(List.of(reader.head()));
    while (!(parts.getLast() instanceof BackupFile.End)) parts.add(reader.next());
    return parts;
  }
}
