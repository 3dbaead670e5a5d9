package com.caravel.adrollup.sql.parse;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnalyticType;
import net.sf.jsqlparser.expression.ArrayConstructor;
import net.sf.jsqlparser.expression.ArrayExpression;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.RowGetExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.TimezoneExpression;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.WindowDefinition;
import net.sf.jsqlparser.expression.WindowElement;
import net.sf.jsqlparser.expression.WindowOffset;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.ExistsExpression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.Select;
import org.jspecify.annotations.Nullable;

/** Converts JSqlParser's expressions to {@link Syntax}, with PostgreSQL's operator precedence. */
final class ExpressionTranslator {
  private static final String TIME_ZONE = "AT TIME ZONE";
  private static final int MAX_CHAINED_OPERATORS = 500;
  private static final Map<String, Integer> PRECEDENCES =
      Map.ofEntries(
          Map.entry("||", 1),
          Map.entry("&", 1),
          Map.entry("|", 1),
          Map.entry("~", 1),
          Map.entry("~*", 1),
          Map.entry("!~", 1),
          Map.entry("!~*", 1),
          Map.entry("+", 2),
          Map.entry("-", 2),
          Map.entry("*", 3),
          Map.entry("/", 3),
          Map.entry("%", 3),
          Map.entry("^", 4),
          Map.entry(TIME_ZONE, 5));

  private final CanonicalQuery query;
  private final List<WindowDefinition> namedWindows;

  ExpressionTranslator(CanonicalQuery query, @Nullable List<WindowDefinition> namedWindows) {
    this.query = query;
    this.namedWindows = Objects.requireNonNullElse(namedWindows, List.of());
  }

  @Nullable Syntax translateOptional(@Nullable Expression expression) {
    return expression == null ? null : translate(expression);
  }

  List<Syntax> translateAll(@Nullable List<? extends Expression> expressions) {
    return expressions == null ? List.of() : expressions.stream().map(this::translate).toList();
  }

  List<Syntax.Order> translateOrder(@Nullable List<OrderByElement> elements) {
    return elements == null
        ? List.of()
        : elements.stream()
            .map(
                element ->
                    new Syntax.Order(
                        translate(element.getExpression()),
                        !element.isAsc(),
                        element.getNullOrdering() == null
                            ? !element.isAsc()
                            : element.getNullOrdering() == OrderByElement.NullOrdering.NULLS_FIRST))
            .toList();
  }

