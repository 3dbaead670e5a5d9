package com.caravel.adrollup.server.query;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CurrencyCheck;
import com.caravel.adrollup.model.query.CurrencyPeriod;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and authorizes requests that select events, and adds what they need from the catalog.
 * Thread-safe; blocks.
 */
public final class ReportRequests {
  /**
   * The query parameter with which a client declines the {@code completeness} column of partial
   * rows.
   */
  public static final String ALLOW_PARTIAL = "allow_partial";

  private static final Map<String, Boolean> BOOLEANS =
      new TreeMap<>(Map.of("true", true, "false", false));

  private final AdvertiserCatalog catalog;
  private final CurrencyHistory history;
  private final NodeEnvironment environment;
  private final ResponseMemory responseMemory;

  private interface CatalogReader<T> {
    T readValue() throws IOException, InterruptedException;
  }

  ReportRequests(
      AdvertiserCatalog catalog,
      CurrencyHistory history,
      NodeEnvironment environment,
      ResponseMemory responseMemory) {
    this.history = history;
    this.responseMemory = responseMemory;
    this.catalog = catalog;
    this.environment = environment;
  }

  /**
   * Throws {@code advertiser_forbidden} unless the token covers all advertisers of {@code query}.
   */
  public static void checkAccess(Principal principal, ReportQuery query) {
    if (query.getNamedAdvertisers().isEmpty()) {
      principal.checkAdvertiser(null);
    }
    query.getNamedAdvertisers().forEach(principal::checkAdvertiser);
  }

  public static boolean allowsPartial(Exchange exchange) {
    return readFlag(exchange, ALLOW_PARTIAL);
  }

  /** Returns whether the query parameter {@code name} is {@code true}. */
  public static boolean readFlag(Exchange exchange, String name) {
    RequestValue parameter = QueryRoutes.readParameter(exchange, name);
    return parameter.isPresent() && parameter.asChoice(BOOLEANS);
  }

  /** Returns the context of one request, which reads the catalog at most once. */
  public RequestContext createContext(Principal principal) {
    return new RequestContext(
        environment.clock().getWallTimeMs(),
        readOnce(() -> readCurrencies(principal)),
        readOnce(() -> readPeriods(principal)),
        null,
        environment.topology().schema());
  }

  /** Parses the report {@code request}, and checks its advertisers and their currencies. */
  public ReportQuery parseReport(Principal principal, RequestValue request) {
    return parseReport(principal, request, createContext(principal));
  }

  /** Works like the other overload, for requests that share one {@code context}. */
  public static ReportQuery parseReport(
      Principal principal, RequestValue request, RequestContext context) {
    ReportQuery query = ReportQueryParser.parseQuery(request, context);
    checkAccess(principal, query);
    return CurrencyCheck.checkQuery(query, context);
  }

  /** Returns the names for {@code query}, whose advertisers the caller has checked. */
  public CatalogNames openNames(Principal principal, ReportQuery query)
      throws IOException, InterruptedException {
    return new CatalogNames(catalog, listAdvertisers(query), query, responseMemory, principal);
  }

  /** Returns the catalog's names of the ids that {@code advertiser} has in {@code dimension}. */
  public Map<Long, String> readNames(Principal principal, long advertiser, Dimension dimension) {
    principal.checkAdvertiser(advertiser);
    return readUnchecked(
        () -> {
          Map<Long, String> names = new HashMap<>();
          for (long listed : catalog.listLocalAdvertisers(advertiser)) {
            catalog.visitNames(listed, Set.of(dimension), (_, id, name) -> names.put(id, name));
          }
          return names;
        });
  }

  /** Returns the source of {@link #openNames}, which visits advertisers in ascending order. */
  public CatalogNames.Source createNameSource(ReportQuery query)
      throws IOException, InterruptedException {
    return CatalogNames.createSource(catalog, listAdvertisers(query), query);
  }

  private List<Long> listAdvertisers(ReportQuery query) throws IOException, InterruptedException {
    Set<Long> named = Set.copyOf(query.getNamedAdvertisers());
    return query.options().names()
        ? catalog.listLocalAdvertisers(query.advertiser()).stream()
            .filter(id -> named.isEmpty() || named.contains(id))
            .sorted()
            .toList()
        : List.of();
  }

  private Map<Long, String> readCurrencies(Principal principal)
      throws IOException, InterruptedException {
    return catalog.listLocalEntries(principal::canReadAdvertiser).stream()
        .filter(entry -> entry.currency() != null)
        .collect(Collectors.toMap(entry -> Long.parseLong(entry.id()), AdvertiserEntry::currency));
  }

  private Map<Long, List<CurrencyPeriod>> readPeriods(Principal principal)
      throws IOException, InterruptedException {
    return history.readPeriods().entrySet().stream()
        .filter(entry -> principal.canReadAdvertiser(entry.getKey()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static <T> Supplier<T> readOnce(CatalogReader<T> reader) {
    AtomicReference<@Nullable T> value = new AtomicReference<>();
    return () ->
        Objects.requireNonNull(
            value.updateAndGet(known -> known == null ? readUnchecked(reader) : known));
  }

  private static <T> T readUnchecked(CatalogReader<T> reader) {
    try {
      return reader.readValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ServiceException.unavailable(
          "catalog_unavailable", "Reading the catalog was interrupted", 0);
    }
  }
}
