package blackboard.core.control;

import blackboard.core.control.ControlState.Jar;
import blackboard.wire.Digests;
import blackboard.wire.FormatLevel;
import blackboard.wire.access.Grant;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlReply.Why;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.DefaultPartitions;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Promotion;
import blackboard.wire.control.Roll;
import blackboard.wire.control.SpentVersions;
import blackboard.wire.space.SpaceSpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Checks an operator's change, and turns it into edits of the map. */
public final class OperatorChanges {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  private static final int MAX_SPEC_BYTES = 1 << 20;

  /**
   * Each partition's leader keeps a few bytes for every other, so the cost grows with the square.
   */
  private static final int MAX_PARTITIONS_PER_NODE = 1024;

  /** The reply to a change, and the jar that must be stored with it. */
  record Outcome(ControlReply reply, Optional<Jar> jar) {}

  private OperatorChanges() {}

  static Outcome decide(
      ControlRequest.Change change,
      Grant caller,
      MapDraft draft,
      Loads loads,
      Unattended unattended)
      throws ControlRefusal {
    return switch (change) {
      case ControlRequest.CreateSpace create -> {
        var _ = takeName(create.name(), false, draft, unattended);
        Outcome created = create(create, create.name(), draft, loads);
        if (create.keepsTokens()) TokenChanges.spaceRestored(create.name(), draft);
        else TokenChanges.spaceCreated(create.name(), caller, draft);
        yield created;
      }
      case ControlRequest.StartRestore(var create) ->
          startRestore(create, draft, loads, unattended);
      case ControlRequest.StartRestoreWith(var create, boolean shutsOut, int ownSpace) -> {
        if (draft
            .map()
            .restoring(create.name())
            .filter(it -> it.spec().id() == ownSpace)
            .isPresent()) {
          unattended.abandoned(ownSpace);
        }
        Outcome started = startRestore(create, draft, loads, unattended);
        if (shutsOut) TokenChanges.shutOutAllBut(caller, create.name(), draft);
        yield started;
      }
      case ControlRequest.FinishRestore finish ->
          finishRestore(finish.space(), draft, name -> TokenChanges.spaceRestored(name, draft));
      case ControlRequest.FinishRenamedRestore finish ->
          finishRestore(
              finish.space(),
              draft,
              name -> {
                if (finish.shutsOut()) TokenChanges.shutOutAllBut(caller, name, draft);
                else TokenChanges.spaceCreated(name, caller, draft);
              });
      case ControlRequest.UpgradeSpace upgrade -> upgrade(upgrade, draft);
      case ControlRequest.PauseRule it ->
          pause(it.space(), old -> PauseChanges.set(old, it.rule(), it.paused()), draft);
      case ControlRequest.ResumeAll it -> pause(it.space(), PauseChanges::resumeAll, draft);
      case ControlRequest.DropSpace drop -> {
        if (draft.map().roll().remains().stream().noneMatch(it -> it.space() == drop.space())) {
          SpaceSpec spec = droppable(draft.map(), drop.space());
          spendVersions(spec, draft);
          TokenChanges.spaceDropped(spec.name(), draft);
        }
        draft.edit(new MapDelta.DropSpace(drop.space()));
        yield done(draft);
      }
      case ControlRequest.Replicate(long _, int space, int replicas, int lastRevision) -> {
        SpaceSpec spec = spec(draft.map(), space);
        if (spec.revision() > lastRevision) {
          throw new ControlRefusal(
              Why.CONFLICT, "someone else has changed " + spec.name() + " meanwhile");
        }
        checkReplicas(replicas, draft.map());
        draft.edit(new MapDelta.Replicate(new ClusterMap.Replication(space, replicas)));
        yield done(draft);
      }
      case ControlRequest.Protect protect -> protect(protect, draft);
      case ControlRequest.Promote promote -> {
        draft.edit(new MapDelta.Promote(spec(draft.map(), promote.space()).id(), promote.how()));
        yield done(draft);
      }
      case ControlRequest.RetireSpace retire -> retire(retire, draft);
      case ControlRequest.Revise(long _, int space) -> {
        SpaceSpec old = spec(draft.map(), space);
        yield new Outcome(revise(draft, old, old.program(), old.layout()), Optional.empty());
      }
      case ControlRequest.Remove(long _, List<Integer> nodes, boolean atOnce) ->
          remove(nodes, atOnce, draft);
      case ControlRequest.Drain(long _, List<Integer> nodes, boolean draining) ->
          drain(nodes, draining, draft);
      case ControlRequest.RaiseLevel raise -> raiseLevel(raise, draft);
      case ControlRequest.AddToken add -> {
        TokenChanges.add(add.grant(), draft);
        yield done(draft);
      }
      case ControlRequest.RevokeToken revoke -> {
        TokenChanges.revoke(revoke.name(), draft);
        yield done(draft);
      }
    };
  }

