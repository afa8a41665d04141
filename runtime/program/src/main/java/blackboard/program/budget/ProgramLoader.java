package blackboard.program.budget;

import blackboard.api.Program;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds the classes of one program, and the call site that all its budget checks share. The site
 * normally does nothing, so the JIT compiler removes the checks entirely; changing its target
 * throws that compiled code away, even in the middle of a loop.
 */
public class ProgramLoader extends ClassLoader {
  private static final AtomicLong COUNT = new AtomicLong();
  private static final MethodHandle NOTHING =
      MethodHandles.empty(MethodType.methodType(void.class));

  final MutableCallSite checks = new MutableCallSite(NOTHING);
  public final boolean earlyEdition;
  private final Map<String, byte[]> classes;

  private boolean checking;

  /**
   * Makes a loader.
   *
   * @param classes by internal name
   * @param earlyEdition whether they were deployed by 0.3.0 or before
   */
  public ProgramLoader(Map<String, byte[]> classes, boolean earlyEdition) {
    super("program-" + COUNT.incrementAndGet(), Program.class.getClassLoader());
    this.classes = classes;
    this.earlyEdition = earlyEdition;
  }

  /** The program's own classes come first: the node may have others with the same names. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] bytes = classes.get(name.replace('.', '/'));
    if (bytes == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, bytes, 0, bytes.length);
    }
  }

  /** The program's classes, all of which were initialized as it loaded. */
  public List<Class<?>> loadedClasses() {
    return classes.keySet().stream()
        .<Class<?>>map(name -> findLoadedClass(name.replace('/', '.')))
        .filter(Objects::nonNull)
        .toList();
  }

  public Optional<byte[]> classFile(String internalName) {
    return Optional.ofNullable(classes.get(internalName));
  }

  public synchronized boolean isChecking() {
    return checking;
  }

  public synchronized void setChecking(boolean on) {
    if (on == checking) {
      return;
    }
    checking = on;
    try {
      checks.setTarget(
          on ? MethodHandles.lookup().findStatic(Budget.class, "check", checks.type()) : NOTHING);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Budget.check is missing", e);
    }
    MutableCallSite.syncAll(new MutableCallSite[] {checks});
  }
}