  Syntax translate(Expression expression) {
    return switch (expression) {
      case LongValue placeholder -> query.getOperand(placeholder.getStringValue(), Syntax.class);
      case NullValue _ -> new Syntax.Literal(null, SqlType.UNKNOWN);
      case BooleanValue flag -> new Syntax.Literal(flag.getValue(), SqlType.BOOL);
      case Column column -> translateColumn(column);
      case AllTableColumns columns when columns.getExceptColumns() == null ->
          new Syntax.Star(getName(columns.getTable().getName()));
      case AllColumns columns when columns.getExceptColumns() == null -> new Syntax.Star("");
      case Select select -> new Syntax.Subquery(new QueryTranslator(query).translateQuery(select));
      case ExpressionList<?> list ->
          list.size() == 1
              ? translate(list.getFirst())
              : new Syntax.Call("row", translateAll(list));
      case AndExpression junction -> translateJunction("AND", junction);
      case OrExpression junction -> translateJunction("OR", junction);
      case NotExpression not -> negateIf(true, translate(not.getExpression()));
      case SignedExpression signed ->
          new Syntax.Operation(String.valueOf(signed.getSign()), translate(signed.getExpression()));
      case ComparisonOperator comparison ->
          createComparison(
              comparison.getStringExpression(),
              translate(comparison.getLeftExpression()),
              translate(comparison.getRightExpression()));
      case LikeExpression like -> translateLike(like);
      case IsDistinctExpression test ->
          negateIf(
              test.isNot(),
              new Syntax.Operation(
                  "IS DISTINCT",
                  translate(test.getLeftExpression()),
                  translate(test.getRightExpression())));
      case IsNullExpression test ->
          negateIf(
              test.isNot() || test.isUseNotNull(),
              new Syntax.Operation("IS NULL", translate(test.getLeftExpression())));
      case IsBooleanExpression test ->
          negateIf(
              !test.isNot(),
              new Syntax.Operation(
                  "IS DISTINCT",
                  translate(test.getLeftExpression()),
                  new Syntax.Literal(test.isTrue(), SqlType.BOOL)));
      case Between between -> {
        Syntax operand = translate(between.getLeftExpression());
        yield negateIf(
            between.isNot(),
            new Syntax.Operation(
                "AND",
                new Syntax.Operation(">=", operand, translate(between.getBetweenExpressionStart())),
                new Syntax.Operation("<=", operand, translate(between.getBetweenExpressionEnd()))));
      }
      case InExpression in ->
          negateIf(
              in.isNot(), translateIn(translate(in.getLeftExpression()), in.getRightExpression()));
      case ExistsExpression exists ->
          negateIf(
              exists.isNot(),
              new Syntax.Operation("EXISTS", translate(exists.getRightExpression())));
      case BinaryExpression _, TimezoneExpression _ -> translateChain(expression);
      case CaseExpression choice -> translateCase(choice);
      case CastExpression cast when cast.getColDataType() != null -> {
        CanonicalQuery.TypeName type =
            query.getOperand(cast.getColDataType().toString(), CanonicalQuery.TypeName.class);
        yield new Syntax.Cast(translate(cast.getLeftExpression()), type.type(), type.modifiers());
      }
      case Function function -> translateFunction(function);
      case AnalyticExpression function -> translateAnalytic(function);
      case TrimFunction trim -> translateTrim(trim);
      case ArrayConstructor array ->
          new Syntax.Operation("ARRAY", translateAll(array.getExpressions()));
      case ArrayExpression element when element.getIndexExpression() != null ->
          new Syntax.Operation(
              "SUBSCRIPT",
              translate(element.getObjExpression()),
              translate(element.getIndexExpression()));
      case RowGetExpression field ->
          new Syntax.FieldAccess(translate(field.getExpression()), getName(field.getColumnName()));
      default ->
          throw SqlException.unsupported(
              "an expression of the kind " + expression.getClass().getSimpleName());
    };
  }

  private Syntax translateColumn(Column column) {
    Syntax name =
        new Syntax.Name(
            column.getTable() == null || column.getTable().getName() == null
                ? ""
                : getName(column.getTable().getName()),
            getName(column.getColumnName()));
    return column.getArrayConstructor() == null
        ? name
        : new Syntax.Operation(
            "SUBSCRIPT", name, translate(column.getArrayConstructor().getExpressions()));
  }

  /** Iterates, because a generated condition can have thousands of operands. */
  private Syntax translateJunction(String operator, BinaryExpression junction) {
    Deque<Syntax> operands = new ArrayDeque<>();
    Expression rest = junction;
    while (rest instanceof BinaryExpression binary && binary.getClass() == junction.getClass()) {
      operands.addFirst(translate(binary.getRightExpression()));
      rest = binary.getLeftExpression();
    }
    operands.addFirst(translate(rest));
    return new Syntax.Operation(operator, List.copyOf(operands));
  }

  /** JSqlParser's precedence differs from PostgreSQL's, so this groups the operands again. */
  private Syntax translateChain(Expression chain) {
    Deque<Syntax> operands = new ArrayDeque<>();
    Deque<String> operators = new ArrayDeque<>();
    flattenChain(chain, operands, operators, 0);
    return groupOperands(operands, operators, 0);
  }