  private static Outcome create(
      ControlRequest.CreateSpace create, String name, MapDraft draft, Loads loads)
      throws ControlRefusal {
    ClusterMap map = draft.map();
    checkName("a space", create.name());
    if (create.partitions() < 0 || create.partitions() > ControlRequest.MAX_PARTITIONS) {
      throw new ControlRefusal(
          Why.INVALID,
          "a space has 1 to %d partitions, not %d"
              .formatted(ControlRequest.MAX_PARTITIONS, create.partitions()));
    }
    if (create.partitions() > MAX_PARTITIONS_PER_NODE * map.members().size()) {
      throw new ControlRefusal(
          Why.INVALID,
          "a space has at most %d partitions for each node, and this cluster has %d; ask for fewer or add nodes"
              .formatted(MAX_PARTITIONS_PER_NODE, map.members().size()));
    }
    if (create.firstVersion() < 0 || create.firstVersion() > Long.MAX_VALUE / 2) {
      throw new ControlRefusal(
          Why.INVALID, "a space cannot start at version " + create.firstVersion());
    }
    checkSize(create.layout(), create.pausedRules());
    requireFree(map, create.name());
    Jar jar = jar(create.jar());
    checkReplicas(create.replicas(), map);
    Ring ring = new Ring(map, create.replicas(), node -> loads.staysFull(node, map));
    if (ring.size() < Math.min(2, map.staying())) {
      throw new ControlRefusal(
          Why.NOT_YET, "too few nodes are up to place a space; see cluster status");
    }
    int partitions =
        create.partitions() > 0 ? create.partitions() : DefaultPartitions.on(ring.size());
    var spec =
        new SpaceSpec(
            map.lastSpace() + 1,
            name,
            partitions,
            create.traced(),
            Math.max(create.firstVersion(), map.roll().spent().end(create.name())),
            1,
            jar.program(),
            create.layout(),
            create.pausedRules(),
            create.passesPausedTimers(),
            create.restoredPauses());
    draft.edit(new MapDelta.AddSpace(new ClusterMap.Space(spec, ring.place(partitions))));
    if (create.replicas() != ClusterMap.USUAL_REPLICAS) {
      draft.edit(new MapDelta.Replicate(new ClusterMap.Replication(spec.id(), create.replicas())));
    }
    return new Outcome(new ControlReply.Deployed(spec, draft.version()), Optional.of(jar));
  }

  private static Outcome raiseLevel(ControlRequest.RaiseLevel raise, MapDraft draft)
      throws ControlRefusal {
    if (!FormatLevel.NEWEST.isAtLeast(raise.level())) {
      throw new ControlRefusal(
          Why.INVALID, "the control group's leader cannot read " + raise.level());
    }
    if (!draft.map().level().isAtLeast(raise.level())) {
      if (!Set.copyOf(raise.checked()).containsAll(draft.map().admissions())) {
        throw new ControlRefusal(
            Why.CONFLICT, "a node has joined meanwhile; run this command again");
      }

      draft.edit(new MapDelta.RaiseLevel(raise.level()));
    }
    return done(draft);
  }

  static void checkName(String owner, String name) throws ControlRefusal {
    if (!NAME.matcher(name).matches()) {
      throw new ControlRefusal(
          Why.INVALID,
          owner
              + "'s name has 1 to 64 letters, digits, '_', '.' or '-', and starts with a letter or"
              + " a digit");
    }
  }

  private static void checkReplicas(int replicas, ClusterMap map) throws ControlRefusal {
    Optional<String> objection = map.objectionToReplicas(replicas);
    if (objection.isPresent()) {
      throw new ControlRefusal(Why.INVALID, objection.get());
    }
  }

  private static void requireFree(ClusterMap map, String name) throws ControlRefusal {
    if (map.space(name).isPresent()) {
      throw new ControlRefusal(Why.CONFLICT, "space " + name + " already exists");
    } else if (map.roll().remains(name).isPresent()) {
      throw new ControlRefusal(
          Why.CONFLICT,
          "the drop of "
              + name
              + " is unfinished, so some nodes may still serve it; drop it again");
    }
  }

  private static void spendVersions(SpaceSpec dropped, MapDraft draft) {
    if (!dropped.isRestoring()) {
      draft.edit(new MapDelta.Spend(SpentVersions.Name.of(dropped)));
    }
  }

