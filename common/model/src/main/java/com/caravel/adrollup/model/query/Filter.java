package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** An immutable predicate over an event's dimensions. {@code not_in} is {@code Not(In)}. */
public sealed interface Filter {
  /** Returns the filter that matches every event. */
  static Filter matchAll() {
    return new All(List.of());
  }

  /** Returns the dimensions that this filter reads, in declaration order. */
  default Set<Dimension> getDimensions() {
    Set<Dimension> dimensions = new TreeSet<>();
    switch (this) {
      case Leaf leaf -> dimensions.add(leaf.dimension());
      case TypeIn _ -> {}
      case Not not -> dimensions.addAll(not.operand().getDimensions());
      case All all -> all.operands().forEach(operand -> dimensions.addAll(operand.getDimensions()));
      case Any any -> any.operands().forEach(operand -> dimensions.addAll(operand.getDimensions()));
    }
    return dimensions;
  }

  /** Returns the types that this filter names. */
  default Set<EventType> getEventTypes() {
    Set<EventType> types = new TreeSet<>();
    switch (this) {
      case Leaf _ -> {}
      case TypeIn named -> types.addAll(named.types());
      case Not not -> types.addAll(not.operand().getEventTypes());
      case All all -> all.operands().forEach(operand -> types.addAll(operand.getEventTypes()));
      case Any any -> any.operands().forEach(operand -> types.addAll(operand.getEventTypes()));
    }
    return types;
  }

  /** Returns whether this filter has a {@link TypeIn}. */
  default boolean readsEventType() {
    return switch (this) {
      case Leaf _ -> false;
      case TypeIn _ -> true;
      case Not not -> not.operand().readsEventType();
      case All all -> all.operands().stream().anyMatch(Filter::readsEventType);
      case Any any -> any.operands().stream().anyMatch(Filter::readsEventType);
    };
  }

  /** Returns the filters whose conjunction this is. */
  default List<Filter> getConjuncts() {
    return this instanceof All all ? all.operands() : List.of(this);
  }

  /**
   * Returns the conjunction of this filter and {@code other}, without adding a level of nesting.
   */
  default Filter and(Filter other) {
    return new All(Stream.concat(getConjuncts().stream(), other.getConjuncts().stream()).toList());
  }

  /** Conjunction. Without operands it matches every event. */
  record All(List<Filter> operands) implements Filter {
    public All {
      operands = List.copyOf(operands);
    }
  }

  /** Disjunction. Without operands it matches no event. */
  record Any(List<Filter> operands) implements Filter {
    public Any {
      operands = List.copyOf(operands);
    }
  }

  /** Negation. */
  record Not(Filter operand) implements Filter {}

  /** The event's type is one of {@code types}, which are sorted and distinct. */
  record TypeIn(List<EventType> types) implements Filter {
    public TypeIn {
      types = types.stream().sorted().distinct().toList();
    }
  }

  /** A predicate over one dimension. */
  sealed interface Leaf extends Filter {
    Dimension dimension();
  }

  /** A predicate over an integer dimension. */
  sealed interface IdLeaf extends Leaf {
    boolean matchesId(long id);
  }

  /** An integer dimension is from {@code min} to {@code max}, inclusive. */
  record IdBetween(Dimension dimension, long min, long max) implements IdLeaf {
    @Override
    public boolean matchesId(long id) {
      return id >= min && id <= max;
    }
  }

  /** An integer dimension equals one of {@code values}, which are sorted and distinct. */
  record IdIn(Dimension dimension, List<Long> values) implements IdLeaf {
    public IdIn {
      values = values.stream().sorted().distinct().toList();
    }

    @Override
    public boolean matchesId(long id) {
      return Collections.binarySearch(values, id) >= 0;
    }
  }

  /** A predicate over a string dimension that holds for any of its values. */
  sealed interface TextLeaf extends Leaf {
    List<String> values();

    boolean matchesText(String text);
  }

  /** A string dimension equals one of {@code values}, which are sorted and distinct. */
  record TextIn(Dimension dimension, List<String> values) implements TextLeaf {
    public TextIn {
      values = values.stream().sorted().distinct().toList();
    }

    @Override
    public boolean matchesText(String text) {
      return Collections.binarySearch(values, text) >= 0;
    }
  }

  /** A string dimension starts with one of {@code values}. */
  record StartsWith(Dimension dimension, List<String> values) implements TextLeaf {
    public StartsWith {
      values = List.copyOf(values);
    }

    @Override
    public boolean matchesText(String text) {
      return values.stream().anyMatch(text::startsWith);
    }
  }

  /** A string dimension ends with one of {@code values}. */
  record EndsWith(Dimension dimension, List<String> values) implements TextLeaf {
    public EndsWith {
      values = List.copyOf(values);
    }

    @Override
    public boolean matchesText(String text) {
      return values.stream().anyMatch(text::endsWith);
    }
  }

  /** A string dimension contains one of {@code values}. */
  record Contains(Dimension dimension, List<String> values) implements TextLeaf {
    public Contains {
      values = List.copyOf(values);
    }

    @Override
    public boolean matchesText(String text) {
      return values.stream().anyMatch(text::contains);
    }
  }

  /** Applies {@code operand}, whose values are results of {@link #foldCase}, to the folded text. */
  record IgnoreCase(TextLeaf operand) implements TextLeaf {
    /** Maps texts that differ only in case to one text, in any locale and context. */
    public static String foldCase(String text) {
      StringBuilder lowerCase = new StringBuilder(text.length());
      text.codePoints().map(Character::toLowerCase).forEach(lowerCase::appendCodePoint);
      return lowerCase.toString().toUpperCase(Locale.ROOT);
    }

    @Override
    public Dimension dimension() {
      return operand.dimension();
    }

    @Override
    public List<String> values() {
      return operand.values();
    }

    @Override
    public boolean matchesText(String text) {
      return operand.matchesText(foldCase(text));
    }
  }
}
