package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.SqlType;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.AllValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.select.ExceptOp;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.IntersectOp;
import net.sf.jsqlparser.statement.select.Join;
import net.sf.jsqlparser.statement.select.LateralSubSelect;
import net.sf.jsqlparser.statement.select.ParenthesedFromItem;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.SetOperation;
import net.sf.jsqlparser.statement.select.SetOperationList;
import net.sf.jsqlparser.statement.select.TableFunction;
import net.sf.jsqlparser.statement.select.Values;
import net.sf.jsqlparser.statement.select.WithItem;
import org.jspecify.annotations.Nullable;

/**
 * Parses a {@link CanonicalQuery} with JSqlParser, and converts its tree to {@link QuerySyntax}.
 */
final class QueryTranslator {
  /** The parser backtracks, so its time can grow exponentially with the nesting depth. */
  private static final long PARSE_TIMEOUT_MS = 5_000;

  private static final long MAX_CACHED_CHARS = 200_000;

  /** The trees are never modified. */
  private static final Cache<String, Select> TREES_BY_TEXT =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARS)
          .weigher((String text, Select _) -> text.length())
          .build();

  /** The parser cannot yield its carrier thread, so few queries may be parsed at once. */
  private static final Semaphore PARSE_PERMITS =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), true);

  private final CanonicalQuery query;

  QueryTranslator(CanonicalQuery query) {
    this.query = query;
  }

  static QuerySyntax parseQuery(CanonicalQuery query) {
    String text = query.getText();
    Select tree = TREES_BY_TEXT.getIfPresent(text);
    if (tree == null) {
      PARSE_PERMITS.acquireUninterruptibly();
      try {
        tree = parseTree(query, false);
      } finally {
        PARSE_PERMITS.release();
      }
      TREES_BY_TEXT.put(text, tree);
    }
    QuerySyntax syntax = new QueryTranslator(query).translateQuery(tree);
    query.checkTranslated();
    return syntax;
  }

  /** Only a few constructs need the slow mode that {@code isComplex} selects. */
  private static Select parseTree(CanonicalQuery query, boolean isComplex) {
    CCJSqlParser parser =
        CCJSqlParserUtil.newParser(query.getText() + ";").withAllowComplexParsing(isComplex);
    CompletableFuture<Boolean> timer =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, PARSE_TIMEOUT_MS / 2, TimeUnit.MILLISECONDS);
    var _ = timer.thenAccept(isExpired -> parser.interrupted = isExpired);
    int errorOffset = -1;
    try {
      Statement statement = parser.Statement();
      if (timer.complete(false)
          && statement instanceof Select select
          && parser.token.image.equals(";")) {
        return select;
      }
    } catch (ParseException e) {
      errorOffset =
          e.currentToken == null || e.currentToken.next == null
              ? -1
              : e.currentToken.next.beginColumn - 1;
    } catch (TokenMgrException
        | IllegalArgumentException
        | IllegalStateException
        | ClassCastException _) {
      // The parser's actions refuse some input without a position.
    } finally {
      timer.complete(false);
    }
    if (timer.join()) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement cannot be parsed within %d ms".formatted(PARSE_TIMEOUT_MS),
          "Nest it less deeply.");
    }
    if (!isComplex) {
      return parseTree(query, true);
    }
    throw query.createParseError(errorOffset);
  }

  QuerySyntax translateQuery(Select select) {
    ExpressionTranslator expressions =
        new ExpressionTranslator(
            query, select instanceof PlainSelect plain ? plain.getWindowDefinitions() : null);
    QuerySyntax result =
        switch (select) {
          case PlainSelect plain -> translateSelect(plain, expressions);
          case ParenthesedSelect parenthesed -> translateQuery(parenthesed.getSelect());
          case SetOperationList operations -> translateSetOperations(operations);
          case Values values -> translateValues(values.getExpressions(), expressions);
          default -> throw SqlException.unsupported("this form of query");
        };
    checkSupported(
        select.getLimitBy() == null
            && select.getForClause() == null
            && select.getForMode() == null
            && (select.getLimit() == null || select.getLimit().getOffset() == null)
            && (select.getFetch() == null
                || select.getFetch().getFetchParameters().contains("ONLY")),
        "this form of LIMIT, FETCH or FOR");
    Expression limit = select.getLimit() == null ? null : select.getLimit().getRowCount();
    Syntax rowCount = limit instanceof AllValue ? null : expressions.translateOptional(limit);
    if (select.getFetch() != null) {
      rowCount =
          Objects.requireNonNullElse(
              expressions.translateOptional(select.getFetch().getExpression()),
              new Syntax.Literal(1L, SqlType.INT4));
    }
    Syntax offset =
        select.getOffset() == null ? null : expressions.translate(select.getOffset().getOffset());
    List<Syntax.Order> orderBy = expressions.translateOrder(select.getOrderByElements());
    if (!orderBy.isEmpty() || rowCount != null || offset != null) {
      result = new QuerySyntax.Ordered(result, orderBy, rowCount, offset);
    }
    return select.getWithItemsList() == null
        ? result
        : new QuerySyntax.With(
            select.getWithItemsList().stream().map(this::translateCommonTable).toList(), result);
  }

  private QuerySyntax translateSelect(PlainSelect select, ExpressionTranslator expressions) {
    checkSupported(
        select.getOracleHierarchical() == null
            && select.getKsqlWindow() == null
            && !select.isUsingOnly(),
        "this form of SELECT");
    List<Syntax> distinctOn =
        select.getDistinct() == null
            ? null
            : select.getDistinct().getOnSelectItems() == null
                ? List.of()
                : select.getDistinct().getOnSelectItems().stream()
                    .map(item -> expressions.translate(item.getExpression()))
                    .toList();
    List<QuerySyntax.Item> items = new ArrayList<>();
    for (SelectItem<?> item : select.getSelectItems()) {
      items.add(
          new QuerySyntax.Item(
              expressions.translate(item.getExpression()),
              item.getAlias() == null ? null : getName(item.getAlias().getName())));
    }
    ExpressionList<?> groupBy =
        select.getGroupBy() == null ? null : select.getGroupBy().getGroupByExpressionList();
    return new QuerySyntax.Select(
        distinctOn,
        items,
        select.getFromItem() == null
            ? null
            : translateJoins(select.getFromItem(), select.getJoins(), expressions),
        expressions.translateOptional(select.getWhere()),
        groupBy == null ? null : expressions.translateAll(groupBy),
        expressions.translateOptional(select.getHaving()));
  }

  private static QuerySyntax translateValues(
      ExpressionList<?> list, ExpressionTranslator expressions) {
    List<List<Syntax>> rows = new ArrayList<>();
    for (Expression row :
        list instanceof ParenthesedExpressionList<?> ? List.<Expression>of(list) : list) {
      rows.add(
          row instanceof ExpressionList<?> fields
              ? expressions.translateAll(fields)
              : List.of(expressions.translate(row)));
    }
    return new QuerySyntax.RowList(rows);
  }

  /** The parser returns a flat list, in which INTERSECT binds more tightly than the others. */
  private QuerySyntax translateSetOperations(SetOperationList list) {
    Deque<QuerySyntax> terms = new ArrayDeque<>(List.of(translateQuery(list.getSelect(0))));
    List<SetOperation> looseOperations = new ArrayList<>();
    for (int index = 0; index < list.getOperations().size(); index++) {
      SetOperation operation = list.getOperation(index);
      QuerySyntax right = translateQuery(list.getSelect(index + 1));
      if (operation instanceof IntersectOp) {
        terms.addLast(combineQueries(operation, terms.removeLast(), right));
      } else {
        terms.addLast(right);
        looseOperations.add(operation);
      }
    }
    QuerySyntax result = terms.removeFirst();
    for (SetOperation operation : looseOperations) {
      result = combineQueries(operation, result, terms.removeFirst());
    }
    return result;
  }

  private static QuerySyntax combineQueries(
      SetOperation operation, QuerySyntax left, QuerySyntax right) {
    QuerySyntax.SetOperator operator =
        operation instanceof IntersectOp
            ? QuerySyntax.SetOperator.INTERSECT
            : operation instanceof ExceptOp
                ? QuerySyntax.SetOperator.EXCEPT
                : QuerySyntax.SetOperator.UNION;
    return new QuerySyntax.SetOperation(operator, operation.isAll(), left, right);
  }

  private QuerySyntax.CommonTable translateCommonTable(WithItem<?> item) {
    checkSupported(!item.isRecursive(), "WITH RECURSIVE");
    List<String> columnNames =
        item.getWithItemList() == null
            ? List.of()
            : item.getWithItemList().stream().map(column -> getName(column.toString())).toList();
    return new QuerySyntax.CommonTable(
        new QuerySyntax.Alias(getName(item.getAlias().getName()), columnNames),
        translateQuery(item.getSelect()));
  }

  /** The parser returns a flat list, in which JOIN binds more tightly than a comma. */
  private QuerySyntax.Source translateJoins(
      FromItem first, @Nullable List<Join> joins, ExpressionTranslator expressions) {
    List<QuerySyntax.Source> sources =
        new ArrayList<>(List.of(translateSource(first, expressions)));
    for (Join join : Objects.requireNonNullElse(joins, List.<Join>of())) {
      QuerySyntax.Source right = translateSource(join.getFromItem(), expressions);
      int conditionCount =
          join.getOnExpressions().size() + (join.getUsingColumns().isEmpty() ? 0 : 1);
      checkSupported(
          conditionCount == (join.isSimple() || join.isCross() || join.isNatural() ? 0 : 1),
          "a join without its own ON or USING");
      QuerySyntax.JoinType type =
          join.isFull()
              ? QuerySyntax.JoinType.FULL
              : join.isLeft()
                  ? QuerySyntax.JoinType.LEFT
                  : join.isRight() ? QuerySyntax.JoinType.RIGHT : QuerySyntax.JoinType.INNER;
      sources.add(
          join.isSimple()
              ? right
              : new QuerySyntax.Join(
                  type,
                  sources.removeLast(),
                  right,
                  join.getOnExpressions().stream()
                      .findFirst()
                      .map(expressions::translate)
                      .orElse(null),
                  join.getUsingColumns().stream()
                      .map(column -> getName(column.getColumnName()))
                      .toList(),
                  join.isNatural()));
    }
    return sources.stream()
        .reduce(
            (left, right) ->
                new QuerySyntax.Join(
                    QuerySyntax.JoinType.INNER, left, right, null, List.of(), false))
        .orElseThrow();
  }

  private QuerySyntax.Source translateSource(FromItem item, ExpressionTranslator expressions) {
    return switch (item) {
      case Table table ->
          new QuerySyntax.Table(
              table.getSchemaName() == null ? "" : getName(table.getSchemaName()),
              getName(table.getName()),
              translateAlias(table.getAlias(), getName(table.getName())));
      case TableFunction function
          when function.getFunction() != null
              && expressions.translate(function.getFunction()) instanceof Syntax.Call call ->
          new QuerySyntax.TableFunction(
              call,
              translateAlias(function.getAlias(), call.name()),
              function.getWithClause() != null);
      case Select select ->
          new QuerySyntax.Derived(
              translateQuery(select),
              translateAlias(select.getAlias(), ""),
              select instanceof LateralSubSelect);
      case ParenthesedFromItem nested when nested.getAlias() == null ->
          translateJoins(nested.getFromItem(), nested.getJoins(), expressions);
      case ParenthesedFromItem nested
          when nested.getFromItem() instanceof Select select
              && (nested.getJoins() == null || nested.getJoins().isEmpty()) ->
          new QuerySyntax.Derived(
              translateQuery(select), translateAlias(nested.getAlias(), ""), false);
      default -> throw SqlException.unsupported("this element of FROM");
    };
  }

  private QuerySyntax.Alias translateAlias(@Nullable Alias alias, String defaultName) {
    if (alias == null) {
      return new QuerySyntax.Alias(defaultName, List.of());
    }
    return new QuerySyntax.Alias(
        getName(alias.getName()),
        alias.getAliasColumns() == null
            ? List.of()
            : alias.getAliasColumns().stream().map(column -> getName(column.name)).toList());
  }

  private String getName(String placeholder) {
    return query.getOperand(placeholder, String.class);
  }

  static void checkSupported(boolean isSupported, String feature) {
    if (!isSupported) {
      throw SqlException.unsupported(feature);
    }
  }
}
