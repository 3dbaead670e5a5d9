package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables that this node should hold, and those of them that it lacks. A change of one table or
 * layout costs no work for the others' goals. Confined to the event loop.
 */
final class TableAssignments {
  /**
   * Each open day's tables are read from the oldest range on. Large tables start first, so that
   * none ends long after the others. Declared slots and multi-day tables delay no others.
   */
  private static final Comparator<Assignment> JOB_ORDER =
      Comparator.comparing((Assignment assignment) -> assignment.key.isMultiDay())
          .thenComparing(assignment -> assignment.key.slot().isDeclared())
          .thenComparingLong(assignment -> -assignment.key.dayStartMs())
          .thenComparing(assignment -> assignment.key.saved())
          .thenComparingLong(assignment -> -assignment.goal.rowCount())
          .thenComparing(assignment -> assignment.key);

  /** All slots of a layout, and this node's tables of them. */
  private record Share(Set<TableSlot> slots, List<Assignment> assignments) {}

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final NavigableSet<Assignment> pendingAssignments = new TreeSet<>(JOB_ORDER);

  /** The tables that have been added or removed since {@link #pendingAssignments} was updated. */
  private final Set<TableKey> changedKeys = new HashSet<>();

  /** The tables of which other nodes are now the holders. */
  private final NavigableSet<TableKey> movedKeys = new TreeSet<>();

  /** The tables that this node verifies for a builder whose other holders are unreachable. */
  private final Set<TableKey> substitutedKeys = new HashSet<>();

  private Map<TableKey, Assignment> assignmentsByKey = new HashMap<>();
  private Map<TableLayout, Share> sharesByLayout = Map.of();
  private TablePlacement placement;
  private long catalogChangeCount = -1;

  TableAssignments(NodeEnvironment environment, LayoutCatalog catalog, TableStore store) {
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    placement = catalog.getPlacement();
    store.setChangeListener(this::recordChange);
  }

  /** Returns the assignments without a verified table, in the order in which their jobs start. */
  List<Assignment> listPendingAssignments() {
    applyChanges();
    return List.copyOf(pendingAssignments);
  }

  @Nullable Assignment findAssignment(TableKey key) {
    applyChanges();
    return assignmentsByKey.get(key);
  }

  /** A multi-day table is pending only once this node has the tables of its days. */
  boolean isPending(Assignment assignment) {
    return !assignment.isAbandoned()
        && !assignment.isMetBy(store.findVerified(assignment.key))
        && TableParts.findDayTables(store, assignment).isPresent();
  }

  /** Returns whether the catalog knows that no node should have the table of {@code key}. */
  boolean isUnassigned(TableKey key) {
    return catalog.isPlanned(key) && !assignmentsByKey.containsKey(key) && !movedKeys.contains(key);
  }

  /**
   * Returns the keys of the tables that other nodes should hold. The caller removes deleted ones.
   */
  NavigableSet<TableKey> getMovedKeys() {
    return movedKeys;
  }

  /** Records that the assignment of {@code key} may have become pending, or ceased to be. */
  void recordChange(TableKey key) {
    changedKeys.add(key);
  }

  /** Makes the next call compare all tables with the layouts. */
  void invalidateAssignments() {
    catalogChangeCount = -1;
  }

  /** Assigns this node a table of which it is no holder, if {@code layout} has that. */
  void addSubstitution(TableKey key, DayLayout layout) {
    applyChanges();
    Share share = sharesByLayout.get(layout);
    if (share != null && share.slots().contains(key.slot()) && substitutedKeys.add(key)) {
      movedKeys.remove(key);
      assignmentsByKey.put(key, new Assignment(key, layout.getGoal(key.slot())));
      recordChange(key);
    }
  }

  /** The substitute keeps its copy like a former holder. */
  void endSubstitution(TableKey key) {
    if (substitutedKeys.remove(key)) {
      pendingAssignments.remove(assignmentsByKey.remove(key));
      if (!store.listTables(key).isEmpty()) {
        movedKeys.add(key);
      }
    }
  }

