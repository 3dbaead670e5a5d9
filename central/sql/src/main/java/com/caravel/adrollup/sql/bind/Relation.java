package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;

/** A plan, and the named values of its rows. */
record Relation(Plan plan, List<Scope.Field> fields) {
  List<Expression> listValues() {
    return fields.stream().map(Scope.Field::value).toList();
  }

  /** Qualifies the fields with the name of {@code alias}, and renames the first ones. */
  Relation applyAlias(QuerySyntax.Alias alias) {
    if (alias.columnNames().size() > fields.size()) {
      throw SqlState.INVALID_COLUMN_REFERENCE.createError(
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(alias.name(), fields.size(), alias.columnNames().size()));
    }
    return new Relation(
        plan,
        IntStream.range(0, fields.size())
            .mapToObj(
                index ->
                    new Scope.Field(
                        alias.name(),
                        index < alias.columnNames().size()
                            ? alias.columnNames().get(index)
                            : fields.get(index).name(),
                        fields.get(index).value(),
                        fields.get(index).visibility()))
            .toList());
  }
}
