package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.program.Layout;
import blackboard.program.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.index.MeridianSpace;
import meridian.index.ProgramMaker;
import meridian.index.build.CellTree;
import meridian.index.load.Architect;
import meridian.rules.Blueprint;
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
  void onlyGainsTypes(Path file) throws IOException {
    Layout released = Layout.decode(Files.readAllBytes(file));
    Program program = ProgramMaker.of(MeridianSpace.blueprint(released));

    Schema now = Schema.of(program, released);

    assertThat(now.layout().types()).startsWith(released.types().toArray(Layout.Type[]::new));
    assertThat(released.types()).allMatch(type -> now.type(type.id()) != null);
    assertThat(now.layout().table(64)).isEqualTo(released.table(64));
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException {
    Path folder = Files.createDirectory(Path.of(System.getProperty("fixture.folder"), "layouts"));
    Map<String, Blueprint> blueprints =
        Map.of(
            "WithoutTiers",
            Blueprint.WITHOUT_TIERS,
            "InPlaceWithDoors",
            Blueprint.IN_PLACE_WITH_DOORS,
            "ThreeDoors",
            new Architect(5_000_000, CellTree.Sizes.USUAL).blueprint(64),
            "Tall",
            new Architect(700_000_000, CellTree.Sizes.USUAL).blueprint(256));
    for (var named : blueprints.entrySet()) {
      Layout layout = Schema.of(ProgramMaker.of(named.getValue()), null).layout();
      Files.write(folder.resolve(named.getKey()), layout.encode());
    }
  }
}
