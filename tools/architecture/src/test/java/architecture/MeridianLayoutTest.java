package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.program.Layout;
import blackboard.program.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Meridian's layout grows from each release's only by whole types. So its rules can be deployed
 * over that release's, and until then its services can use every type that the space has.
 */
class MeridianLayoutTest {
  /** Each file is named for a program, and holds its encoded layout. */
  static List<Path> releasedLayouts() throws IOException {
    try (Stream<Path> all = Files.walk(Path.of("src/test/resources/formats/meridian"))) {
      return all.filter(Files::isRegularFile).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releasedLayouts")
  void onlyGainsTypes(Path file) throws IOException, ReflectiveOperationException {
    Layout released = Layout.decode(Files.readAllBytes(file));
    Program program = make(Class.forName("meridian.rules." + file.getFileName()));

    Schema now = Schema.of(program, released);

    assertThat(now.layout().types()).startsWith(released.types().toArray(Layout.Type[]::new));
    assertThat(released.types()).allMatch(type -> now.type(type.id()) != null);
    assertThat(now.layout().table(64)).isEqualTo(released.table(64));
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException, ReflectiveOperationException {
    Path folder = Files.createDirectory(Path.of(System.getProperty("fixture.folder"), "layouts"));
    for (var type : ArchitectureTest.PRODUCT.getPackage("meridian.rules").getClasses()) {
      if (type.isAssignableTo(Program.class)) {
        Layout layout = Schema.of(make(type.reflect()), null).layout();
        Files.write(folder.resolve(type.getSimpleName()), layout.encode());
      }
    }
  }

  private static Program make(Class<?> type) throws ReflectiveOperationException {
    return type.asSubclass(Program.class).getConstructor().newInstance();
  }
}