  private static Outcome protect(ControlRequest.Protect protect, MapDraft draft)
      throws ControlRefusal {
    if (spec(draft.map(), protect.space()).isRestoring()) {
      throw new ControlRefusal(Why.INVALID, "the space cannot be protected yet");
    }
    draft.edit(new MapDelta.Protect(protect.space(), protect.isProtected()));
    return done(draft);
  }

  private static SpaceSpec droppable(ClusterMap map, int space) throws ControlRefusal {
    SpaceSpec spec = spec(map, space);
    if (map.space(space).orElseThrow().isProtected()) {
      throw new ControlRefusal(
          Why.INVALID,
          "the space %s is protected; to drop it, first run 'blackboard unprotect --space %s'"
              .formatted(spec.name(), spec.name()));
    }
    return spec;
  }

  private static Outcome retire(ControlRequest.RetireSpace retire, MapDraft draft)
      throws ControlRefusal {
    int space = retire.space();
    SpaceSpec spec = droppable(draft.map(), space);
    String name = spec.name();
    if (spec.revision() > retire.lastRevision()) {
      throw new ControlRefusal(
          Why.CONFLICT, "space " + name + " has changed meanwhile, so it stays");
    }
    spendVersions(spec, draft);
    TokenChanges.spaceDropped(name, draft);
    List<Roll.Holders> holders =
        draft.map().space(space).orElseThrow().partitions().stream()
            .map(at -> new Roll.Holders(at.holders().stream().sorted().toList(), harmless(at)))
            .distinct()
            .toList();
    draft.edit(new MapDelta.DropSpace(space));
    draft.edit(new MapDelta.KeepRemains(new Roll.Remains(space, name, holders)));
    return done(draft);
  }

  /** A group that is growing from one voter, or shrinking to one, may have that one alone. */
  private static int harmless(Placement at) {
    if (at.settled() || at.epoch() == 1) {
      return at.replicas().size() / 2;
    }
    return at.replicas().size() > 1 && at.holders().size() > 3 ? 1 : 0;
  }

  private static Outcome startRestore(
      ControlRequest.CreateSpace create, MapDraft draft, Loads loads, Unattended unattended)
      throws ControlRefusal {
    refuseIfTaken(create.name(), draft.map());
    Promotion asked = takeName(create.name(), true, draft, unattended);
    Outcome created = create(create, create.name() + SpaceSpec.RESTORING, draft, loads);
    if (asked != Promotion.NONE) {
      draft.edit(new MapDelta.Promote(draft.map().lastSpace(), asked));
    }
    return created;
  }

  /**
   * A restore or a standby owns its name while it runs. One that was killed must not keep its
   * successor from the room that it needs. Returns what an operator had asked of that one.
   */
  private static Promotion takeName(
      String name, boolean forRestore, MapDraft draft, Unattended unattended)
      throws ControlRefusal {
    ClusterMap.Space hidden = draft.map().restoring(name).orElse(null);
    if (hidden == null) {
      return Promotion.NONE;
    }
    if (!unattended.givesWay(hidden.spec().id(), forRestore)) {
      throw new ControlRefusal(
          Why.NOT_YET,
          "a standby or a restore is filling a space %s in this cluster; stop that, or use another name"
              .formatted(name));
    }
    undo(hidden.spec(), draft);
    return hidden.promotion();
  }

  private static Outcome finishRestore(int space, MapDraft draft, Consumer<String> settleTokens)
      throws ControlRefusal {
    SpaceSpec old = spec(draft.map(), space);
    String name = old.finalName();
    refuseIfTaken(name, draft.map());
    if (draft.map().roll().spent().mayOverlap(old)) {
      throw new ControlRefusal(
          Why.CONFLICT,
          "a space was dropped meanwhile that may have had the same versions; restore again");
    }
    settleTokens.accept(name);
    return new Outcome(revise(draft, old, name, old.program(), old.layout()), Optional.empty());
  }

  private static void refuseIfTaken(String name, ClusterMap map) throws ControlRefusal {
    if (map.space(name).isPresent()) {
      throw new ControlRefusal(
          Why.INVALID, "the space " + name + " exists; drop it, or restore under another name");
    }
    requireFree(map, name);
  }

  /** Drops a space that is being restored, or lets one go on that a deploy holds. */
  static void undo(SpaceSpec spec, MapDraft draft) {
    if (spec.isRestoring()) {
      draft.edit(new MapDelta.DropSpace(spec.id()));
    } else {
      revise(
          draft,
          PauseChanges.afterDeploy(spec, List.of()),
          spec.name(),
          spec.program(),
          spec.layout());
    }
  }

