package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A look-alike needs the name of the stored record.
class MirrorKeysTest {
  record Zone(short code) {}

  record Lane(byte number) {}

  record Grade(char letter) {}

  record Town(String name) {}

  record Tables() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Zone.class, rules.hashed(Short.class), Zone::code);
      rules.table(Lane.class, rules.hashed(Byte.class), Lane::number);
      rules.table(Grade.class, rules.hashed(Character.class), Grade::letter);
      rules.table(Town.class, rules.hashed(String.class), Town::name);
    }
  }

  record Zones() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Zone.class, rules.hashed(Short.class), Zone::code);
    }
  }

  interface Stored {
    enum Kind {
      CAR,
      VAN
    }

    record Car(long id, Kind kind) {}

    record Cars() implements Program {
      @Override
      public void define(Rules rules) {
        rules.table(Car.class, rules.hashed(Long.class), Car::id);
      }
    }
  }

  enum Kind {
    CAR
  }

  record Car(long id, Kind kind) {}

  @Test
  void aTableThatTheSpaceLacksIsEmptyUntilADeployAddsItAndIsThenFollowed() {
    Duration wait = Duration.ofSeconds(30);
    try (Embedded node = Embedded.start()) {
      String name = node.deploy(new Zones()).spec().name();
      Space space = node.client().space(name, new Tables());
      try (Mirror mirror = space.mirror(1 << 20, List.of(Lane.class, Zone.class))) {
        space.write(new Zone((short) 1));
        assertThat(mirror.fresh(wait).join().get(Zone.class, 1)).isNotNull();
        assertThat(mirror.latest().get(Lane.class, 2)).isNull();

        node.client().deploy(name, Tables.class, Deployment.DEFAULT);
        space.write(new Lane((byte) 2));
        assertThat(mirror.fresh(wait).join().get(Lane.class, 2)).isNotNull();
        space.remove(Match.of(Lane.class).at((byte) 2));
        assertThat(mirror.fresh(wait).join().get(Lane.class, 2)).isNull();
      }
    }
  }

  record Tile(long key, long row, byte[] bytes) {}

  record Tiles() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Tile.class, rules.hashed(Long.class), Tile::key, Tile::row);
    }
  }

  @Test
  void aKeyThatIsNotToBeFetchedAgainIsDroppedWhenItsChangeIsTooLargeToPush() {
    try (Embedded node = Embedded.start()) {
      Space space = node.deploy(new Tiles());
      space.write(new Tile(1, 0, new byte[1]));
      try (Mirror mirror = space.mirror(64 << 20, List.of(Tile.class))) {
        assertThat(mirror.latest().at(Tile.class, 1)).hasSize(1);
        mirror.skipRefetching((_, key) -> key == 1);
        space.write(new Tile(1, 1, new byte[9 << 20]));
        MirrorView view = mirror.fresh(Duration.ofSeconds(30)).join();

        assertThat(mirror.sizeBytes()).isZero();
        assertThat(view.at(Tile.class, 1)).hasSize(2);
      }
    }
  }

  @Test
  void aRowThatItsRecordRefusesFailsNoOtherKeyOfAPrefetch() {
    try (Embedded node = Embedded.start()) {
      Space own = node.deploy(new Stored.Cars());
      long[] ids = LongStream.range(0, 100).toArray();
      for (long id : ids) own.write(new Stored.Car(id, Stored.Kind.values()[(int) id % 2]));
      Space space = node.client().space(own.spec().name());
      try (Mirror mirror = space.mirror(1 << 20, List.of(Car.class))) {
        MirrorView view = mirror.fresh(Duration.ofSeconds(30)).join();
        view.prefetch(Car.class, ids);
        for (long id = 0; id < ids.length; id += 2) {
          assertThat(view.get(Car.class, id)).isEqualTo(new Car(id, Kind.CAR));
        }
        assertThatThrownBy(() -> view.get(Car.class, 1))
            .isInstanceOf(Refused.class)
            .hasMessageContaining("does not accept");
      }
    }
  }

  /** Java passes a short, a byte or a char to the methods that take a long. */
  @Test
  void aNumberFindsItsRowOrIsRefused() {
    try (Embedded node = Embedded.start()) {
      Space space = node.deploy(new Tables());
      var zone = new Zone((short) -7);
      var lane = new Lane((byte) 2);
      var grade = new Grade('A');
      space.write(zone, lane, grade, new Town("7"));
      try (Mirror mirror =
          space.mirror(1 << 20, List.of(Zone.class, Lane.class, Grade.class, Town.class))) {
        MirrorView view = mirror.fresh(Duration.ofSeconds(30)).join();
        assertThat(view.get(Zone.class, zone.code())).isEqualTo(zone);
        assertThat(view.at(Lane.class, lane.number()).find(0)).contains(lane);
        assertThat(view.load(Grade.class, grade.letter()).join().find(0)).contains(grade);
        assertThat(view.get(Lane.class, 256 + lane.number())).isNull();
        assertThatThrownBy(() -> view.get(Town.class, 7))
            .isInstanceOf(Refused.class)
            .hasMessageContaining("String");
      }
    }
  }
}
