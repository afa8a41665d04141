# What deploy checks, and how

## Hidden state

Followers copy bytes and run no rules, so an impure rule cannot split the replicas. It can still be
wrong: a counter in a field is lost in a failover, and is shared by partitions that race. The check
has to catch that and still pass Meridian, whose rules are full of mutable scratch objects.

| Option | Why not, or why |
|---|---|
| Refuse every mutable field and array store | Refuses any real algorithm. |
| Walk the objects that survive `define`, and refuse mutable ones | Refuses a constant `int[]` lookup table. |
| Mark a value as shared if it *may* be | Refuses `a = EMPTY; if (full) a = grow(a); a[n] = x`. |
| **Mark a value as shared only where it *must* be** | Misses some state, and is rarely wrong about honest code. |

The first three were rejected by these counter-examples and never built. A false refusal has no
workaround, while a miss leaves the user where no check would. Shared values are static fields, what
`define`'s lambdas capture, and instances of classes that only setup code creates. They are followed
through variables, the stack and calls. Meridian's rules, written apart from the check, passed it at
the first try: a 54 KB jar is checked, rewritten and defined in 0.4 s cold and 0.1 s warm.

Only classes and static or private methods that the program can reach are checked and loaded. That
lets one file hold a program and its `main`, and lets a test nest a program in its own class. The
enclosing class is replaced by an empty shell, which the JVM needs for nested classes' access.

## A changed key function

An upgrade that changes a key strands the stored tuples on the wrong partitions, silently. Keys are
lambdas, so there is no declaration to compare.

- Comparing bytecode refuses a harmless rewrite, such as `a / 2` to `a >> 1` or a renamed private method,
  and must follow every call to be of use.
- Allowing only plain accessors rules out computed keys such as a constant or a cell number.
- **Running both functions on the same eight made-up tuples** compares what they do. The layout
  stores the results, so the old program is not needed. A field's made-up value depends only on its
  position, so appending a field changes nothing. A change that affects only rare values passes this,
  so [the stored tuples are judged too](judging-keys-on-stored-tuples.md).

The layout only grows. After a rollback it still lists the newer fields, since stored tuples still
hold their bytes; otherwise a third revision could read them as a different field.

## An order that differs between processes

The JDK shuffles `Set.of`, `Map.copyOf` and their kin with a salt that each process draws. Once fields could be sets, a constructor
with `Set.copyOf(tags)` and a key made from `String.join(",", tags)` looked natural, and gave one tuple a key for each process. The
made-up tuples could not show it, since their sets hold one element.

- Refusing these factories would break the commonest way to write a constant. Refusing only iteration needs to know where each set flows.
- **The loader replaces them** with sets and maps that keep the order given. No released program can have relied on the old order.

An enum's `hashCode` is its identity, and cannot be replaced, since the JDK's own maps call it. Turning each `HashMap` into a linked one
would change orders that stored keys may depend on. So deploy loads the classes twice, which gives the enums other identities, and compares the keys.
A body may still meet a `HashSet` of enums in any order. That picks one of several right results, and only the leader runs it.