  private static Outcome upgrade(ControlRequest.UpgradeSpace upgrade, MapDraft draft)
      throws ControlRefusal {
    SpaceSpec old = spec(draft.map(), upgrade.space());
    if (old.revision() != upgrade.revision()) {
      throw new ControlRefusal(
          Why.CONFLICT,
          "space %s is at revision %d, not %d: someone else has changed it; deploy again"
              .formatted(old.name(), old.revision(), upgrade.revision()));
    }
    Jar jar = jar(upgrade.jar());
    return new Outcome(
        revise(
            draft,
            PauseChanges.afterDeploy(old, upgrade.rulesToPause()),
            jar.program(),
            upgrade.layout()),
        Optional.of(jar));
  }

  private static Outcome pause(int space, UnaryOperator<SpaceSpec> change, MapDraft draft)
      throws ControlRefusal {
    SpaceSpec old = spec(draft.map(), space);
    SpaceSpec next = change.apply(old);
    ControlReply reply =
        next.pausedRules().equals(old.pausedRules())
                && next.restoredPauses().equals(old.restoredPauses())
            ? new ControlReply.Deployed(old, draft.version())
            : revise(draft, next, old.program(), old.layout());
    return new Outcome(reply, Optional.empty());
  }

  private static ControlReply revise(MapDraft draft, SpaceSpec old, String program, byte[] layout)
      throws ControlRefusal {
    checkSize(layout, old.pausedRules());
    return revise(draft, old, old.name(), program, layout);
  }

  private static ControlReply revise(
      MapDraft draft, SpaceSpec old, String name, String program, byte[] layout) {
    var spec =
        new SpaceSpec(
            old.id(),
            name,
            old.partitions(),
            old.traced(),
            old.firstVersion(),
            old.revision() + 1,
            program,
            layout,
            old.pausedRules(),
            old.passesPausedTimers(),
            old.restoredPauses());
    draft.edit(new MapDelta.ReviseSpace(spec));
    return new ControlReply.Deployed(spec, draft.version());
  }

  static Outcome remove(List<Integer> nodes, boolean atOnce, MapDraft draft) throws ControlRefusal {
    Outcome drained = drain(nodes, true, draft);
    nodes.forEach(node -> draft.edit(new MapDelta.Expel(node, atOnce)));
    LostMoves.keepToSurvivors(draft);
    return drained;
  }

  private static Outcome drain(List<Integer> ids, boolean draining, MapDraft draft)
      throws ControlRefusal {
    ClusterMap map = draft.map();
    TreeSet<Integer> nodes = new TreeSet<>(ids);
    for (int node : nodes) {
      if (map.member(node).isEmpty()) {
        throw new ControlRefusal(Why.NOT_FOUND, "node " + node + " is not a member of the cluster");
      } else if (!draining && map.roll().isRemoved(node)) {
        throw new ControlRefusal(
            Why.INVALID,
            "node %d is being removed, which cannot be undone; it can join again on an empty data folder"
                .formatted(node));
      }
    }
    if (draining
        && map.members().stream()
            .noneMatch(each -> ReplicaSpread.canTake(each) && !nodes.contains(each.id()))) {
      throw new ControlRefusal(
          Why.INVALID, "no node would be left to hold the data; add one first");
    }
    for (Member member : map.members()) {
      if (nodes.contains(member.id())) {
        draft.edit(new MapDelta.PutMember(member.withDraining(draining)));
      }
    }
    return done(draft);
  }

  /** Every node holds these, and gets them with every whole map. */
  private static void checkSize(byte[] layout, List<String> pausedRules) throws ControlRefusal {
    long bytes = layout.length + pausedRules.stream().mapToLong(rule -> 1L + rule.length()).sum();
    if (bytes > MAX_SPEC_BYTES) {
      throw new ControlRefusal(
          Why.INVALID,
          "the names of the program's types, fields and paused rules take %,d bytes; the most is %,d"
              .formatted(bytes, MAX_SPEC_BYTES));
    }
  }

  private static Outcome done(MapDraft draft) {
    return new Outcome(new ControlReply.Done(draft.version()), Optional.empty());
  }

  static SpaceSpec spec(ClusterMap map, int space) throws ControlRefusal {
    return map.space(space)
        .orElseThrow(() -> new ControlRefusal(Why.NOT_FOUND, "the space has been dropped"))
        .spec();
  }

  private static Jar jar(byte[] bytes) throws ControlRefusal {
    if (bytes.length > ControlRequest.MAX_PROGRAM_BYTES) {
      throw new ControlRefusal(
          Why.INVALID,
          "the program's jar has %,d bytes; the most is %,d"
              .formatted(bytes.length, ControlRequest.MAX_PROGRAM_BYTES));
    }
    return new Jar(nameOf(bytes), bytes);
  }

  /** A program's name is the hash of its jar. */
  public static String nameOf(byte[] jar) {
    return HexFormat.of().formatHex(Digests.sha256().digest(jar));
  }
}
