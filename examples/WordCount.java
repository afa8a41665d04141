import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Counts the words of each {@code Line}, and keeps the ten most common in the one {@code Top}. */
public class WordCount implements Program {
  public record Line(long id, String text) {}

  public record Seen(String word, long times) {}

  public record Count(String word, long times) {}

  public record Candidate(Count count) {}

  public record Top(List<Count> counts) {}

  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Comparator<Count> MAX_FIRST =
      Comparator.comparingLong(Count::times).reversed().thenComparing(Count::word);

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var words = rules.hashed(String.class);
    var lines = rules.bag(Line.class, ids, Line::id);
    var counts = rules.table(Count.class, words, Count::word);
    var candidates = rules.bag(Candidate.class, ids, _ -> 0L);
    var top = rules.table(Top.class, ids, _ -> 0L);
    // Sightings of a common word fold into one while they wait, so one task handles them all.
    var seen =
        rules
            .bag(Seen.class, words, Seen::word)
            .merge((a, b) -> new Seen(a.word(), a.times() + b.times()));

    rules
        .rule("split", lines)
        .fire((line, out) -> {
          var matcher = WORD.matcher(line.text().toLowerCase(Locale.ROOT));
          while (matcher.find()) {
            out.emit(seen, new Seen(matcher.group(), 1));
          }
        });

    rules
        .rule("count", seen)
        .with(counts.slot())
        .fire((word, count, out) -> {
          long before = count.exists() ? count.get().times() : 0;
          count.set(new Count(word.word(), before + word.times()));
          out.emit(candidates, new Candidate(count.get()));
        });

    rules
        .rule("rank", candidates)
        .with(candidates.gather())
        .with(top.slot())
        .fire((_, arrived, best, _) -> {
          var latest = new TreeMap<String, Count>();
          best.orElse(new Top(List.of())).counts().forEach(old -> latest.put(old.word(), old));
          for (Candidate next : arrived) {
            latest.merge(
                next.count().word(), next.count(), (a, b) -> a.times() > b.times() ? a : b);
          }
          best.set(new Top(latest.values().stream().sorted(MAX_FIRST).limit(10).toList()));
        });
  }
}
