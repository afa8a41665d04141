package blackboard.client;

import blackboard.client.mirror.KeyRows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's digests of one recipe, by number. Only those of followed rows are on it, and each is
 * taken off before a view is published that it is wrong for. So a reader checks only where a
 * digest's versions begin, and need not look at its rows.
 */
final class DigestCache {
  private static final int PAGE_BITS = 10;
  private static final int PAGES = 1 << (24 - PAGE_BITS);
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;
  private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(Digest[][].class);
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Digest[].class);

  /** Too new for any version. */
  private static final Digest NONE = new Digest() {};

  static {
    NONE.fromVersion = Long.MAX_VALUE;
  }

  final Digest.Recipe<?> recipe;

  /** A page is written only under its own lock. */
  private final Digest[][] pages = new Digest[PAGES][];

  private final Mirror mirror;

  DigestCache(Digest.Recipe<?> recipe, Mirror mirror) {
    this.recipe = recipe;
    this.mirror = mirror;
  }

  void grew(long bytes) {
    if (bytes != 0) mirror.digestsGrew(bytes);
  }

  private void put(Digest[] page, int number, @Nullable Digest digest) {
    if (page[number & IN_PAGE] instanceof GrowingDigest old) old.moveTo(null);
    if (digest instanceof GrowingDigest growing) {
      growing.keptWithin(mirror.maxBytes);
      growing.moveTo(this);
    }
    SLOT.setRelease(page, number & IN_PAGE, digest);
  }

  @Nullable Digest find(long key, long version, int second) {
    int number = recipe.number().applyAsInt(key);
    Digest[] page = page(number);
    Digest digest = page == null ? null : (Digest) SLOT.getAcquire(page, number & IN_PAGE);
    if (digest == null) digest = NONE;
    // One branch, since the first digest that is too new would otherwise discard compiled readers.
    if (((digest.key ^ key) | ((version - digest.fromVersion) >>> 63)) != 0) return null;
    if (digest.usedSecond != second) {
      digest.usedSecond = second;
      for (KeyRows<Object> rows : digest.sources) rows.usedSecond = second;
    }
    return digest;
  }

  /** Null if one of the tables has no row there. */
  @Nullable Digest make(long key, List<KeyRows<Object>> sources) {
    List<Record> records = new ArrayList<>(sources.size());
    long fromVersion = 0;
    for (KeyRows<Object> rows : sources) {
      if (!(rows.row(0) instanceof Record row)) return null;
      records.add(row);
      fromVersion = Math.max(fromVersion, rows.fromVersion);
    }
    Digest digest = recipe.make().apply(records);
    digest.key = key;
    digest.fromVersion = fromVersion;
    digest.sources = List.copyOf(sources);
    keepIfFollowed(digest);
    return digest;
  }

  private void keepIfFollowed(Digest digest) {
    int number = recipe.number().applyAsInt(digest.key);
    Digest[] page = page(number);
    if (page == null) {
      var _ =
          (boolean)
              PAGE.compareAndSet(
                  pages, pageNumber(number), (Digest[]) null, new Digest[IN_PAGE + 1]);
      keepIfFollowed(digest);
      return;
    }
    synchronized (page) {
      for (KeyRows<Object> rows : digest.sources) {
        // One is forgotten by its rows' key, which is its own only for ints and longs.
        if (!rows.followed || rows.key().high() != digest.key) return;
      }
      put(page, number, digest);
    }
  }

  /** Must come after the rows are marked as no longer followed. */
  void forget(long key) {
    int number = recipe.number().applyAsInt(key);
    Digest[] page = page(number);
    if (page == null) return;
    synchronized (page) {
      put(page, number, null);
    }
  }

  private Digest @Nullable [] page(int number) {
    return (Digest[]) PAGE.getVolatile(pages, pageNumber(number));
  }

  private static int pageNumber(int number) {
    return (number >>> PAGE_BITS) & (PAGES - 1);
  }
}
