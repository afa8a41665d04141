package architecture;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import com.sun.management.ThreadMXBean;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.top.Recording;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Records are encoded by the order of their fields and cases, so an innocent edit can change what
 * is stored or sent. This holds every type that the product encodes to the list that 0.4.0 made.
 */
class FormatsTest {
  private static final Path LEVEL_4 =
      Path.of("src/test/resources/formats/files1-partitions4-backups3-connections3-peers4.txt");

  private final Map<String, String> shapes = new TreeMap<>();

  @Test
  void theListOfLevel4IsNeverEdited() throws IOException {
    assertThat(LEVEL_4)
        .hasDigest("SHA-256", "4934358fd4dc6ce4c75306248febdb1f647b3b68c1fc552612cadd24a9909ad5");
  }

  @ParameterizedTest
  @CsvSource({
    "core.log.Frames, VERSION, 1",
    "net.FrameDecoder, VERSION, 3",
    "core.mesh.Handshake, VERSION, 4",
    "client.backup.BackupFile, FORMAT_OF_LEVEL_4, 3"
  })
  void level4KeepsItsVersions(String owner, String name, int version)
      throws ReflectiveOperationException {
    Field field = Class.forName("blackboard." + owner).getDeclaredField(name);
    field.setAccessible(true);
    assertThat(field.getInt(null)).isEqualTo(version);
  }

  @Test
  void level4KeepsItsShapesAndAllElseIsMarkedAsLater() throws IOException {
    assertThat(new ReleasedShapes(Files.readAllLines(LEVEL_4)).differencesFrom(encodedTypes()))
        .as(
            "Never edit a released record. Add a case, marked @Since(5); see docs/internals/formats.md")
        .isEmpty();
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

  /** A line for each encoded type. */
  static Collection<String> presentShapes() {
    var lister = new FormatsTest();
    encodedTypes().forEach(lister::describe);
    return lister.shapes.values();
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
  private static Set<Class<?>> encodedTypes() {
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

  /** Gives a type's name, and notes its shape and those of its parts. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::describe)
          .collect(joining(", ", describe(generic.getRawType()) + "<", ">"));
    }
    var plain = (Class<?>) type;
    if (plain.isArray()) {
      return describe(plain.getComponentType()) + "[]";
    } else if (plain.getPackageName().startsWith("java.")) {
      return plain.getSimpleName();
    }
    String name = plain.getCanonicalName().replaceFirst("^blackboard\\.", "");
    if (shapes.putIfAbsent(name, "") == null) {
      shapes.put(name, name + parts(plain));
    }
    return name;
  }

  private String parts(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(ReleasedShapes.releasedFields(type))
          .map(field -> describe(field.getGenericType()) + " " + field.getName())
          .collect(joining(", ", "(", ")"));
    }
    Stream<String> cases =
        type.isEnum()
            ? Arrays.stream(type.getEnumConstants()).map(Object::toString)
            : Arrays.stream(type.getPermittedSubclasses())
                .sorted(comparing(it -> it.isAnnotationPresent(Since.class)))
                .map(this::describe);
    return cases.collect(joining(" | ", " = ", ""));
  }
}