  private void applyChanges() {
    if (catalogChangeCount != catalog.getChangeCount()) {
      catalogChangeCount = catalog.getChangeCount();
      assignTables();
    }
    int dayCount = environment.settings().get(ServingSettings.SPAN_DAYS);
    for (TableKey key : changedKeys) {
      updatePendingState(assignmentsByKey.get(key));
      updatePendingState(
          assignmentsByKey.get(TableKey.createMultiDayKey(key.slot(), key.dayStartMs(), dayCount)));
    }
    changedKeys.clear();
  }

  private void updatePendingState(@Nullable Assignment assignment) {
    if (assignment != null && isPending(assignment)) {
      pendingAssignments.add(assignment);
    } else if (assignment != null) {
      pendingAssignments.remove(assignment);
    }
  }

  /**
   * An outdated table stays until its replacement, because most of its advertisers are unchanged.
   */
  private void assignTables() {
    Map<TableLayout, Share> previousShares =
        placement.equals(catalog.getPlacement()) ? sharesByLayout : Map.of();
    placement = catalog.getPlacement();
    sharesByLayout = new HashMap<>();
    Map<TableKey, Assignment> assigned = new HashMap<>();
    Map<TableKey, TableLayout> layoutsByRows = new HashMap<>();
    for (TableLayout layout : catalog.listLayouts()) {
      Share share =
          previousShares.containsKey(layout) ? previousShares.get(layout) : createShare(layout);
      sharesByLayout.put(layout, share);
      layoutsByRows.put(removeSlot(layout.createKey(TableSlot.ofBucket(0))), layout);
      share.assignments().forEach(assignment -> assigned.put(assignment.key, assignment));
    }
    Function<TableKey, Optional<TableLayout>> layoutFinder =
        key ->
            Optional.ofNullable(layoutsByRows.get(removeSlot(key)))
                .filter(
                    layout ->
                        Objects.requireNonNull(sharesByLayout.get(layout))
                            .slots()
                            .contains(key.slot()));
    substitutedKeys.removeIf(key -> assigned.containsKey(key) || layoutFinder.apply(key).isEmpty());
    substitutedKeys.forEach(
        key -> assigned.put(key, assignSlot(layoutFinder.apply(key).orElseThrow(), key.slot())));
    pendingAssignments.removeIf(assignment -> !assignment.equals(assigned.get(assignment.key)));
    assigned.values().stream()
        .filter(assignment -> !assignment.equals(assignmentsByKey.get(assignment.key)))
        .forEach(assignment -> recordChange(assignment.key));
    assignmentsByKey = assigned;
    movedKeys.clear();
    store.listAllTables().stream()
        .map(table -> table.getId().key())
        .filter(
            key ->
                !assigned.containsKey(key)
                    && !store.listTables(key).isEmpty()
                    && layoutFinder.apply(key).isPresent())
        .forEach(movedKeys::add);
    store.deleteTables(manifest -> isObsolete(manifest.id().key()));
  }

  /** Returns a key that is equal for all tables of one layout. */
  private static TableKey removeSlot(TableKey key) {
    return new TableKey(TableSlot.ofBucket(0), key.dayStartMs(), key.saved(), key.dayCount());
  }

  private Share createShare(TableLayout layout) {
    List<TableSlot> slots = layout.listAllSlots();
    return new Share(
        Set.copyOf(slots),
        slots.stream()
            .filter(slot -> placement.listHolders(slot).contains(environment.nodeName()))
            .map(slot -> assignSlot(layout, slot))
            .toList());
  }

  /** An unchanged goal keeps its assignment, and so the history of its attempts. */
  private Assignment assignSlot(TableLayout layout, TableSlot slot) {
    TableKey key = layout.createKey(slot);
    DayLayout.Goal goal = layout.getGoal(slot);
    Assignment known = assignmentsByKey.get(key);
    return known != null && known.goal.equals(goal) ? known : new Assignment(key, goal);
  }

  private boolean isObsolete(TableKey key) {
    return catalog.isWithoutTables(key) || (key.saved().isSealed() && isUnassigned(key));
  }
}
