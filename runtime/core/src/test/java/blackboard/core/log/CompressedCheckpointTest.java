package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompressedCheckpointTest {
  private static final Group GROUP = new Group(1, 0);

  private final Rig rig = new Rig(1);
  private final byte[] piece = new byte[20_000];

  @BeforeEach
  void writeCheckpoint() {
    for (int i = 0; i < piece.length; i++) {
      piece[i] = (byte) rig.random.nextInt(16);
    }
    GroupLog log = rig.storage.group(GROUP);
    log.append(new Entry(1, 0, new byte[1]));
    log.writeCheckpoint(1, 1, new byte[0], Rig.image(true, new byte[0], piece), _ -> {});
    for (int i = 0; i < 5; i++) {
      rig.settle();
    }
  }

  @Test
  void itIsSmallerOnDiskAndPlannedForAtItsPlainSize() {
    long plainBytes = rig.storage.group(GROUP).checkpointBytes();
    assertThat(plainBytes).isBetween(20_000L, 20_100L);
    assertThat(file().length).isLessThan(11_000);
    assertThat(rig.restart().group(GROUP).checkpointBytes()).isEqualTo(plainBytes);
  }

  @Test
  void itKeepsItsVersionWhenAStartWritesItAgain() {
    rig.disk.open("unfinished-start").close();
    try (CheckpointReader pieces = rig.restart().group(GROUP).readCheckpoint()) {
      assertThat(pieces).toIterable().containsExactly(new byte[0], piece);
    }
    assertThat(ByteBuffer.wrap(file()).getInt(4)).isEqualTo(Frames.COMPRESSED_VERSION);
  }

  /** It takes a record that it cannot decode for damage, and deletes what that has named. */
  @Test
  void anEarlierReleaseCanDecodeEveryRecordOfTheLog() {
    assertNothingIsLater(LogRecord.class);
  }

  private static void assertNothingIsLater(Type type) {
    if (type instanceof ParameterizedType generic) {
      Arrays.stream(generic.getActualTypeArguments()).forEach(it -> assertNothingIsLater(it));
    } else if (type instanceof Class<?> plain) {
      assertThat(plain.getAnnotation(Since.class)).as("%s", plain).isNull();
      if (plain.isSealed()) {
        Arrays.stream(plain.getPermittedSubclasses()).forEach(it -> assertNothingIsLater(it));
      } else if (plain.isRecord()) {
        for (RecordComponent field : plain.getRecordComponents()) {
          assertThat(field.getAnnotation(Since.class)).as("%s of %s", field, plain).isNull();
          assertNothingIsLater(field.getGenericType());
        }
      }
    }
  }

  private byte[] file() {
    long id = rig.storage.group(GROUP).checkpoint().orElseThrow().id();
    return rig.disk.copy().get(CheckpointReader.name(GROUP, id));
  }
}
