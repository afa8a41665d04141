import blackboard.client.*;
import java.nio.file.*;
import java.util.*;

/** A rollback hides a table. Does a mirror's fresh view still show its rows? */
public class HiddenTable extends Lab {
  record Price(long id, long cents) {}

  static void deploy(String more) throws Exception {
    Files.writeString(
        Path.of("App.java"),
        """
        import blackboard.api.*;
        public class App implements Program {
          record Item(long id) {}
          record Price(long id, long cents) {}
          public void define(Rules r) {
            var ids = r.hashed(Long.class);
            r.table(Item.class, ids, Item::id);
            %s
          }
        }\
        """
            .formatted(more));
    say(cli("deploy", "--space", "s", "App.java").strip());
  }

  static boolean shows(Mirror mirror) {
    try {
      return mirror.fresh(seconds(20)).join().get(Price.class, 1L) != null;
    } catch (RuntimeException e) {
      say(e);
      return false;
    }
  }

  static boolean isStale() throws Exception {
    Blackboard cluster = cluster(1);
    deploy("");
    deploy("r.table(Price.class, ids, Price::id);");
    Space space = cluster.space("s");
    space.write(new Price(1, 100));
    Mirror mirror = space.mirror(1 << 24, List.of(Price.class));
    if (!shows(mirror)) throw new IllegalStateException("the mirror never had the row");
    if (CONTROL) space.remove(Match.of(Price.class).at(1L));
    say(cli("rollback", "--space", "s", "--hide-tuples").strip());
    String read = cli("read", "--space", "s", "Price");
    say(read);
    if (read.contains("cents")) throw new IllegalStateException("the table is not hidden");
    return shows(mirror);
  }

  public static void main(String[] args) {
    judge(150, HiddenTable::isStale);
  }
}
