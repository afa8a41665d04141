package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import com.sun.management.ThreadMXBean;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.top.Recording;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Records are encoded by the order of their fields and cases, so an innocent edit can change what
 * is stored or sent. This holds every type that the product encodes to the lists that releases
 * made.
 */
class FormatsTest {
  private static final Path FOLDER = Path.of("src/test/resources/formats");

  private static final Map<Integer, String> LISTS_BY_LEVEL =
      Map.of(
          4,
          "files1-partitions4-backups3-connections3-peers4.txt",
          5,
          "files1-partitions5-backups4-connections3-peers4.txt",
          6,
          "files1-partitions6-backups5-connections3-peers4.txt",
          7,
          "level7.txt",
          8,
          "level8.txt");

  @ParameterizedTest
  @CsvSource({
    "4, 4934358fd4dc6ce4c75306248febdb1f647b3b68c1fc552612cadd24a9909ad5",
    "5, 00a7b09ebba7d994624a3181c5d164aa5998b3ee1f6df8e557134135a7b1e217",
    "6, 4ec8bcc763d7f48f968060eb8f4050b650709c93726c8315a5ee60466130515a",
    "7, 5bc56f4819d56c65832e5c98147ed3300c10defe58f60abe6a046971f0ae2c0d"
  })
  void aReleasedListIsNeverEdited(int level, String digest) {
    assertThat(FOLDER.resolve(LISTS_BY_LEVEL.get(level))).hasDigest("SHA-256", digest);
  }

  @ParameterizedTest
  @CsvSource({
    "core.log.Frames, VERSION, 1",
    "net.FrameDecoder, VERSION, 3",
    "core.mesh.Handshake, VERSION, 4",
    "client.backup.BackupFile, FORMAT_BELOW_LEVEL, 1"
  })
  void releasedLevelsKeepTheirVersions(String owner, String name, int version)
      throws ReflectiveOperationException {
    Field field = Class.forName("blackboard." + owner).getDeclaredField(name);
    field.setAccessible(true);
    assertThat(field.getInt(null)).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7})
  void aReleasedLevelKeepsItsShapesAndAllElseIsMarkedAsLater(int level) throws IOException {
    var released =
        new ReleasedShapes(level, Files.readAllLines(FOLDER.resolve(LISTS_BY_LEVEL.get(level))));
    assertThat(released.differencesFrom(encodedTypes()))
        .as(
            "Never change a released field. Add a field or a case, marked @Since(8); see docs/internals/formats.md")
        .isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException {
    String name = LISTS_BY_LEVEL.get(FormatLevel.NEWEST.number());
    Files.write(Path.of(System.getProperty("fixture.folder"), name), ShapeList.forRelease());
  }

  @Test
  void anyBytesAreReadOrRefusedInLittleMemoryByEveryCodec() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (Class<?> type : encodedTypes()) {
      Codec<Object> codec = Codec.ofType(type);
      var random = new SplittableRandom(1);
      int read = 0;
      for (int round = 0; round < 20_000; round++) {
        byte[] bytes = mostlySmallBytes(random);
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
          byte[] again = codec.encode(codec.read(new Input(bytes)));
          assertThat(codec.encode(codec.decode(again))).isEqualTo(again);
          read++;
        } catch (MalformedException _) {
          // The one failure that every reader expects.
        }
        // This leaves room to compile the codec of a case that is met for the first time.
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
      }
      assertThat(read).as("inputs that made a " + type).isPositive();
    }
  }

  /** Small numbers are valid cases and lengths, so these reach the innermost fields. */
  private static byte[] mostlySmallBytes(SplittableRandom random) {
    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(10))];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(20) == 0 ? random.nextInt() : random.nextInt(2));
    }
    bytes[0] = (byte) random.nextInt(32);
    if (random.nextInt(4) == 0) {
      int at = random.nextInt(bytes.length);
      Arrays.fill(bytes, at, Math.min(bytes.length, at + random.nextInt(1, 10)), (byte) 0xFE);
    }
    return bytes;
  }

  /** The classes that the product names in a call of {@link Codec#of}. */
  static Set<Class<?>> encodedTypes() {
    Set<Class<?>> types = new LinkedHashSet<>();
    for (JavaMethodCall call :
        ArchitectureTest.PRODUCT.get(Codec.class).getMethod("of", Class.class).getCallsOfSelf()) {
      for (ReferencedClassObject literal : call.getOrigin().getReferencedClassObjects()) {
        if (literal.getSourceCodeLocation().getLineNumber() == call.getLineNumber()) {
          types.add(literal.getValue().reflect());
        }
      }
    }
    // No cluster sees this file of a benchmark, and MeridianLayoutTest guards the tuples in it.
    types.remove(Recording.class);
    return types;
  }
}