  private void flattenChain(
      Expression expression, Deque<Syntax> operands, Deque<String> operators, int depth) {
    if (depth > MAX_CHAINED_OPERATORS) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "an expression has more than %d operators in a row".formatted(MAX_CHAINED_OPERATORS));
    }
    if (expression instanceof TimezoneExpression conversion) {
      flattenChain(conversion.getLeftExpression(), operands, operators, depth + 1);
      for (Expression zone : conversion.getTimezoneExpressions()) {
        operators.add(TIME_ZONE);
        flattenChain(zone, operands, operators, depth + 1);
      }
    } else if (expression instanceof BinaryExpression binary) {
      QueryTranslator.checkSupported(
          PRECEDENCES.containsKey(binary.getStringExpression()),
          "the operator " + binary.getStringExpression() + " in this position");
      flattenChain(binary.getLeftExpression(), operands, operators, depth + 1);
      operators.add(binary.getStringExpression());
      flattenChain(binary.getRightExpression(), operands, operators, depth + 1);
    } else {
      operands.add(translate(expression));
    }
  }

  private static Syntax groupOperands(
      Deque<Syntax> operands, Deque<String> operators, int minPrecedence) {
    Syntax left = operands.removeFirst();
    while (!operators.isEmpty()
        && PRECEDENCES.getOrDefault(operators.getFirst(), 0) >= minPrecedence) {
      String operator = operators.removeFirst();
      Syntax right = groupOperands(operands, operators, PRECEDENCES.getOrDefault(operator, 0) + 1);
      left =
          operator.equals(TIME_ZONE)
              ? new Syntax.Call("timezone", List.of(right, left))
              : createComparison(operator, left, right);
    }
    return left;
  }

  private static Syntax createComparison(String operator, Syntax left, Syntax right) {
    return right instanceof Syntax.Call call
            && List.of("any", "some", "all").contains(call.name())
            && call.arguments().size() == 1
        ? new Syntax.Quantified(
            operator, call.name().equals("all"), left, call.arguments().getFirst())
        : new Syntax.Operation(operator, left, right);
  }

  private Syntax translateLike(LikeExpression like) {
    Syntax pattern = translate(like.getRightExpression());
    if (like.getEscape() != null) {
      pattern = new Syntax.Call("like_escape", List.of(pattern, translate(like.getEscape())));
    }
    String operator = like.getLikeKeyWord() == LikeExpression.KeyWord.ILIKE ? "~~*" : "~~";
    Syntax match = createComparison(operator, translate(like.getLeftExpression()), pattern);
    // NOT LIKE ALL is the negation of LIKE ANY.
    return negateIf(
        like.isNot(),
        like.isNot() && match instanceof Syntax.Quantified test
            ? new Syntax.Quantified(operator, !test.isAll(), test.operand(), test.elements())
            : match);
  }

  private Syntax translateIn(Syntax operand, Expression right) {
    if (right instanceof ExpressionList<?> list
        && !(list.size() == 1 && list.getFirst() instanceof Select)) {
      return new Syntax.Operation(
          "IN", Stream.concat(Stream.of(operand), translateAll(list).stream()).toList());
    }
    QueryTranslator.checkSupported(
        right instanceof Select || right instanceof ExpressionList<?>, "this operand of IN");
    return new Syntax.Quantified("=", false, operand, translate(right));
  }

  /** The operands are pairs of a condition and a result, and then the default. */
  private Syntax translateCase(CaseExpression choice) {
    Syntax subject = translateOptional(choice.getSwitchExpression());
    List<Syntax> operands = new ArrayList<>();
    for (WhenClause clause : choice.getWhenClauses()) {
      Syntax test = translate(clause.getWhenExpression());
      operands.add(subject == null ? test : new Syntax.Operation("=", subject, test));
      operands.add(translate(clause.getThenExpression()));
    }
    operands.add(
        translate(Objects.requireNonNullElse(choice.getElseExpression(), new NullValue())));
    return new Syntax.Operation("CASE", operands);
  }

  private Syntax translateFunction(Function function) {
    String placeholder = function.getMultipartName().getLast();
    String name =
        placeholder.startsWith("\"") ? getName(placeholder) : placeholder.toLowerCase(Locale.ROOT);
    QueryTranslator.checkSupported(
        function.getAttribute() == null
            && function.getHavingClause() == null
            && function.getLimit() == null
            && function.getChainedParameters() == null
            && function.getKeywordArguments() == null
            && function.getExtraKeyword() == null,
        "this form of call of " + name);
    List<Syntax> arguments = translateAll(function.getParameters());
    if (function.getNamedParameters() != null) {
      arguments = translateAll(function.getNamedParameters());
    }
    return new Syntax.Call(
        name,
        arguments,
        function.isDistinct(),
        translateOrder(function.getOrderByElements()),
        null,
        null);
  }

  private Syntax translateTrim(TrimFunction trim) {
    String name =
        trim.getTrimSpecification() == TrimFunction.TrimSpecification.LEADING
            ? "ltrim"
            : trim.getTrimSpecification() == TrimFunction.TrimSpecification.TRAILING
                ? "rtrim"
                : "btrim";
    List<Syntax> arguments =
        translateAll(
            Stream.of(trim.getExpression(), trim.getFromExpression())
                .filter(Objects::nonNull)
                .toList());
    return new Syntax.Call(name, trim.isUsingFromKeyword() ? arguments.reversed() : arguments);
  }

  private Syntax translateAnalytic(AnalyticExpression function) {
    QueryTranslator.checkSupported(
        function.getType() == AnalyticType.OVER || function.getType() == AnalyticType.FILTER_ONLY,
        "WITHIN GROUP");
    String name = getName(function.getName().substring(function.getName().lastIndexOf(' ') + 1));
    List<Syntax> arguments =
        translateAll(
            Stream.of(function.getExpression(), function.getOffset(), function.getDefaultValue())
                .filter(Objects::nonNull)
                .toList());
    return new Syntax.Call(
        name,
        arguments,
        function.isDistinct(),
        translateOrder(function.getFuncOrderBy()),
        translateOptional(function.getFilterExpression()),
        function.getType() == AnalyticType.OVER ? translateWindow(function) : null);
  }

  private Syntax.Window translateWindow(AnalyticExpression function) {
    WindowDefinition window = function.getWindowDefinition();
    if (function.getWindowName() != null) {
      String name = getName(function.getWindowName());
      window =
          namedWindows.stream()
              .filter(named -> getName(named.getWindowName()).equals(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      SqlState.UNDEFINED_OBJECT.createError(
                          "window \"" + name + "\" does not exist"));
    }
    WindowElement element = window.getWindowElement();
    Syntax.Frame frame = Syntax.Frame.DEFAULT;
    if (element != null) {
      boolean isRange = element.getType() == WindowElement.Type.RANGE;
      frame =
          new Syntax.Frame(
              element.getType() == WindowElement.Type.ROWS,
              translateBound(
                  element.getRange() == null ? element.getOffset() : element.getRange().getStart(),
                  isRange),
              element.getRange() == null
                  ? 0
                  : translateBound(element.getRange().getEnd(), isRange));
    }
    return new Syntax.Window(
        translateAll(window.getPartitionBy()), translateOrder(window.getOrderByElements()), frame);
  }

  private long translateBound(WindowOffset bound, boolean isRange) {
    if (bound.getType() == WindowOffset.Type.CURRENT) {
      return 0;
    }
    long distance = Syntax.Frame.UNBOUNDED;
    if (bound.getExpression() != null) {
      if (isRange
          || !(translate(bound.getExpression()) instanceof Syntax.Literal(Long count, SqlType _))) {
        throw SqlException.unsupported(
            "this frame offset", "Use ROWS or GROUPS with an integer literal.");
      }
      distance = Math.min(count, distance);
    }
    return bound.getType() == WindowOffset.Type.PRECEDING ? -distance : distance;
  }

  private static Syntax negateIf(boolean isNegated, Syntax operand) {
    return isNegated ? new Syntax.Operation("NOT", operand) : operand;
  }

  private String getName(String placeholder) {
    return query.getOperand(placeholder, String.class);
  }
}
