package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enforces {@link SinceFeatureLevel}. */
public final class TopologyFields {
  private TopologyFields() {}

  /** Throws {@code invalid_topology} if topology has a field that its feature level lacks. */
  public static void checkFeatureLevel(Topology topology) {
    checkValue(topology, topology.settings().get(FeatureLevel.SETTING));
  }

  private static void checkValue(@Nullable Object value, int level) {
    switch (value) {
      case Collection<?> elements -> elements.forEach(element -> checkValue(element, level));
      case Map<?, ?> entries -> checkValue(entries.values(), level);
      case Record parent -> checkComponents(parent, level);
      case null, default -> {}
    }
  }

  private static void checkComponents(Record parent, int level) {
    for (RecordComponent component : parent.getClass().getRecordComponents()) {
      Object value = readComponent(parent, component);
      SinceFeatureLevel since = component.getAnnotation(SinceFeatureLevel.class);
      if (since != null && since.value() > level && !isEmpty(value)) {
        throw ServiceException.invalidRequest(
            "invalid_topology",
            "Invalid topology: %s=%s needs feature_level=%d, but the cluster has %d. Run 'adrollup topology raise-feature-level' first"
                .formatted(
                    PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(
                        component.getName()),
                    value,
                    since.value(),
                    level));
      }
      checkValue(value, level);
    }
  }

  private static @Nullable Object readComponent(Record parent, RecordComponent component) {
    try {
      return component.getAccessor().invoke(parent);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot read the topology's component=" + component, e);
    }
  }

  private static boolean isEmpty(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case String text -> text.isEmpty();
      case Schema schema -> schema.isEmpty();
      case Collection<?> elements -> elements.isEmpty();
      case Map<?, ?> entries -> entries.isEmpty();
      default -> false;
    };
  }
}
