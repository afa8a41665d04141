package blackboard.wire.memory;

import java.util.concurrent.atomic.AtomicLong;

/** What one holder has charged to an {@link Account}. Any thread may call it. */
public final class Charge implements AutoCloseable {
  private final Account account;
  private final Use use;
  private final AtomicLong bytes = new AtomicLong();

  Charge(Account account, Use use) {
    this.account = account;
    this.use = use;
  }

  public long bytes() {
    return bytes.get();
  }

  /** Charges for memory about to be taken. If there is no room it charges nothing and is false. */
  public boolean tryAdd(long more) {
    if (!account.tryAdd(use, more)) {
      return false;
    }
    bytes.addAndGet(more);
    return true;
  }

  /** Charges for memory that cannot be refused, or gives some back if negative. */
  public void add(long more) {
    bytes.addAndGet(more);
    account.add(use, more);
  }

  /** Makes the charge this much, with or without room. */
  public void set(long now) {
    if (bytes.get() != now) {
      account.add(use, now - bytes.getAndSet(now));
    }
  }

  /** Gives everything back. It may be closed again, or used again. */
  @Override
  public void close() {
    set(0);
  }
}
