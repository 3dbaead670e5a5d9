package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.report.AggregateInput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Groups rows in a hash table for each grouping set. */
final class AggregateOperator {
  private final Plan.Aggregate plan;
  private final Evaluator evaluator;
  private final List<Supplier<@Nullable Object>> arguments;
  private final LongSupplier rowCount;

  private final class Group {
    final Set<Integer> groupingSet;
    final Object[] keys;
    final List<Accumulator> accumulators = new ArrayList<>();

    Group(Set<Integer> groupingSet, Object[] keys) {
      this.groupingSet = groupingSet;
      this.keys = keys;
      plan.calls().forEach(call -> accumulators.add(new Accumulator(call, evaluator)));
    }
  }

  /** Without {@code reportInput}, each input row counts once. */
  AggregateOperator(
      Plan.Aggregate plan, Evaluator evaluator, @Nullable AggregateInput reportInput) {
    this.plan = plan;
    this.evaluator = evaluator;
    arguments =
        reportInput != null
            ? reportInput.arguments()
            : plan.calls().stream()
                .<Supplier<@Nullable Object>>map(
                    call -> () -> Accumulator.evaluateArgument(call, evaluator))
                .toList();
    rowCount = reportInput != null ? reportInput.eventCount() : () -> 1;
  }

  /** Returns one group for each row of {@code input}, without keeping any. */
  Cursor streamGroups(Cursor input) {
    return () -> {
      if (!input.advance()) {
        return false;
      }
      Group group = new Group(plan.groupingSets().getFirst(), evaluator.evaluateAll(plan.keys()));
      addRow(group);
      loadGroup(group);
      return true;
    };
  }

  Cursor collectGroups(Cursor input) {
    List<Map<List<Object>, Group>> tables = new ArrayList<>();
    for (Set<Integer> groupingSet : plan.groupingSets()) {
      tables.add(new LinkedHashMap<>());
      if (groupingSet.isEmpty()) {
        var _ = findGroup(tables.getLast(), groupingSet, new Object[plan.keys().size()]);
      }
    }
    while (input.advance()) {
      Object[] keys = evaluator.evaluateAll(plan.keys());
      for (int setIndex = 0; setIndex < tables.size(); setIndex++) {
        addRow(findGroup(tables.get(setIndex), plan.groupingSets().get(setIndex), keys));
      }
    }
    return Cursor.concatenate(
        tables.iterator(), table -> Cursor.of(table.values().iterator(), this::loadGroup));
  }

  private Group findGroup(
      Map<List<Object>, Group> table, Set<Integer> groupingSet, Object[] allKeys) {
    evaluator.getContext().countStep();
    Object[] keys = new Object[allKeys.length];
    groupingSet.forEach(index -> keys[index] = allKeys[index]);
    return table.computeIfAbsent(
        Evaluator.toHashKey(keys),
        _ -> {
          evaluator.addMemory(Accumulator.BYTES * (1 + plan.calls().size()));
          return new Group(groupingSet, evaluator.keepRow(keys));
        });
  }

  private void addRow(Group group) {
    for (int index = 0; index < arguments.size(); index++) {
      if (Accumulator.acceptsRow(plan.calls().get(index), evaluator)) {
        group.accumulators.get(index).addValue(arguments.get(index).get(), rowCount.getAsLong());
      }
    }
  }

  private void loadGroup(Group group) {
    evaluator.getContext().countStep();
    for (int index = 0; index < group.keys.length; index++) {
      evaluator.setColumn(plan.keyIds().get(index), group.keys[index]);
    }
    for (int index = 0; index < arguments.size(); index++) {
      AggregateCall call = plan.calls().get(index);
      evaluator.setColumn(
          plan.callIds().get(index),
          call.name().equals("grouping")
              ? computeGroupingMask(call, group)
              : group.accumulators.get(index).computeResult());
    }
  }

  private Object computeGroupingMask(AggregateCall call, Group group) {
    long mask = 0;
    for (Expression key : call.arguments()) {
      mask = 2 * mask + (group.groupingSet.contains(plan.keys().indexOf(key)) ? 0 : 1);
    }
    return mask;
  }
}
