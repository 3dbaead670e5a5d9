package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import java.util.List;

/** The tables that some rows should have. Equal layouts have the same keys and goals. */
interface TableLayout {
  List<TableSlot> listAllSlots();

  /** Returns the key of the table of {@code slot}. */
  TableKey createKey(TableSlot slot);

  /** Returns the goal of one of {@link #listAllSlots}. */
  DayLayout.Goal getGoal(TableSlot slot);
}
