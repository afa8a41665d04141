package blackboard.program;

import blackboard.api.Program;
import blackboard.program.budget.Budget;
import blackboard.program.budget.HeapGauge;
import blackboard.program.budget.Watchdog;
import blackboard.program.bytecode.JdkClasses;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.constants.Constants;
import blackboard.program.constants.GuardedLoader;
import blackboard.program.error.ProgramException;
import blackboard.program.purity.IdentityHashes;
import blackboard.program.purity.Initializers;
import blackboard.program.purity.Purity;
import blackboard.program.standins.HashFormats;
import blackboard.program.standins.Hashes;
import blackboard.program.standins.Identities;
import blackboard.program.standins.Portable;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationTargetException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a jar into a running program: checked for purity, and able to be stopped. */
public final class Programs {
  private Programs() {}

  /**
   * Loads a program in a class loader of its own, which goes when its last schema does.
   *
   * @param previous the space's layout so far, or null for a new space
   * @throws ProgramException if it cannot be deployed, with the file, line and cause
   */
  public static Schema load(byte[] jar, @Nullable Layout previous) {
    return Constants.duringSetup(() ->
        LoadedClasses.find(jar)
            .map(main -> defineAndFreeze(main, previous).schema)
            .orElseGet(() -> loadAnew(jar, previous)));
  }

  /**
   * Loads a program that is about to be deployed. A second copy of its classes stands for another
   * process, and must compute the same keys and rows. These checks grow stricter with releases, so
   * a program that a space has run before comes back without them.
   *
   * @throws ProgramException as {@link #load} does
   */
  public static Schema loadToDeploy(byte[] jar, @Nullable Layout previous) {
    ProgramCode code = readingClasses(() -> ProgramJar.open(jar));
    readingClasses(() -> {
      Purity.checkToDeploy(code);
      return code;
    });
    Schema here = load(jar, null);
    FieldKinds.checkNames(here);
    requireAlike(here.layout().types(), Constants.duringSetup(() -> typesOfGuardableCopy(code)));
    if (here.layout().types().stream().anyMatch(Layout.Type::hasRefusedProbes)) {
      ProgramCode unchecked = readingClasses(() -> UncheckedRecords.of(code));
      typesIfLoaded(unchecked)
          .ifPresent(one -> typesIfLoaded(unchecked).ifPresent(other -> requireAlike(one, other)));
    }
    return load(jar, previous);
  }

  private static void requireAlike(List<Layout.Type> here, List<Layout.Type> elsewhere) {
    for (Layout.Type type : here) {
      if (!elsewhere.contains(type)) {
        throw new ProgramException(type.name() + "'s " + IdentityHashes.ADVICE);
      }
    }
  }

  private static Class<?> loadCopy(ProgramCode code) {
    return loadClasses(code, () -> Rewriter.insertShowingIdentities(code, HeapGauge.IS_SMALL));
  }

  /** Refuses a program whose tasks could change a constant past every guard. */
  private static List<Layout.Type> typesOfGuardableCopy(ProgramCode code) {
    Class<?> main = loadCopy(code);
    Defined copy = defineAndFreeze(main, null);
    List<Class<?>> classes = ((GuardedLoader) main.getClassLoader()).loadedClasses();
    Optional<String> unguardable = start(() -> Constants.whyUnguardable(classes, copy.schema));
    if (unguardable.isPresent()) throw new ProgramException(unguardable.get());
    for (String name : readingClasses(() -> Rewriter.withoutRoomForGuards(code, copy.constants))) {
      throw new ProgramException(
          ProgramCode.shortName(name)
              + " has a method that is too long for the checks that protect constants; split it");
    }
    return copy.schema.layout().types();
  }

  /** A program's initializers may depend on what its constructors do. */
  private static Optional<List<Layout.Type>> typesIfLoaded(ProgramCode unchecked) {
    try {
      return Optional.of(define(loadCopy(unchecked), null).layout().types());
    } catch (ProgramException _) {
      return Optional.empty();
    }
  }

  private static Schema define(Class<?> main, @Nullable Layout previous) {
    return start(() -> {
      try {
        var constructor = main.getDeclaredConstructor();
        constructor.setAccessible(true);
        return Schema.of((Program) constructor.newInstance(), previous);
      } catch (NoSuchMethodException | InstantiationException e) {
        String name = ProgramCode.shortName(main.getName().replace('.', '/'));
        throw new ProgramException(name + " needs a constructor without arguments", e);
      }
    });
  }

  static <T> T readingClasses(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (ProgramException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new ProgramException("the jar holds a damaged class: " + e.getMessage(), e);
    }
  }

  /**
   * Only a program that has run its setup shows what constants it has. If any could change, it is
   * loaded again with guards for their types, so other programs and other types cost nothing.
   */
  private static Schema loadAnew(byte[] jar, @Nullable Layout previous) {
    ProgramCode code = readingClasses(() -> ProgramJar.open(jar));
    var guarded = new HashSet<ClassDesc>();
    while (true) {
      Class<?> main = loadClasses(code, () -> Rewriter.insert(code, guarded, HeapGauge.IS_SMALL));
      Defined defined = defineAndFreeze(main, previous);
      if (!guarded.addAll(defined.constants)) {
        LoadedClasses.offer(jar, code, main);
        return defined.schema;
      }
    }
  }

  /** With the types of its changeable constants. */
  private record Defined(Schema schema, Set<ClassDesc> constants) {}

  private static Defined defineAndFreeze(Class<?> main, @Nullable Layout previous) {
    var loader = (GuardedLoader) main.getClassLoader();
    Schema schema = define(main, previous);
    return new Defined(
        schema, start(() -> loader.constants.freeze(loader.loadedClasses(), schema)));
  }

  private static Class<?> loadClasses(ProgramCode code, Supplier<Map<String, byte[]>> rewritten) {
    Map<String, byte[]> classes =
        readingClasses(() -> {
          Purity.check(code);
          return rewritten.get();
        });
    var order = new LinkedHashSet<String>();
    if (!code.isEarlyEdition()) {
      order.addAll(readingClasses(() -> Initializers.order(code)));
    }
    order.addAll(classes.keySet());
    JdkClasses.initializeFor(code);
    return start(() -> {
      var loader = new GuardedLoader(classes, code.isEarlyEdition());
      Watchdog.watch(loader);
      // An initializer that failed inside a task would break its class until the next restart.
      MethodHandles.lookup().ensureInitialized(Hashes.class);
      MethodHandles.lookup().ensureInitialized(HashFormats.class);
      MethodHandles.lookup().ensureInitialized(Identities.class);
      MethodHandles.lookup().ensureInitialized(Portable.class);
      for (String name : order) {
        Class.forName(name.replace('/', '.'), true, loader);
      }
      return loader.loadClass(code.main().replace('/', '.'));
    });
  }

  private interface Setup<T> {
    T run() throws ReflectiveOperationException;
  }

  /** Runs some of the program's own code, within a budget. */
  private static <T> T start(Setup<T> setup) {
    Budget budget = Budget.current();
    budget.begin();
    try {
      return setup.run();
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw failed(e.getCause() == null ? e : e.getCause());
    } catch (ReflectiveOperationException | Error e) {
      throw failed(e);
    } finally {
      budget.end();
    }
  }

  private static ProgramException failed(Throwable cause) {
    String what = cause instanceof Budget.Exceeded ? cause.getMessage() : cause.toString();
    return new ProgramException(Lines.of(cause) + ": the program failed to start: " + what, cause);
  }
}
