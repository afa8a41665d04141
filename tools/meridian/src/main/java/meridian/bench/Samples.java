package meridian.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import meridian.check.Answer;
import meridian.generate.Lookup;
import meridian.generate.Position;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An even sample of the replies, for each kind of lookup with and without the path. */
final class Samples {
  /** How many vertices the checks of one far-reaching kind may visit. */
  private static final long SEARCH_BUDGET = 200_000_000;

  private static final int LEAST_FAR = 8;

  private record Reply(Lookup lookup, byte[] body) {}

  private record Reservoir(AtomicLong offered, AtomicReferenceArray<Reply> kept) {}

  private final List<Reservoir> reservoirs = new ArrayList<>();

  Samples(int checks, int vertexCount) {
    long share = Math.ceilDiv(checks, 2 * Lookup.Kind.values().length);
    long far = needVolleys(vertexCount) ? 0 : Math.max(LEAST_FAR, SEARCH_BUDGET / vertexCount);
    for (Lookup.Kind kind : Lookup.Kind.values()) {
      long size =
          switch (kind) {
            case COUNTRY, UNLIMITED_ORIGIN -> Math.min(share, far);
            case REGION -> Math.min(share, Math.max(far, LEAST_FAR) * 8);
            case TOWN, LIMITED_ORIGIN, ORIGIN_SET -> share;
          };
      for (int withPath = 0; withPath < 2; withPath++) {
        reservoirs.add(new Reservoir(new AtomicLong(), new AtomicReferenceArray<>((int) size)));
      }
    }
  }

  /** Whether far lookups cost too much to check one by one, and so are left to {@link Volleys}. */
  static boolean needVolleys(int vertexCount) {
    return (long) vertexCount * LEAST_FAR > 2 * SEARCH_BUDGET;
  }

  @SuppressWarnings("EnumOrdinal")
  void offer(Lookup lookup, byte[] body) {
    Reservoir reservoir = reservoirs.get(lookup.kind().ordinal() * 2 + (lookup.path() ? 1 : 0));
    long before = reservoir.offered().getAndIncrement();
    int size = reservoir.kept().length();
    long place = before < size ? before : ThreadLocalRandom.current().nextLong(before + 1);
    if (place < size) {
      reservoir.kept().set((int) place, new Reply(lookup, body));
    }
  }

  List<Answer> answers() {
    return reservoirs.stream()
        .flatMap(r -> IntStream.range(0, r.kept().length()).mapToObj(r.kept()::get))
        .filter(Objects::nonNull)
        .map(reply -> answer(reply.lookup(), JsonMapper.shared().readTree(reply.body())))
        .toList();
  }

  static Answer answer(Lookup lookup, JsonNode json) {
    return new Answer(
        lookup.origin(),
        lookup.from(),
        lookup.to(),
        json.path("run").asLong(),
        json.path("reachable").asBoolean() ? json.path("time").asLong() : -1,
        lookup.path()
            ? json.path("path").valueStream().mapToLong(JsonNode::asLong).toArray()
            : null,
        asked(lookup.fromAt(), json.path("from_snap")),
        asked(lookup.toAt(), json.path("to_snap")));
  }

  private static Answer.@Nullable Asked asked(@Nullable Position at, JsonNode snap) {
    return at == null
        ? null
        : new Answer.Asked(at.longitude(), at.latitude(), snap.path("distance").asDouble(0));
  }
}
