package com.caravel.adrollup.serving;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.StoreSnapshot;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a snapshot export a wrong cost in each batch of its seals. Its reports and digests stay
 * right.
 */
final class WrongExports {
  /** Replaces the result of a method. */
  private interface ResultFilter {
    Object filterResult(Object result, Object[] arguments);
  }

  private WrongExports() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns the future as an Object.
  static StoreSnapshot wrapSnapshot(StoreSnapshot snapshot) {
    return createProxy(
        StoreSnapshot.class,
        snapshot,
        Map.of(
            "retainFor",
                (retained, _) ->
                    ((CompletableFuture<?>) retained)
                        .thenApply(result -> wrapSnapshot((StoreSnapshot) result)),
            "getSealedRows",
                (rows, _) ->
                    createProxy(
                        SealedRows.class,
                        rows,
                        Map.of("selectSealedRows", (source, _) -> wrapSource(source)))));
  }

  private static ScanSource wrapSource(Object source) {
    return createProxy(
        ScanSource.class,
        source,
        Map.of(
            "planScans",
            (scans, _) -> ((List<?>) scans).stream().map(WrongExports::wrapScan).toList()));
  }

  private static Scan wrapScan(Object scan) {
    return createProxy(
        Scan.class,
        scan,
        Map.of(
            "readMeasure",
            (bitCount, arguments) -> {
              ((long[]) arguments[4])[0] += arguments[1] == Measure.COST_MICROS ? 1 : 0;
              return bitCount;
            }));
  }

  private static <T> T createProxy(
      Class<T> type, Object target, Map<String, ResultFilter> filtersByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
              }
              try {
                return filtersByMethod
                    .getOrDefault(method.getName(), (result, _) -> result)
                    .filterResult(method.invoke(target, arguments), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
