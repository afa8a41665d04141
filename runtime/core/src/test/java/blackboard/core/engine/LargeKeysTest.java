package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of a key on another partition, a task borrows about what it touches, however much is there. */
class LargeKeysTest {
  private static final long FAR = 15;

  /** So many tuples of this size are more than a grant can hold. */
  private static final int COUNT = 5000;

  private static final String TEXT = "x".repeat(10_000);

  record Post(long number, long next, String text) {}

  record Voucher(long number, String text) {}

  /** Adds up the numbers of so many posts. */
  record Walk(long from, int count) {}

  /** Goes from each post to its next, so many times. */
  record Follow(long from, int count) {}

  record Claim(long least) {}

  /** Takes the first voucher, without a test. */
  record Grab() {}

  record Car(long cell, long seats) {}

  /** Takes a car from any of the far cells. */
  record Ride(long seats) {}

  record Answer(long value) {}

  private final Engines engines = new Engines(2, LargeKeysTest::define);

  private static void define(Rules rules) {
    var keys = rules.ranged(20);
    var posts = rules.table(Post.class, keys, _ -> FAR, Post::number);
    var vouchers = rules.bag(Voucher.class, keys, _ -> FAR);
    var answers = rules.bag(Answer.class, keys, _ -> 0L);
    rules
        .rule("walk", rules.bag(Walk.class, keys, _ -> 0L))
        .with(posts.rows(_ -> FAR))
        .fire((walk, rows, out) -> {
          var rest = rows.range(walk.from, Long.MAX_VALUE).iterator();
          long sum = 0;
          for (int i = 0; i < walk.count && rest.hasNext(); i++) {
            sum += rest.next().number;
          }
          out.emit(answers, new Answer(sum));
        });
    rules
        .rule("follow", rules.bag(Follow.class, keys, _ -> 0L))
        .with(posts.rows(_ -> FAR))
        .fire((follow, rows, out) -> {
          long at = follow.from;
          for (int i = 0; i < follow.count; i++) {
            at = rows.find(at).orElseThrow().next;
          }
          out.emit(answers, new Answer(at));
        });
    rules
        .rule("claim", rules.bag(Claim.class, keys, _ -> 0L))
        .with(vouchers.take(_ -> FAR))
        .when((claim, voucher) -> voucher.number >= claim.least)
        .fire((_, voucher, out) -> out.emit(answers, new Answer(voucher.number)));
    rules
        .rule("grab", rules.bag(Grab.class, keys, _ -> 0L))
        .with(vouchers.take(_ -> FAR))
        .fire((_, voucher, out) -> out.emit(answers, new Answer(voucher.number)));
  }

  @Test
  void aWalkThatStopsEarlyBorrowsLittle() {
    writePosts();
    assertAnswers(new Walk(1000, 1), 1000L);
    assertThat(engines.grantedBytes).isLessThan(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 4000})
  void aLongWalkMissesNoRow(int count) {
    writePosts();
    assertAnswers(new Walk(500, count), count * 500L + count * (count - 1L) / 2);
  }

  @Test
  void aWalkEndsWithTheKey() {
    writePosts();
    assertAnswers(new Walk(COUNT - 2, 10), 2L * COUNT - 3);
  }

  @Test
  void aWalkOverMoreThanTheLimitIsParked() {
    writePosts();
    assertAnswers(new Walk(0, COUNT));
    assertThat(engines.errors(Walk.class)).singleElement().asString().contains("may see at most");
  }

  @Test
  void eachLookMayDependOnTheLast() {
    writePosts();
    assertAnswers(new Follow(1000, 20), (1000L + 20 * 997) % COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 3000})
  void aTakeWithATestGetsTheOldestThatPasses(long least) {
    writeVouchers(COUNT);
    assertAnswers(new Claim(least), least);
  }

  @Test
  void manyTakesShareARoundAndGetTheTuplesInTheirOrder() {
    writeVouchers(COUNT);
    for (int i = 0; i < 200; i++) {
      engines.write(new Claim(0), new Grab());
    }
    assertThat(engines.settle()).as("one round").isLessThan(4);
    assertThat(engines.read(Answer.class)).extracting(Answer::value).hasSize(400).isSorted();
    assertThat(engines.grantedBytes).isLessThan(5 << 20);
  }

  @Test
  void aTakeWhoseTestRefusesMoreThanTheLimitIsParked() {
    writeVouchers(COUNT);
    assertAnswers(new Claim(COUNT - 1));
    assertThat(engines.errors(Claim.class)).singleElement().asString().contains("may see at most");
  }

  @Test
  void aTakeThatNoneSuitsWaitsForOne() {
    writeVouchers(500);
    assertAnswers(new Claim(500));
    assertAnswers(new Voucher(500, ""), 500L);
  }

  @Test
  void aTakeAnyOverManyLongKeysTakesFewRounds() {
    var fleet =
        new Engines(
            2,
            rules -> {
              var keys = rules.ranged(400);
              var answers = rules.bag(Answer.class, keys, _ -> 0L);
              rules
                  .rule("ride", rules.bag(Ride.class, keys, _ -> 0L))
                  .with(
                      rules
                          .bag(Car.class, keys, Car::cell)
                          .takeAny(_ -> LongStream.range(200, 400).boxed().toList()))
                  .when((ride, car) -> car.seats >= ride.seats)
                  .fire((_, car, out) -> out.emit(answers, new Answer(car.cell)));
            });
    for (int i = 0; i < 200 * 300; i++) {
      fleet.write(new Car(200 + i % 200, 4));
    }
    fleet.write(new Car(399, 8), new Car(398, 8));
    fleet.settle();
    fleet.write(new Ride(6));
    assertThat(fleet.settle()).as("batches").isLessThan(12);
    assertThat(fleet.read(Answer.class)).containsExactly(new Answer(398));
  }

  @Test
  void aTaskThatNeedsTheEndsOfTwoLongKeysFires() {
    var fleet =
        new Engines(
            2,
            rules -> {
              var keys = rules.ranged(400);
              var answers = rules.bag(Answer.class, keys, _ -> 0L);
              var cars = rules.bag(Car.class, keys, Car::cell);
              rules
                  .rule("ride", rules.bag(Ride.class, keys, _ -> 0L))
                  .with(cars.take(_ -> 200L, (ride, car) -> car.seats >= ride.seats))
                  .with(cars.take(_ -> 201L, (ride, car) -> car.seats >= ride.seats))
                  .fire((_, one, other, out) ->
                      out.emit(answers, new Answer(one.seats + other.seats)));
            });
    for (int i = 0; i < 600; i++) {
      fleet.write(new Car(200 + i % 2, 4));
    }
    fleet.write(new Car(200, 8), new Car(201, 9), new Ride(6));
    fleet.settle();
    assertThat(fleet.read(Answer.class)).containsExactly(new Answer(17));
  }

  private void writePosts() {
    for (int i = 0; i < COUNT; i++) {
      engines.write(new Post(i, (i + 997) % COUNT, TEXT));
    }
    engines.settle();
  }

  private void writeVouchers(int count) {
    for (int i = 0; i < count; i++) {
      engines.write(new Voucher(i, TEXT));
    }
    engines.settle();
  }

  private void assertAnswers(Record written, Long... answers) {
    engines.write(written);
    engines.settle();
    assertThat(engines.read(Answer.class)).extracting(Answer::value).containsExactly(answers);
  }
}
